#include "logic/state/rules_world.h"

#include <stdexcept>

namespace twinrender {

void throw_unknown_avatar(EntityId id) {
  throw std::invalid_argument(
      fmt::format("put_entity() got id={}, which lacks game_entity_bit and is no open session's", id));
}

void RulesWorld::put_entity(const Entity& entity) {
  if (!entities_.put_entity(entity) && format_version_ >= 9 && opening_session_id_ != SessionId(entity.id)) {
    throw_unknown_avatar(entity.id);
  }
}

void RulesWorld::record_failure(const char* function_name, EntityId id, std::string_view message) {
  // The message may hold a player's bytes.
  constexpr std::size_t message_size_max = 200;
  failures_ = {failures_.count + 1, get_tick(),
               fmt::format("{} threw {:?} for id={}", function_name, message.substr(0, message_size_max), id)};
}

}  // namespace twinrender
