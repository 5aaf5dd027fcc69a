#pragma once

#include "client/attempts/attempt_state_machine.h"
#include "client/playout/gap_meter.h"
#include "client/transport/pose_tracker.h"
#include "protocol/burst_allowance.h"

namespace twinrender {

/// Asks each stream for each tick's frame, with the same pose and state lag for both, as PlayoutController plans.
class FrameRequester {
 public:
  FrameRequester(ClientContext& context, const AttemptStateMachine& attempts)
      : context_(context), attempts_(attempts) {}

  [[nodiscard]] PoseTracker& get_poses() { return poses_; }
  /// Sends what is due, and returns the time of the next call. Requires a stream.
  TimePoint send_requests(TimePoint now);
  /// Sends the pending inputs ahead of the next update. Returns when send_requests() has to repeat them, or never.
  TimePoint send_inputs(TimePoint now);

 private:
  void record_gaps(TimePoint now);
  [[nodiscard]] PlayoutConditions get_conditions(TimePoint now) const;
  /// Returns the request for ClientContext::requested_tick.
  [[nodiscard]] FrameRequest create_request(TimePoint now, const RequestPlan& plan);
  void send_updates(TimePoint now, const RequestPlan& plan);
  /// Asks again for frames that are overdue and still needed. Returns the time of the next check.
  TimePoint request_resends(TimePoint now, Duration overdue_time, Duration transmission_time);
  /// Sends a new input again, well before its acknowledgement can be missed. Returns the time of the next repetition.
  TimePoint repeat_inputs(TimePoint now);
  void send_input_batch();
  [[nodiscard]] StreamRole get_role(const Stream& stream) const;

  ClientContext& context_;
  const AttemptStateMachine& attempts_;
  std::uint8_t timeline_id_ = 0;
  std::uint8_t pause_count_ = 0;  ///< Of pauses in the updates, with wraparound.
  TimePoint update_time_ = distant_past;
  int unsent_update_count_ = 0;
  TimePoint wake_time_ = never;  ///< The last result of send_requests().
  TimePoint resend_check_time_ = distant_past;
  BurstAllowance resend_allowance_{3s};
  Tick requested_state_tick_ = 0;
  Tick input_tick_ = 0;
  int input_repeat_count_ = 0;  ///< Remaining.
  TimePoint input_repeat_time_;
  GapMeter gap_meter_;
  PoseTracker poses_;
  RequestLog requests_;
};

}  // namespace twinrender
