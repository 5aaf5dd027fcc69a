#include "logic/state/rules_world.h"

namespace twinrender {

void RulesWorld::record_failure(const char* function_name, EntityId id, std::string_view message) {
  // The message may hold a player's bytes.
  constexpr std::size_t message_size_max = 200;
  failures_ = {failures_.count + 1, get_tick(),
               fmt::format("{} threw {:?} for id={}", function_name, message.substr(0, message_size_max), id)};
}

}  // namespace twinrender
