#pragma once

#include <algorithm>
#include <map>

#include "twinrender/game.h"

namespace twinrender {

/// A minimal World, so that a game can be tested and built without the service.
class MapWorld final : public World {
 public:
  explicit MapWorld(const GameLogic& logic) : logic_(logic) {}

  void open_session(api::SessionId session_id, ByteView join_payload) {
    Entity avatar = logic_.open_session(*this, session_id, join_payload);
    avatar.id = session_id;
    put_entity(avatar);
  }

  void apply_input(api::SessionId session_id, ByteView payload) { logic_.apply_input(*this, session_id, payload); }

  /// Moves to tick and runs the timers that are due.
  void advance_to(api::Tick tick) {
    tick_ = tick;
    for (const auto& [id, due_tick] : std::map(timers_)) {
      if (due_tick <= tick) {
        timers_.erase(id);
        logic_.handle_timer(*this, id);
      }
    }
  }

  [[nodiscard]] const std::map<EntityId, Entity>& get_entities() const { return entities_; }
  [[nodiscard]] api::Tick get_tick() const override { return tick_; }

  [[nodiscard]] const Entity* find_entity(EntityId id) const override {
    const auto entry = entities_.find(id);
    return entry == entities_.end() ? nullptr : &entry->second;
  }

  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const override {
    const auto get_squared_distance = [center](const Entity* entity) {
      const std::int64_t east = entity->position.east_cm - center.east_cm;
      const std::int64_t north = entity->position.north_cm - center.north_cm;
      return east * east + north * north;
    };
    std::vector<const Entity*> nearest;
    for (const auto& [id, entity] : entities_) {
      if (get_squared_distance(&entity) <= std::int64_t{range_cm} * range_cm) {
        nearest.push_back(&entity);
      }
    }
    std::ranges::sort(nearest, {},
                      [&](const Entity* entity) { return std::pair(get_squared_distance(entity), entity->id); });
    nearest.resize(std::min(nearest.size(), count_max));
    return nearest;
  }

  void put_entity(const Entity& entity) override { entities_[entity.id] = entity; }
  void remove_entity(EntityId id) override { entities_.erase(id); }
  void set_timer(EntityId id, api::Tick tick) override { timers_[id] = tick; }

 private:
  const GameLogic& logic_;
  api::Tick tick_ = 0;
  std::map<EntityId, Entity> entities_;
  std::map<EntityId, api::Tick> timers_;
};

}  // namespace twinrender
