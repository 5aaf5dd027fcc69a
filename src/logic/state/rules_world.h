#pragma once

#include "logic/backend/effect_world.h"
#include "logic/replica_status.h"
#include "logic/state/entity_store.h"

namespace twinrender {

/// Throws the std::invalid_argument of World::put_entity().
[[noreturn]] void throw_unknown_avatar(EntityId id);

/// The rules' view of a node's stores. Each call of the rules is one transaction.
class RulesWorld final : public EffectWorld {
 public:
  RulesWorld(EntityStore& entities, BackendState& backend, RuleFailures& failures, FormatVersion format_version)
      : entities_(entities), backend_(backend), failures_(failures), format_version_(format_version) {
    set_backend(backend);
  }

  [[nodiscard]] api::Tick get_tick() const override { return entities_.get_tick(); }
  [[nodiscard]] const Entity* find_entity(EntityId id) const override { return entities_.find_entity(id); }
  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const override {
    return entities_.find_nearest(center, range_cm, count_max);
  }
  [[nodiscard]] std::vector<NearbyEntity> find_nearest_at_tick_start(WorldPosition center, std::int32_t range_cm,
                                                                     std::size_t count_max) const override {
    return entities_.find_nearest_at_tick_start({center, range_cm, count_max});
  }
  void put_entity(const Entity& entity) override;
  void remove_entity(EntityId id) override { entities_.remove_entity(id); }
  void set_timer(EntityId id, api::Tick tick) override { entities_.set_timer(id, tick); }

  /// Names the session whose avatar the next call will return.
  void set_opening_session(SessionId session_id) { opening_session_id_ = session_id; }

  /// Runs call, which calls function_name of the rules for id. If that throws, it undoes the changes and returns false.
  /// A replica on which only its own call throws has diverged.
  bool try_call(const char* function_name, EntityId id, const auto& call) {
    entities_.begin_transaction();
    try {
      call();
      entities_.commit_transaction();
      if (has_effects()) {
        apply_effects(take_effects());
      }
      return true;
    } catch (const std::exception& error) {
      record_failure(function_name, id, error.what());
    } catch (...) {
      record_failure(function_name, id, "no std::exception");
    }
    entities_.roll_back_transaction();
    take_effects();
    return false;
  }

  [[nodiscard]] std::vector<EntityId> list_entity_ids() const { return entities_.list_entity_ids(); }
  [[nodiscard]] const EntityStore& get_entities() const { return entities_; }
  [[nodiscard]] EntityStore& get_mutable_entities() { return entities_; }
  [[nodiscard]] const BackendState& get_backend() const { return backend_; }
  void apply_effects(CallEffects effects) { effects.apply_changes(backend_, get_tick(), format_version_); }

 private:
  void record_failure(const char* function_name, EntityId id, std::string_view message);

  EntityStore& entities_;
  BackendState& backend_;
  RuleFailures& failures_;
  FormatVersion format_version_;
  std::optional<SessionId> opening_session_id_;
};

}  // namespace twinrender
