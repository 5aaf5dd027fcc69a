#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// The base of a decorator that overrides some functions of a game.
class ForwardingGame : public Game {
 public:
  explicit ForwardingGame(const Game& game) : game_(game) {}

  [[nodiscard]] const Game& get_game() const { return game_; }

  [[nodiscard]] const GameProfile& get_profile() const override { return game_.get_profile(); }
  [[nodiscard]] const GameLogic& get_logic() const override { return game_.get_logic(); }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return game_.create_renderer(settings);
  }
  [[nodiscard]] std::unique_ptr<AsyncRenderer> create_async_renderer(const RendererSettings& settings,
                                                                     RendererListener& listener) const override {
    return game_.create_async_renderer(settings, listener);
  }
  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return game_.create_codec(name);
  }
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override {
    return game_.create_stream_codec(name);
  }
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stereo_codec(const std::string& name) const override {
    return game_.create_stereo_codec(name);
  }
  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return game_.encode_move(position, velocity);
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return game_.encode_tap(pose); }

 private:
  const Game& game_;
};

}  // namespace twinrender
