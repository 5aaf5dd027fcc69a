#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "engine_process/child_process_meter.h"
#include "engine_process/engine_memory.h"
#include "engine_process/process_group.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// The supervisor checks the timeout and measures the engine this often. Replies, output and exits wake it at once.
constexpr std::chrono::milliseconds supervision_interval{200};
/// The least time between two reads of the output. It bounds the supervisor's CPU time, and the output to 64 MiB/s.
constexpr std::chrono::milliseconds output_read_interval{1};
/// A process closes its socket shortly before its exit status is known.
constexpr std::chrono::milliseconds exit_status_timeout{1000};

struct SocketPair {
  SocketPair() {
    std::array<int, 2> ends{};
    check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
    edge_end = OwnedDescriptor(ends[0]);
    engine_end = OwnedDescriptor(ends[1]);
  }

  OwnedDescriptor edge_end;
  OwnedDescriptor engine_end;
};

/// Returns nothing if the counts exceed the arrays. The result points into message.
std::optional<std::vector<Cue>> parse_cues(const EngineCues& message) {
  std::vector<Cue> cues;
  ByteView data = message.data;
  for (std::size_t index = 0; index < message.count; ++index) {
    if (index == cue_count_max || message.sizes[index] > data.size()) {
      return std::nullopt;
    }
    cues.push_back({message.ids[index], data.first(message.sizes[index])});
    data = data.subspan(message.sizes[index]);
  }
  return cues;
}

/// The renderer's thread sends the requests. A supervisor thread receives the replies and kills a faulty engine.
class EngineRenderer final : public AsyncRenderer {
 public:
  EngineRenderer(const EngineProcessSettings& settings, const GameProfile& profile, RendererListener& listener)
      : settings_(settings),
        listener_(listener),
        memory_(profile, settings.memory_bytes_max),
        processes_(settings, sockets_.engine_end.get_value(), memory_.get_descriptor()) {
    sockets_.engine_end = OwnedDescriptor();
    supervisor_ = std::jthread([this](const std::stop_token& stop_token) { run_supervisor(stop_token); });
  }
  EngineRenderer(const EngineRenderer&) = delete;
  EngineRenderer& operator=(const EngineRenderer&) = delete;
  ~EngineRenderer() override {
    supervisor_.request_stop();
    shutdown(sockets_.edge_end.get_value(), SHUT_RDWR);
  }

  void wait_until_ready(const GameProfile& profile) {
    std::unique_lock lock(mutex_);
    wait_for_engine(lock, [&] { return flags_.has_value(); });
    if (profile.has_stereo && !has_flag(TWINRENDER_ENGINE_RENDERS_STEREO)) {
      throw std::runtime_error(fmt::format(
          "the game has GameProfile::has_stereo, but the engine {} has not reported TWINRENDER_ENGINE_RENDERS_STEREO",
          settings_.command[0]));
    }
  }

  void advance(const Scene& scene) override { send_scene(TWINRENDER_REQUEST_ADVANCE, {.scene = scene}); }

  void submit_frame(const RenderRequest& request) override {
    if (request.frame.empty()) {
      throw std::invalid_argument("an engine process returns pixels, but the codec has asked for a surface");
    }
    send_scene(request.scene.is_second_rendering ? TWINRENDER_REQUEST_RENDER_AGAIN : TWINRENDER_REQUEST_RENDER,
               request);
  }

  [[nodiscard]] bool reset_for_reuse() override {
    std::unique_lock lock(mutex_);
    if (!has_flag(TWINRENDER_ENGINE_CAN_RESET)) {
      return false;
    }
    wait_for_engine(lock, [&] { return pending_.empty(); });
    memory_.clear_buffers();
    send_request({.type = TWINRENDER_REQUEST_RESET}, {.is_reset = true});
    wait_for_engine(lock, [&] { return pending_.empty(); });
    return true;
  }

 private:
  /// The buffers are the edge's, and empty unless the engine writes them.
  struct PendingRequest {
    std::size_t buffer_index = 0;
    MutableByteView frame;
    MutableByteView cosmetic_mask;
    bool is_reset = false;
  };

  [[nodiscard]] bool has_flag(std::uint32_t flag) const { return (flags_.value_or(0) & flag) != 0; }

  /// Throws std::runtime_error if the engine has failed.
  void wait_for_engine(std::unique_lock<std::mutex>& lock, const auto& predicate) {
    condition_.wait(lock, [&] { return failure_ || predicate(); });
    if (failure_) {
      throw std::runtime_error(*failure_);
    }
  }

  void send_scene(twinrender_request_type type, const RenderRequest& request) {
    std::unique_lock lock(mutex_);
    wait_for_engine(lock, [&] { return pending_.size() < engine_scene_slot_count; });
    const Scene& scene = request.scene;
    const ViewPose& pose = scene.pose;
    const std::size_t slot_index = scene_count_++ % engine_scene_slot_count;
    memory_.write_scene(slot_index, scene);
    const bool has_mask = !request.cosmetic_mask.empty() && has_flag(TWINRENDER_ENGINE_WRITES_MASKS);
    if (has_mask) {
      std::ranges::fill(memory_.get_mask(request.buffer_index).first(request.cosmetic_mask.size()), 0);
    }
    send_request({scene.tick,
                  scene.state_tick,
                  scene.account_id,
                  scene.records_hash,
                  scene.records.size(),
                  static_cast<std::uint32_t>(scene.entities.size()),
                  {pose.yaw, pose.pitch, pose.roll, pose.field_of_view, pose.east_mm, pose.north_mm, pose.up_mm},
                  static_cast<std::uint8_t>(type),
                  static_cast<std::uint8_t>(slot_index),
                  static_cast<std::uint16_t>(request.buffer_index),
                  static_cast<std::uint16_t>(has_mask),
                  scene.content_version,
                  scene.eyes ? TWINRENDER_EYE_COUNT : 0U,
                  std::bit_cast<decltype(EngineRequest::eyes)>(scene.eyes.value_or(EyeViews{}))},
                 {request.buffer_index, request.frame, has_mask ? request.cosmetic_mask : MutableByteView{}});
  }

  /// Requires the lock. If the engine cannot receive message, the supervisor sees its exit or its timeout.
  void send_request(const EngineRequest& message, const PendingRequest& request) {
    if (pending_.empty()) {
      restart_timeout();
    }
    pending_.push_back(request);
    send(sockets_.edge_end.get_value(), &message, sizeof message, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  void restart_timeout() {
    wait_time_ = {};
    check_time_ = Clock::now();
  }

  void run_supervisor(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "supervisor");
    std::optional<std::string> cause;
    Clock::time_point next_report_time;
    for (Clock::time_point next_output_time; !cause && !stop_token.stop_requested();) {
      const bool is_output_due = Clock::now() >= next_output_time;
      std::array<pollfd, 3> descriptors{{{sockets_.edge_end.get_value(), POLLIN},
                                         {processes_.get_exit_descriptor(), POLLIN},
                                         {is_output_due ? processes_.get_output_descriptor() : -1, POLLIN}}};
      poll(descriptors.data(), descriptors.size(),
           (is_output_due ? supervision_interval : output_read_interval).count());
      if (descriptors[0].revents != 0) {
        cause = receive_reply();
      } else {
        cause = descriptors[1].revents != 0 ? describe_exit() : check_timeout();
      }
      const Clock::time_point now = Clock::now();
      if (descriptors[2].revents != 0) {
        next_output_time = now + output_read_interval;
        processes_.read_output();
      }
      if (now >= next_report_time) {
        next_report_time = now + supervision_interval;
        if (now >= next_search_time_) {
          next_search_time_ = now + ChildProcessMeter::search_interval;
          meter_.start_search([leader_id = processes_.get_process_id()] { return list_process_group(leader_id); });
        }
        report_usage();
      }
    }
    if (!stop_token.stop_requested()) {
      fail_engine(*cause);
    }
  }

  // These four return the cause of a failure, if any.

  std::optional<std::string> receive_reply() {
    const ssize_t size = recv(sockets_.edge_end.get_value(), &message_, sizeof message_, MSG_DONTWAIT | MSG_TRUNC);
    if (size <= 0) {
      return describe_exit();
    }
    if (size != sizeof message_.reply && size != sizeof message_) {
      return fmt::format("sent a message of {} bytes, expected {}", size, sizeof message_.reply);
    }
    const std::optional<std::vector<Cue>> cues =
        size == sizeof message_ ? parse_cues(message_.cues) : std::vector<Cue>();
    return cues ? handle_reply(message_.reply, *cues) : "sent malformed cues";
  }

  std::optional<std::string> handle_reply(const EngineReply& reply, std::span<const Cue> cues) {
    std::unique_lock lock(mutex_);
    if (reply.type == EngineReplyType::ready && !flags_) {
      meter_.find_processes(list_process_group(processes_.get_process_id()));
      report_usage();
      flags_ = reply.flags;
      restart_timeout();
      condition_.notify_one();
      return std::nullopt;
    }
    if (reply.type != EngineReplyType::completed || pending_.empty()) {
      return fmt::format("sent an unexpected message of type {}", static_cast<std::uint32_t>(reply.type));
    }
    const PendingRequest request = pending_.front();
    if (!cues.empty() && request.frame.empty()) {
      return "added a cue to a request that is not TWINRENDER_REQUEST_RENDER";
    }
    // No request occupies a device for longer than it was the oldest one.
    device_time_ += std::clamp<Clock::duration>(std::chrono::nanoseconds(reply.device_time_ns), {},
                                                wait_time_ + (Clock::now() - check_time_));
    pending_.pop_front();
    restart_timeout();
    lock.unlock();
    condition_.notify_one();
    if (!request.frame.empty()) {
      std::copy_n(memory_.get_frame(request.buffer_index).data(), request.frame.size(), request.frame.data());
      std::copy_n(memory_.get_mask(request.buffer_index).data(), request.cosmetic_mask.size(),
                  request.cosmetic_mask.data());
      listener_.complete_frame({.has_cosmetic_mask = !request.cosmetic_mask.empty(), .cues = cues});
      report_usage();
    }
    return std::nullopt;
  }

  std::optional<std::string> check_timeout() {
    const std::scoped_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    if (flags_ && pending_.empty()) {
      // An engine that hangs while it is idle must leave the pool before a session gets it.
      if (now - check_time_ >= settings_.request_timeout / 2) {
        send_request({.type = engine_ping_type}, {});
      }
      return std::nullopt;
    }
    // A pause of the whole machine is not the engine's fault.
    wait_time_ += std::min<Clock::duration>(now - std::exchange(check_time_, now), 2 * supervision_interval);
    const bool is_loading = !flags_ || pending_.front().is_reset;
    const std::chrono::milliseconds timeout = is_loading ? settings_.load_timeout : settings_.request_timeout;
    if (wait_time_ < timeout) {
      return std::nullopt;
    }
    return fmt::format("exceeded its {} of {} ms", is_loading ? "load_timeout" : "request_timeout", timeout.count());
  }

  [[nodiscard]] std::optional<std::string> describe_exit() const {
    return processes_.wait_for_exit(exit_status_timeout).value_or("closed its connection");
  }

  void report_usage() {
    listener_.report_usage({meter_.read_cpu_time(), device_time_, memory_.get_size() + meter_.get_memory_bytes()});
  }

  void fail_engine(const std::string& cause) {
    processes_.kill_processes();
    const std::string& output = processes_.read_output();
    const std::string message =
        fmt::format("the engine {} (process {}) {}{}{}", settings_.command[0], processes_.get_process_id(), cause,
                    output.empty() ? "" : "; its output ends with: ", output);
    // Under one lock, a call throws if and only if the listener knows the failure.
    const std::scoped_lock lock(mutex_);
    failure_ = message;
    listener_.report_failure(message);
    condition_.notify_one();
  }

  const EngineProcessSettings settings_;
  RendererListener& listener_;
  EngineMemory memory_;
  SocketPair sockets_;
  ProcessGroup processes_;
  /// Only the supervisor uses these four.
  ChildProcessMeter meter_;
  Clock::time_point next_search_time_;
  std::chrono::nanoseconds device_time_{};
  EngineReplyWithCues message_;

  std::mutex mutex_;  ///< Guards the members from here to failure_.
  std::condition_variable condition_;
  std::optional<std::uint32_t> flags_;  ///< Set once the engine is ready.
  std::deque<PendingRequest> pending_;
  std::size_t scene_count_ = 0;
  /// How long the edge had waited for the next reply at check_time_.
  Clock::duration wait_time_{};
  Clock::time_point check_time_ = Clock::now();
  std::optional<std::string> failure_;

  std::jthread supervisor_;  ///< Last, so that it is joined first.
};

}  // namespace

std::unique_ptr<AsyncRenderer> create_engine_renderer(const EngineProcessSettings& settings, const GameProfile& profile,
                                                      RendererListener& listener) {
  if (settings.command.empty() || settings.load_timeout.count() <= 0 || settings.request_timeout.count() <= 0) {
    throw std::invalid_argument(
        "EngineProcessSettings needs a command, and a load_timeout and request_timeout above 0");
  }
  auto renderer = std::make_unique<EngineRenderer>(settings, profile, listener);
  renderer->wait_until_ready(profile);
  return renderer;
}

}  // namespace twinrender
