#pragma once

#include <absl/functional/function_ref.h>

#include "edge/downlink.h"
#include "edge/frame_encoder.h"
#include "edge/frame_schedule.h"
#include "edge/input_forwarder.h"

namespace twinrender {

/// One renderer of one session, source or twin. Only its worker's thread uses it.
class RenderInstance {
 public:
  RenderInstance(TimePoint now, std::shared_ptr<InstanceRecord> record, WorkerContext& context);

  void prefetch_record() const;
  /// Prefetches the session in the latest version. It reads the record.
  void prefetch_session() const;
  /// Prefetches what run_tick() reads outside this object.
  void prefetch_frame_state() const;
  /// Returns false if datagram is malformed, forged or replayed.
  bool handle_datagram(TimePoint now, const Address& source, MutableByteView datagram);
  [[nodiscard]] PendingFrame get_pending_frame() const {
    PendingFrame frame = schedule_.get_pending_frame();
    frame.role = record_->role;
    frame.is_rate_limited = record_->frame_rate_max < ticks_per_second;
    frame.is_established = frame_count_ > 0 || record_->is_recovery;
    return frame;
  }
  /// Renders and sends the pending frame if it is due. For a tick that has no frame it sends the status alone.
  /// wait_time is how long the frame has been due.
  void run_tick(TimePoint now, Duration wait_time);
  void send_status(TimePoint now) { downlink_.send_message(get_status(now)); }
  void send_paced_shards(TimePoint now) { downlink_.send_paced_shards(now); }
  /// Replays further past poses within the worker's ReplayBudget.
  void continue_replay();
  /// Ends the instance if its lease has expired. Once it has ended, sends a StreamEnd, and returns true unless
  /// that has to be repeated.
  bool check_end(TimePoint now);

  [[nodiscard]] const StreamIdentity& get_identity() const { return record_->identity; }

 private:
  /// Calls action, and ends the instance if it throws anything but InvariantError. Every call of the renderer or the
  /// encoder belongs inside it.
  void run_game_code(absl::FunctionRef<void()> action) const;
  void record_renderer_failure(std::string_view message) const;
  /// Returns the session if version shows this instance as attached, with its incarnation and epoch.
  [[nodiscard]] const SessionView* find_attached_session(const WorldVersion& version) const;
  /// The same for the latest version.
  [[nodiscard]] const SessionView* find_attached_session() const;
  bool handle_message(TimePoint now, UplinkMessage& message);
  bool handle_update(TimePoint now, const StreamUpdate& update);
  bool handle_resend(TimePoint now, const ResendRequest& resend);
  bool handle_inputs(TimePoint now, const InputBatch& batch, std::size_t skipped_count = 0);
  bool handle_final_inputs(const FinalInputs& inputs);
  void handle_release(const StreamRelease& release);
  void report_attempt(TimePoint now, AttemptSummary summary);
  void report_freeze(TimePoint now, Freeze freeze);
  /// Returns false if tick has no frame: the instance has no state for it, or is still warming up.
  bool render_frame(TimePoint now, Tick tick, Duration wait_time);
  /// Passes the ticks between the renderer's previous scene and scene to Renderer::advance, so that its temporal state
  /// does not depend on the frame rate.
  void advance_skipped_ticks(const Scene& scene, Tick previous_state_tick);
  /// Returns false while the renderer loads, or a twin's pose history has yet to arrive or to be replayed.
  bool try_finish_replay(const Scene& scene);
  void replay_poses();
  void send_frame(TimePoint now, const FrameHeader& header);
  [[nodiscard]] StreamStatus get_status(TimePoint now) const;

  Downlink downlink_;
  WorkerContext& context_;
  std::shared_ptr<InstanceRecord> record_;
  std::unique_ptr<Renderer> renderer_;   ///< Null after the first StreamEnd, since the reservation is released.
  std::optional<FrameEncoder> encoder_;  ///< Absent only if its creation has thrown.
  VisibilityCache visibility_cache_;
  InputForwarder input_forwarder_;

  TimePoint receive_time_;
  Tick decoded_tick_ = 0;
  TimePoint decode_time_ = never;  ///< Of the first update, or of the last that raised decoded_tick_.
  int end_message_count_ = 0;
  bool is_released_ = false;
  /// The client's clock minus the local one, as of the latest update and without the uplink delay.
  Duration echo_offset_{};
  InputSequence confirmed_sequence_ = 0;
  TimePoint next_site_update_time_ = distant_past;
  StreamEpoch reported_epoch_ = 0;
  /// When the last report would have been accepted without a burst.
  StallReportLimiter stall_report_limiter_;
  TimePoint report_time_ = distant_past;
  /// The reported freezes, end to end, last until then.
  TimePoint freeze_end_time_ = distant_past;

  std::uint8_t frame_rate_ = ticks_per_second;
  std::uint8_t client_clock_epoch_ = 0;
  bool has_pose_history_ = false;
  bool is_preparing_ = false;           ///< See StreamStatus.
  std::unique_ptr<PoseReplay> replay_;  ///< Null from the renderer's first live scene on.
  std::uint32_t history_wait_tick_count_ = 0;
  std::uint32_t warmup_tick_count_ = 0;
  std::uint64_t frame_count_ = 0;
  Tick renderer_tick_ = 0;  ///< Of the renderer's latest live scene, or 0.
  FrameSchedule schedule_;
};

}  // namespace twinrender
