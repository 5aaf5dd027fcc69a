// A running voter that returns to a memory snapshot, or is cloned, while the other holders of its commits are cut off.
#include "history/quorum_rules.h"
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

/// The parameters are the voter count, whether the voter leads, whether it is cloned, and the snapshot's age in ms.
class UndetectableRollback : public testing::TestWithParam<std::tuple<std::size_t, bool, bool, int>> {};

TEST_P(UndetectableRollback, loses_no_acknowledged_input) {
  const auto [voter_count, is_leader, is_cloned, age_ms] = GetParam();
  SimulatedCluster cluster(create_handover_scenario(voter_count, 20), get_tiny_game(),
                           {.snapshot_interval_entry_count = 60, .records_logic_events = true});
  cluster.advance_time(2s);
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  const std::span quorum = std::span(voters).first(get_expected_quorum_size(voter_count));
  const std::span lagging_voters = std::span(voters).subspan(quorum.size());
  SimulatedLogicNode& original = *quorum[is_leader ? 0 : 1];
  std::ranges::for_each(lagging_voters, &SimulatedLogicNode::isolate);
  const auto snapshot = original.take_memory_snapshot();
  cluster.advance_time(age_ms * 1ms);
  ASSERT_GT(original.get_status().applied_index, snapshot->status.last_index);

  std::ranges::for_each(quorum, &SimulatedLogicNode::isolate);
  std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::isolate);
  std::ranges::for_each(lagging_voters, &SimulatedLogicNode::reconnect);
  SimulatedLogicNode& reverted = is_cloned ? cluster.create_duplicate_voter(original) : original;
  if (!is_cloned) {
    original.reconnect();
  }
  reverted.revert_to_snapshot(snapshot, ResumedClocks::undetectable);
  EXPECT_FALSE(wait_for_commits(cluster, 2s));
  EXPECT_TRUE(reverted.get_status().is_caught_up) << "a detector has noticed the rollback";
  EXPECT_LE(reverted.get_status().applied_index, snapshot->status.last_index);

  // One holder completes a quorum. Its branch may be the shorter one.
  quorum.back()->reconnect();
  std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::reconnect);
  cluster.advance_time(1s);
  for (SimulatedLogicNode* voter : quorum) {
    if (voter->is_isolated()) {
      voter->reconnect();
    }
  }
  EXPECT_TRUE(wait_for_commits(cluster, 2s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

INSTANTIATE_TEST_SUITE_P(Simulation, UndetectableRollback,
                         testing::Combine(testing::Values<std::size_t>(4, 5, 6), testing::Bool(), testing::Bool(),
                                          testing::Values(60, 5000)));

/// A majority of three voters may consist of the reverted voter and a lagging one, so it needs the detectors.
void check_three_voters_detect_rollback(ResumedClocks clocks, Duration age, bool reaches_edges) {
  SimulatedCluster cluster(create_handover_scenario(3), get_tiny_game(), {.records_logic_events = true});
  cluster.advance_time(2s);
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  voters[1]->isolate();
  const auto snapshot = voters[2]->take_memory_snapshot();
  cluster.advance_time(age);
  voters[0]->isolate();
  const std::span isolated_edges = std::span(cluster.get_sites()).last(reaches_edges ? 1 : 3);
  std::ranges::for_each(isolated_edges, &SimulatedEdge::isolate);
  voters[2]->revert_to_snapshot(snapshot, clocks);
  voters[1]->reconnect();
  cluster.advance_time(2s);
  EXPECT_LE(voters[1]->get_status().applied_index, snapshot->status.last_index);
  std::ranges::for_each(isolated_edges, &SimulatedEdge::reconnect);
  voters[0]->reconnect();
  EXPECT_TRUE(wait_for_commits(cluster, 2s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

TEST(ThreeVoters, detect_a_snapshot_that_loses_time) {
  check_three_voters_detect_rollback(ResumedClocks::lost_time, 400ms, false);
}

TEST(ThreeVoters, detect_an_old_snapshot_with_running_clocks) {
  check_three_voters_detect_rollback(ResumedClocks::running, 3s, false);
}

TEST(ThreeVoters, detect_a_young_snapshot_if_an_edge_reports_it) {
  check_three_voters_detect_rollback(ResumedClocks::running, 1500ms, true);
}

/// Returns whether two voters commit without the third, after one of them has heard only a duplicate of the other.
bool do_commits_resume_after_duplicate(Duration duplicate_clock_lag) {
  SimulatedCluster cluster(create_handover_scenario(3), get_tiny_game());
  cluster.advance_time(1s);
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  SimulatedLogicNode& duplicate = cluster.create_duplicate_voter(*voters[1]);
  duplicate.rewind_monotonic_clock(voters[1]->read_clock() - duplicate_clock_lag);
  duplicate.replace_disk(voters[1]->get_disk().get_files());
  voters[0]->isolate();
  voters[1]->isolate();
  duplicate.start();
  cluster.advance_time(1500ms);
  duplicate.retire();
  voters[1]->reconnect();
  return wait_for_commits(cluster, 5s);
}

TEST(ThreeVoters, do_not_take_the_clock_of_a_former_duplicate_for_lost_time) {
  EXPECT_TRUE(do_commits_resume_after_duplicate(0s));
  EXPECT_TRUE(do_commits_resume_after_duplicate(10s));
}

TEST(SixVoters, do_not_take_the_clock_of_a_former_duplicate_for_lost_time) {
  SimulatedCluster cluster(create_handover_scenario(6), get_tiny_game());
  cluster.advance_time(1s);
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  SimulatedLogicNode& duplicate = cluster.create_duplicate_voter(*voters[1]);
  duplicate.rewind_monotonic_clock(voters[1]->read_clock() - 10s);
  duplicate.replace_disk(voters[1]->get_disk().get_files());
  voters[1]->isolate();
  duplicate.start();
  cluster.advance_time(1500ms);
  voters[4]->isolate();
  voters[5]->isolate();
  duplicate.retire();
  voters[1]->reconnect();
  EXPECT_TRUE(wait_for_commits(cluster, 5s));
}

}  // namespace
}  // namespace twinrender
