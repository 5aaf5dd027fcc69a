// Decides from which survivor's log `twinrender recover` continues, and what that may lose.
#pragma once

#include "logic/consensus/log_store.h"

namespace twinrender {

/// The log of one stopped node.
struct SurvivorLog {
  NodeId node_id = 0;
  ClusterId cluster_id = 0;
  std::vector<Fence> fences;  ///< Of the earlier recoveries, in their order.
  Term term = 0;
  LogPosition last_position;
  LogIndex commit_index = 0;
  std::vector<TermStart> term_starts;
  /// Of the snapshot's last entry, and of each later one.
  std::vector<EntryHash> hashes;
  NodeId leader_id = 0;  ///< Of the last term, or 0 if it is unknown.
  Membership committed_members;
  Membership latest_members;
  /// Why the log may lack entries that the node has acknowledged, such as "is a copy". Empty if no reason is known.
  std::string defect;
  /// See IncarnationFile.
  Term founding_term = 0;
  std::vector<ClusterId> replaced_ids;
  /// The log's format still lets a node of release 0.6.0 lead. Only the state machine's entries show that.
  bool permits_earlier_leader = false;
  std::vector<PeerPosition> peer_positions;

  /// Returns 0 for an index outside hashes.
  [[nodiscard]] EntryHash find_hash(LogIndex index) const;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.fences, self.node_id, self.cluster_id, self.term, self.last_position, self.commit_index,
          self.term_starts, self.hashes, self.leader_id, self.committed_members, self.latest_members, self.defect,
          self.founding_term, self.replaced_ids, self.permits_earlier_leader, self.peer_positions);
  }
};

struct LogSelection {
  NodeId holder_id = 0;
  /// Exceeds the term of every survivor.
  Term founding_term = 0;
  /// Empty if the holder's log has every committed entry, provided that at most tolerated_rollback_count survivors have
  /// been rolled back without a trace.
  std::vector<std::string> loss_reasons;
  std::size_t tolerated_rollback_count = 0;
  /// The voters on whose logs that verdict rests.
  std::vector<NodeId> intact_voter_ids;
  /// The voters of the holder's log that are no survivors.
  std::vector<NodeId> unfenced_voter_ids;
};

[[nodiscard]] SurvivorLog describe_survivor_log(NodeId node_id, const LogStore& store);

/// Returns log.defect, or else describes a committed entry that the log lacks although one of survivors has seen its
/// node store it, as after a move to another directory.
[[nodiscard]] std::string find_survivor_defect(std::span<const SurvivorLog> survivors, const SurvivorLog& log);

/// Selects the log of requested_holder_id, or the best one if that is 0. Logs that diverge within their last term are
/// ranked by which branch may have committed, and not by length. configured_id is the configuration's cluster_id, or 0.
/// Throws InputError if there is no such log, or if no log is requested and they belong to different histories.
[[nodiscard]] LogSelection select_log(std::span<const SurvivorLog> survivors, NodeId requested_holder_id = 0,
                                      ClusterId configured_id = 0);

}  // namespace twinrender
