// See docs/known-issues.md.
#include "logic/scoring_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// Two of the three voters run changed rules under the same version.
class DivergenceKnownIssue : public ScoringCluster {
 protected:
  DivergenceKnownIssue() {
    // Every snapshot then includes the first tap, so no restart replays it.
    run_for(5s);
    restart_node(0, undeclared_game);
    run_for(12s);
    restart_node(1, undeclared_game);
    run_for(2s);
  }
};

TEST_F(DivergenceKnownIssue, an_edge_never_gets_the_world_of_a_majority_that_diverges_alike) {
  commit_tap();
  ASSERT_GT(get_score(), 1U);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(get_score(), 2U));
}

TEST_F(DivergenceKnownIssue, a_majority_that_diverges_alike_halts_no_correct_node) {
  ASSERT_TRUE(list_halted_nodes().empty());
  commit_tap();
  run_for(2s);
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(get_status(2).halt));
}

}  // namespace
}  // namespace twinrender
