#pragma once

#include "logic/replica_status.h"
#include "logic/state/entity_store.h"

namespace twinrender {

/// The rules' view of a node's stores. Each call of the rules is one transaction.
class RulesWorld final : public World {
 public:
  RulesWorld(EntityStore& entities, RuleFailures& failures) : entities_(entities), failures_(failures) {}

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
  void put_entity(const Entity& entity) override { entities_.put_entity(entity); }
  void remove_entity(EntityId id) override { entities_.remove_entity(id); }
  void set_timer(EntityId id, api::Tick tick) override { entities_.set_timer(id, tick); }

  /// Runs call, which calls function_name of the rules for id. If that throws, it undoes the changes and returns false.
  /// A replica on which only its own call throws has diverged.
  bool try_call(const char* function_name, EntityId id, const auto& call) {
    entities_.begin_transaction();
    try {
      call();
      entities_.commit_transaction();
      return true;
    } catch (const std::exception& error) {
      record_failure(function_name, id, error.what());
    } catch (...) {
      record_failure(function_name, id, "no std::exception");
    }
    entities_.roll_back_transaction();
    return false;
  }

  [[nodiscard]] const EntityStore& get_entities() const { return entities_; }

 private:
  void record_failure(const char* function_name, EntityId id, std::string_view message);

  EntityStore& entities_;
  RuleFailures& failures_;
};

}  // namespace twinrender
