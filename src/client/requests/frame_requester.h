#pragma once

#include "client/attempts/attempt_state_machine.h"
#include "client/playout/loss_protection.h"
#include "client/pose/pose_tracker.h"
#include "client/requests/resend_requester.h"
#include "client/requests/second_requester.h"

namespace twinrender {

/// Asks each stream for each tick's frame, with the same pose and state lag for both, as the controllers plan.
class FrameRequester {
 public:
  FrameRequester(ClientContext& context, const AttemptStateMachine& attempts)
      : context_(context), attempts_(attempts) {}

  [[nodiscard]] PoseTracker& get_poses() { return poses_; }
  /// Sends what is due, and returns the time of the next call. Requires a stream.
  TimePoint send_requests(TimePoint now);
  /// Sends a new input ahead of the next update.
  void send_input(TimePoint now, InputSequence sequence);
  /// See Client::record_send_delay().
  void record_send_delay(TimePoint send_time, Duration delay) { requests_.record_send_delay(send_time, delay); }

 private:
  [[nodiscard]] bool is_source_silent(TimePoint now) const;
  /// True if the source is silent, and no probe's reply suggests that it is about to return.
  [[nodiscard]] bool is_source_unreachable(TimePoint now) const;
  void record_gaps(TimePoint now);
  /// Updates the link's estimate and the byte budget.
  [[nodiscard]] PlayoutConditions update_conditions(TimePoint now);
  /// Sets the request for ClientContext::requested_tick, and the input that it requires. Returns
  /// SentRequest::input_arrival_time.
  TimePoint fill_request(TimePoint now, const RequestTiming& timing, StreamUpdate& update);
  void send_updates(TimePoint now, const RequestTiming& timing);
  /// Sends message, which is a StreamUpdate, with pending inputs. Those that it has no room for follow it to the
  /// source. Returns the encoded size of the inputs.
  std::size_t send_update_with_inputs(Stream& stream, UplinkMessage& message);
  /// It has no effect unless stream needs the history now.
  void send_pose_history(TimePoint now, Stream& stream);
  [[nodiscard]] StreamRole get_role(const Stream& stream) const;

  ClientContext& context_;
  const AttemptStateMachine& attempts_;
  std::uint8_t timeline_id_ = 0;
  std::uint8_t pause_count_ = 0;  ///< Of pauses in the updates, with wraparound.
  TimePoint source_update_time_ = distant_past;
  /// The last replacement that was sent the pose history, and when.
  StreamEpoch pose_history_epoch_ = 0;
  TimePoint pose_history_time_;
  TimePoint update_time_ = distant_past;
  int unsent_update_count_ = 0;
  TimePoint wake_time_ = never;  ///< The last result of send_requests().
  std::uint8_t frame_rate_max_ = ticks_per_second;
  LossProtection protection_;
  Tick requested_state_tick_ = 0;
  Tick input_tick_ = 0;
  /// The inputs that updates and ranges had carried to a source, in order, after each of the last three updates and
  /// now. An input is thus sent three times before it depends on the uplink's budget.
  std::array<InputSequence, 4> sent_sequences_{};
  StreamEpoch input_epoch_ = 0;  ///< Of the source that was last sent inputs.
  GapMeter gap_meter_;
  PoseTracker poses_;
  RequestLog requests_;
  ResendRequester resends_{context_, requests_};
  SecondRequester second_requests_{context_, requests_, poses_};
};

}  // namespace twinrender
