#include "edge/admission/margin_controller.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration sample_interval = 50ms;

LoadSample create_sample(std::uint64_t missed_tick_count = 0) {
  return {.interval = sample_interval, .work = {10ms, 210, 210, missed_tick_count, 210'000}};
}

class MarginControl : public testing::Test {
 protected:
  /// The first sample of each period has missed_tick_count, and the others are healthy.
  void record_periods(int period_count, Duration period, std::uint64_t missed_tick_count) {
    for (std::int64_t index = 0; index < period_count * period / sample_interval; ++index) {
      controller.record_sample(now += sample_interval,
                               create_sample(index % (period / sample_interval) == 0 ? missed_tick_count : 0), demand);
      evacuated_ratio += controller.get_evacuation_ratio();
    }
  }

  [[nodiscard]] std::size_t count_limited_instances() const { return controller.get_frame_rate_limit().instance_count; }

  TimePoint now{1h};
  MarginController controller;
  Demand demand;
  double evacuated_ratio = 0;
};

TEST_F(MarginControl, limits_and_sheds_only_in_an_overload_of_over_1_s) {
  demand = {.instance_count = 40, .capacity = 30, .excess_count = 12};
  record_periods(10, 100ms, 50);
  EXPECT_EQ(count_limited_instances(), 0U);
  EXPECT_EQ(controller.get_departure_count(), 0U);
  record_periods(2, 100ms, 50);
  EXPECT_EQ(count_limited_instances(), 20U);
  EXPECT_EQ(controller.get_departure_count(), 12U);
}

TEST_F(MarginControl, limits_nobody_whose_frames_keep_their_margin) {
  demand = {.instance_count = 40, .capacity = 30, .excess_count = 12};
  record_periods(100, 100ms, 0);
  EXPECT_EQ(count_limited_instances(), 0U);
}

TEST_F(MarginControl, ends_a_limit_within_1200_ms_of_the_capacity_returning) {
  demand = {.instance_count = 40, .capacity = 30};
  record_periods(20, 100ms, 50);
  demand.capacity = 45;
  record_periods(12, 100ms, 0);
  EXPECT_EQ(count_limited_instances(), 0U);
}

TEST_F(MarginControl, evacuates_for_a_loss_of_10_percent_only_after_5_s_and_then_over_2_s) {
  record_periods(50, 100ms, 53);
  EXPECT_EQ(evacuated_ratio, 0);
  record_periods(20, 100ms, 53);
  EXPECT_NEAR(evacuated_ratio, 1, 0.1);
}

TEST_F(MarginControl, evacuates_nobody_for_occasional_lateness) {
  record_periods(120, 500ms, 30);
  EXPECT_EQ(evacuated_ratio, 0);
}

TEST_F(MarginControl, evacuates_gradually_if_a_moderate_loss_lasts) {
  record_periods(100, 100ms, 9);
  EXPECT_NEAR(evacuated_ratio, 0.5, 0.1);
}

TEST(DeliveryFailure, is_the_link_only_if_frames_were_late_and_mostly_waited_for_it) {
  LoadSample sample = create_sample(30);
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
