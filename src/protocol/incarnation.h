// An incarnation is one client process's use of a session. The log commits each change of incarnation, which ends the
// previous one's instances and restarts the session's input sequence and digest.
#pragma once

#include "protocol/identifiers.h"

namespace twinrender {

/// Identifies the incarnation of an input in three bytes. See get_incarnation_number().
using IncarnationNumber = std::uint32_t;

/// Derives the number of an incarnation from the tick of its start. Unlike a counter in the session, it does not repeat
/// when the session is closed and opened again, or restored from a backup. It wraps after 9.7 hours.
constexpr IncarnationNumber get_incarnation_number(Tick start_tick, IncarnationNumber previous_number) {
  constexpr IncarnationNumber number_count = 1U << 21U;
  const auto number = static_cast<IncarnationNumber>(start_tick % number_count);
  // Several incarnations can start in one entry, and only the last one's number reaches an edge.
  return number == previous_number ? number + 1 : number;
}

/// What a joining client needs to resume a session that another incarnation holds.
struct ResumeHint {
  IncarnationId incarnation_id = 0;
  StreamEpoch highest_epoch = 0;

  bool operator==(const ResumeHint&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.incarnation_id, self.highest_epoch); }
};

}  // namespace twinrender
