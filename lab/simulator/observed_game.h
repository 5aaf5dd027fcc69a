#pragma once

#include "simulator/input_ledger.h"
#include "twinrender/game.h"

namespace twinrender {

/// The game as one run of a logic process has it. It writes what its rules receive to an InputLedger, and can diverge.
class ObservedGame final : public Game {
 public:
  ObservedGame(const Game& game, InputLedger& ledger);
  ObservedGame(const ObservedGame&) = delete;
  ObservedGame& operator=(const ObservedGame&) = delete;
  ~ObservedGame() override;

  [[nodiscard]] const Game& get_game() const { return game_; }
  /// Makes the next input change its avatar differently than on other nodes, as nondeterministic rules would.
  void diverge_at_next_input() { should_diverge_ = true; }
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

  [[nodiscard]] const GameProfile& get_profile() const override { return game_.get_profile(); }
  [[nodiscard]] const GameLogic& get_logic() const override { return *rules_; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return game_.create_renderer(settings);
  }
  [[nodiscard]] std::unique_ptr<FrameCodec> create_codec(const std::string& name) const override {
    return game_.create_codec(name);
  }
  [[nodiscard]] std::unique_ptr<StreamCodec> create_stream_codec(const std::string& name) const override {
    return game_.create_stream_codec(name);
  }
  [[nodiscard]] Bytes encode_move(WorldPosition position, WorldVelocity velocity) const override {
    return game_.encode_move(position, velocity);
  }
  [[nodiscard]] Bytes encode_tap(const ViewPose& pose) const override { return game_.encode_tap(pose); }

 private:
  class ObservedRules;

  const Game& game_;
  InputLedger& ledger_;
  InputLedger::WriterId writer_id_;
  bool should_diverge_ = false;
  bool has_diverged_ = false;
  std::unique_ptr<GameLogic> rules_;
};

}  // namespace twinrender
