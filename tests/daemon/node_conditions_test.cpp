#include <gtest/gtest.h>

#include "daemon/cluster_admin.h"
#include "daemon/node_conditions.h"
#include "daemon/status_json.h"
#include "runtime/address_text.h"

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

TEST(NodeConditions, first_and_overdue_renderer_loads_are_reported) {
  EdgeStatus status;
  for (const int expected_count : {0, 1}) {
    status.statistics.is_awaiting_renderers = expected_count > 0;
    status.statistics.overdue_renderer_count = expected_count;
    EXPECT_EQ(std::ranges::count(list_codes(status), "renderers_loading"), expected_count);
    EXPECT_EQ(std::ranges::count(list_codes(status), "renderers_overdue"), expected_count);
  }
}

TEST(NodeConditions, blocked_worker_is_reported) {
  EdgeStatus status;
  EXPECT_EQ(std::ranges::count(list_codes(status), "workers_blocked"), 0);
  status.statistics.blocked_worker_count = 1;
  EXPECT_EQ(std::ranges::count(list_codes(status), "workers_blocked"), 1);
}

TEST(NodeConditions, edge_whose_name_resolves_to_a_local_address_is_not_ready) {
  const auto is_ready = [](const char* configured_address, const char* advertised_address) {
    EdgeStatus status{.site = {.address = parse_numeric_address(advertised_address)},
                      .statistics = {.is_ready = true},
                      .configured_address = configured_address};
    status.conditions = list_conditions(status);
    return status.is_ready();
  };
  for (const char* address : {"127.0.1.1:7101", "[::1]:7101", "0.0.0.0:7101", "[::]:7101"}) {
    EXPECT_FALSE(is_ready("edge-a:7101", address)) << address;
    EXPECT_TRUE(is_ready(address, address)) << address;
  }
  EXPECT_TRUE(is_ready("localhost:7101", "127.0.0.1:7101"));
  EXPECT_TRUE(is_ready("edge-a:7101", "192.0.2.1:7101"));
  EXPECT_TRUE(is_ready("edge-a:7101", "[2001:db8::1]:7101"));
}

TEST(Outage, names_the_renderers_if_no_edge_can_start_one) {
  LogicStatus leader{.id = 1, .statistics = {.subscribed_edge_count = 2}, .members = {Member{.id = 1}}};
  leader.consensus.leader_id = 1;
  EdgeStatus loading;
  loading.statistics.is_awaiting_renderers = true;
  EdgeStatus failing = loading;
  failing.statistics.renderer_failure_count = 1;
  // The commands see only what the admin API carries.
  for (EdgeStatus* status : {&loading, &failing}) {
    status->conditions = list_conditions(*status);
    *status = nlohmann::json(*status).get<EdgeStatus>();
  }
  EXPECT_EQ(describe_outage({}, {{leader}}, {{loading}, {failing}}), "");
  EXPECT_NE(describe_outage({}, {{leader}}, {{failing}, {failing}}).find("start a renderer"), std::string::npos);
}

}  // namespace
}  // namespace twinrender
