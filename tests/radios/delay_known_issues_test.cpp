// Open bugs of the frames that an edge renders without requests.
#include "creatures/creatures_game.h"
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

TEST(DelayKnownIssue, a_stall_of_a_narrow_link_with_a_long_queue_costs_little_more_than_its_length) {
  Scenario scenario = create_residents();
  scenario.link.bandwidth_kbit_per_s = 700;
  scenario.link.queue_packets = 500;
  scenario.link_events = {{.start_s = 7, .end_s = 7.8, .is_stall = true}};
  const double missed_count =
      run_scenario(scenario, *create_creatures_game()).get_figure("missed_refresh_count").value();
  RecordProperty("missed_count", std::to_string(missed_count));
  EXPECT_KNOWN_FAILURE(EXPECT_LE(missed_count, scenario.players.size() * 0.9 * ticks_per_second));
}

}  // namespace
}  // namespace twinrender
