#pragma once

#include "edge/downlink.h"
#include "edge/frame_pipeline.h"
#include "edge/input_forwarder.h"
#include "edge/report_receiver.h"

namespace twinrender {

/// The stream protocol of one session's source or twin: messages, inputs, status and lease. Its FramePipeline makes the
/// frames. Only its worker's thread uses it.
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
  [[nodiscard]] PendingFrame get_pending_frame() const { return pipeline_.get_pending_frame(); }
  /// Starts the pending frame if it is due. For a tick that has no frame it sends the status alone.
  /// wait_time is how long the frame has been due. Returns false if the tick is omitted.
  bool run_tick(TimePoint now, Duration wait_time);
  /// True if wait_time exceeds what a frame may wait on any host: for a poll, and for another frame.
  [[nodiscard]] bool is_queueing_delay(Duration wait_time) const {
    return wait_time > context_.poll_interval + work_time_ms_ * 1ms && !record_->is_on_trial;
  }
  /// Starts the pending second rendering, or drops it without has_capacity. Returns whether it has started.
  bool run_second_rendering(TimePoint now, bool has_capacity);
  /// Returns false if the renderer has completed no further frame.
  bool send_completed_frame(TimePoint now) { return send_completed_frame(now, context_.host->read_work_clock()); }
  void send_status(TimePoint now) { downlink_.send_message(create_status(now)); }
  /// Tells the client at once. See FrameQueue::update_throttling().
  void set_throttled(TimePoint now, bool is_throttled) {
    record_->is_throttled = is_throttled;
    send_status(now);
  }
  void send_paced_shards(TimePoint now) { downlink_.send_paced_shards(now); }
  /// Replays further past poses within the worker's ReplayBudget.
  void continue_replay() { pipeline_.continue_replay(); }
  /// Ends the instance if its lease has expired. Once it has ended, sends a StreamEnd, and returns true unless
  /// that has to be repeated.
  bool check_end(TimePoint now);

  [[nodiscard]] std::uint32_t get_view_count() const { return record_->get_view_count(); }
  [[nodiscard]] const StreamIdentity& get_identity() const { return record_->identity; }

 private:
  /// Returns the session if the latest version shows this instance as attached.
  [[nodiscard]] const SessionView* find_attached_session() const;
  /// start_time is the work clock at now.
  bool send_completed_frame(TimePoint now, TimePoint start_time);
  bool handle_message(TimePoint now, UplinkMessage& message);
  bool handle_update(TimePoint now, const StreamUpdate& update);
  bool handle_resend(TimePoint now, const ResendRequest& resend);
  bool handle_inputs(TimePoint now, const InputBatch& batch, std::size_t skipped_count = 0);
  bool handle_final_inputs(const FinalInputs& inputs);
  void handle_release(const StreamRelease& release);
  [[nodiscard]] StreamStatus create_status(TimePoint now);

  Downlink downlink_;
  WorkerContext& context_;
  std::shared_ptr<InstanceRecord> record_;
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
  StallReportLimiter stall_report_limiter_;
  ReportReceiver report_receiver_;

  /// The worker's own time for a frame: its encoding, and an inline renderer's call.
  LatencyMeter work_times_{0};
  std::uint8_t work_time_ms_ = 0;

  bool has_pose_history_ = false;
  FramePipeline pipeline_;
};

}  // namespace twinrender
