#include "simulator/recovery_procedure.h"
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

class OutageMonitorTest : public testing::Test {
 protected:
  SimulatedLogicNode& get_voter(std::size_t index) { return *cluster.get_logic_nodes()[index]; }

  const std::vector<OutageMonitor::QuorumLoss>& run_for_one_second() {
    cluster.advance_time(1s);
    return cluster.get_outages().get_quorum_losses();
  }

  SimulatedCluster cluster{create_handover_scenario(), get_tiny_game()};
};

TEST_F(OutageMonitorTest, leader_failover_is_no_outage) {
  cluster.find_leader()->crash();
  EXPECT_TRUE(run_for_one_second().empty());
}

TEST_F(OutageMonitorTest, one_cut_link_is_no_outage) {
  cluster.get_context().network.block(get_voter(0).get_endpoint(), get_voter(1).get_endpoint());
  EXPECT_TRUE(run_for_one_second().empty());
}

TEST_F(OutageMonitorTest, outage_lasts_exactly_while_a_majority_is_unusable) {
  get_voter(0).pause();
  EXPECT_TRUE(run_for_one_second().empty());
  get_voter(1).isolate();
  run_for_one_second();
  get_voter(0).resume();

  const auto& losses = run_for_one_second();
  ASSERT_EQ(losses.size(), 1);
  EXPECT_GE(losses[0].start_time, 1s);
  EXPECT_LE(losses[0].end_time, 2s);
  EXPECT_GE(losses[0].end_time - losses[0].start_time, 980ms);
  EXPECT_FALSE(losses[0].includes_restart);
}

TEST_F(OutageMonitorTest, voter_counts_after_a_power_loss_only_once_it_can_reach_all_others) {
  get_voter(0).crash();
  get_voter(1).cut_power();
  get_voter(1).start();
  run_for_one_second();
  get_voter(0).start();

  const auto& losses = run_for_one_second();
  ASSERT_EQ(losses.size(), 1);
  EXPECT_GE(losses[0].end_time, 990ms);
  EXPECT_LE(losses[0].end_time, 1s);
  EXPECT_TRUE(losses[0].includes_restart);
}

TEST_F(OutageMonitorTest, voter_counts_from_the_end_of_a_short_pause) {
  run_for_one_second();
  get_voter(0).crash();
  get_voter(1).pause();
  cluster.advance_time(2s);
  get_voter(1).resume();

  const auto& losses = run_for_one_second();
  ASSERT_EQ(losses.size(), 1);
  EXPECT_LE(losses[0].end_time, 3s);
}

TEST(OutageMonitor, one_of_four_voters_counts_from_its_restart_beside_a_dead_one) {
  SimulatedCluster cluster(create_handover_scenario(4), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_logic_nodes()[0]->crash();
  cluster.get_logic_nodes()[1]->crash();
  cluster.get_logic_nodes()[1]->start();
  cluster.advance_time(1s);
  EXPECT_TRUE(cluster.get_outages().get_quorum_losses().empty());
}

TEST(OutageMonitor, five_voters_lose_their_quorum_with_the_second_voter_and_six_with_the_third) {
  for (const std::size_t voter_count : {5, 6}) {
    SimulatedCluster cluster(create_handover_scenario(voter_count), get_tiny_game());
    for (std::size_t index = 0; index < voter_count - 3; ++index) {
      EXPECT_TRUE(cluster.get_context().is_quorum_present);
      cluster.get_logic_nodes()[index]->pause();
      cluster.advance_time(100ms);
    }
    EXPECT_FALSE(cluster.get_context().is_quorum_present);
  }
}

TEST_F(OutageMonitorTest, restart_of_all_voters_between_two_samples_is_an_outage_of_zero_length) {
  cluster.advance_time(13ms);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);

  const auto& losses = run_for_one_second();
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].start_time, 13ms);
  EXPECT_EQ(losses[0].end_time, 13ms);
  EXPECT_TRUE(losses[0].includes_restart);
}

TEST_F(OutageMonitorTest, restart_between_two_samples_is_no_outage_if_one_voter_keeps_running) {
  get_voter(0).crash();
  get_voter(1).crash();
  get_voter(0).start();
  get_voter(1).start();
  EXPECT_TRUE(run_for_one_second().empty());
}

TEST_F(OutageMonitorTest, blocked_leader_disk_is_no_outage) {
  cluster.find_leader()->set_disk_blocked(true);
  EXPECT_TRUE(run_for_one_second().empty());
}

TEST(OutageMonitor, paused_leader_excludes_no_voter_from_a_dispute) {
  SimulatedCluster cluster(create_handover_scenario(4), get_tiny_game());
  SimulatedLogicNode& leader = *cluster.find_leader();
  SimulatedLogicNode& follower = *list_nodes_from_leader(cluster)[1];
  follower.crash();
  leader.diverge_at_next_input();
  ASSERT_TRUE(cluster.run_until([&] { return leader.is_disputed(); }, 5s));
  leader.pause();
  leader.isolate();
  follower.start();
  cluster.advance_time(1s);
  EXPECT_TRUE(cluster.get_context().is_quorum_present);
}

TEST(OutageMonitor, outage_lasts_until_the_only_holder_of_a_recovered_log_is_reachable) {
  SimulatedCluster cluster(create_handover_scenario(6), get_tiny_game());
  const std::vector<SimulatedLogicNode*> nodes = list_nodes_from_leader(cluster);
  std::ranges::for_each(nodes, &SimulatedLogicNode::crash);
  SimulatedLogicNode& holder = *cluster.get_logic_nodes()[recover_cluster(cluster, nodes).holder_id - 1];
  holder.isolate();
  std::ranges::for_each(nodes, &SimulatedLogicNode::start);
  EXPECT_FALSE(wait_for_commits(cluster, 3s));
  EXPECT_FALSE(cluster.get_context().is_quorum_present);

  holder.reconnect();
  EXPECT_TRUE(wait_for_commits(cluster, 2s));
  holder.crash();
  cluster.advance_time(100ms);
  EXPECT_EQ(cluster.get_outages().get_quorum_losses().size(), 1);
}

}  // namespace
}  // namespace twinrender
