#pragma once

#include "edge/renderers/rendered_frame.h"
#include "protocol/prefetch.h"

namespace twinrender {

struct WorkerContext;

/// An instance's renderer, as its worker sees it. The functions propagate the game's exceptions.
class InstanceRenderer {
 public:
  explicit InstanceRenderer(WorkerContext& context);

  void prefetch_renderer() const { prefetch_object(*renderer_); }
  void prefetch_state() const;
  [[nodiscard]] bool is_ready() const { return renderer_->is_ready(); }
  void advance(const Scene& scene) { renderer_->advance(scene); }
  /// take_completed_frame() returns header with the image.
  void submit_frame(const Scene& scene, const FrameHeader& header, FrameNeeds needs);
  [[nodiscard]] std::optional<CompletedFrame> take_completed_frame();

 private:
  WorkerContext& context_;
  std::unique_ptr<Renderer> renderer_;
};

}  // namespace twinrender
