// An incarnation is one client process's use of a session. The log commits each change of incarnation, which ends the
// previous one's instances and restarts the session's input sequence and digest.
#pragma once

#include "protocol/identifiers.h"

namespace twinrender {

/// Counts a session's incarnations from 0. It identifies the incarnation of an input in one byte.
using IncarnationNumber = std::uint32_t;

/// What a joining client needs to resume a session that another incarnation holds.
struct ResumeHint {
  IncarnationId incarnation_id = 0;
  StreamEpoch highest_epoch = 0;

  bool operator==(const ResumeHint&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.incarnation_id, self.highest_epoch); }
};

}  // namespace twinrender
