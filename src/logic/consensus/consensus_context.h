#pragma once

#include <random>

#include "logic/consensus/copy_server.h"
#include "logic/consensus/disk_monitor.h"
#include "logic/consensus/fork_detector.h"
#include "logic/consensus/generation_table.h"
#include "logic/consensus/lost_time_detector.h"
#include "logic/consensus/peer_channel.h"
#include "logic/consensus/reply_latencies.h"
#include "logic/consensus/survivor.h"

namespace twinrender {

/// What all parts of one Consensus share.
struct ConsensusContext {
  ConsensusContext(ConsensusSettings initial_settings, Disk& disk, PeerSender& peers)
      : settings(std::move(initial_settings)),
        store(apply_recovery_result(disk, settings.cluster_id)),
        log(store.get_log()),
        channel(settings, store, generation, peers),
        copy_server(store),
        random(settings.random_seed ^ (settings.node_id << 32U)),
        lost_time_detector(settings.read_wall_clock_offset()),
        fork_detector(settings.node_id, log) {}

  [[nodiscard]] bool is_enabled(SafetyRule rule) const { return rule != settings.disabled_rule; }

  [[nodiscard]] bool has_quorum(const Membership& members, const auto& is_counted) const {
    return is_enabled(SafetyRule::quorum_overlap) ? has_voter_quorum(members, is_counted)
                                                  : has_voter_majority(members, is_counted);
  }

  /// A rolled back leader can begin two different membership changes, whose new quorums need not overlap. So an
  /// uncommitted change needs a quorum of the old voters too. The rejoin gate and `recover` rely on that: a quorum of
  /// every former membership has stored the change that ended it.
  [[nodiscard]] bool has_joint_quorum(const auto& is_counted) const {
    const Membership& latest = log.get_latest_members();
    const Membership& committed = log.get_membership_at(log.get_commit_index()).members;
    return has_quorum(latest, is_counted) &&
           (&committed == &latest || committed.empty() || !is_enabled(SafetyRule::joint_quorum) ||
            has_quorum(committed, is_counted));
  }

  /// Returns the voter that an uncommitted change adds or removes, or 0.
  [[nodiscard]] NodeId find_changing_voter() const {
    const Membership& latest = log.get_latest_members();
    const Membership& committed = log.get_membership_at(log.get_commit_index()).members;
    for (const Member& member : committed) {
      if (member.is_voter != has_voter(latest, member.id)) {
        return member.id;
      }
    }
    return 0;
  }

  /// Returns the voter that an uncommitted change removes, or 0.
  [[nodiscard]] NodeId find_removed_voter() const {
    const NodeId id = find_changing_voter();
    return has_voter(log.get_latest_members(), id) ? 0 : id;
  }

  [[nodiscard]] PositionRequest make_position_request(Nonce nonce) const {
    return {nonce, known_generations, fork_detector.summarize_commits()};
  }

  /// An empty or old log does not name the voters, so the rows of reported_voters remain too.
  void add_generations(const GenerationTable& generations) {
    merge_generations(known_generations, generations, [this](NodeId id) {
      return std::pair(
          id == settings.node_id || has_voter(reported_voters, id) || has_voter(log.get_latest_members(), id),
          find_member(log.get_latest_members(), id) != nullptr);
    });
  }

  const ConsensusSettings settings;
  LogStore store;
  const MemoryLog& log;
  Generation generation;
  PeerChannel channel;
  CopyServer copy_server;
  DiskMonitor disk_monitor;
  ReplyLatencies reply_latencies;
  std::mt19937_64 random;
  LostTimeDetector lost_time_detector;
  ForkDetector fork_detector;
  /// This process has taken part in Raft, so its log's membership is more recent than settings.seed_members.
  bool has_participated = false;
  /// See PositionReply::is_ready.
  bool has_been_ready = false;
  /// The process has not passed the gate since a pause of over LostTimeDetector::inactivity_max.
  bool has_unchecked_pause = false;
  /// It has a row for this node only once a peer has reported one, or the node has passed the gate.
  GenerationTable known_generations;
  /// Those of the last reply from a peer with a more up-to-date log.
  Membership reported_voters;
  /// The cluster by which `recover` has replaced this node's, once a former member has reported it.
  ClusterId successor_id = 0;
};

}  // namespace twinrender
