#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "twinrender/game.h"

namespace twinrender {

/// Forwards to rules, and records which of their functions are called.
class RecordingRules final : public GameLogic {
 public:
  explicit RecordingRules(const GameLogic& rules) : rules_(rules) {
    if (rules.get_previous_rules() != nullptr) {
      uncalled_names_.insert("migrate_state");
    }
  }

  /// Lists only functions that can change the world, and migrate_state() only if there are previous rules.
  [[nodiscard]] std::vector<std::string_view> list_uncalled_functions() const {
    return {uncalled_names_.begin(), uncalled_names_.end()};
  }

  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    return record_call("open_session").open_session(world, session_id, join_payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    record_call("apply_input").apply_input(world, session_id, payload);
  }
  [[nodiscard]] EntityId predict_input_target(const Entity& avatar, api::Tick tick, ByteView payload) const override {
    return rules_.predict_input_target(avatar, tick, payload);
  }
  void handle_timer(World& world, EntityId id) const override { record_call("handle_timer").handle_timer(world, id); }
  void close_session(World& world, api::SessionId session_id) const override {
    record_call("close_session").close_session(world, session_id);
  }
  [[nodiscard]] std::uint32_t get_rules_version() const override { return rules_.get_rules_version(); }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return rules_.get_previous_rules(); }
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    record_call("migrate_state").migrate_state(world, entity_ids);
  }
  void apply_backend_command(World& world, std::string_view producer, ByteView payload) const override {
    record_call("apply_backend_command").apply_backend_command(world, producer, payload);
  }

 private:
  const GameLogic& record_call(std::string_view name) const {
    uncalled_names_.erase(name);
    return rules_;
  }

  const GameLogic& rules_;
  mutable std::set<std::string_view> uncalled_names_{"open_session", "apply_input", "handle_timer", "close_session",
                                                     "apply_backend_command"};
};

}  // namespace twinrender
