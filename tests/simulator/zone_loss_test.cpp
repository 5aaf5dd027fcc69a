// Six voters in three zones, with one edge always down.
#include "simulator/recovery_procedure.h"
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

constexpr std::size_t zone_count = 3;

std::size_t get_zone_index(NodeId id) {
  return (id - 1) % zone_count;
}

/// The zones' round trips are 10, 20 and 30 ms.
Duration get_peer_delay(NodeId source_id, NodeId destination_id) {
  const std::size_t source = get_zone_index(source_id);
  const std::size_t destination = get_zone_index(destination_id);
  return source == destination ? Duration(200us) : 5ms * static_cast<int>(source + destination);
}

/// The parameter is the distance of the lost zone's index from the leader's.
class ZoneLoss : public testing::TestWithParam<std::size_t> {
 protected:
  ZoneLoss() {
    cluster.get_site("s3").crash();
    cluster.advance_time(3s);
  }

  void lose_zone() {
    const std::size_t zone_index = (get_zone_index(cluster.find_leader()->get_id()) + GetParam()) % zone_count;
    for (const auto& voter : cluster.get_logic_nodes()) {
      if (get_zone_index(voter->get_id()) == zone_index) {
        voter->isolate();
        voter->cut_power();
      }
    }
    cluster.advance_time(3s);
  }

  /// Each of the four remaining voters is absent for 3 s in turn.
  void check_play_resumes(void (SimulatedLogicNode::*start_absence)(), void (SimulatedLogicNode::*end_absence)()) {
    lose_zone();
    for (const auto& voter : cluster.get_logic_nodes()) {
      if (voter->is_running()) {
        ((*voter).*start_absence)();
        cluster.advance_time(3s);
        ((*voter).*end_absence)();
        ASSERT_TRUE(wait_for_commits(cluster, 2s)) << voter->get_name();
        cluster.advance_time(2s);
      }
    }
    EXPECT_EQ(cluster.get_outages().get_quorum_losses().size(), 4);
    EXPECT_TRUE(have_promises_held_to_end(cluster));
  }

  SimulatedCluster cluster{create_handover_scenario(6, 40), get_tiny_game(), {.get_peer_delay = get_peer_delay}};
};

TEST_P(ZoneLoss, costs_no_frame) {
  lose_zone();
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_TRUE(cluster.get_outages().get_quorum_losses().empty());
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 0);
}

TEST_P(ZoneLoss, play_resumes_after_the_pause_of_a_further_voter) {
  check_play_resumes(&SimulatedLogicNode::pause, &SimulatedLogicNode::resume);
}

TEST_P(ZoneLoss, play_resumes_after_the_reboot_of_a_further_voter) {
  check_play_resumes(&SimulatedLogicNode::cut_power, &SimulatedLogicNode::start);
}

TEST_P(ZoneLoss, play_resumes_after_a_power_loss_from_which_one_voter_never_returns) {
  const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  std::ranges::for_each(voters, &SimulatedLogicNode::cut_power);
  voters[GetParam()]->retire();
  cluster.advance_time(3s);
  std::ranges::for_each(voters, &SimulatedLogicNode::start);
  EXPECT_TRUE(wait_for_commits(cluster, 3s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

TEST_P(ZoneLoss, recovery_loses_nothing_after_a_power_loss_from_which_two_voters_never_return) {
  lose_zone();
  std::vector<SimulatedLogicNode*> survivors = list_nodes_from_leader(cluster);
  std::erase_if(survivors, [](const SimulatedLogicNode* voter) { return !voter->is_running(); });
  std::ranges::for_each(survivors, &SimulatedLogicNode::cut_power);
  std::ranges::for_each(survivors, &SimulatedLogicNode::start);
  EXPECT_FALSE(wait_for_commits(cluster, 6s));

  std::ranges::for_each(survivors, &SimulatedLogicNode::crash);
  const LogSelection selection = recover_cluster(cluster, survivors);
  EXPECT_EQ(selection.loss_reasons, std::vector<std::string>{});
  EXPECT_EQ(selection.tolerated_rollback_count, 1);
  for (const auto& voter : cluster.get_logic_nodes()) {
    if (voter->is_isolated()) {
      voter->reconnect();
      voter->replace_disk({});
      voter->set_cluster_id(cluster.get_cluster_id());
    }
    voter->start();
  }
  EXPECT_TRUE(wait_for_commits(cluster, 3s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

TEST_P(ZoneLoss, recovery_from_one_zone_reports_a_possible_loss) {
  std::vector<SimulatedLogicNode*> survivors = list_nodes_from_leader(cluster);
  std::ranges::for_each(survivors, &SimulatedLogicNode::cut_power);
  std::erase_if(survivors,
                [](const SimulatedLogicNode* voter) { return get_zone_index(voter->get_id()) != GetParam(); });
  EXPECT_NE(recover_cluster(cluster, survivors).loss_reasons, std::vector<std::string>{});
}

INSTANTIATE_TEST_SUITE_P(Simulation, ZoneLoss, testing::Range<std::size_t>(0, zone_count),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
