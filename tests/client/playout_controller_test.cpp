#include "client/playout/playout_controller.h"

#include <gtest/gtest.h>

#include "client/playout/loss_protection.h"

namespace twinrender {
namespace {

struct RequestPlan : RequestTiming {
  LossProtection protection;
};

class Playout : public testing::Test {
 protected:
  /// Plans once per tick for duration, and returns the last plan.
  RequestPlan run_for(Duration duration) {
    RequestTiming timing = controller.plan_timing(now, conditions);
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += tick_period;
      timing = controller.plan_timing(now, conditions);
    }
    return {timing, plan_protection(tuning, conditions, timing)};
  }

  /// Records one gap per second.
  RequestPlan record_gaps(std::initializer_list<int> lengths_ms) {
    for (const int length_ms : lengths_ms) {
      run_for(1s);
      controller.record_gap(now, {length_ms * 1ms});
    }
    return run_for({});
  }

  [[nodiscard]] Duration get_slack(const RequestPlan& plan) const { return plan.pose_lead - conditions.round_trip; }

  void expect_clean_timing(const RequestPlan& plan) const {
    EXPECT_LT(plan.pose_lead, 2 * tick_period);
    EXPECT_GT(get_slack(plan), 20ms);
    EXPECT_EQ(plan.state_lag, 0U);
  }

  TimePoint now{100s};
  ClientTuning tuning;
  PlayoutController controller{tuning};
  PlayoutConditions conditions{.round_trip = 8ms,
                               .state_transit_time = 12ms,
                               .presentation_delay = 44ms,
                               .latch_time = 2ms,
                               .link = {.is_settled = true}};
};

TEST_F(Playout, a_clean_link_gets_resends_and_nothing_else) {
  const RequestPlan plan = run_for(30s);
  expect_clean_timing(plan);
  EXPECT_EQ(plan.protection.parity_count, 0);
  EXPECT_TRUE(plan.protection.overdue_time);
}

TEST_F(Playout, a_distant_site_on_the_reference_link_gets_parity_instead_of_lead) {
  conditions.round_trip = 14ms;
  const RequestPlan plan = run_for(1s);
  EXPECT_LT(plan.pose_lead, 2 * tick_period);
  EXPECT_EQ(plan.protection.parity_count, 1);
}

TEST_F(Playout, large_frames_without_resends_get_enough_parity_in_the_first_second_at_1_percent_loss) {
  conditions.round_trip = 33ms;
  LinkEstimator estimator;
  const auto get_parity_count_after = [&](Duration duration) {
    // The estimator has seen no frame, so it adds the parity count to one data shard: 1 in 14 * 7 datagrams is lost.
    for (std::int64_t index = 1; index <= count_ticks(duration); ++index) {
      estimator.record_losses(now, {.lost_count = index % 14 == 0 ? 1 : 0}, 6);
    }
    conditions.link = estimator.update_estimate(now);
    conditions.link.data_shard_count = 6;
    return run_for({}).protection.parity_count;
  };
  const int first_parity_count = get_parity_count_after(750ms);
  ASSERT_EQ(get_parity_count_after(20s), 2);
  EXPECT_EQ(first_parity_count, 2);
}

TEST_F(Playout, a_long_path_keeps_the_base_slack_and_gets_all_of_it_near_a_handover) {
  for (const Duration excess : {4ms, 8ms, 20ms}) {
    conditions.round_trip = 8ms + excess;
    conditions.excess_round_trip = excess;
    conditions.is_near_handover = false;
    const RequestPlan plan = run_for(1s);
    EXPECT_EQ(get_slack(plan), std::max<Duration>(base_slack, 3 * tick_period - 2500us - conditions.round_trip));
    EXPECT_EQ(plan.state_lag, 0U);
    // Parity protects a frame whose slack leaves no time for a resend.
    EXPECT_EQ(plan.protection.parity_count, excess == 20ms ? 1 : 0);
    conditions.is_near_handover = true;
    EXPECT_GE(run_for({}).slack, 100ms);
    EXPECT_LT(run_for({}).second_lead, 3 * tick_period);
  }
  conditions.round_trip = 8ms;
  conditions.excess_round_trip = {};
  expect_clean_timing(run_for(4s));
}

TEST_F(Playout, decoding_time_makes_no_path_long) {
  for (int count = 0; count < 600; ++count) {
    controller.record_decode_time(2ms);
    controller.record_decode_latency(6ms);
  }
  conditions.is_near_handover = true;
  const RequestPlan plan = run_for(1s);
  EXPECT_FALSE(plan.is_path_long);
  EXPECT_LT(plan.pose_lead, 3 * tick_period);
}

TEST_F(Playout, the_long_paths_of_other_sessions_add_slack_only_near_a_handover) {
  conditions.are_paths_long = true;
  expect_clean_timing(run_for(1s));
  conditions.is_near_handover = true;
  EXPECT_GE(run_for({}).slack, 100ms);
  conditions.has_source_failed = true;
  expect_clean_timing(run_for({}));
}

TEST_F(Playout, jitter_above_the_reference_link_adds_all_slack_only_near_a_handover) {
  conditions.link.jitter = 7ms;
  EXPECT_LT(run_for(1s).slack, 35ms);
  conditions.is_near_handover = true;
  EXPECT_GE(run_for({}).slack, 100ms);
}

TEST_F(Playout, the_lead_leaves_an_unrequested_frame_within_the_limit_on_input_latency) {
  conditions.are_paths_long = conditions.is_near_handover = true;
  for (conditions.latch_time = 2ms; conditions.latch_time < 40ms; conditions.latch_time += 9ms) {
    const RequestPlan plan = run_for(1s);
    EXPECT_LT(plan.input_latency_max, 150ms);
    EXPECT_EQ(plan.pose_lead + conditions.latch_time + tick_period, plan.input_latency_max);
  }
}

TEST_F(Playout, only_long_typical_gaps_raise_the_limit_on_input_latency) {
  conditions.expected_gap = 110ms;
  conditions.typical_gap = 60ms;
  EXPECT_LT(record_gaps({100, 100, 100, 30}).input_latency_max, 150ms);
  EXPECT_EQ(record_gaps({100}).input_latency_max, 199ms);
  EXPECT_LT(record_gaps({30, 30, 30, 30}).input_latency_max, 150ms);
}

TEST_F(Playout, near_a_handover_the_frame_of_an_input_keeps_the_slack_for_typical_gaps) {
  conditions.expected_gap = conditions.typical_gap = 60ms;
  EXPECT_EQ(run_for({}).state_lag_min, 0U);
  conditions.is_near_handover = true;
  EXPECT_EQ(run_for({}).state_lag_min, 2U);
}

TEST_F(Playout, recurring_pauses_of_an_edge_earn_slack_but_no_input_latency) {
  for (int count = 0; count < 10; ++count) {
    run_for(1s);
    controller.record_gap(now, {.length = 100ms, .is_edge_pause = true});
  }
  const RequestPlan plan = run_for({});
  EXPECT_GT(plan.slack, 100ms);
  EXPECT_LT(plan.input_latency_max, 150ms);
  EXPECT_EQ(plan.state_lag_min, 0U);
}

TEST_F(Playout, the_delay_that_an_edge_states_is_added_gradually_except_at_a_join) {
  conditions.is_near_handover = true;
  Duration lead = run_for(1s).pose_lead;
  conditions.edge_pause = 40ms;
  for (int count = 0; count < ticks_per_second / 2; ++count) {
    const Duration previous_lead = std::exchange(lead, run_for(tick_period).pose_lead);
    EXPECT_LT(lead - previous_lead, tick_period / 2);
  }
  EXPECT_GE(run_for({}).slack, 100ms);
  conditions.link.is_settled = false;
  conditions.edge_pause = {};
  expect_clean_timing(run_for(1s));
  conditions.edge_pause = 40ms;
  EXPECT_GE(run_for({}).slack, 100ms);
}

TEST_F(Playout, a_slow_decoder_takes_none_of_the_slack) {
  for (int count = 0; count < 1000; ++count) {
    controller.record_decode_time(6ms);
  }
  conditions.stream_count = 2;
  EXPECT_GT(get_slack(run_for({})), base_slack + 2 * 6ms);
}

TEST_F(Playout, most_poses_reach_the_edge_after_their_state_at_any_lead) {
  for (const Duration gap : {30ms, 45ms, 60ms, 100ms}) {
    conditions.expected_gap = gap;
    int early_pose_count = 0;
    for (conditions.presentation_delay = 60ms; conditions.presentation_delay > 44ms;
         conditions.presentation_delay -= 1ms) {
      const RequestPlan plan = run_for({});
      const Duration state_lead =
          conditions.presentation_delay + get_tick_duration(static_cast<std::int64_t>(plan.state_lag));
      early_pose_count += get_slack(plan) > state_lead - conditions.state_transit_time ? 1 : 0;
    }
    EXPECT_LE(early_pose_count, 6);
  }
}

TEST_F(Playout, a_handover_on_a_clean_link_gets_protection_but_no_lead) {
  run_for(30s);
  conditions.is_near_handover = true;
  const RequestPlan plan = run_for(1s);
  expect_clean_timing(plan);
  EXPECT_EQ(plan.protection.parity_count, 2);
  EXPECT_TRUE(plan.protection.overdue_time);
}

TEST_F(Playout, only_a_second_gap_adds_lead) {
  run_for(30s);
  RequestPlan plan = record_gaps({70});
  expect_clean_timing(plan);
  EXPECT_TRUE(plan.protection.overdue_time);
  plan = record_gaps({70});
  EXPECT_GT(get_slack(plan), 70ms);
  EXPECT_LT(get_slack(plan), 72ms + tick_period);
  EXPECT_EQ(plan.state_lag, 3U);
}

TEST_F(Playout, the_first_gap_adds_lead_on_a_long_path) {
  conditions.excess_round_trip = 10ms;
  EXPECT_LT(get_slack(run_for(1s)), 45ms);
  EXPECT_GT(get_slack(record_gaps({40})), 100ms);
  EXPECT_LT(get_slack(run_for(11s)), 45ms);
}

TEST_F(Playout, one_outlier_does_not_raise_the_lead) {
  EXPECT_LT(get_slack(record_gaps({40, 41, 130, 39, 40})), 43ms + tick_period);
}

TEST_F(Playout, random_loss_bursts_are_assumed_to_have_a_tail_and_periodic_blackouts_are_not) {
  conditions.link.has_frequent_bursts = true;
  const auto record_bursts = [&](std::initializer_list<int> intervals_ms) {
    for (const int interval_ms : intervals_ms) {
      run_for(interval_ms * 1ms);
      controller.record_gap(now, {40ms});
    }
    return run_for({});
  };
  const RequestPlan periodic_plan = record_bursts({1000, 1000, 1000, 1000, 1000, 1000});
  EXPECT_LT(get_slack(periodic_plan), 52ms + tick_period);
  EXPECT_GT(periodic_plan.protection.unacknowledged_tick_count_max, 0);
  const RequestPlan random_plan = record_bursts({200, 2500, 300, 1200});
  EXPECT_GT(get_slack(random_plan), 80ms);
  EXPECT_EQ(random_plan.protection.unacknowledged_tick_count_max, 0);
}

TEST_F(Playout, long_bursts_add_the_time_for_a_series_of_resends) {
  conditions.link.has_loss_bursts = true;
  expect_clean_timing(run_for(1s));
  conditions.link.mean_burst_length = 6;
  EXPECT_GT(get_slack(run_for(1s)), 45ms);
  conditions.link.has_loss_bursts = false;
  expect_clean_timing(run_for(1s));
}

TEST_F(Playout, a_busy_edge_gets_no_work_for_past_losses) {
  conditions.link.has_loss_bursts = true;
  conditions.link.loss_share = 0.05;
  for (const bool is_edge_busy : {false, true}) {
    conditions.is_edge_busy = is_edge_busy;
    const LossProtection protection = run_for({}).protection;
    EXPECT_EQ(protection.parity_count == 0, is_edge_busy);
    EXPECT_NE(protection.should_repeat_requests, is_edge_busy);
  }
  conditions.link.time_since_loss = 100ms;
  EXPECT_GE(run_for({}).protection.parity_count, 2);
}

TEST_F(Playout, the_budget_bounds_lead_and_state_lag) {
  tuning.latency_budget = 40ms;
  conditions.is_near_handover = true;
  const RequestPlan plan = record_gaps({30, 66, 40, 65, 64, 31});
  EXPECT_EQ(get_slack(plan), base_slack + 40ms);
  EXPECT_EQ(plan.state_lag, 2U);
}

TEST_F(Playout, gaps_far_beyond_the_budget_cost_nothing) {
  conditions.expected_gap = 150ms;
  expect_clean_timing(record_gaps({280, 300, 500, 290}));
}

TEST_F(Playout, lead_is_given_back_gradually_once_the_gaps_have_ended) {
  Duration lead = record_gaps({70, 70, 70, 70}).pose_lead;
  EXPECT_EQ(run_for(8s).pose_lead, lead);
  for (int count = 0; count < 4 * ticks_per_second; ++count) {
    const Duration previous_lead = std::exchange(lead, run_for(tick_period).pose_lead);
    EXPECT_LT(previous_lead - lead, tick_period / 2);
  }
  expect_clean_timing(run_for({}));
}

TEST_F(Playout, gaps_at_the_start_and_the_end_of_one_event_are_soon_forgotten) {
  record_gaps({70});
  run_for(1s);
  EXPECT_GT(record_gaps({70}).slack, 70ms);
  expect_clean_timing(run_for(11s));
}

TEST_F(Playout, an_expected_gap_is_bridged_without_own_evidence) {
  conditions.expected_gap = 50ms;
  const RequestPlan plan = run_for({});
  EXPECT_GT(get_slack(plan), 55ms);
  EXPECT_TRUE(plan.protection.overdue_time);
}

TEST_F(Playout, the_extra_lead_is_a_floor_near_boundaries_even_without_a_budget) {
  tuning.handover_extra_lead = 40ms;
  tuning.latency_budget = {};
  expect_clean_timing(run_for(1s));
  conditions.is_near_boundary = true;
  const RequestPlan plan = run_for({});
  EXPECT_GE(get_slack(plan), base_slack + 40ms);
  EXPECT_EQ(plan.state_lag, 3U);
}

TEST_F(Playout, a_slow_site_gets_state_lag_that_does_not_alternate) {
  conditions.state_transit_time = 28ms;
  EXPECT_EQ(run_for({}).state_lag, 1U);
  conditions.state_transit_time = 27ms;
  EXPECT_EQ(run_for({}).state_lag, 1U);
  conditions.state_transit_time = 20ms;
  EXPECT_EQ(run_for({}).state_lag, 0U);
}

TEST_F(Playout, independent_loss_adds_parity_within_the_spare_bandwidth) {
  conditions.link.loss_share = 0.05;
  EXPECT_GE(run_for({}).protection.parity_count, 2);
  conditions.budget = {.spare_shard_count = 1};
  const RequestPlan plan = run_for({});
  EXPECT_EQ(plan.protection.parity_count, 1);
  EXPECT_FALSE(plan.protection.overdue_time);
  EXPECT_EQ(plan.protection.unacknowledged_tick_count_max, 0);
  conditions.link.queue_time = 20ms;
  EXPECT_GT(run_for({}).protection.unacknowledged_tick_count_max, 0);
}

}  // namespace
}  // namespace twinrender
