#include "edge/admission/health_monitor.h"

#include <gtest/gtest.h>

#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

constexpr Duration sample_interval = 50ms;

LoadSample create_sample(Duration stall_time = {}, std::uint64_t missed_tick_count = 0) {
  return {.interval = std::max(sample_interval, stall_time),
          .work = {10ms, 210, 210, missed_tick_count, 210'000},
          .stall_time = stall_time};
}

class ServerHealth : public testing::Test {
 protected:
  void record_sample(const LoadSample& sample) {
    monitor.record_sample(sample, has_periodic_stalls);
    evacuated_share += monitor.get_evacuation_share();
  }

  /// Records sample once per period, and healthy samples in between.
  void record_periods(int period_count, Duration period, const LoadSample& sample) {
    for (std::int64_t index = 0; index < period_count * period / sample_interval; ++index) {
      record_sample(index % (period / sample_interval) == 0 ? sample : create_sample());
    }
  }

  Duration wait_until_healthy() {
    Duration time{};
    for (; monitor.get_slow_cause() && time < 1h; time += sample_interval) {
      record_sample(create_sample());
    }
    return time;
  }

  HealthMonitor monitor;
  bool has_periodic_stalls = false;
  double evacuated_share = 0;
};

TEST_F(ServerHealth, tolerates_three_random_stalls_of_10_to_30_ms_per_second_for_an_hour) {
  SeededRandom random(1);
  for (Duration time{}; time < 1h; time += sample_interval) {
    record_sample(create_sample(from_seconds(random.draw_bernoulli(0.15) ? random.draw_uniform(0.01, 0.03) : 0)));
  }
  EXPECT_EQ(monitor.get_slow_period_count(), 0U);
}

TEST_F(ServerHealth, tolerates_rare_long_pauses) {
  record_periods(20, 10s, create_sample(2s, 70));
  EXPECT_EQ(monitor.get_slow_period_count(), 0U);
}

TEST_F(ServerHealth, evacuates_all_sessions_within_2_s_if_periodic_stalls_cost_a_fifth_of_the_ticks) {
  has_periodic_stalls = true;
  record_periods(20, 100ms, create_sample(25ms, 140));
  EXPECT_EQ(monitor.get_slow_cause(), SlowCause::late_frames);
  EXPECT_GE(evacuated_share, 1);
}

TEST_F(ServerHealth, evacuates_for_another_heavy_loss_only_after_5_s_and_then_over_2_s) {
  record_periods(50, 100ms, create_sample(25ms, 140));
  EXPECT_EQ(evacuated_share, 0);
  record_periods(20, 100ms, create_sample(25ms, 140));
  EXPECT_NEAR(evacuated_share, 1, 0.1);
}

TEST_F(ServerHealth, evacuates_nobody_for_occasional_lateness) {
  record_periods(120, 500ms, create_sample(35ms, 30));
  EXPECT_TRUE(monitor.get_slow_cause());
  wait_until_healthy();
  EXPECT_EQ(evacuated_share, 0);
}

TEST_F(ServerHealth, evacuates_gradually_if_a_moderate_loss_lasts) {
  record_periods(220, 100ms, create_sample(0ms, 30));
  EXPECT_NEAR(evacuated_share, 0.5, 0.1);
}

TEST_F(ServerHealth, stays_slow_without_sessions_while_it_stalls) {
  record_periods(3000, 100ms, {.interval = sample_interval, .stall_time = 25ms});
  EXPECT_EQ(monitor.get_slow_cause(), SlowCause::stalls);
  EXPECT_GE(evacuated_share, 1);
  EXPECT_EQ(monitor.get_slow_period_count(), 1U);
}

TEST_F(ServerHealth, doubles_its_hold_time_with_each_relapse_until_it_has_been_healthy_for_long) {
  const auto measure_hold_s = [&] {
    record_periods(4, 100ms, create_sample(25ms, 30));
    return to_seconds(wait_until_healthy());
  };
  for (const double expected_s : {12, 24, 48, 96, 192, 192}) {
    EXPECT_NEAR(measure_hold_s(), expected_s + 2, 2);
  }
  record_periods(1, 200s, create_sample());
  EXPECT_NEAR(measure_hold_s(), 14, 2);
}

TEST(DeliveryFailure, is_the_link_only_if_frames_were_late_and_mostly_waited_for_it) {
  LoadSample sample = create_sample({}, 30);
  sample.work.link_wait_time = 20ms;
  EXPECT_EQ(find_delivery_failure(sample), SlowCause::late_frames);
  sample.work.link_wait_time = 30ms;
  EXPECT_EQ(find_delivery_failure(sample), SlowCause::egress);
  sample.work.missed_tick_count = 0;
  EXPECT_EQ(find_delivery_failure(sample), std::nullopt);
  sample.host.receive_drop_count = 20;
  EXPECT_EQ(find_delivery_failure(sample), SlowCause::receive_drops);
}

}  // namespace
}  // namespace twinrender
