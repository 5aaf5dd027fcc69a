// See the README's known issues.
#include "logic/scoring_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// Node 0 runs changed rules under the same version, and feeds the edge.
class DivergenceKnownIssue : public ScoringCluster {
 protected:
  DivergenceKnownIssue() {
    // Every snapshot then includes the first tap, so no restart replays it.
    run_for(5s);
    restart_node(0, undeclared_game);
    run_for(12s);
  }
};

TEST_F(DivergenceKnownIssue, an_edge_never_gets_a_diverged_replicas_world) {
  ASSERT_EQ(client.get_active_connection(), 0U);
  commit_tap();
  ASSERT_GT(get_score(), 1U);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(get_score(), 2U));
}

TEST_F(DivergenceKnownIssue, a_majority_that_diverges_alike_halts_no_correct_node) {
  restart_node(1, undeclared_game);
  run_for(2s);
  ASSERT_TRUE(list_halted_nodes().empty());
  commit_tap();
  run_for(2s);
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(get_status(2).halt));
}

}  // namespace
}  // namespace twinrender
