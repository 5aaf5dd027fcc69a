#include "edge/admission/lateness_meter.h"

#include <gtest/gtest.h>

#include <numbers>

#include "protocol/handshake_messages.h"

namespace twinrender {
namespace {

class LatenessMeterTest : public testing::Test {
 protected:
  /// In each sample, the first reporter_count sessions report a freeze of one tick.
  void record_samples(Duration duration, Duration stall_time, std::uint64_t reporter_count = 0) {
    for (Duration time{}; time < duration; time += sample_interval) {
      for (std::uint64_t session_id = 1; session_id <= reporter_count; ++session_id) {
        meter.record_freeze(session_id, tick_period);
      }
      meter.record_sample(
          {.interval = sample_interval, .work = {.missed_tick_count = missed_tick_count}, .stall_time = stall_time},
          session_count);
    }
  }

  static constexpr Duration sample_interval = 50ms;
  std::size_t session_count = 40;
  std::uint64_t missed_tick_count = 0;
  LatenessMeter meter;
};

TEST_F(LatenessMeterTest, sums_the_excess_of_stalls_over_a_tick_and_decays_in_20_s) {
  record_samples(10s, tick_period);
  EXPECT_EQ(meter.get_lateness_ms(), 0);
  record_samples(4 * sample_interval, tick_period + 25ms);
  EXPECT_NEAR(meter.get_lateness_ms(), 100, 1);
  record_samples(20s, {});
  EXPECT_NEAR(meter.get_lateness_ms(), 100 / std::numbers::e, 1);
}

TEST_F(LatenessMeterTest, only_stalls_that_repeatedly_cost_frames_divert_arrivals_to_other_sites) {
  record_samples(10s, 40ms);
  missed_tick_count = 10;
  record_samples(sample_interval, 5s);
  EXPECT_EQ(meter.get_lateness_ms(), site_lateness_tolerance_ms);
  record_samples(10s, 40ms);
  EXPECT_EQ(meter.get_lateness_ms(), lateness_max_ms);
}

TEST_F(LatenessMeterTest, ignores_the_freezes_of_few_sessions) {
  record_samples(10s, {}, 2);
  session_count = 1000;
  record_samples(10s, {}, 49);
  EXPECT_EQ(meter.get_lateness_ms(), 0);
}

TEST_F(LatenessMeterTest, ignores_freezes_at_different_times) {
  for (std::uint64_t session_id = 1; session_id <= session_count; ++session_id) {
    meter.record_freeze(session_id, 1s);
    record_samples(sample_interval, {});
  }
  EXPECT_EQ(meter.get_lateness_ms(), 0);
}

TEST_F(LatenessMeterTest, counts_the_freeze_of_a_quorum_up_to_the_tolerance_between_sites) {
  meter.record_freeze(9, 1s);
  record_samples(sample_interval, {}, 2);
  EXPECT_EQ(meter.get_lateness_ms(), 2 * tick_period / 1ms);
  record_samples(10s, {}, 40);
  EXPECT_EQ(meter.get_lateness_ms(), site_lateness_tolerance_ms);
}

TEST_F(LatenessMeterTest, counts_bridged_gaps_only_if_they_are_long_and_away_from_a_boundary) {
  const auto record_gaps = [&](const StallReport& report) {
    for (std::uint64_t session_id = 1; session_id <= session_count; ++session_id) {
      meter.record_gap(session_id, report);
    }
    record_samples(sample_interval, {});
    return meter.get_lateness_ms();
  };
  EXPECT_EQ(record_gaps({.gap_ms = 40}), 0);
  EXPECT_EQ(record_gaps({.is_near_boundary = true, .gap_ms = 80}), 0);
  EXPECT_EQ(record_gaps({.gap_ms = 80}), 50);
}

}  // namespace
}  // namespace twinrender
