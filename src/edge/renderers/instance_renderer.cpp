#include "edge/renderers/instance_renderer.h"

#include "edge/worker_context.h"

namespace twinrender {

InstanceRenderer::InstanceRenderer(WorkerContext& context)
    : context_(context), renderer_(context.host->create_renderer(context.game, context.renderer_settings)) {
  if (!renderer_) {
    throw std::runtime_error("create_renderer() returned null");
  }
}

void InstanceRenderer::prefetch_state() const {
  if (renderer_->is_ready()) {
    renderer_->prefetch();
  }
}

void InstanceRenderer::submit_frame(const Scene& scene, const FrameHeader& header, FrameNeeds needs) {
  renderer_->render(scene, context_.pixels);
  RenderedFrame image{.pixels = context_.pixels, .is_compared = needs.is_compared};
  if (needs.is_compared) {
    context_.cosmetic_mask.assign(context_.game.get_profile().frame_format.get_luma_size(), 0);
    if (renderer_->write_cosmetic_mask(context_.cosmetic_mask)) {
      image.cosmetic_mask = context_.cosmetic_mask;
    }
  }
  context_.inline_frame = {header, image};
}

std::optional<CompletedFrame> InstanceRenderer::take_completed_frame() {
  return std::exchange(context_.inline_frame, std::nullopt);
}

}  // namespace twinrender
