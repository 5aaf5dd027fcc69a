#pragma once

#include <map>
#include <string_view>

#include "logic/consensus/memory_log.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Ends the error of a node that stops because of a fork. No node can tell which history the operator wants.
inline constexpr std::string_view fork_remedy =
    "One side dates from before the restore of a cold copy, or was rolled back. This node cannot tell which, and "
    "either "
    "may hold the only copy of acknowledged inputs. To keep this node's history, stop the other side's nodes, move "
    "their data directories away, and restart this node unchanged. To keep theirs, move this node's directory away. "
    "Keep what you move, and start the members among those nodes with empty directories";

/// Returns whether two logs have committed different entries at one index, or nothing if the term starts of the longer
/// one do not reach back to the end of the shorter one.
[[nodiscard]] std::optional<bool> detect_fork(LogIndex first_commit_index, std::span<const TermStart> first_starts,
                                              LogIndex second_commit_index, std::span<const TermStart> second_starts);
/// Returns whether log has committed another term at an index of batch, including its previous position.
[[nodiscard]] bool contradicts_commits(const MemoryLog& log, const EntryBatch& batch);
/// Includes the latest term_count_max term starts.
[[nodiscard]] CommitSummary summarize_log(const MemoryLog& log, NodeId node_id, std::size_t term_count_max);

/// Tracks the peers whose committed entries contradict this node's, as after more rollbacks than the quorums
/// tolerate. Each side may hold the only copy of acknowledged inputs, so neither follows, elects or
/// copies the other. A node that a majority of the voters contradicts stops, and keeps its log.
class ForkDetector {
 public:
  ForkDetector(NodeId node_id, const MemoryLog& log) : node_id_(node_id), log_(log) {}

  [[nodiscard]] CommitSummary summarize_commits() const;
  /// Adds or removes peer_id, if commits decides the comparison. Returns whether it shows a fork.
  bool compare_commits(TimePoint now, NodeId peer_id, const CommitSummary& commits);
  /// Adds peer_id if commits shows a fork. It removes none, since a message may be delayed.
  void check_commits(TimePoint now, NodeId peer_id, const CommitSummary& commits);
  void add_forked_peer(TimePoint now, NodeId peer_id, bool is_voter);
  /// Removes the peers that have been silent for long.
  void expire_peers(TimePoint now);
  void clear_peers() { forked_peers_.clear(); }

  [[nodiscard]] bool is_forked(NodeId peer_id) const { return forked_peers_.contains(peer_id); }
  [[nodiscard]] std::vector<NodeId> list_forked_peers() const;
  /// Counts this log's voters, and the forked peers that are voters in their own.
  [[nodiscard]] bool is_majority_forked() const;

 private:
  struct ForkedPeer {
    TimePoint detection_time;
    bool is_voter = false;
  };

  [[nodiscard]] std::optional<bool> detect_fork_with(const CommitSummary& commits) const;

  NodeId node_id_;
  const MemoryLog& log_;
  std::map<NodeId, ForkedPeer> forked_peers_;
};

}  // namespace twinrender
