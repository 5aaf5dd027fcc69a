// Decides whether logs without a cluster id, as format version 1 wrote them, belong to one history.
#pragma once

#include <map>

#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// How the logs relate to the most up-to-date one, which every node would adopt.
struct HistoryComparison {
  /// The indexes at which the logs' states must be compared.
  std::vector<LogIndex> hash_indexes;
  /// The replies hold the state hashes at hash_indexes. Until then the lists below are incomplete.
  bool is_complete = true;
  /// The node with the most up-to-date log, and those with an equal state at their last position in common with it.
  std::vector<NodeId> matching_ids;
  /// The nodes whose log contradicts it, or ends before its snapshot while matching_ids are no majority.
  std::vector<NodeId> conflicting_ids;
  /// Those conflicting_ids whose log ends before the snapshot, so that it may be a lagging voter's.
  std::vector<NodeId> unverified_ids;
};

/// Ignores the replies with a cluster id or an empty log.
[[nodiscard]] HistoryComparison compare_histories(const std::map<NodeId, IdentityReply>& replies);
/// See IdentityReply::term_ends.
[[nodiscard]] std::vector<LogPosition> list_term_ends(const MemoryLog& log);
/// Returns the hash of the state after the entry at index, which is from the store's snapshot to its last entry.
[[nodiscard]] std::uint64_t compute_state_hash(const LogStore& store, const ReplicatedStateMachine& state_machine,
                                               LogIndex index);

}  // namespace twinrender
