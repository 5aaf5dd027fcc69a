// A voter that returns after a pause, a stop or a revert, when another one is dead.
#include "simulator/site_removal.h"
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

bool wait_for_commits(SimulatedCluster& cluster, Duration timeout) {
  cluster.advance_time(100ms);
  const Tick tick = cluster.get_applied_tick();
  return cluster.run_until([&] { return cluster.get_applied_tick() > tick; }, timeout - 100ms);
}

struct LeaseHistory {
  bool is_site_removed = false;
  bool is_valid_in_snapshot = false;
  bool is_valid_in_lagging_log = false;
};

/// Reverts a voter to an old snapshot, after commits that only one unreachable voter and one unreachable edge have.
void check_reverted_voter_awaits_edge(const LeaseHistory& lease) {
  SimulatedCluster cluster(create_street(1, 30), get_tiny_game());
  SimulatedEdge& edge = *cluster.get_sites()[0];
  cluster.advance_time(1s);
  if (lease.is_site_removed) {
    remove_site(cluster, edge);
  }
  if (!lease.is_valid_in_snapshot) {
    edge.pause();
    cluster.advance_time(2500ms);
  }
  SimulatedLogicNode& holder = *cluster.find_leader();
  SimulatedLogicNode& lagging = *cluster.get_logic_nodes()[holder.get_id() % 3];
  SimulatedLogicNode& reverted = *cluster.get_logic_nodes()[lagging.get_id() % 3];
  const MachineImage image = reverted.save_machine();
  lease.is_valid_in_lagging_log ? edge.resume() : edge.pause();
  cluster.advance_time(2500ms);
  lagging.isolate();
  edge.resume();
  cluster.advance_time(2s);
  holder.isolate();
  edge.isolate();
  reverted.replace_disk(image.files, DiskContents::unproven);
  reverted.restore_record(image.record);
  reverted.start();
  // The search for edges without a lease ends before the lagging voter replies.
  cluster.advance_time(4s);
  lagging.reconnect();
  const bool has_rejoined = cluster.run_until([&] { return reverted.get_status().is_caught_up; }, 4s);
  EXPECT_FALSE(has_rejoined);
  if (!has_rejoined) {
    holder.reconnect();
    ASSERT_TRUE(wait_for_commits(cluster, 4s));
  }
}

TEST(RevertedVoter, awaits_an_edge_whose_lease_expired_after_the_snapshot) {
  for (const bool is_site_removed : {false, true}) {
    check_reverted_voter_awaits_edge({.is_site_removed = is_site_removed, .is_valid_in_snapshot = true});
  }
}

TEST(RevertedVoter, awaits_an_edge_whose_lease_began_after_the_snapshot) {
  for (const bool is_site_removed : {false, true}) {
    check_reverted_voter_awaits_edge({.is_site_removed = is_site_removed, .is_valid_in_lagging_log = true});
  }
}

TEST(RevertedVoter, awaits_an_edge_whose_lease_has_expired_in_both_logs) {
  check_reverted_voter_awaits_edge({});
}

TEST(RevertedVoterKnownIssue, awaits_an_edge_that_was_removed_before_the_snapshot) {
  EXPECT_KNOWN_FAILURE(check_reverted_voter_awaits_edge({.is_site_removed = true}));
}

TEST(InactiveVoter, awaits_no_edge_that_was_removed_or_restarted_before_its_inactivity) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_sites()[1]->crash();
  cluster.get_sites()[1]->start();
  cluster.get_sites()[2]->crash();
  remove_site(cluster, *cluster.get_sites()[2]);
  cluster.advance_time(2500ms);
  cluster.get_logic_nodes()[0]->crash();
  cluster.advance_time(3s);
  cluster.get_logic_nodes()[1]->crash();
  cluster.get_logic_nodes()[0]->start();
  EXPECT_TRUE(wait_for_commits(cluster, 2s));
}

TEST(InactiveVoterKnownIssue, awaits_no_edge_whose_lease_ended_during_its_inactivity) {
  for (const bool is_paused : {false, true}) {
    SimulatedCluster cluster(create_handover_scenario(), get_tiny_game(),
                             {.snapshot_interval_entry_count = is_paused ? 1000U : 30U});
    cluster.advance_time(1s);
    SimulatedLogicNode& voter = *cluster.get_logic_nodes()[0];
    is_paused ? voter.pause() : voter.crash();
    cluster.get_sites()[1]->crash();
    cluster.get_sites()[1]->start();
    cluster.get_sites()[2]->crash();
    cluster.advance_time(4s);
    cluster.get_logic_nodes()[1]->crash();
    is_paused ? voter.resume() : voter.start();
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(wait_for_commits(cluster, 2s)));
  }
}

TEST(InactiveVoterKnownIssue, awaits_no_edge_that_died_before_its_inactivity) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_sites()[2]->crash();
  cluster.advance_time(2500ms);
  cluster.get_logic_nodes()[0]->crash();
  cluster.get_logic_nodes()[1]->crash();
  cluster.advance_time(3s);
  cluster.get_logic_nodes()[0]->start();
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(wait_for_commits(cluster, 5s)));
}

TEST(RevertedVoter, loses_no_input_with_a_young_snapshot_if_an_edge_reports_it) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(2s);
  SimulatedLogicNode& holder = *cluster.find_leader();
  SimulatedLogicNode& lagging = *cluster.get_logic_nodes()[holder.get_id() % 3];
  SimulatedLogicNode& reverted = *cluster.get_logic_nodes()[lagging.get_id() % 3];
  lagging.isolate();
  const MachineImage image = reverted.save_machine();
  cluster.advance_time(1500ms);
  holder.isolate();
  cluster.get_sites()[2]->crash();
  reverted.replace_disk(image.files, DiskContents::unproven);
  reverted.restore_record(image.record);
  reverted.start();
  lagging.reconnect();
  EXPECT_FALSE(wait_for_commits(cluster, 2s));
  holder.reconnect();
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(InactiveVoterKnownIssue, play_continues_although_an_edge_died_with_the_quorum) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_logic_nodes()[0]->crash();
  cluster.get_logic_nodes()[1]->crash();
  cluster.get_sites()[2]->crash();
  cluster.advance_time(3s);
  cluster.get_logic_nodes()[0]->start();
  cluster.run_to_end();
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(have_promises_held(cluster.evaluate_run())));
}

}  // namespace
}  // namespace twinrender
