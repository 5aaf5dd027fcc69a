#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "twinrender/game.h"

namespace twinrender {

struct MaskedFrame {
  Bytes pixels;
  Bytes cosmetic_mask;  ///< One byte per pixel, or empty if the renderer supplies none.
};

/// Renders one frame at a time with either kind of renderer. The functions throw InputError if it fails or times out.
class BlockingRenderer final : private RendererListener {
 public:
  explicit BlockingRenderer(const Game& game);

  /// The renderer receives a frame buffer that is filled with initial_sample.
  [[nodiscard]] MaskedFrame render_frame(const Scene& scene, std::uint8_t initial_sample);

 private:
  void complete_frame(const RenderResult& result) override;
  void report_failure(std::string_view message) override;
  void report_usage(const RendererUsage& /*usage*/) override {}
  [[nodiscard]] RenderResult wait_for_result();

  FrameFormat format_;
  MaskedFrame frame_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<RenderResult> result_;
  std::optional<std::string> failure_;
  /// One is set. They come last, since they use the other members until they are destroyed.
  std::unique_ptr<AsyncRenderer> async_renderer_;
  std::unique_ptr<Renderer> renderer_;
};

}  // namespace twinrender
