#include <gtest/gtest.h>

#include "daemon/node_conditions.h"

namespace twinrender {
namespace {

std::vector<std::string> list_codes(const auto& status) {
  std::vector<std::string> codes;
  std::ranges::transform(list_conditions(status), std::back_inserter(codes), &NodeCondition::code);
  std::erase(codes, "certificate_expiring");
  return codes;
}

TEST(NodeConditions, lagging_logic_node_has_a_failure_condition) {
  LogicStatus status{.consensus = {.leader_id = 1, .is_caught_up = true}};
  status.replica.lag_tick_count = ticks_per_second / 2;
  ASSERT_FALSE(has_failure(list_conditions(status)));
  status.replica.lag_tick_count = 20 * ticks_per_second;
  EXPECT_TRUE(has_failure(list_conditions(status)));
}

TEST(NodeConditions, rule_failure_is_reported_for_ten_minutes) {
  LogicStatus status{.id = 1, .statistics = {.applied_tick = 100}, .members = {Member{.id = 1}}};
  EXPECT_EQ(list_codes(status), std::vector<std::string>{});
  status.replica.rule_failures = {.count = 1, .last_tick = 90};
  EXPECT_EQ(list_codes(status), std::vector<std::string>{"rules_threw"});
  EXPECT_FALSE(has_failure(list_conditions(status)));
  status.statistics.applied_tick += 600 * ticks_per_second;
  EXPECT_EQ(list_codes(status), std::vector<std::string>{});
}

TEST(NodeConditions, blocked_worker_is_reported) {
  EdgeStatus status;
  EXPECT_EQ(std::ranges::count(list_codes(status), "workers_blocked"), 0);
  status.statistics.blocked_worker_count = 1;
  EXPECT_EQ(std::ranges::count(list_codes(status), "workers_blocked"), 1);
}

}  // namespace
}  // namespace twinrender
