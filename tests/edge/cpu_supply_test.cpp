#include "edge/admission/cpu_supply.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration period = 100ms;
constexpr double session_load = 0.005;

class CpuSupplyTest : public testing::Test {
 protected:
  /// The process uses load in each of period_count periods, which end with a stall of stall_time unless that is 0.
  void run_periods(int period_count, double load, Duration stall_time = {}, Duration length = period) {
    for (; period_count > 0; --period_count) {
      const Duration used_time = from_seconds(load * to_seconds(length));
      now += length;
      cpu_time += used_time;
      if (stall_time > Duration{}) {
        supply.record_stall({now, stall_time, cpu_time}, is_late);
      }
      supply.record_sample(now, length, used_time, sessions);
    }
  }

  TimePoint now{1h};
  Duration cpu_time{};
  bool is_late = true;
  SessionLoad sessions{.instance_count = 50, .load = session_load};
  CpuSupply supply{0.9};
};

TEST_F(CpuSupplyTest, measures_a_quota_from_six_periodic_stalls_that_make_frames_late) {
  is_late = false;
  run_periods(20, 0.3, 30ms);
  run_periods(10, 0.3);
  is_late = true;
  run_periods(5, 0.3, 30ms);
  EXPECT_FALSE(supply.has_limit());
  run_periods(1, 0.3, 30ms);
  EXPECT_NEAR(supply.get_paced_core_count(now), paced_quota_ratio * 0.3, 1e-3);
  run_periods(100, 0.25);
  EXPECT_NEAR(supply.get_allowance(), paced_quota_ratio * 0.3, 1e-3);
}

TEST_F(CpuSupplyTest, stalls_stay_periodic_if_some_span_a_whole_period) {
  const auto is_periodic = [&](Duration third_interval) {
    supply = CpuSupply(0.9);
    for (int count = 0; count < 4; ++count) {
      run_periods(1, 0.3, third_interval - 60ms, third_interval);
      run_periods(2, 0.3, 40ms);
    }
    return supply.are_stalls_persistent(now);
  };
  EXPECT_TRUE(is_periodic(200ms));
  EXPECT_FALSE(is_periodic(160ms));
}

TEST_F(CpuSupplyTest, stalls_that_continue_without_load_are_persistent_but_no_limit) {
  run_periods(10, 0.3, 25ms);
  EXPECT_TRUE(supply.are_stalls_persistent(now));
  is_late = false;
  run_periods(10, 0.01, 25ms);
  EXPECT_TRUE(supply.are_stalls_persistent(now));
  EXPECT_FALSE(supply.has_limit());
}

TEST_F(CpuSupplyTest, limited_sessions_disprove_an_ended_quota_of_any_size) {
  sessions.are_limited = true;
  for (const double quota : {0.01, 0.3, 3.9}) {
    run_periods(6, quota, 30ms);
    ASSERT_TRUE(supply.has_limit());
    for (int count = 0; count < 70 && supply.has_limit(); ++count) {
      run_periods(1, 0.95 * supply.get_allowance());
    }
    EXPECT_FALSE(supply.has_limit()) << "quota=" << quota;
  }
}

TEST_F(CpuSupplyTest, three_short_stalls_confirm_a_known_quota) {
  run_periods(6, 0.3, 30ms);
  sessions.are_limited = true;
  run_periods(30, 0.29);
  ASSERT_GT(supply.get_allowance(), 0.31);
  run_periods(3, 0.3, 3ms);
  EXPECT_LT(supply.get_allowance(), 0.3);
}

TEST_F(CpuSupplyTest, a_trial_passes_if_the_process_receives_more_than_the_limit) {
  run_periods(6, 0.3, 30ms);
  run_periods(10, 0.25);
  supply.start_trial(now, AttemptKind::recovery, session_load);
  ASSERT_EQ(supply.get_trial_state(), TrialState::running);
  run_periods(5, supply.get_paced_core_count(now));
  EXPECT_EQ(supply.get_trial_state(), TrialState::passed);
  EXPECT_FALSE(supply.has_limit());
}

TEST_F(CpuSupplyTest, a_trial_whose_arrivals_neither_fit_nor_disprove_the_limit_fails) {
  run_periods(6, 0.3, 30ms);
  run_periods(10, 0.25);
  supply.start_trial(now, AttemptKind::join, session_load);
  sessions.instance_count = 100;
  run_periods(6, 0.3);
  EXPECT_EQ(supply.get_trial_state(), TrialState::failed);
}

TEST_F(CpuSupplyTest, a_trial_ends_within_1200_ms_although_arrivals_continue) {
  run_periods(6, 0.3, 30ms);
  run_periods(10, 0.25);
  supply.start_trial(now, AttemptKind::join, session_load);
  for (int count = 0; count < 12; ++count) {
    ASSERT_EQ(supply.get_trial_state(), TrialState::running);
    supply.extend_trial(now);
    run_periods(1, 0.25);
  }
  EXPECT_EQ(supply.get_trial_state(), TrialState::passed);
}

TEST_F(CpuSupplyTest, failed_trials_back_off_to_40_s_and_handovers_wait_for_3_minutes) {
  run_periods(6, 0.3, 30ms);
  const auto measure_wait_s = [&](AttemptKind kind) {
    const TimePoint start_time = now;
    for (; supply.get_trial_state() != TrialState::running; supply.start_trial(now, kind, session_load)) {
      run_periods(1, 0.25);
    }
    const double wait_s = to_seconds(now - start_time);
    run_periods(3, 0.3, 15ms);
    EXPECT_EQ(supply.get_trial_state(), TrialState::failed);
    return wait_s;
  };
  for (const double expected_s : {0, 10, 20, 40, 40}) {
    EXPECT_NEAR(measure_wait_s(AttemptKind::recovery), expected_s, 0.5);
  }
  EXPECT_NEAR(measure_wait_s(AttemptKind::handover), 180, 0.5);
}

}  // namespace
}  // namespace twinrender
