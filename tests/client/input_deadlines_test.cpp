#include "client/playout/input_deadlines.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint start_time{100s};

InputSequence update_required_sequence(InputDeadlines& deadlines, Duration creation_offset) {
  return deadlines.update_required_input(start_time + creation_offset).value_or(InputDeadlines::Input{}).sequence;
}

TEST(InputDeadlines, requires_the_newest_input_that_is_due) {
  InputDeadlines deadlines;
  deadlines.record_input(start_time, 1);
  deadlines.record_input(start_time + 20ms, 2);
  EXPECT_EQ(update_required_sequence(deadlines, 0ms), 0U);
  EXPECT_EQ(update_required_sequence(deadlines, 1ms), 1U);
  EXPECT_EQ(update_required_sequence(deadlines, 20ms), 1U);
  EXPECT_EQ(update_required_sequence(deadlines, 21ms), 2U);
}

TEST(InputDeadlines, requires_an_input_for_four_ticks) {
  InputDeadlines deadlines;
  deadlines.record_input(start_time, 1);
  EXPECT_EQ(update_required_sequence(deadlines, get_tick_duration(4) - 1ms), 1U);
  EXPECT_EQ(update_required_sequence(deadlines, get_tick_duration(4)), 0U);
}

}  // namespace
}  // namespace twinrender
