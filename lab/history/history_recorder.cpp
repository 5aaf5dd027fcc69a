#include "history/history_recorder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <utility>
#include <variant>

#include "history/history_tables.h"
#include "scenario/csv_writer.h"

namespace twinrender {
namespace {

constexpr std::size_t events_per_batch = 512;
/// About a million rows. Beyond it the recording thread blocks, since a history with holes proves nothing.
constexpr std::size_t queued_batch_count_max = 2048;

/// About 0.5 MB of rows.
constexpr std::size_t batches_per_writeback = 16;

struct InputEvent {
  InputSequence sequence = 0;
  InputKind kind{};
  absl::InlinedVector<std::uint8_t, 32> payload;
  std::int64_t created_us = 0;
};
struct AcknowledgementEvent {
  InputSequence sequence = 0;
  Tick tick = 0;
  std::int64_t ack_us = 0;
};
struct FrameEvent {
  FrameRecord frame;
  std::string site_id;  ///< Replaces frame.site_id, which the caller owns.
};
struct JoinRefusalEvent {
  std::int64_t time_us = 0;
};
struct TrafficEvent {
  std::uint64_t byte_count = 0;
};
struct BlackoutEvent {
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;
};
struct Event {
  std::size_t player_index = 0;
  std::variant<InputEvent, AcknowledgementEvent, FrameEvent, HandoverRecord, JoinRefusalEvent, TrafficEvent,
               BlackoutEvent>
      value;
};
using Batch = std::vector<Event>;

/// Formats events as rows. An input's row waits for its acknowledgement.
class TableWriter {
 public:
  TableWriter(const Scenario& scenario, const std::filesystem::path& directory, std::string_view name)
      : scenario_(scenario),
        frames_path_(get_path(directory, "frames", name)),
        frames_(frames_path_,
                "player_id,display_us,received_us,pose_us,tick,state_tick,site_id,stream_epoch,input_sequence,"
                "input_digest,decoded_us,view_error_deg,gap_cause,is_verified,is_corrupt,displayed_view_error_deg,"
                "is_uncovered,host_stall_us"),
        inputs_(get_path(directory, "inputs", name), "player_id,sequence,kind,payload_hex,created_us,ack_us,ack_tick"),
        handovers_(get_path(directory, "handovers", name),
                   "player_id,kind,source_site_id,destination_site_id,start_us,switch_us,end_us,outcome,reason,"
                   "matched_frames,flicker,extra_frames,frame_flicker,gate_limit,gate_region"),
        join_refusals_(get_path(directory, "join_refusals", name), "player_id,time_us"),
        traffic_(get_path(directory, "traffic", name), "player_id,byte_count"),
        blackouts_(get_path(directory, "blackouts", name), "player_id,start_us,end_us") {}

  void write_event(const Event& event) {
    std::visit([&](const auto& value) { write(scenario_.players.at(event.player_index).id, value); }, event.value);
  }

  /// Left to itself, the kernel writes hundreds of megabytes at once, which stalls the commits of a logic node on the
  /// same disk. This advice starts the write now, and frees the pages that are already written.
  void start_writeback() const {
    if (const int descriptor = ::open(frames_path_.c_str(), O_RDONLY | O_CLOEXEC); descriptor >= 0) {
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      ::close(descriptor);
    }
  }

  void finish() {
    for (const ScenarioPlayer& player : scenario_.players) {
      if (const auto pending = pending_inputs_.find(player.id); pending != pending_inputs_.end()) {
        for (const InputEvent& input : pending->second) {
          write_input(player.id, input, std::nullopt, std::nullopt);
        }
      }
    }
    for (CsvWriter* writer : {&frames_, &inputs_, &handovers_, &join_refusals_, &traffic_, &blackouts_}) {
      writer->flush();
    }
  }

 private:
  static std::filesystem::path get_path(const std::filesystem::path& directory, std::string_view table,
                                        std::string_view name) {
    std::filesystem::create_directories(directory);
    return directory / fmt::format("{}-{}.csv", table, name);
  }

  void write(std::string_view player_id, const InputEvent& input) { pending_inputs_[player_id].push_back(input); }

  void write(std::string_view player_id, const AcknowledgementEvent& acknowledgement) {
    std::deque<InputEvent>& pending = pending_inputs_[player_id];
    for (; !pending.empty() && pending.front().sequence < acknowledgement.sequence; pending.pop_front()) {
      write_input(player_id, pending.front(), std::nullopt, std::nullopt);
    }
    if (!pending.empty() && pending.front().sequence == acknowledgement.sequence) {
      write_input(player_id, pending.front(), acknowledgement.ack_us, acknowledgement.tick);
      pending.pop_front();
    } else {
      inputs_.write_row(player_id, acknowledgement.sequence, "", "", "", acknowledgement.ack_us, acknowledgement.tick);
    }
  }

  void write_input(std::string_view player_id, const InputEvent& input, std::optional<std::int64_t> ack_us,
                   std::optional<Tick> ack_tick) {
    inputs_.write_row(player_id, input.sequence, get_enum_name(input_kind_names, input.kind),
                      fmt::format("{:02x}", fmt::join(input.payload, "")), input.created_us, ack_us, ack_tick);
  }

  void write(std::string_view player_id, const FrameEvent& event) {
    const FrameRecord& frame = event.frame;
    frames_.write_row(player_id, frame.display_us, frame.received_us, frame.pose_us, frame.tick, frame.state_tick,
                      event.site_id, frame.stream_epoch, frame.input_sequence, frame.input_digest, frame.decoded_us,
                      frame.view_error_deg, frame.gap_cause ? get_name(*frame.gap_cause) : "",
                      frame.is_verified ? 1 : 0, frame.is_corrupt ? 1 : 0, frame.displayed_view_error_deg,
                      frame.is_uncovered ? 1 : 0, frame.host_stall_us);
  }

  void write(std::string_view player_id, const HandoverRecord& handover) {
    handovers_.write_row(player_id, get_name(handover.kind), handover.source_site_id, handover.destination_site_id,
                         handover.start_us, handover.switch_us, handover.end_us, get_name(handover.outcome),
                         handover.reason, handover.matched_frames, handover.flicker, handover.extra_frames,
                         handover.frame_flicker, handover.gate_limit, handover.gate_region);
  }

  void write(std::string_view player_id, const JoinRefusalEvent& refusal) {
    join_refusals_.write_row(player_id, refusal.time_us);
  }

  void write(std::string_view player_id, const TrafficEvent& traffic) {
    traffic_.write_row(player_id, traffic.byte_count);
  }

  void write(std::string_view player_id, const BlackoutEvent& blackout) {
    blackouts_.write_row(player_id, blackout.start_us, blackout.end_us);
  }

  const Scenario& scenario_;
  std::filesystem::path frames_path_;
  CsvWriter frames_;
  CsvWriter inputs_;
  CsvWriter handovers_;
  CsvWriter join_refusals_;
  CsvWriter traffic_;
  CsvWriter blackouts_;
  absl::flat_hash_map<std::string_view, std::deque<InputEvent>> pending_inputs_;
};

}  // namespace

class HistoryRecorder::Implementation {
 public:
  Implementation(const Scenario& scenario, const std::filesystem::path& directory, std::string_view name)
      : writer_(scenario, directory, name), completion_(std::async(std::launch::async, [this] { write_batches(); })) {}
  ~Implementation() { close_queue(); }

  void append_event(std::size_t player_index, auto value) {
    batch_.reserve(events_per_batch);
    batch_.push_back({player_index, std::move(value)});
    if (batch_.size() == events_per_batch) {
      submit_batch();
    }
  }

  void finish() {
    submit_batch();
    close_queue();
    completion_.get();
  }

 private:
  void submit_batch() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return queue_.size() < queued_batch_count_max || is_closed_; });
    if (Batch batch = std::exchange(batch_, {}); !is_closed_) {
      queue_.push_back(std::move(batch));
    }
    lock.unlock();
    condition_.notify_one();
  }

  void close_queue() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    condition_.notify_one();
  }

  std::optional<Batch> take_batch() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return !queue_.empty() || is_closed_; });
    if (queue_.empty()) {
      return std::nullopt;
    }
    Batch batch = std::move(queue_.front());
    queue_.pop_front();
    condition_.notify_one();
    return batch;
  }

  void write_batches() try {
    for (std::size_t batch_count = 1; const std::optional<Batch> batch = take_batch(); ++batch_count) {
      for (const Event& event : *batch) {
        writer_.write_event(event);
      }
      if (batch_count % batches_per_writeback == 0) {
        writer_.start_writeback();
      }
    }
    writer_.finish();
  } catch (const std::exception&) {
    close_queue();  // The recording thread must not wait for a writer that has failed.
    throw;
  }

  Batch batch_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Batch> queue_;
  bool is_closed_ = false;
  TableWriter writer_;
  std::future<void> completion_;  ///< Last, so that its destructor joins the thread first.
};

HistoryRecorder::HistoryRecorder(const Scenario& scenario, const std::filesystem::path& history_directory,
                                 std::string_view name)
    : implementation_(std::make_unique<Implementation>(scenario, history_directory, name)),
      failures_path_(history_directory / fmt::format("failures-{}.csv", name)) {}

HistoryRecorder::~HistoryRecorder() = default;

void HistoryRecorder::record_input(std::size_t player_index, InputSequence sequence, InputKind kind, ByteView payload,
                                   std::int64_t created_us) {
  implementation_->append_event(player_index, InputEvent{sequence, kind, {payload.begin(), payload.end()}, created_us});
}

void HistoryRecorder::record_acknowledgement(std::size_t player_index, InputSequence sequence, Tick tick,
                                             std::int64_t ack_us) {
  implementation_->append_event(player_index, AcknowledgementEvent{sequence, tick, ack_us});
}

void HistoryRecorder::record_frame(std::size_t player_index, const FrameRecord& frame) {
  implementation_->append_event(player_index, FrameEvent{frame, std::string(frame.site_id)});
}

void HistoryRecorder::record_handover(std::size_t player_index, const HandoverRecord& handover) {
  implementation_->append_event(player_index, handover);
}

void HistoryRecorder::record_join_refusal(std::size_t player_index, std::int64_t time_us) {
  implementation_->append_event(player_index, JoinRefusalEvent{time_us});
}

void HistoryRecorder::record_traffic(std::size_t player_index, std::uint64_t byte_count) {
  implementation_->append_event(player_index, TrafficEvent{byte_count});
}

void HistoryRecorder::record_blackout(std::size_t player_index, std::int64_t start_us, std::int64_t end_us) {
  implementation_->append_event(player_index, BlackoutEvent{start_us, end_us});
}

void HistoryRecorder::record_leave(std::size_t /*player_index*/) {}

void HistoryRecorder::finish(std::span<const std::string> failures) {
  implementation_->finish();
  write_failures(failures_path_, failures);
}

}  // namespace twinrender
