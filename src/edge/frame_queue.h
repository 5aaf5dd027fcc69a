#pragma once

#include <absl/functional/function_ref.h>

#include "edge/frame_schedule.h"

namespace twinrender {

/// In the order of rendering.
enum class FrameUrgency : std::uint8_t {
  starved,   ///< Its picture has been frozen for long.
  handover,  ///< The gate needs consecutive frames, so a saturated worker could otherwise never shed a session.
  ordinary,
  deferred,  ///< Gets only the capacity that older sessions leave.
  rate_limited,
  arrival,
};

struct DueFrame {
  FrameUrgency urgency{};
  std::int64_t rank = 0;  ///< Orders the frames of one urgency.
  std::size_t index = 0;  ///< Of the instance.

  auto operator<=>(const DueFrame&) const = default;
};

/// Orders the due frames of one worker: by deadline, except that a lasting backlog defers the newest sessions, which
/// leaves the others unaffected. See journal/overload-priority.md.
class FrameQueue {
 public:
  explicit FrameQueue(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// The new instance gets the next index.
  void add_instance() { entries_.push_back({.admission_rank = std::ssize(entries_)}); }
  /// The last instance takes index.
  void remove_instance(std::size_t index);
  void prefetch_entries() const;
  void set_pending_frame(std::size_t index, const PendingFrame& frame) { entries_[index].frame = frame; }
  /// A link without a queue drops the end of a poll's burst, which should have the frames of the newest sessions.
  void set_oldest_first(bool is_oldest_first) { is_oldest_first_ = is_oldest_first; }
  /// Records that the instance has run, and that next_frame is now pending. has_sent is false for an omitted tick.
  void finish_frame(TimePoint now, std::size_t index, const PendingFrame& next_frame, bool has_sent);

  /// Returns the first count_max due frames, which stay valid until the next call. expected_delay is what the link or
  /// the CPU quota may add to each.
  [[nodiscard]] std::span<const DueFrame> collect_due_frames(TimePoint now, Tick state_tick, Duration expected_delay,
                                                             std::size_t count_max);
  /// Calls send_status with the index of each instance that a backlog has kept silent for so long that its client would
  /// soon suspect a failure.
  void send_keepalives(TimePoint now, absl::FunctionRef<void(std::size_t index)> send_status);
  /// Throttles each instance that a backlog has starved, and releases the oldest once no frame waits. Calls
  /// set_throttled for each change.
  void update_throttling(TimePoint now, absl::FunctionRef<void(std::size_t index, bool is_throttled)> set_throttled);
  /// Returns by how much a poll at now is overdue. It is 0 if no frame is pending.
  [[nodiscard]] Duration get_poll_delay(TimePoint now) const { return now - std::min(now, next_poll_time_); }
  /// Returns how long a collected frame has been due.
  [[nodiscard]] Duration get_wait_time(TimePoint now, std::size_t index) const {
    return now - entries_[index].due_time;
  }

 private:
  struct Entry {
    PendingFrame frame;
    /// When an idle worker would have run frame, or never if it is not due.
    TimePoint due_time = never;
    TimePoint twin_time = distant_past;  ///< When the instance last ran as a twin.
    std::int64_t admission_rank = 0;     ///< 0 for the oldest instance.
    TimePoint send_time = distant_past;  ///< Of the last tick that was not omitted.
    TimePoint keepalive_time = distant_past;
    bool is_throttled = false;
  };

  /// Sets the urgency and rank of due_frames_ for a backlog.
  void prioritize_frames(TimePoint now);

  Duration poll_interval_;
  bool is_oldest_first_ = false;
  std::vector<Entry> entries_;
  std::vector<DueFrame> due_frames_;
  bool has_throttled_instances_ = false;
  TimePoint stall_time_ = distant_past;    ///< When a poll was last overdue by more than poll_interval_.
  TimePoint deferral_start_time_ = never;  ///< never without a backlog.
  TimePoint previous_deferral_start_time_ = distant_past;
  TimePoint release_time_ = distant_past;  ///< When the throttling of an instance last ended.
  /// When the next poll is expected, or never if no frame is pending.
  TimePoint next_poll_time_ = never;
};

}  // namespace twinrender
