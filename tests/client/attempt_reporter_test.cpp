#include "client/attempts/attempt_reporter.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

using testing::ElementsAre;

class AttemptReporterTest : public testing::Test {
 protected:
  TimePoint now{100s};
  std::vector<Duration> freezes;
  AttemptReporter reporter{[this](const AttemptFinished& attempt) { freezes.push_back(attempt.summary.freeze); }};
};

TEST_F(AttemptReporterTest, counts_the_longest_freeze_from_half_a_second_before_the_request) {
  reporter.record_freeze(now - 501ms, 100ms);
  reporter.record_freeze(now - 500ms, 50ms);
  reporter.record_freeze(now - 100ms, 20ms);
  reporter.record_request(now);
  reporter.report_failure({});
  reporter.record_request(now + 1s);
  reporter.report_failure({});
  EXPECT_THAT(freezes, ElementsAre(50ms, 0ms));
}

TEST_F(AttemptReporterTest, measures_a_switch_for_one_second_or_until_the_next_one) {
  reporter.record_request(now);
  reporter.report_switch({}, now + 400ms);
  EXPECT_EQ(reporter.get_deadline(), now + 1400ms);
  reporter.record_freeze(now + 500ms, 50ms);
  reporter.record_request(now + 1100ms);
  reporter.record_freeze(now + 1200ms, 20ms);
  reporter.report_switch({}, now + 1300ms);
  EXPECT_THAT(freezes, ElementsAre(50ms));
  reporter.finish_settling();
  EXPECT_THAT(freezes, ElementsAre(50ms, 20ms));
  EXPECT_EQ(reporter.get_deadline(), never);
}

}  // namespace
}  // namespace twinrender
