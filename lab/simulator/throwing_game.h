#pragma once

#include <array>
#include <functional>
#include <string_view>

#include "simulator/forwarding_game.h"

namespace twinrender {

/// The functions of a game that an edge calls for one instance.
enum class GameCall : std::uint8_t {
  create_renderer,
  is_ready,
  advance,
  prefetch,
  render,
  create_encoder,
  handle_feedback,
  encode,
};
inline constexpr std::array<std::string_view, 8> game_call_names{
    "create_renderer", "is_ready", "advance", "prefetch", "render", "create_encoder", "handle_feedback", "encode"};

/// Calls hook, which may throw, before each GameCall.
class ThrowingGame final : public ForwardingGame {
 public:
  using Hook = std::function<void(GameCall)>;

  ThrowingGame(const Game& game, Hook hook) : ForwardingGame(game), hook_(std::move(hook)) {}

  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override;
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override;

 private:
  Hook hook_;
};

}  // namespace twinrender
