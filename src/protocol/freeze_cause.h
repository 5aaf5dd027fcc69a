// Why refreshes were missed, shared by the client, the edge's counters and the history.
#pragma once

#include "protocol/handover.h"

namespace twinrender {

/// docs/definitions.md explains each. Run summaries store these values.
enum class FreezeCause : std::uint8_t {
  unknown,  ///< Only in a history that was recorded without causes.
  radio,    ///< A client cannot tell it from network. The load generator can, since it emulates the radio.
  network,
  edge_late,
  feed,
  reference_lost,
  client_late,
  edge_failed,
  restore,  ///< Only in an edge's counters, since such a freeze spans two clients.
};
inline constexpr auto freeze_cause_names = std::to_array<std::string_view>(
    {"unknown", "radio", "network", "edge_late", "feed", "reference_lost", "client_late", "edge_failed", "restore"});

constexpr std::string_view get_name(FreezeCause value) {
  return get_enum_name(freeze_cause_names, value);
}

/// An edge counts at most this much of the time before a client reached it.
inline constexpr Duration reported_freeze_max = 60s;

/// Consecutive missed refreshes.
struct Freeze {
  FreezeCause cause{};
  std::uint32_t missed_refresh_count = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.cause, self.missed_refresh_count); }
};

}  // namespace twinrender
