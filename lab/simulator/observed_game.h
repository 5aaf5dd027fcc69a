#pragma once

#include "simulator/input_ledger.h"
#include "twinrender/game.h"

namespace twinrender {

/// The game as one run of a logic process has it. It writes what its rules receive to an InputLedger, and can diverge.
class ObservedGame final : public Game, private GameLogic {
 public:
  ObservedGame(const Game& game, InputLedger& ledger)
      : game_(game), ledger_(ledger), writer_id_(ledger.create_writer_id()) {}

  /// Makes the next input change its avatar differently than on other nodes, as nondeterministic rules would.
  void diverge_at_next_input() { should_diverge_ = true; }
  /// Returns the tick of that input, once it is applied.
  [[nodiscard]] std::optional<Tick> get_divergence_tick() const { return divergence_tick_; }

  [[nodiscard]] const GameProfile& get_profile() const override { return game_.get_profile(); }
  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return game_.create_renderer(settings);
  }
  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return game_.create_codec(name);
  }
  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return game_.encode_move(position, velocity);
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return game_.encode_tap(pose); }

 private:
  Entity open_session(World& world, SessionId session_id, ByteView join_payload) const override {
    ledger_.record_opening(writer_id_, world.get_tick(), session_id);
    return game_.get_logic().open_session(world, session_id, join_payload);
  }

  void apply_input(World& world, SessionId session_id, ByteView payload) const override {
    ledger_.record_input(writer_id_, world.get_tick(), session_id, payload);
    game_.get_logic().apply_input(world, session_id, payload);
    if (should_diverge_ && !divergence_tick_) {
      divergence_tick_ = world.get_tick();
      Entity avatar = *world.find_entity(session_id);
      ++avatar.data.back();
      world.put_entity(avatar);
    }
  }

  [[nodiscard]] EntityId predict_input_target(const Entity& avatar, Tick tick, ByteView payload) const override {
    return game_.get_logic().predict_input_target(avatar, tick, payload);
  }
  void handle_timer(World& world, EntityId id) const override { game_.get_logic().handle_timer(world, id); }
  void close_session(World& world, SessionId session_id) const override {
    game_.get_logic().close_session(world, session_id);
  }

  const Game& game_;
  InputLedger& ledger_;
  InputLedger::WriterId writer_id_;
  bool should_diverge_ = false;
  mutable std::optional<Tick> divergence_tick_;
};

}  // namespace twinrender
