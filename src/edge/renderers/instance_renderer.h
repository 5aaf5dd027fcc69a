#pragma once

#include "edge/renderers/latency_meter.h"
#include "edge/renderers/renderer_slot.h"
#include "protocol/prefetch.h"

namespace twinrender {

struct InstanceRecord;
struct WorkerContext;

/// An instance's renderer as its worker sees it: an inline Renderer, or the RendererSlot that the pool assigns to the
/// record. The functions throw the renderer's failures.
class InstanceRenderer {
 public:
  /// record outlives this object.
  InstanceRenderer(InstanceRecord& record, WorkerContext& context);
  InstanceRenderer(const InstanceRenderer&) = delete;
  InstanceRenderer& operator=(const InstanceRenderer&) = delete;
  ~InstanceRenderer();

  void prefetch_renderer() const {
    if (inline_renderer_) {
      prefetch_object(*inline_renderer_);
    }
  }
  void prefetch_state() const;
  [[nodiscard]] bool is_inline() const { return inline_renderer_ != nullptr; }
  /// The renderer gets no scene until it has returned true.
  [[nodiscard]] bool poll_readiness() { return inline_renderer_ ? inline_renderer_->is_ready() : try_attach_slot(); }
  /// False while the renderer is behind with its scenes.
  [[nodiscard]] bool can_advance() const { return inline_renderer_ || slot_->can_queue_scene(); }
  /// It and submit_frame() set Scene::eyes. records owns scene.records, and may be null without any.
  void advance(Scene scene, const RecordSetPointer& records);
  [[nodiscard]] bool are_buffers_full() const { return in_flight_count_ == frames_in_flight_max; }
  /// True if a further frame leaves a buffer, and room in the queue, for the next tick.
  [[nodiscard]] bool has_spare_buffer() const { return in_flight_count_ + 1U < frames_in_flight_max && can_advance(); }
  /// Returns false if the renderer cannot take another live tick yet.
  [[nodiscard]] bool can_accept_tick() const { return !are_buffers_full() && can_advance(); }
  /// take_completed_frame() returns header with the image.
  void submit_frame(TimePoint now, Scene scene, const RecordSetPointer& records, const FrameHeader& header,
                    FrameNeeds needs);
  [[nodiscard]] std::optional<CompletedFrame> take_completed_frame(TimePoint now);

 private:
  [[nodiscard]] bool try_attach_slot();
  void add_eyes(Scene& scene) const;

  InstanceRecord& record_;
  WorkerContext& context_;
  std::unique_ptr<Renderer> inline_renderer_;
  RendererSlot* slot_ = nullptr;  ///< That of record_, once attached.
  LatencyMeter latency_;
  Duration latency_min_ = Duration::max();
  std::uint8_t in_flight_count_ = 0;  ///< Of the frames that take_completed_frame() has yet to return.
};

}  // namespace twinrender
