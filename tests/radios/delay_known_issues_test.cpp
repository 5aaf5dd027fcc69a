// Open bugs of the playout delay and of the frames that an edge renders without requests.
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

Scenario create_residents() {
  Scenario scenario = create_street(2, 20);
  scenario.warmup_s = 5;
  add_players(scenario, 8, 0, 0);
  return scenario;
}

TEST(DelayKnownIssue, stalls_that_the_least_playout_delay_covers_keep_the_reference_guards) {
  Scenario scenario = create_riders(16, 2);
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, index, 0.5, scenario.duration_s, 0.3, 0.01});
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 120));
}

TEST(DelayKnownIssue, players_leave_a_site_whose_uplink_loses_most_requests) {
  Scenario scenario = create_residents();
  scenario.link_events = {{.start_s = 5,
                           .end_s = 20,
                           .site_indexes = {{0}},
                           .overrides = {{&LinkParameters::loss_percent, 85}},
                           .direction = LinkDirection::uplink}};
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(evaluation.get_figure("view_error_p99_deg"), 4));
}

TEST(DelayKnownIssue, the_first_few_riders_teach_the_others_a_short_blackout) {
  Scenario scenario = create_street(4, 40);
  scenario.link.handover_blackout_ms = 30;
  for (int index = 0; index < 16; ++index) {
    add_player(scenario, 60 + index, 800 + index);
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 48);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(evaluation.get_figure("frozen_handover_count"), 8));
}

}  // namespace
}  // namespace twinrender
