#include "client/playout/input_deadlines.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// Tick 6000 is sealed at start_time.
class InputDeadlinesTest : public testing::Test {
 protected:
  InputDeadlinesTest() { timeline.add_clock_reading(start_time, {1, start_time.time_since_epoch()}, {}); }

  Tick get_required_tick(Duration creation_offset) {
    return deadlines.update_required_tick(start_time + creation_offset, timeline);
  }
  void acknowledge_input(InputSequence sequence, Tick tick) {
    deadlines.record_status({.first_acknowledged_sequence = sequence, .acknowledged_ticks = {tick}}, timeline);
  }

  const TimePoint start_time{100s};
  PresentationTimeline timeline{tick_period};
  InputDeadlines deadlines;
};

TEST_F(InputDeadlinesTest, requires_the_predicted_tick_once_an_input_is_due) {
  deadlines.record_input(start_time, 1, 10ms);
  deadlines.record_input(start_time + 100ms, 2, 45ms);
  EXPECT_EQ(get_required_tick(0ms), 0U);
  EXPECT_EQ(get_required_tick(1ms), 6002U);
  EXPECT_EQ(get_required_tick(101ms), 6010U);
}

TEST_F(InputDeadlinesTest, an_acknowledgement_corrects_the_prediction_once) {
  deadlines.record_input(start_time, 1, 10ms);
  acknowledge_input(1, 6004);
  EXPECT_EQ(get_required_tick(1ms), 6004U);
  EXPECT_EQ(get_required_tick(1ms), 0U);
}

TEST_F(InputDeadlinesTest, a_stall_postpones_only_the_inputs_that_it_holds) {
  deadlines.record_input(start_time, 1, 10ms);
  deadlines.record_input(start_time + 20ms, 2, 10ms);
  deadlines.record_stall(start_time + 100ms, start_time + 10ms);
  EXPECT_EQ(get_required_tick(1ms), 6002U);
  EXPECT_EQ(get_required_tick(21ms), 6008U);
}

TEST_F(InputDeadlinesTest, learns_a_slow_way_to_the_leader_but_little_from_one_failover) {
  deadlines.record_input(start_time, 1, 10ms);
  acknowledge_input(1, 6100);
  std::ignore = get_required_tick(1ms);
  for (InputSequence sequence = 2; sequence < 40; ++sequence) {
    deadlines.record_input(start_time, sequence, 10ms);
    EXPECT_LE(get_required_tick(1ms), 6004U);
    acknowledge_input(sequence, 6004);
    std::ignore = get_required_tick(1ms);
  }
  deadlines.record_input(start_time, 40, 10ms);
  EXPECT_EQ(get_required_tick(1ms), 6004U);
}

}  // namespace
}  // namespace twinrender
