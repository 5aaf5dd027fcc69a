#include "logic/consensus/log_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "logic/consensus/fork_detector.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using Survivors = std::span<const SurvivorLog>;

std::string find_defect(const LogStore& store) {
  const MemoryLog& log = store.get_log();
  if (store.has_lost_entries() || !store.get_missing_files().empty() || store.get_defect() == LogDefect::damaged) {
    return "is damaged";
  }
  if (log.get_last_index() == 0) {
    return "is empty";
  }
  if (log.get_last_position().term < store.get_incarnation().founding_term) {
    return "has not finished copying the recovered log";
  }
  if (store.get_defect() == LogDefect::empty) {
    return "was empty, and has not finished copying the log";
  }
  return store.is_copy() ? "is a copy" : "";
}

/// Returns nullptr unless id has a log of candidate's cluster without a known defect.
const SurvivorLog* find_intact_log(Survivors survivors, const SurvivorLog& candidate, NodeId id) {
  const auto log = std::ranges::find(survivors, id, &SurvivorLog::node_id);
  return log != survivors.end() && log->cluster_id == candidate.cluster_id && log->defect.empty() ? &*log : nullptr;
}

/// Returns the fewest of voters that have stored any commit which may follow log.
std::size_t get_holder_count_min(const SurvivorLog& log, const Membership& voters) {
  const bool is_legacy_log = log.find_hash(log.last_position.index) == 0 && log.founding_term == 0;
  return (is_legacy_log ? get_legacy_quorum_size : get_quorum_size)(count_voters(voters));
}

/// Returns the first index after other's commit index whose entry candidate lacks, if both logs end in one term.
std::optional<LogIndex> find_branch_index(const SurvivorLog& candidate, const SurvivorLog& other) {
  if (other.cluster_id != candidate.cluster_id || other.last_position.term != candidate.last_position.term) {
    return std::nullopt;
  }
  for (LogIndex index = other.commit_index + 1; index <= other.last_position.index; ++index) {
    if (index > candidate.last_position.index ||
        do_hashes_conflict(candidate.find_hash(index), other.find_hash(index))) {
      return index;
    }
  }
  return std::nullopt;
}

bool lacks_commits(const SurvivorLog& candidate, const SurvivorLog& other) {
  return other.last_position.index != 0 &&
         (other.cluster_id != candidate.cluster_id || other.commit_index > candidate.last_position.index ||
          do_hashes_conflict(candidate.find_hash(other.commit_index), other.find_hash(other.commit_index)) ||
          detect_fork(candidate.last_position.index, candidate.term_starts, other.commit_index, other.term_starts)
              .value_or(false));
}

/// A branch may have committed if its holders, its leader and the voters without an intact log are a quorum. The leader
/// counts since it has been rolled back, and may have forgotten the branch.
bool may_lack_commits(Survivors survivors, const SurvivorLog& candidate, const SurvivorLog& other) {
  if (other.cluster_id == candidate.cluster_id && other.last_position.term > candidate.last_position.term) {
    return true;
  }
  const std::optional<LogIndex> index = find_branch_index(candidate, other);
  if (!index || *index <= candidate.commit_index) {
    return false;
  }
  const auto may_hold_branch = [&](NodeId id) {
    const SurvivorLog* log = find_intact_log(survivors, candidate, id);
    return log == nullptr || id == other.leader_id ||
           (log->last_position.term == other.last_position.term && log->last_position.index >= *index &&
            !do_hashes_conflict(log->find_hash(*index), other.find_hash(*index)));
  };
  return std::ranges::any_of(std::array{&other.committed_members, &other.latest_members}, [&](const auto* members) {
    return count_voters(*members, may_hold_branch) >= get_holder_count_min(other, *members);
  });
}

std::vector<NodeId> list_node_ids(Survivors survivors, const auto& is_listed) {
  std::vector<NodeId> ids;
  for (const SurvivorLog& log : survivors) {
    if (is_listed(log)) {
      ids.push_back(log.node_id);
    }
  }
  return ids;
}

/// The survivors that hold commits which a candidate's log lacks, or may lack.
struct Conflicts {
  Conflicts(Survivors survivors, const SurvivorLog& candidate)
      : certain_ids(list_node_ids(survivors, [&](const SurvivorLog& log) { return lacks_commits(candidate, log); })),
        possible_ids(list_node_ids(survivors, [&](const SurvivorLog& log) {
          return !lacks_commits(candidate, log) && may_lack_commits(survivors, candidate, log);
        })) {}

  std::vector<NodeId> certain_ids;
  std::vector<NodeId> possible_ids;
};

const SurvivorLog& find_holder(Survivors survivors, NodeId requested_id) {
  const auto get_rank = [&](const SurvivorLog& log) {
    const Conflicts conflicts(survivors, log);
    return std::tuple(log.node_id == requested_id, log.last_position.index != 0, conflicts.certain_ids.empty(),
                      conflicts.possible_ids.empty(), log.last_position, log.defect.empty(), log.commit_index);
  };
  const auto holder = std::ranges::max_element(survivors, {}, get_rank);
  if (holder == survivors.end() || holder->last_position.index == 0 ||
      (requested_id != 0 && holder->node_id != requested_id)) {
    throw InputError(requested_id != 0 ? fmt::format("node {} has no log", requested_id)
                                       : "no node has a log; bootstrap a new cluster and restore a backup");
  }
  if (holder->cluster_id == 0) {
    throw InputError(fmt::format("the log of node {} has no cluster id; start all voters once, so that they migrate it",
                                 holder->node_id));
  }
  return *holder;
}

/// A node whose fenced log has been continued is a member of the successor that has not acknowledged anything yet.
std::vector<SurvivorLog> omit_replaced_logs(Survivors survivors) {
  std::vector<SurvivorLog> logs;
  for (const SurvivorLog& log : survivors) {
    logs.push_back(log);
    logs.back().defect = find_survivor_defect(survivors, log);
    for (auto fence = log.fences.begin(); fence != log.fences.end(); ++fence) {
      const auto is_continuation = [&](const SurvivorLog& other) {
        return other.cluster_id == fence->successor_id && other.defect.empty();
      };
      if (std::ranges::any_of(survivors, is_continuation)) {
        // A defect remains, since the node may have run on another directory than this one.
        logs.back() = {.node_id = log.node_id,
                       .cluster_id = fence->successor_id,
                       .fences = {std::next(fence), log.fences.end()},
                       .defect = logs.back().defect};
      }
    }
  }
  return logs;
}

/// A recovery that has fenced a survivor was interrupted only if the log that it chose is still in the former cluster.
void check_fences(Survivors survivors, const SurvivorLog& holder, LogSelection& selection) {
  std::set<ClusterId> successor_ids;
  for (const SurvivorLog& log : survivors) {
    for (const Fence& fence : log.fences) {
      if (log.cluster_id == holder.cluster_id && find_intact_log(survivors, holder, fence.founder_id) == nullptr &&
          successor_ids.insert(fence.successor_id).second) {
        selection.loss_reasons.push_back(
            fmt::format("an earlier recovery fenced node {} for cluster {:016x}, which may have committed more",
                        log.node_id, fence.successor_id));
      }
    }
  }
}

/// Release 0.6.0 committed a removal with a quorum of the remaining voters if one remained, or if the removed voter had
/// voted in a later term. The removed voter stored nothing else.
bool may_be_removed_without_trace(const SurvivorLog& log, const SurvivorLog& holder, const Membership& voters) {
  return holder.permits_earlier_leader && has_voter(voters, log.node_id) &&
         (voters.size() == 2 || (voters.size() > 2 && log.term > holder.last_position.term));
}

/// Every quorum includes an intact survivor unless the other voters are a quorum themselves.
void check_quorum_overlap(Survivors survivors, const SurvivorLog& holder, LogSelection& selection) {
  std::set<NodeId> unknown_ids;
  std::set<NodeId> intact_ids;
  std::size_t overlap = member_count_max;
  for (const Membership& voters : {get_voters(holder.committed_members), get_voters(holder.latest_members)}) {
    const auto is_unknown = [&](NodeId id) { return find_intact_log(survivors, holder, id) == nullptr; };
    std::size_t quorum_size = get_holder_count_min(holder, voters);
    if (std::ranges::any_of(
            survivors, [&](const SurvivorLog& log) { return may_be_removed_without_trace(log, holder, voters); })) {
      quorum_size = std::min(quorum_size, get_quorum_size(voters.size() - 1));
    }
    overlap = std::min(overlap, quorum_size - std::min(quorum_size, count_voters(voters, is_unknown)));
    for (const Member& voter : voters) {
      (is_unknown(voter.id) ? unknown_ids : intact_ids).insert(voter.id);
    }
  }
  selection.intact_voter_ids.assign(intact_ids.begin(), intact_ids.end());
  std::ranges::copy_if(unknown_ids, std::back_inserter(selection.unfenced_voter_ids),
                       [&](NodeId id) { return std::ranges::count(survivors, id, &SurvivorLog::node_id) == 0; });
  if (overlap == 0) {
    selection.loss_reasons.push_back(
        fmt::format("voters {} have no intact log here and are a quorum, so they may have committed more",
                    std::vector(unknown_ids.begin(), unknown_ids.end())));
  } else {
    selection.tolerated_rollback_count = overlap - 1;
  }
}

}  // namespace

EntryHash SurvivorLog::find_hash(LogIndex index) const {
  const LogIndex distance = last_position.index - index;
  return index <= last_position.index && distance < hashes.size() ? hashes[hashes.size() - 1 - distance] : 0;
}

SurvivorLog describe_survivor_log(NodeId node_id, const LogStore& store) {
  const MemoryLog& log = store.get_log();
  const std::span<const TermStart> term_starts = log.get_term_starts(log.get_last_index());
  SurvivorLog survivor{.node_id = node_id,
                       .cluster_id = store.get_identity().cluster_id,
                       .fences = store.get_incarnation().fences,
                       .term = store.get_term(),
                       .last_position = log.get_last_position(),
                       .commit_index = log.get_commit_index(),
                       .term_starts = {term_starts.begin(), term_starts.end()},
                       .leader_id = log.get_link(log.get_last_index()).leader_id,
                       .committed_members = log.get_membership_at(log.get_commit_index()).members,
                       .latest_members = log.get_latest_members(),
                       .defect = find_defect(store),
                       .founding_term = store.get_incarnation().founding_term,
                       .replaced_ids = store.get_incarnation().replaced_ids,
                       .peer_positions = store.get_peer_positions()};
  if (survivor.committed_members.empty()) {
    survivor.committed_members = survivor.latest_members;
  }
  for (LogIndex index = log.get_base_index(); index <= log.get_last_index(); ++index) {
    survivor.hashes.push_back(log.find_hash(index));
  }
  return survivor;
}

std::string find_survivor_defect(Survivors survivors, const SurvivorLog& log) {
  for (const SurvivorLog& witness : survivors) {
    const auto peer = std::ranges::find(witness.peer_positions, log.node_id, &PeerPosition::node_id);
    if (log.defect.empty() && witness.cluster_id == log.cluster_id && peer != witness.peer_positions.end() &&
        peer->position > log.last_position) {
      return fmt::format(
          "is outdated, since node {} has seen this node store index={} in term={} (if it has moved, run `recover "
          "--serve {}` on its current machine)",
          witness.node_id, peer->position.index, peer->position.term, log.node_id);
    }
  }
  return log.defect;
}

LogSelection select_log(Survivors stored_logs, NodeId requested_holder_id, ClusterId configured_id) {
  const std::vector<SurvivorLog> survivors = omit_replaced_logs(stored_logs);
  const SurvivorLog& holder = find_holder(survivors, requested_holder_id);
  const Conflicts conflicts(survivors, holder);
  LogSelection selection{holder.node_id, std::ranges::max_element(survivors, {}, &SurvivorLog::term)->term + 1};
  if (!conflicts.certain_ids.empty()) {
    if (requested_holder_id == 0) {
      throw InputError(
          fmt::format("the logs of node {} and nodes {} belong to different histories; choose one with --from",
                      holder.node_id, conflicts.certain_ids));
    }
    selection.loss_reasons.push_back(fmt::format("nodes {} hold commits that this log lacks", conflicts.certain_ids));
  }
  if (!conflicts.possible_ids.empty()) {
    selection.loss_reasons.push_back(
        fmt::format("nodes {} hold other entries, which may have committed", conflicts.possible_ids));
  }
  // After an interrupted recovery, the configuration still names the cluster that the holder has replaced.
  if (configured_id != 0 && configured_id != holder.cluster_id &&
      std::ranges::count(holder.replaced_ids, configured_id) == 0) {
    selection.loss_reasons.push_back(
        fmt::format("the configuration has cluster_id={:016x}, and that cluster may have committed without this log",
                    configured_id));
  }
  check_fences(survivors, holder, selection);
  check_quorum_overlap(survivors, holder, selection);
  return selection;
}

}  // namespace twinrender
