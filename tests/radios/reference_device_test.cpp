// The guards for a device that samples its pose once per refresh.
#include "history/expect_guards.h"
#include "radio_fixture.h"

namespace twinrender {
namespace {

TEST(ReferenceDevice, keeps_the_guards_with_two_milliseconds_of_jitter) {
  Scenario scenario = create_riders(40, 3);
  scenario.link = {.jitter_ms = 2, .duplicate_percent = 5};
  const Evaluation evaluation = run_scenario(scenario);
  expect_handovers_without_freeze(evaluation, 120);
  expect_guards_passed(evaluation);
}

TEST(ReferenceDevice, keeps_the_guards_with_burst_loss) {
  Scenario scenario = create_riders(40, 2);
  scenario.link = {.loss_percent = 1, .loss_burst_packets = 3};
  const Evaluation evaluation = run_scenario(scenario);
  expect_handovers_without_freeze(evaluation, 80);
  expect_real_conditions_guards_passed(evaluation);
}

}  // namespace
}  // namespace twinrender
