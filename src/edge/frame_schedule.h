#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// The next tick of an instance. A worker scans these compact values without touching the instances.
struct PendingFrame {
  /// When the frame is rendered at the latest, with an older pose or a predicted state.
  TimePoint deadline = never;
  Tick tick = 0;
  std::uint8_t state_lag = 0;
  bool has_pose = false;
  StreamRole role{};
  bool is_rate_limited = false;
  bool is_established = false;  ///< The instance has had a frame, or is a recovery.

  [[nodiscard]] bool is_due(TimePoint now, Tick state_tick, Duration poll_interval) const;
};

/// Decides which tick an instance renders next, when, and with which pose. A frame is rendered as soon as its pose and
/// its state have both arrived, so the uplink margin that the pose did not need protects the downlink.
class FrameSchedule {
 public:
  /// seal_time is that of the update's tick. It is absent if the client follows another tick clock than the edge.
  void add_update(TimePoint now, const StreamUpdate& update, Duration poll_interval,
                  std::optional<TimePoint> seal_time = std::nullopt);
  /// Takes a repeated request, unless its tick has been finished or lies far ahead.
  void add_repeated_request(const FrameRequest& request);
  [[nodiscard]] PendingFrame get_pending_frame() const;
  /// Skips ticks that can no longer reach their refresh.
  void skip_late_ticks(TimePoint now, Duration poll_interval);
  [[nodiscard]] const PoseSample& get_pose() const { return get_request().pose; }
  /// Returns the newest state tick that the pending frame may show. It is at least that of the previous frame.
  [[nodiscard]] Tick get_state_tick_max() const;
  /// See StreamUpdate::required_input_sequence.
  [[nodiscard]] InputSequence get_required_input_sequence() const {
    return required_sequences_[next_tick_ % required_sequences_.size()];
  }
  /// Lets the pending frame wait for state_tick, within StreamUpdate::state_lag_min and its deadline.
  void require_state_tick(Tick state_tick) {
    required_state_tick_ = std::min(state_tick, subtract_saturated(next_tick_, state_lag_min_));
  }
  /// Records that the pending tick has had a scene of state_tick. No later scene has an earlier tick or state.
  void record_frame(Tick state_tick);
  [[nodiscard]] Tick get_recorded_state_tick() const { return rendered_state_tick_; }
  void finish_tick() { ++next_tick_; }
  /// True if the pending frame would miss its refresh.
  [[nodiscard]] bool is_too_late(TimePoint now) const;
  /// Returns how long after its deadline a frame may leave.
  [[nodiscard]] Duration get_lateness_max() const;

 private:
  void store_request(const FrameRequest& request);
  /// Returns the request for the pending tick. If that is lost, it returns the next later one, or else the latest.
  [[nodiscard]] const FrameRequest& get_request() const;
  [[nodiscard]] TimePoint get_deadline(Tick tick) const;
  /// True if the pending tick has time to spare by the tick clock. When a long path shortens, the first updates still
  /// carry its budget, so their deadlines are too early.
  [[nodiscard]] bool is_far_from_refresh(TimePoint now) const;

  std::array<FrameRequest, 32> requests_{};
  std::array<InputSequence, 32> required_sequences_{};
  Tick required_state_tick_ = 0;
  std::uint8_t state_lag_min_ = 0;
  std::optional<std::uint8_t> timeline_id_;
  std::uint8_t frame_rate_ = ticks_per_second;  ///< Of the newest request.
  /// The deadline of tick origin_tick_.
  WindowedMinimum<TimePoint> origin_deadline_{250ms};
  WindowedExtremum<Duration, std::greater<>> downlink_margin_{250ms};
  /// See StreamUpdate::seal_budget_ms.
  TimePoint origin_seal_deadline_ = distant_past;
  Tick origin_tick_ = 0;
  /// When an update last made the deadlines advance.
  TimePoint advance_time_ = distant_past;
  Tick newest_request_tick_ = 0;
  /// The newest tick that had been requested, or whose deadline had passed, when an update last arrived.
  Tick confirmed_tick_ = 0;
  Tick next_tick_ = 0;
  Tick rendered_tick_ = 0;
  Tick rendered_state_tick_ = 0;
};

}  // namespace twinrender
