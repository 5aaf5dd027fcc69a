// A leader that returns to a memory snapshot reuses log positions until it hears a voter's clock.
#include <gtest/gtest.h>

#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

class RevertedLeader : public testing::Test {
 protected:
  RevertedLeader() {
    cluster.run_for(3s);
    leader_id = cluster.get_leader_id();
    follower_id = leader_id % 3 + 1;
    other_id = follower_id % 3 + 1;
  }

  /// The paused process is the snapshot, and one entry to receiver_ids stands for its continuation.
  void take_snapshot(const std::vector<NodeId>& receiver_ids) {
    cluster.pause_node(leader_id, 1s);
    cluster.run_for(5ms);
    const ConsensusStatus status = cluster.get_node(leader_id).consensus->get_status();
    const Bytes entry(ClusterSettings{}.entry_size);
    const EntryBatch batch{{status.term, status.last_index}, {{status.term, EntryKind::command, entry}}};
    const Bytes message = encode_message(
        PeerMessage{"", status.term, AppendRequest{batch}, status.cluster_id, cluster.get_time().time_since_epoch()});
    cluster.isolate_node(leader_id);
    for (const NodeId id : receiver_ids) {
      cluster.get_node(id).consensus->handle_message(cluster.get_time(), leader_id, message);
    }
  }

  void revert_to_snapshot() {
    cluster.run_for(990ms);
    cluster.get_node(leader_id).inbox.clear();
    cluster.get_node(leader_id).lost_time = 990ms;
  }

  void expect_progress() {
    cluster.network = {};
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  }

  TestCluster cluster{{.snapshot_interval_entry_count = 1800}};
  NodeId leader_id;
  NodeId follower_id;
  NodeId other_id;
};

TEST_F(RevertedLeader, replaces_its_entries_after_a_reboot) {
  take_snapshot({follower_id, other_id});
  revert_to_snapshot();
  cluster.run_for(50ms);
  cluster.start_node(leader_id);
  expect_progress();
}

TEST_F(RevertedLeader, discards_its_entries_if_its_log_is_the_longest) {
  take_snapshot({follower_id, other_id});
  cluster.isolate_node(other_id);
  revert_to_snapshot();
  cluster.run_for(80ms);
  expect_progress();
}

TEST_F(RevertedLeader, replaces_its_entries_after_a_restart_with_the_longest_log) {
  take_snapshot({follower_id, other_id});
  cluster.isolate_node(other_id);
  revert_to_snapshot();
  cluster.run_for(80ms);
  cluster.start_node(leader_id);
  expect_progress();
}

TEST_F(RevertedLeader, is_ignored_by_a_follower_that_is_still_in_its_term) {
  take_snapshot({follower_id});
  cluster.isolate_node(other_id);
  revert_to_snapshot();
  cluster.network.blocked_links.erase({leader_id, other_id});
  cluster.run_for(80ms);
  expect_progress();
}

}  // namespace
}  // namespace twinrender
