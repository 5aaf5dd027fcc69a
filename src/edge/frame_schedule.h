#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// The next tick of an instance. A worker scans these compact values without touching the instances.
struct PendingFrame {
  /// When the frame is rendered at the latest, even without the state of its input.
  TimePoint deadline = never;
  Tick tick = 0;
  std::uint8_t state_lag = 0;
  std::uint8_t input_wait_ms = 0;  ///< See StreamUpdate.
  bool has_pose = false;
  bool is_awaiting_input = false;  ///< No state has the input that the frame must show.
  StreamRole role{};
  bool is_rate_limited = false;
  bool is_established = false;  ///< The instance has had a frame, or is a recovery.

  [[nodiscard]] bool is_due(TimePoint now, Tick state_tick, Duration poll_interval) const;
};

/// Decides which tick an instance renders next, when, and with which pose. A frame is rendered as soon as its pose and
/// its state have both arrived, or once either has timed out, so that the rest of the client's playout delay protects
/// the downlink. Only the wait for an input may last until the deadline. See journal/request-timeouts.md.
class FrameSchedule {
 public:
  /// seal_time is that of the update's tick. It is absent if the client follows another tick clock than the edge.
  void add_update(TimePoint now, const StreamUpdate& update, Duration poll_interval,
                  std::optional<TimePoint> seal_time = std::nullopt);
  /// Spare capacity lets an instance render more ticks without updates.
  void set_spare_capacity(bool has_spare_capacity) { has_spare_capacity_ = has_spare_capacity; }
  /// Takes a repeated request, unless its tick has been finished or lies far ahead.
  void add_repeated_request(const FrameRequest& request);
  [[nodiscard]] PendingFrame get_pending_frame() const;
  /// Skips ticks that can no longer reach their refresh.
  void skip_late_ticks(TimePoint now, Duration poll_interval);
  /// Returns the pose of the pending tick. Without a request for it or a later one, it continues the latest motion.
  [[nodiscard]] PoseSample get_pose() const;
  /// Returns the newest state tick that the pending frame may show. It is at least that of the previous frame.
  [[nodiscard]] Tick get_state_tick_max() const;
  /// sequence is the newest input of a batch that the instance has received.
  void record_input(InputSequence sequence) { received_sequence_ = std::max(received_sequence_, sequence); }
  /// See StreamUpdate::required_input_sequence. The update of the pending tick may have named any received input, so
  /// without that update the result is the newest one.
  [[nodiscard]] InputSequence get_required_input_sequence() const;
  /// Lets the pending frame wait for state_tick, within StreamUpdate::state_lag_min and its deadline.
  /// is_awaiting_input is false if that state is known to have the required input.
  void require_state_tick(Tick state_tick, bool is_awaiting_input) {
    required_state_ = {next_tick_, std::min(state_tick, subtract_saturated(next_tick_, state_lag_min_)),
                       is_awaiting_input};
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
  struct RequiredInput {
    Tick tick = 0;
    InputSequence sequence = 0;
  };
  /// Applies only while tick is pending.
  struct RequiredState {
    Tick tick = 0;
    Tick state_tick = 0;
    bool is_awaiting_input = false;
  };

  void store_request(const FrameRequest& request);
  /// Returns the request for the pending tick. If that is lost, it returns the next later one, or else the latest.
  [[nodiscard]] const FrameRequest& get_request() const;
  [[nodiscard]] TimePoint get_deadline(Tick tick) const;
  /// True if the pending tick has time to spare by the tick clock. When a long path shortens, the first updates still
  /// carry its budget, so their deadlines are too early.
  [[nodiscard]] bool is_far_from_refresh(TimePoint now) const;

  std::array<FrameRequest, 32> requests_{};
  std::array<RequiredInput, 32> required_inputs_{};
  InputSequence received_sequence_ = 0;
  RequiredState required_state_;
  std::uint8_t state_lag_min_ = 0;
  /// These two are of the newest update.
  std::uint8_t input_wait_ms_ = 0;
  bool is_pose_predicted_ = false;
  bool has_spare_capacity_ = true;
  std::optional<std::uint8_t> timeline_id_;
  std::uint8_t frame_rate_ = ticks_per_second;  ///< Of the newest request.
  /// The deadline of tick origin_tick_, less budget_extension_. The window outlasts a delay spike of the uplink.
  WindowedMinimum<TimePoint> origin_deadline_{1s};
  /// The sum of the steps by which the client has postponed its deadlines, for a shorter path or a smaller margin.
  Duration budget_extension_{};
  /// The send_time plus the render_budget of the newest update, for origin_tick_.
  Duration origin_budget_end_{};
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
