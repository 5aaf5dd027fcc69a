#pragma once

#include "simulator/forwarding_game.h"
#include "simulator/input_ledger.h"

namespace twinrender {

/// The game as one run of a logic process has it. It writes what its rules receive to an InputLedger, and can diverge.
class ObservedGame final : public ForwardingGame {
 public:
  ObservedGame(const Game& game, InputLedger& ledger);
  ObservedGame(const ObservedGame&) = delete;
  ObservedGame& operator=(const ObservedGame&) = delete;
  ~ObservedGame() override;

  /// Makes the next input change its avatar differently than on other nodes, as nondeterministic rules would.
  void diverge_at_next_input() { should_diverge_ = true; }
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

  [[nodiscard]] const GameLogic& get_logic() const override { return *rules_; }

 private:
  class ObservedRules;

  InputLedger& ledger_;
  InputLedger::WriterId writer_id_;
  bool should_diverge_ = false;
  bool has_diverged_ = false;
  std::unique_ptr<GameLogic> rules_;
};

}  // namespace twinrender
