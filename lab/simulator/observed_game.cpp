#include "simulator/observed_game.h"

#include "logic/apply/speculative_world.h"

namespace twinrender {

/// One version of the rules, and through previous_rules_ all earlier ones.
class ObservedGame::ObservedRules final : public GameLogic {
 public:
  ObservedRules(ObservedGame& game, const GameLogic& rules) : game_(game), rules_(rules) {
    if (const GameLogic* previous_rules = rules.get_previous_rules()) {
      previous_rules_ = std::make_unique<ObservedRules>(game, *previous_rules);
    }
  }

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    game_.ledger_.record_opening(game_.writer_id_, world.get_tick(), session_id);
    return rules_.open_session(world, session_id, join_payload);
  }

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    // A simulated node has no apply threads, so this is a leader's sample, whose changes are discarded.
    if (dynamic_cast<const SpeculativeWorld*>(&world) != nullptr) {
      rules_.apply_input(world, session_id, payload);
      return;
    }
    game_.ledger_.record_input(game_.writer_id_, world.get_tick(), session_id, payload);
    rules_.apply_input(world, session_id, payload);
    if (game_.should_diverge_ && !game_.has_diverged_) {
      game_.has_diverged_ = true;
      Entity avatar = *world.find_entity(session_id);
      ++avatar.data.back();
      world.put_entity(avatar);
    }
  }

  [[nodiscard]] EntityId predict_input_target(const Entity& avatar, api::Tick tick, ByteView payload) const override {
    return rules_.predict_input_target(avatar, tick, payload);
  }
  void apply_backend_command(World& world, std::string_view producer, ByteView payload) const override {
    rules_.apply_backend_command(world, producer, payload);
  }
  void handle_timer(World& world, EntityId id) const override { rules_.handle_timer(world, id); }
  void close_session(World& world, api::SessionId session_id) const override {
    rules_.close_session(world, session_id);
  }
  [[nodiscard]] bool is_thread_safe() const override { return rules_.is_thread_safe(); }
  [[nodiscard]] std::uint32_t get_rules_version() const override { return rules_.get_rules_version(); }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return previous_rules_.get(); }
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    rules_.migrate_state(world, entity_ids);
  }

 private:
  ObservedGame& game_;
  const GameLogic& rules_;
  std::unique_ptr<ObservedRules> previous_rules_;
};

ObservedGame::ObservedGame(const Game& game, InputLedger& ledger)
    : ForwardingGame(game),
      ledger_(ledger),
      writer_id_(ledger.create_writer_id()),
      rules_(std::make_unique<ObservedRules>(*this, game.get_logic())) {}

ObservedGame::~ObservedGame() = default;

}  // namespace twinrender
