#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <utility>

#include "edge/edge_settings.h"
#include "edge/edge_statistics.h"
#include "edge/edge_view.h"
#include "edge/egress_pacer.h"
#include "edge/pose_replay.h"
#include "edge/queueing_backoff.h"
#include "edge/received_reports.h"
#include "edge/renderers/encoding_pacer.h"
#include "edge/stalls/stall_report_limiter.h"
#include "protocol/aligned_bytes.h"
#include "protocol/burst_allowance.h"
#include "protocol/datagram.h"

namespace twinrender {

/// Passes values between threads. A value pushed beyond size_max is dropped.
template <typename Value>
class Mailbox {
 public:
  explicit Mailbox(std::size_t size_max) : size_max_(size_max) {}

  void push(Value value) {
    const std::scoped_lock lock(mutex_);
    if (values_.size() < size_max_) {
      values_.push_back(std::move(value));
    }
  }

  [[nodiscard]] std::vector<Value> take_all() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(values_, {});
  }

 private:
  std::size_t size_max_;
  std::mutex mutex_;
  std::vector<Value> values_;
};

/// The longest duration that any thread has recorded since the last take_value().
class SharedMaximum {
 public:
  void record_value(Duration value) {
    Duration maximum = value_.load();
    while (value > maximum && !value_.compare_exchange_weak(maximum, value)) {
    }
  }
  [[nodiscard]] Duration take_value() { return value_.exchange({}); }

 private:
  std::atomic<Duration> value_;
};

/// What the workers and the site's control thread exchange.
class WorkerExchange {
 public:
  void publish_view(const EdgeView& view) {
    auto copy = std::make_shared<const EdgeView>(view);
    const std::scoped_lock lock(view_mutex_);
    view_.swap(copy);
  }

  [[nodiscard]] std::shared_ptr<const EdgeView> get_view() const {
    const std::scoped_lock lock(view_mutex_);
    return view_;
  }

  /// A dropped command is repeated like a lost one.
  Mailbox<Command> commands{65'536};
  Mailbox<ReceivedReports> received_reports{8192};
  /// The twins that clients have given up.
  Mailbox<DetachCommand> cancelled_twins{8192};
  Mailbox<ReportedStall> reported_stalls{8192};
  /// The reported freezes that the server's network may have caused.
  Mailbox<std::pair<SessionId, Duration>> network_freezes{8192};
  Mailbox<RendererFailure> renderer_failures{8};
  EgressPacer egress_pacer;
  SharedMaximum worker_delay;  ///< See StallAggregator::record_poll().

 private:
  mutable std::mutex view_mutex_;
  std::shared_ptr<const EdgeView> view_ = std::make_shared<const EdgeView>();
};

/// Written by one thread and read by any.
class Counter {
 public:
  void add(std::uint64_t amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

/// A frame or a tick of a stereo instance counts twice, except in retransmitted_frames.
struct WorkerCounters {
  Counter busy_ns;
  Counter rendered_frames;
  Counter second_frames;  ///< Second renderings. They also count in rendered_frames and run_ticks.
  Counter run_ticks;
  /// Ticks that were skipped or missed their refresh because they had waited for the worker. run_ticks omits the
  /// skipped.
  Counter missed_ticks;
  Counter predicted_frames;
  Counter retransmitted_frames;
  Counter sent_bytes;
  Counter link_wait_ns;
  Counter pacing_wait_ns;
  Counter rejected_datagrams;
  Counter rate_limited_inputs;
  Counter renderer_failures;
  /// Counts each entry into and each return from the game's code, so it is odd during a call.
  Counter game_call_transitions;
  /// See WorkTotals::lossy_sent_byte_count.
  Counter lossy_sent_bytes;
  Counter lossy_received_bytes;
  Counter tail_losses;
  Counter head_losses;
};

/// What the instances of one worker share. Only that worker's thread uses it.
struct WorkerContext {
  /// See StreamStatus::is_edge_late.
  [[nodiscard]] bool is_late(TimePoint now) const { return now < lateness_end_time; }
  /// Returns the optional frames per tick that the worker, its host and its network have room for.
  [[nodiscard]] double count_spare_frames(TimePoint now) const {
    if (view->has_recent_egress_limit || get_send_queue_time(now) > Duration{}) {
      return 0;
    }
    const auto required_count = static_cast<double>(view_count);
    return second_backoff.get_allowed_ratio() *
           std::clamp(view->worker_frame_count_max - required_count, 0.0, view->spare_frame_ratio * required_count);
  }
  /// Returns about how long recent datagrams have waited in the kernel. See SendQueueLimit.
  [[nodiscard]] Duration get_send_queue_time(TimePoint now) const {
    return now - 3 * tick_period < link_wait_end_time ? 2 * poll_interval : Duration{};
  }

  const Game& game;
  const RendererSettings renderer_settings;
  const Duration poll_interval;
  const LeaseDurations lease_durations;
  const bool is_report_storage_confirmed;
  const SecretKey& cookie_secret;
  DatagramSender& sender;
  WorkerExchange& exchange;
  EdgeHost* host = nullptr;
  std::unique_ptr<StreamCodec> codec;
  std::unique_ptr<StreamCodec> stereo_codec;  ///< Null without GameProfile::has_stereo.
  /// For each view. 0 for a lossless codec.
  std::uint32_t bitrate_max_kbit_per_s = 0;
  std::shared_ptr<const EdgeView> view;
  WorkerCounters counters;
  /// Names the instance of each frame that a pooled renderer has completed. Any thread may push.
  Mailbox<RoutingId> completions{std::numeric_limits<std::size_t>::max()};
  /// Names the instances that have a pending SecondRequest, oldest first.
  std::deque<RoutingId> second_requests;
  QueueingBackoff second_backoff;
  /// The views of all instances, and of those with a lease for second renderings.
  std::uint32_t view_count = 0;
  std::uint32_t second_view_count = 0;
  /// A Downlink may have shards that wait for their burst.
  bool has_paced_shards = false;
  /// A tick in the FrameQueue may wait for a FrameCredit.
  bool has_deferred_frames = false;
  EncodingPacer encoding_pacer{poll_interval};
  ReplayBudget replay_budget{poll_interval};
  /// An instance may have poses that replay_budget did not cover.
  bool has_pending_replay = false;
  std::uint8_t render_latency_ms = 0;  ///< Of the pooled renderer that last completed a frame.
  TimePoint lateness_end_time = distant_past;
  TimePoint link_wait_end_time = distant_past;
  /// Limits the resends of frames that may only be late. See Downlink::handle_resend().
  BurstAllowance speculative_resend_allowance{2 * tick_period};
  std::size_t downlink_count = 0;
  std::size_t long_path_count = 0;  ///< Of the instances whose last update had StreamUpdate::is_path_long.
  bool are_paths_long = false;

  /// Scratch buffers, so that a frame allocates nothing.
  std::vector<const Entity*> entities;
  AlignedBytes pixels;  ///< Has room for the largest frame.
  Bytes cosmetic_mask;
  /// The frame in the two buffers above, until its instance takes it in the same tick.
  std::optional<CompletedFrame> inline_frame;
  Bytes payload;
  Bytes parity;
  Bytes plaintext;
  Bytes datagrams;
};

}  // namespace twinrender
