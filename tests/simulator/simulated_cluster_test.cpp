#include "support/simulated_street.h"

namespace twinrender {
namespace {

TEST(SimulatedCluster, HandsARiderOverWithoutAFreeze) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s1", 2s));
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s2", 1s));
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
  EXPECT_EQ(evaluation.get_figure("freeze_p99_ms"), 0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_idle(); }, 1s));
}

}  // namespace
}  // namespace twinrender
