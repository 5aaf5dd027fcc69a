#pragma once

#include "protocol/feed_messages.h"

namespace twinrender {

inline constexpr std::uint8_t tick_entry_version = 1;

/// The commands of one tick. The ticks since the preceding entry are empty.
struct TickEntry {
  std::uint8_t version = tick_entry_version;
  Tick tick = 0;
  std::uint64_t clock_epoch = 0;  ///< Of the clock on which the leader sealed the entry.
  ByteView commands;              ///< Command records that passed is_valid_command().

  static void visit_fields(auto& self, auto& visit) { visit(self.version, self.tick, self.clock_epoch, self.commands); }
};

/// Checks the limits that do not depend on state.
[[nodiscard]] bool is_valid_command(const Command& command);

}  // namespace twinrender
