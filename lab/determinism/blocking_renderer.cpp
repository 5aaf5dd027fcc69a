#include "determinism/blocking_renderer.h"

#include <thread>

#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr Duration renderer_timeout = 60s;

}  // namespace

BlockingRenderer::BlockingRenderer(const Game& game)
    : format_(game.get_profile().frame_format), async_renderer_(game.create_async_renderer({}, *this)) {
  if (async_renderer_) {
    return;
  }
  renderer_ = game.create_renderer({});
  if (!renderer_) {
    throw InputError("create_async_renderer() and create_renderer() returned null");
  }
  for (Duration waited{}; !renderer_->is_ready(); waited += tick_period) {
    if (waited > renderer_timeout) {
      throw InputError(fmt::format("Renderer::is_ready() stayed false for {} s", renderer_timeout / 1s));
    }
    std::this_thread::sleep_for(tick_period);
  }
}

MaskedFrame BlockingRenderer::render_frame(const Scene& scene, std::uint8_t initial_sample) {
  const FrameFormat format = scene.get_frame_format(format_);
  frame_ = {Bytes(format.get_frame_size(), initial_sample), Bytes(format.get_luma_size())};
  bool has_mask = false;
  if (renderer_) {
    renderer_->render(scene, frame_.pixels);
    has_mask = renderer_->write_cosmetic_mask(frame_.cosmetic_mask);
  } else {
    async_renderer_->submit_frame({.scene = scene, .frame = frame_.pixels, .cosmetic_mask = frame_.cosmetic_mask});
    has_mask = wait_for_result().has_cosmetic_mask;
  }
  return {std::move(frame_.pixels), has_mask ? std::move(frame_.cosmetic_mask) : Bytes{}};
}

void BlockingRenderer::complete_frame(const RenderResult& result) {
  const std::scoped_lock lock(mutex_);
  result_ = result;
  condition_.notify_one();
}

void BlockingRenderer::report_failure(std::string_view message) {
  const std::scoped_lock lock(mutex_);
  failure_ = message;
  condition_.notify_one();
}

RenderResult BlockingRenderer::wait_for_result() {
  std::unique_lock lock(mutex_);
  if (!condition_.wait_for(lock, renderer_timeout, [&] { return result_ || failure_; })) {
    throw InputError(fmt::format("the renderer completed no frame in {} s", renderer_timeout / 1s));
  }
  if (failure_) {
    throw InputError("the renderer failed: " + *failure_);
  }
  return *std::exchange(result_, std::nullopt);
}

}  // namespace twinrender
