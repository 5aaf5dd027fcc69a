#pragma once

#include "edge/frame_encoder.h"
#include "edge/instance_record.h"
#include "edge/renderers/instance_renderer.h"

namespace twinrender {

/// Renders one instance's ticks again, each with the state of its first rendering and the pose of a SecondRequest. See
/// journal/second-rendering.md.
///
/// A request takes a lease on the worker's spare capacity. A scarce capacity thus gives some players fresh poses
/// throughout, and the others send no requests.
class SecondRendering {
 public:
  /// record outlives this object.
  SecondRendering(const InstanceRecord& record, WorkerContext& context);
  SecondRendering(const SecondRendering&) = delete;
  SecondRendering& operator=(const SecondRendering&) = delete;
  ~SecondRendering();

  /// Ends the lease if the client has stopped asking, or the spare capacity has fallen. Returns whether a request would
  /// be served.
  [[nodiscard]] bool update_lease(TimePoint now);

  void record_first_rendering(const FrameHeader& header) {
    first_renderings_[header.tick % first_renderings_.size()] = {header.tick, header.state_tick};
  }
  /// Replaces the pending request, and enters the instance into WorkerContext::second_requests. Propagates the
  /// encoder's exceptions.
  void handle_request(TimePoint now, const SecondRequest& request, const FrameEncoder& first_encoder);
  /// Ends the pending request. Returns false if it has lost its lease, or has waited for over a tick and would be late.
  [[nodiscard]] bool take_request(TimePoint now) {
    is_queued_ = false;
    return now - request_time_ <= tick_period && update_lease(now);
  }
  /// Follows take_request(). Returns false if the tick's state is gone. Before the first rendering, or without a spare
  /// buffer, it returns false too, and queues the request again.
  [[nodiscard]] bool try_submit_frame(TimePoint now, InstanceRenderer& renderer, VisibilityCache& visibility_cache);
  /// Requires a submitted frame.
  [[nodiscard]] FrameEncoder& get_encoder() { return *encoder_; }

 private:
  struct FirstRendering {
    Tick tick = 0;
    Tick state_tick = 0;
  };

  void queue_request();
  void set_lease(bool has_lease);

  WorkerContext& context_;
  const InstanceRecord& record_;
  std::unique_ptr<FrameEncoder> encoder_;  ///< Null until the first request.
  SecondRequest request_;
  TimePoint request_time_;
  Tick submitted_tick_ = 0;
  bool has_lease_ = false;
  bool is_queued_ = false;  ///< WorkerContext::second_requests names this instance.
  /// Indexed by tick modulo size.
  std::array<FirstRendering, state_lag_max> first_renderings_{};
};

}  // namespace twinrender
