#pragma once

#include <map>

#include "logic/consensus/consensus_context.h"
#include "logic/consensus/raft_core.h"

namespace twinrender {

/// Finds a better leader when this one's links are slow. While commits are slow, each follower measures its round trips
/// to the other voters. Probes touch no disk, so disks or links that are slow for every voter cause no transfer.
class RoundTripComparison {
 public:
  struct Successor {
    NodeId id = 0;
    Duration round_trip{};  ///< From this node.
  };

  RoundTripComparison(ConsensusContext& context, const RaftCore& core) : context_(context), core_(core) {}

  /// Sends probes while is_commit_slow. Returns a follower that reaches a quorum much sooner than this node.
  [[nodiscard]] std::optional<Successor> find_successor(TimePoint now, bool is_commit_slow);
  /// Takes a probe that has completed its route.
  void record_route(TimePoint now, const RouteProbe& probe);

 private:
  using RoundTrips = std::map<NodeId, Duration>;

  void send_probes(TimePoint now, const Membership& voters);
  [[nodiscard]] std::optional<Successor> choose_successor(const Membership& voters) const;

  ConsensusContext& context_;
  const RaftCore& core_;
  /// Since when commits have been slow.
  TimePoint start_time_ = never;
  TimePoint next_probe_time_ = distant_past;
  /// The end of the sampling window, which its first sample starts.
  TimePoint window_end_ = never;
  /// This node's shortest round trip to each follower in the window.
  RoundTrips own_round_trips_;
  /// Each follower's longest round trip to each voter in the window.
  std::map<NodeId, RoundTrips> follower_round_trips_;
};

}  // namespace twinrender
