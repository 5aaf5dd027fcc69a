// While a majority of the voters runs, the players see no outage.
#include "simulator/procedures.h"
#include "simulator/scenario_faults.h"
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

class RunningMajority : public testing::Test {
 protected:
  RunningMajority() { cluster.advance_time(2s); }

  SimulatedLogicNode& get_follower() { return *cluster.get_logic_nodes()[cluster.find_leader()->get_id() % 3]; }

  void expect_no_outage() {
    cluster.run_to_end();
    EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
    EXPECT_TRUE(cluster.get_outages().get_quorum_losses().empty());
  }

  SimulatedCluster cluster{create_handover_scenario(), get_tiny_game(), {.snapshot_interval_entry_count = 30}};
};

TEST_F(RunningMajority, replaces_a_leader_whose_disk_is_blocked) {
  SimulatedLogicNode* leader = cluster.find_leader();
  leader->set_disk_blocked(true);
  EXPECT_TRUE(cluster.run_until([&] { return !leader->get_status().is_ready_leader; }, 5s));
  expect_no_outage();
}

TEST(RunningQuorum, includes_one_of_four_voters_that_restarts_just_before_the_leader_dies) {
  SimulatedCluster cluster(create_handover_scenario(4), get_tiny_game(), {.snapshot_interval_entry_count = 30});
  cluster.advance_time(2s);
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  voters[1]->crash();
  voters[1]->start();
  voters[0]->cut_power();
  EXPECT_TRUE(have_promises_held_to_end(cluster));
  EXPECT_TRUE(cluster.get_outages().get_quorum_losses().empty());
}

TEST_F(RunningMajority, ignores_wall_clock_steps_beside_a_dead_voter) {
  get_follower().cut_power();
  for (const auto& node : cluster.get_logic_nodes()) {
    node->step_wall_clock(1h);
  }
  expect_no_outage();
}

TEST(LostTime, does_not_set_the_next_leaders_clock_back) {
  Scenario scenario = create_street(3, 8);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  const LogicNodeList& nodes = cluster.get_logic_nodes();
  const TimePoint suspension_time = nodes[0]->read_clock();
  nodes[0]->pause();
  nodes[1]->crash();
  nodes[2]->crash();
  cluster.advance_time(700ms);
  nodes[0]->rewind_monotonic_clock(suspension_time);
  nodes[0]->resume();
  nodes[1]->start();
  nodes[2]->start();
  cluster.advance_time(1s);
  EXPECT_LT(cluster.get_sites().front()->get_statistics().feed_lag, 100ms);
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(LostTime, does_not_set_the_clock_back_if_the_leader_is_suspended_with_a_follower) {
  Scenario scenario = create_street(3, 12);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  SimulatedLogicNode* leader = cluster.find_leader();
  for (SimulatedLogicNode* node : {leader, cluster.get_logic_nodes()[leader->get_id() % 3].get()}) {
    node->pause();
    cluster.schedule_at(5s, [node, suspension_time = node->read_clock()] {
      node->rewind_monotonic_clock(suspension_time);
      node->resume();
    });
  }
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(LostTime, of_all_voters_sets_the_clocks_of_edges_and_clients_back) {
  for (Duration resume_time = 3500ms; resume_time < 5500ms; resume_time += 500ms) {
    Scenario scenario = create_street(2, 12);
    add_player(scenario, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(2s);
    for (const auto& node : cluster.get_logic_nodes()) {
      node->pause();
      cluster.schedule_at(resume_time, [&node, suspension_time = node->read_clock()] {
        node->rewind_monotonic_clock(suspension_time);
        node->resume();
      });
    }
    // The clock first repeats the 500 ms of ticks that the player has displayed as predictions.
    cluster.advance_time(resume_time + 1s - cluster.get_time());
    const auto missed_refresh_count = cluster.get_player_counters().missed_refresh_count;
    cluster.run_to_end();
    SCOPED_TRACE(fmt::format("resume_time_ms={}", resume_time / 1ms));
    EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_refresh_count);
    EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
  }
}

TEST_F(RunningMajority, copies_a_snapshot_over_a_slow_link) {
  SimulatedLogicNode& follower = get_follower();
  cluster.advance_time(5s);
  follower.set_snapshot_chunk_time(450ms);
  follower.replace_disk({});
  follower.start();
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.run_until([&] { return follower.get_status().is_caught_up; }, 3s));
  EXPECT_GE(cluster.get_time() - start_time, 450ms);
  expect_no_outage();
}

TEST_F(RunningMajority, keeps_its_edges_while_all_voters_are_replaced) {
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(run_procedure(cluster, replace_voter(cluster, *cluster.get_logic_nodes()[index]), 3s));
  }
  EXPECT_GT(cluster.get_members().front().id, 3);
  expect_no_outage();
}

/// The edges' only remaining configured nodes are the learners.
class ReplacedVoters : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_street(3, 14);
    add_player(scenario, 0, 0);
    add_player(scenario, 600, 600);
    scenario.logic_learners = 2;
    return scenario;
  }

  void replace_all_voters() {
    for (std::size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(run_procedure(cluster, replace_voter(cluster, *cluster.get_logic_nodes()[index]), 3s));
    }
  }

  SimulatedCluster cluster{create_scenario(), get_tiny_game()};
};

TEST_F(ReplacedVoters, are_found_when_the_learners_lose_the_leader) {
  replace_all_voters();
  cluster.advance_time(3s);
  const EndpointIndex leader = cluster.find_leader()->get_endpoint();
  for (const std::size_t index : {3, 4}) {
    cluster.get_context().network.block(cluster.get_logic_nodes()[index]->get_endpoint(), leader);
  }
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST_F(ReplacedVoters, are_not_forgotten_for_the_membership_of_stale_learners) {
  for (const NodeId id : {4, 5}) {
    request_membership(cluster, cluster.get_members()[id - 1], false);
    cluster.advance_time(200ms);
  }
  replace_all_voters();
  for (int count = 0; count < 3; ++count) {
    cluster.advance_time(2s);
    SimulatedLogicNode& leader = *cluster.find_leader();
    leader.crash();
    cluster.advance_time(500ms);
    leader.start();
  }
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST_F(RunningMajority, rolls_out_rules_with_a_migration) {
  ASSERT_TRUE(run_procedure(cluster, roll_out_rules(cluster, get_tiny_game(2)), 5s));
  expect_no_outage();
  for (const auto& node : cluster.get_logic_nodes()) {
    EXPECT_EQ(node->get_node().get_replica_status().rules_version, 2);
  }
}

TEST_F(RunningMajority, halts_a_diverged_follower_or_leader_and_no_other_node) {
  for (const bool is_leader : {false, true}) {
    SimulatedLogicNode& node = is_leader ? *cluster.find_leader() : get_follower();
    node.diverge_at_next_input();
    ASSERT_TRUE(cluster.run_until([&] { return node.get_status().is_halted; }, 3s));
    cluster.advance_time(1s);
    node.crash();
    node.start();
    ASSERT_TRUE(cluster.run_until([&] { return node.get_status().is_caught_up; }, 1s));
  }
  expect_no_outage();
}

TEST_F(RunningMajority, lets_the_third_voter_decide_between_a_diverged_leader_and_a_follower) {
  SimulatedLogicNode& leader = *cluster.find_leader();
  SimulatedLogicNode& follower = get_follower();
  follower.crash();
  leader.diverge_at_next_input();
  cluster.advance_time(5s);
  follower.start();
  EXPECT_TRUE(cluster.run_until([&] { return leader.get_status().is_halted; }, 3s));
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST_F(RunningMajority, commits_no_hash_of_two_voters_that_diverge_in_turn) {
  SimulatedLogicNode& first = *cluster.find_leader();
  SimulatedLogicNode& second = get_follower();
  const FaultEnd reconnect = start_logic_fault(cluster, second, FaultAction::isolate);
  first.diverge_at_next_input();
  ASSERT_TRUE(cluster.run_until([&] { return first.is_disputed(); }, 3s));
  first.crash();
  cluster.advance_time(200ms);
  second.diverge_at_next_input();
  reconnect();
  cluster.advance_time(1s);
  first.start();
  EXPECT_TRUE(cluster.run_until([&] { return second.get_status().is_halted; }, 3s));
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

}  // namespace
}  // namespace twinrender
