// Open bugs of the frames that an edge renders without requests.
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

}  // namespace
}  // namespace twinrender
