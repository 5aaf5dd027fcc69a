#include <gtest/gtest.h>

#include "daemon/node_conditions.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(KnownIssue, lagging_logic_node_has_a_failure_condition) {
  LogicStatus status{.consensus = {.leader_id = 1, .is_caught_up = true}};
  ASSERT_FALSE(has_failure(list_conditions(status)));
  status.replica.lag_tick_count = 20 * ticks_per_second;
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_failure(list_conditions(status))));
}

}  // namespace
}  // namespace twinrender
