#pragma once

#include <map>

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Returns whether the voters of some log in replies may run on a cold copy, while holder_id, with the best log,
/// has commits from after that copy. Copying that log would then undo the restore. An accidental rollback of those
/// voters gives the same replies, and ignoring that log would then lose acknowledged entries, so the operator must
/// decide.
///
/// A majority of the voters stores each commit, so a lag alone is no conflict. replies includes this node's own.
[[nodiscard]] bool has_restore_conflict(const ConsensusContext& context, const std::map<NodeId, PositionReply>& replies,
                                        NodeId holder_id);

}  // namespace twinrender
