#pragma once

#include <functional>

#include "simulator/forwarding_game.h"
#include "simulator/tiny_game.h"

namespace twinrender {

/// The tiny game, with a profile and hooks that a test may change.
class ModifiedGame final : public ForwardingGame, private GameLogic {
 public:
  ModifiedGame() : ForwardingGame(get_tiny_game()) {}

  GameProfile profile = get_tiny_game().get_profile();
  /// Runs after each input.
  std::function<void(World&, SessionId)> input_hook = [](World&, SessionId) {};
  /// Runs after each frame. previous is the frame's buffer as the renderer received it.
  std::function<void(const Scene&, ByteView previous, MutableByteView frame)> frame_hook = [](auto&&...) {};
  /// Stands for Renderer::write_cosmetic_mask().
  std::function<bool(MutableByteView mask)> mask_hook = [](MutableByteView) { return false; };

  [[nodiscard]] const GameProfile& get_profile() const override { return profile; }
  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<HookedRenderer>(*this, get_game().create_renderer(settings));
  }

 private:
  struct HookedRenderer final : Renderer {
    HookedRenderer(const ModifiedGame& owner, std::unique_ptr<Renderer> renderer)
        : game(owner), base(std::move(renderer)) {}

    void advance(const Scene& scene) override { base->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      const Bytes previous(frame.begin(), frame.end());
      base->render(scene, frame);
      game.frame_hook(scene, previous, frame);
    }
    bool write_cosmetic_mask(MutableByteView mask) override { return game.mask_hook(mask); }

    const ModifiedGame& game;
    std::unique_ptr<Renderer> base;
  };

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    return get_game().get_logic().open_session(world, session_id, join_payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    get_game().get_logic().apply_input(world, session_id, payload);
    input_hook(world, session_id);
  }
  void handle_timer(World& world, EntityId id) const override { get_game().get_logic().handle_timer(world, id); }
  void close_session(World& /*world*/, api::SessionId /*session_id*/) const override {}
};

}  // namespace twinrender
