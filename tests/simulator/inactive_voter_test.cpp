// A voter that returns after a pause or a stop, when another one is dead and edges have died or restarted.
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

enum class Inactivity : std::uint8_t { pause, stop, empty_disk };

/// The parameters are the inactivity and the number of entries between snapshots.
class InactiveVoter : public testing::TestWithParam<std::tuple<Inactivity, std::uint64_t>> {
 protected:
  /// The leader dies shortly before the voter returns.
  static void run_inactivity(SimulatedCluster& cluster) {
    const Inactivity inactivity = std::get<Inactivity>(GetParam());
    cluster.advance_time(1s);
    const std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
    inactivity == Inactivity::pause ? voters[1]->pause() : voters[1]->crash();
    if (inactivity == Inactivity::empty_disk) {
      voters[1]->replace_disk({});
    }
    cluster.get_site("s2").crash();
    cluster.get_site("s2").start();
    cluster.get_site("s3").crash();
    cluster.advance_time(4s);
    voters[0]->crash();
    inactivity == Inactivity::pause ? voters[1]->resume() : voters[1]->start();
  }

  ClusterOptions options{.snapshot_interval_entry_count = std::get<std::uint64_t>(GetParam())};
};

TEST_P(InactiveVoter, of_four_awaits_neither_an_edge_nor_the_dead_voter) {
  SimulatedCluster cluster(create_handover_scenario(4), get_tiny_game(), options);
  run_inactivity(cluster);
  EXPECT_TRUE(wait_for_commits(cluster, 2s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

TEST_P(InactiveVoter, of_three_awaits_the_dead_voter_in_an_outage) {
  SimulatedCluster cluster(create_handover_scenario(3, 20), get_tiny_game(), options);
  run_inactivity(cluster);
  EXPECT_FALSE(wait_for_commits(cluster, 6s));
  EXPECT_FALSE(cluster.get_context().is_quorum_present);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  EXPECT_TRUE(wait_for_commits(cluster, 1s));
  EXPECT_TRUE(have_promises_held_to_end(cluster));
}

INSTANTIATE_TEST_SUITE_P(Simulation, InactiveVoter,
                         testing::Combine(testing::Values(Inactivity::pause, Inactivity::stop, Inactivity::empty_disk),
                                          testing::Values<std::uint64_t>(30, 1000)));

}  // namespace
}  // namespace twinrender
