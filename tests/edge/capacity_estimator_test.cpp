#include "edge/admission/capacity_estimator.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration sample_interval = 50ms;
constexpr std::uint64_t ticks_per_sample = 3;
constexpr std::uint64_t frame_size = 1000;

TEST(ExpectedWorkerCost, includes_the_h264_encoder_of_an_inline_renderer) {
  const GameProfile profile{.frame_format = {128, 72}, .has_inline_renderers = true};
  EXPECT_NEAR(get_expected_worker_cost_s({}, profile), 21e-6, 1e-6);
  EXPECT_NEAR(get_expected_worker_cost_s({.codec_name = "h264"}, profile), 92e-6, 1e-6);
}

class CapacityEstimation : public testing::Test {
 protected:
  void record_load(Duration duration, std::uint64_t session_count, Duration frame_cost, double idle_load = 0) {
    const std::uint64_t frame_count = session_count * ticks_per_sample;
    const auto busy_time = std::chrono::duration_cast<Duration>(frame_cost * frame_count + sample_interval * idle_load);
    for (auto remaining_count = duration / sample_interval; remaining_count > 0; --remaining_count) {
      host.cpu_time = busy_time + host.gateway_other_time;
      estimator.record_sample(
          {sample_interval, {busy_time, frame_count, frame_count, 0, frame_count * frame_size}, host});
    }
  }

  [[nodiscard]] std::uint32_t get_capacity() const { return estimator.get_estimate().instance_count_max; }
  [[nodiscard]] std::uint32_t get_peak_limit() const { return estimator.get_estimate().peak_cost_instance_count_max; }

  CapacityEstimator estimator{EdgeSettings{.max_sessions = 5000, .utilization_max = 0.95}, GameProfile{}};
  HostSample host;
};

TEST_F(CapacityEstimation, fills_utilization_max_at_the_measured_cost) {
  record_load(1s, 141, 100us);
  EXPECT_EQ(get_capacity(), 158U);
  EXPECT_TRUE(estimator.get_estimate().is_measured);
  EXPECT_FALSE(estimator.get_estimate().is_saturated);

  record_load(250ms, 141, 120us);
  EXPECT_EQ(get_capacity(), 131U);
  EXPECT_TRUE(estimator.get_estimate().is_saturated);
}

TEST_F(CapacityEstimation, is_limited_by_the_gateway_only_while_browsers_load_it) {
  host.gateway_time = sample_interval / 2;
  record_load(1s, 100, 10us);
  EXPECT_NEAR(get_capacity(), 190, 1);
  EXPECT_EQ(estimator.get_estimate().limit_name, "gateway");

  host.gateway_time = {};
  record_load(1s, 100, 10us);
  EXPECT_EQ(get_capacity(), 1583U);
}

TEST_F(CapacityEstimation, applies_the_gateway_only_to_browsers) {
  host.gateway_time = sample_interval / 2;
  estimator.set_instance_counts(20, 80);
  record_load(1s, 100, 10us);
  EXPECT_NEAR(get_capacity(), 38 + 80, 1);
  EXPECT_EQ(estimator.get_estimate(false).instance_count_max, 1583U);
}

TEST_F(CapacityEstimation, is_not_lowered_by_a_flood_of_the_gateway) {
  host.core_count = 1;
  host.gateway_other_time = sample_interval / 4;
  record_load(1s, 100, 10us);
  EXPECT_EQ(get_capacity(), 1583U);
}

TEST_F(CapacityEstimation, is_limited_by_max_sessions) {
  estimator = {EdgeSettings{.max_sessions = 100}, GameProfile{}};
  record_load(1s, 90, 100us);
  EXPECT_EQ(get_capacity(), 100U);
  EXPECT_FALSE(estimator.get_estimate().is_measured);
}

TEST_F(CapacityEstimation, ignores_a_stall_of_two_samples) {
  record_load(1s, 100, 100us);
  record_load(100ms, 100, 900us);
  EXPECT_EQ(get_capacity(), 158U);
  EXPECT_EQ(get_peak_limit(), 158U);
}

TEST_F(CapacityEstimation, keeps_the_capacity_through_an_interval_without_frames) {
  record_load(1s, 100, 100us);
  estimator.record_sample({5s, {.busy_time = 100ms}});
  EXPECT_EQ(get_capacity(), 158U);
}

TEST_F(CapacityEstimation, does_not_charge_the_idle_load_to_each_session) {
  record_load(1s, 0, {}, 0.02);
  record_load(1s, 1, 100us, 0.02);
  EXPECT_NEAR(get_capacity(), (0.95 - 0.02) / (100e-6 * ticks_per_second), 2);
}

TEST_F(CapacityEstimation, corrects_an_idle_load_that_includes_the_start_up) {
  record_load(1s, 0, {}, 0.8);
  record_load(1s, 1, 100us, 0.02);
  record_load(1s, 50, 100us, 0.02);
  EXPECT_NEAR(get_capacity(), (0.95 - 0.02) / (100e-6 * ticks_per_second), 3);
}

TEST_F(CapacityEstimation, retains_a_peak_for_20_to_40_s) {
  record_load(1s, 100, 150us);
  record_load(19s, 100, 100us);
  EXPECT_EQ(get_capacity(), 158U);
  EXPECT_EQ(get_peak_limit(), 105U);
  record_load(22s, 100, 100us);
  EXPECT_EQ(get_peak_limit(), 158U);
}

TEST_F(CapacityEstimation, neither_records_nor_enforces_a_peak_at_a_low_load) {
  record_load(1s, 10, 500us);
  record_load(1s, 100, 100us);
  EXPECT_EQ(get_peak_limit(), 158U);

  record_load(1s, 100, 500us);
  record_load(1s, 100, 100us);
  EXPECT_EQ(get_peak_limit(), 158U / 2);
}

TEST_F(CapacityEstimation, fits_a_stated_cpu_quota_or_link_speed) {
  host.core_count = 0.3;
  record_load(1s, 20, 100us);
  EXPECT_EQ(get_capacity(), 47U);
  EXPECT_EQ(estimator.get_estimate().limit_name, "cpu");
  host.link_bytes_per_s = 2e6;
  record_load(1s, 20, 100us);
  EXPECT_EQ(get_capacity(), 31U);
  EXPECT_EQ(estimator.get_estimate().limit_name, "egress");
}

TEST_F(CapacityEstimation, does_not_charge_handshakes_to_the_sessions) {
  host.handshake_time = sample_interval / 4;
  record_load(1s, 100, 100us, 0.25);
  EXPECT_EQ(get_capacity(), 158U);
}

}  // namespace
}  // namespace twinrender
