#pragma once

#include "edge/frame_encoder.h"
#include "edge/frame_schedule.h"
#include "edge/instance_record.h"
#include "edge/renderers/instance_renderer.h"
#include "edge/second_rendering.h"

namespace twinrender {

enum class TickOutcome : std::uint8_t {
  omitted,   ///< The tick is not due, or the client expects no frame for it.
  no_frame,  ///< The instance has no state for the tick, or its renderer cannot take it.
  submitted,
  completed,  ///< By an inline renderer. Take the frame at once.
};

/// Makes one instance's frames: it schedules ticks, builds their scenes, warms up the renderer, and encodes what that
/// completes. Only its worker's thread uses it.
class FramePipeline {
 public:
  /// record outlives this object.
  FramePipeline(InstanceRecord& record, WorkerContext& context);

  void prefetch_objects() const;
  /// Prefetches what run_tick() and encode_payload() read outside this object.
  void prefetch_frame_state() const;

  /// These three propagate the encoder's exceptions.
  void handle_update(TimePoint now, const StreamUpdate& update);
  void handle_feedback(const DecoderFeedback& feedback) { encoder_->handle_feedback(feedback); }
  void handle_second_request(TimePoint now, const SecondRequest& request) {
    second_rendering_.handle_request(now, request, *encoder_);
  }
  /// See SecondRendering::update_lease().
  [[nodiscard]] bool can_render_again(TimePoint now) { return second_rendering_.update_lease(now); }
  void add_repeated_request(const FrameRequest& request) { schedule_.add_repeated_request(request); }
  void record_input(InputSequence sequence) { schedule_.record_input(sequence); }
  /// Has no effect after the renderer's first live scene.
  void handle_pose_history(const PoseHistory& history);

  /// Passes the pending tick to the renderer if it is due. wait_time is how long it has been due.
  [[nodiscard]] TickOutcome run_tick(TimePoint now, Duration wait_time);
  /// Ends the pending SecondRequest. It is omitted without has_capacity.
  [[nodiscard]] TickOutcome run_second_rendering(TimePoint now, bool has_capacity);
  /// Returns the oldest completed frame. Its image is valid until the worker's next run_tick(). Throws the
  /// renderer's failure.
  [[nodiscard]] std::optional<CompletedFrame> take_completed_frame(TimePoint now);
  /// See FrameEncoder::encode_payload().
  [[nodiscard]] MutableByteView encode_payload(TimePoint now, const CompletedFrame& frame, StatusSource get_status);
  /// Replays further past poses within the worker's ReplayBudget.
  void continue_replay();
  /// Requires that the instance has ended.
  void release_renderer();

  [[nodiscard]] Tick get_pending_tick() const { return schedule_.get_pending_frame().tick; }
  /// Sets WorkerContext::has_deferred_frames if the tick waits, so that the worker asks again at its next poll.
  [[nodiscard]] PendingFrame get_pending_frame() const {
    PendingFrame frame = schedule_.get_pending_frame();
    frame.role = record_.role;
    frame.is_rate_limited = record_.get_frame_rate_max() < ticks_per_second;
    frame.is_established = frame_count_ > 0 || (record_.is_recovery && !record_.is_on_trial);
    const bool is_tick_deferred = is_deferred(frame.tick);
    context_.has_deferred_frames |= is_tick_deferred;
    // The tick waits for its renderer or for older sessions, and is refused shortly before it would be skipped.
    if (renderer_ && (renderer_->are_buffers_full() || is_tick_deferred) && frame.deadline != never) {
      frame.has_pose = false;
      frame.input_wait_ms = 0;
      frame.deadline += schedule_.get_lateness_max() / 2;
    }
    return frame;
  }
  [[nodiscard]] StreamPhase get_phase() const { return frame_count_ > 0 ? StreamPhase::rendering : preparation_phase_; }
  /// See StreamStatus::ready_delay_ms.
  [[nodiscard]] std::uint32_t get_ready_delay_ms() const;

 private:
  /// Makes the pending frame wait for the first state that has its required input, or else for the next state.
  void require_input_state();
  [[nodiscard]] bool try_submit_frame(TimePoint now, Tick tick, Duration wait_time);
  /// Returns false while the renderer is behind. Throws std::runtime_error once it counts as hung.
  [[nodiscard]] bool try_accept_tick();
  /// See assign_frame_credits().
  [[nodiscard]] bool is_deferred(Tick tick) const {
    return record_.frame_credit == FrameCredit::none && can_defer_tick(tick);
  }
  [[nodiscard]] bool can_defer_tick(Tick tick) const;
  [[nodiscard]] std::uint32_t count_missing_warmup_ticks() const;
  /// Passes the ticks between the renderer's previous scene and scene to Renderer::advance, so that its temporal state
  /// does not depend on the frame rate.
  void advance_skipped_ticks(const Scene& scene, Tick previous_state_tick);
  /// Returns false while the renderer loads, or a twin's pose history has yet to arrive or to be replayed.
  bool try_finish_replay(const Scene& scene);
  void replay_poses();

  WorkerContext& context_;
  InstanceRecord& record_;
  std::optional<FrameEncoder> encoder_;       ///< Absent only if its creation has thrown.
  std::optional<InstanceRenderer> renderer_;  ///< Absent if a creation has thrown, and after release_renderer().
  VisibilityCache visibility_cache_;
  std::uint8_t frame_rate_ = ticks_per_second;
  std::uint8_t client_clock_epoch_ = 0;
  StreamPhase preparation_phase_{};     ///< Applies until the first frame.
  std::unique_ptr<PoseReplay> replay_;  ///< Null from the renderer's first live scene on.
  std::uint32_t history_wait_tick_count_ = 0;
  std::uint32_t warmup_tick_count_ = 0;
  std::uint32_t refused_tick_count_ = 0;  ///< In succession.
  std::uint64_t frame_count_ = 0;
  Tick renderer_tick_ = 0;  ///< Of the renderer's latest live scene, or 0.
  FrameSchedule schedule_;
  SecondRendering second_rendering_{record_, context_};
};

}  // namespace twinrender
