#include "edge/admission/egress_budget.h"

#include <gtest/gtest.h>

#include <cmath>

namespace twinrender {
namespace {

constexpr Duration sample_interval = 50ms;
/// 2 MB/s.
constexpr WorkTotals clean_work{.frame_count = 100, .tick_count = 100, .sent_byte_count = 100'000};

/// Returns the link's speed after 1 s of sample.
double estimate_bytes_per_s(const LoadSample& sample, double median_loss_ratio) {
  EgressBudget budget;
  LoadSample copy;
  for (TimePoint now{100s}; now < TimePoint{101s}; now += sample_interval) {
    copy = sample;
    budget.record_sample(now, copy, median_loss_ratio, false);
  }
  return copy.host.link_bytes_per_s;
}

/// The clients receive half of the bytes, and the kernel reports no drop.
LoadSample create_lossy_sample(std::uint64_t tail_loss_count, std::uint64_t head_loss_count) {
  LoadSample sample{.interval = sample_interval, .work = clean_work};
  sample.work.lossy_sent_byte_count = 100'000;
  sample.work.lossy_received_byte_count = 50'000;
  sample.work.tail_loss_count = tail_loss_count;
  sample.work.head_loss_count = head_loss_count;
  return sample;
}

TEST(EgressBudget, infers_the_link_speed_from_the_bytes_that_the_kernel_accepts) {
  LoadSample sample{.interval = sample_interval, .work = clean_work};
  EXPECT_TRUE(std::isinf(estimate_bytes_per_s(sample, 0)));
  sample.host.overflow_byte_count = 50'000;
  EXPECT_NEAR(estimate_bytes_per_s(sample, 0), 1e6, 1);
}

TEST(EgressBudget, measures_nothing_while_the_edge_stalls) {
  LoadSample sample = create_lossy_sample(20, 0);
  sample.host.overflow_byte_count = 50'000;
  sample.stall_time = 30ms;
  EXPECT_TRUE(std::isinf(estimate_bytes_per_s(sample, 0.5)));
}

TEST(EgressBudget, infers_it_from_the_feedback_if_the_kernel_reports_no_drop) {
  EXPECT_NEAR(estimate_bytes_per_s(create_lossy_sample(20, 0), 0.5), 1e6, 1);
}

TEST(EgressBudget, ignores_lossy_radios_and_the_policers_of_a_minority) {
  EXPECT_TRUE(std::isinf(estimate_bytes_per_s(create_lossy_sample(20, 20), 0.5)));
  EXPECT_TRUE(std::isinf(estimate_bytes_per_s(create_lossy_sample(20, 0), 0)));
}

TEST(EgressBudget, a_radio_loss_during_a_long_hold_stops_no_repairs) {
  EgressBudget budget;
  TimePoint now{100s};
  for (; now < TimePoint{166s}; now += sample_interval) {
    LoadSample sample = create_lossy_sample(20, now < TimePoint{160s} ? 0 : 20);
    budget.record_sample(now, sample, 0.5, false);
  }
  EXPECT_TRUE(budget.get_controller().is_holding());
  EXPECT_FALSE(budget.is_saturated());
  EXPECT_FALSE(budget.should_withhold_parity());
}

}  // namespace
}  // namespace twinrender
