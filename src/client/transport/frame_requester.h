#pragma once

#include "client/attempts/attempt_state_machine.h"
#include "client/transport/pose_tracker.h"

namespace twinrender {

/// Asks each stream for each tick's frame, with the same pose for both, as late as the slower path allows.
class FrameRequester {
 public:
  FrameRequester(ClientContext& context, const AttemptStateMachine& attempts)
      : context_(context), attempts_(attempts) {}

  [[nodiscard]] PoseTracker& get_poses() { return poses_; }
  /// Sends what is due, and returns the time of the next call. Requires a stream.
  TimePoint send_requests(TimePoint now);
  /// Sends the pending inputs ahead of the next update.
  void send_inputs();

 private:
  void send_updates(TimePoint now, const RequestPlan& plan);
  /// Asks again for frames that are overdue but can still make their refresh. Returns the time of the next check.
  TimePoint request_resends(TimePoint now, const RequestPlan& plan);
  [[nodiscard]] StreamRole get_role(const Stream& stream) const;

  ClientContext& context_;
  const AttemptStateMachine& attempts_;
  std::uint8_t timeline_id_ = 0;
  std::uint8_t pause_count_ = 0;  ///< Of pauses in the updates, with wraparound.
  TimePoint update_time_ = distant_past;
  Tick resend_checked_tick_ = 0;
  Tick input_tick_ = 0;
  PoseTracker poses_;
};

}  // namespace twinrender
