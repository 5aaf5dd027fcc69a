#include "logic/consensus/restore_conflict.h"

#include <algorithm>
#include <ranges>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// Returns whether reply lacks the last commit of later, and has no commit of that commit's leader. A cold copy stops
/// every leader, whereas a delayed reply usually lacks only entries of the current one.
bool lacks_committed_term(const PositionReply& reply, const CommitSummary& later) {
  if (later.term_starts.empty() ||
      reply.last_position >= LogPosition{later.term_starts.back().term, later.commit_index}) {
    return false;
  }
  return reply.commits.term_starts.empty() ||
         detect_fork(later.commit_index, later.term_starts, later.commit_index, reply.commits.term_starts)
             .value_or(true);
}

}  // namespace

bool has_restore_conflict(const ConsensusContext& context, const std::map<NodeId, PositionReply>& replies,
                          NodeId holder_id) {
  const PositionReply& holder = replies.at(holder_id);
  const auto is_outdated = [&](NodeId id) {
    return replies.contains(id) && lacks_committed_term(replies.at(id), holder.commits);
  };
  const bool has_started_outdated = !context.has_participated && is_outdated(context.settings.node_id);
  const bool has_current_leader = std::ranges::any_of(
      replies, [&](const auto& reply) { return reply.second.is_leader && !is_outdated(reply.first); });

  return std::ranges::any_of(std::views::keys(replies), [&](NodeId copy_id) {
    const PositionReply& copy = replies.at(copy_id);
    const auto is_within_copy = [&](NodeId id) {
      return is_outdated(id) && replies.at(id).last_position <= copy.last_position;
    };
    // A cold copy has no empty majority, so the operator selects the holder's log by emptying directories.
    const auto is_restored = [&](NodeId id) { return is_within_copy(id) && replies.at(id).last_position.index != 0; };
    if (!is_restored(copy_id) || !has_voter_majority(copy.members, is_restored)) {
      return false;
    }
    if (copy.members.size() == 1) {
      // The restore of a sole voter needs accepts_data_loss, which also selects the log of one of its own learners.
      const bool is_own_learner = find_member(context.log.get_latest_members(), holder_id) != nullptr &&
                                  is_sole_voter(holder.members, copy.members.front().id);
      return has_started_outdated && context.settings.accepts_data_loss && !is_own_learner;
    }
    // Of two voters, one may have an old disk, and the other may have been removed.
    if (copy.members.size() > 2 && std::ranges::all_of(copy.members, is_restored, &Member::id)) {
      return true;
    }
    // If the holder is one of the voters, an old disk and a lagging one look alike. The lagging one is no copy, so it
    // catches up, which ends the conflict.
    return !has_current_leader && (std::ranges::all_of(copy.members, is_within_copy, &Member::id) ||
                                   (has_started_outdated && context.store.is_copy()));
  });
}

}  // namespace twinrender
