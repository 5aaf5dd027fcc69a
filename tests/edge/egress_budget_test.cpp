#include "edge/admission/egress_budget.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/known_issue.h"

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

TEST(EgressBudget, known_issue_repeated_outages_behind_a_standing_queue_leave_no_limit) {
  EgressBudget budget;
  TimePoint now{100s};
  const auto record_samples = [&](const LoadSample& sample, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += sample_interval) {
      LoadSample copy = sample;
      budget.record_sample(now, copy, 0, false);
    }
  };
  LoadSample queued_sample{.interval = sample_interval, .work = clean_work, .previous_queued_byte_count = 100'000};
  queued_sample.host.queued_byte_count = 100'000;
  queued_sample.work.link_wait_time = sample_interval;
  queued_sample.worker_work = {queued_sample.work};
  int limited_count = 0;
  for (int outage_index = 0; outage_index < 5; ++outage_index) {
    record_samples(queued_sample, 300ms);
    ASSERT_TRUE(budget.get_controller().is_limited());
    record_samples(queued_sample, 2200ms);
    record_samples({.interval = sample_interval, .work = clean_work}, 5s);
    limited_count += budget.get_controller().is_limited() ? 1 : 0;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(limited_count, 0));
}

TEST(EgressBudget, a_queue_of_over_a_poll_interval_confirms_an_expired_limit) {
  EgressBudget budget;
  TimePoint now{100s};
  const auto record_samples = [&](std::uint64_t queued_byte_count, Duration link_wait_time, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += sample_interval) {
      LoadSample sample{
          .interval = sample_interval, .work = clean_work, .previous_queued_byte_count = queued_byte_count};
      sample.host.queued_byte_count = queued_byte_count;
      sample.work.link_wait_time = link_wait_time;
      sample.worker_work = {sample.work};
      budget.record_sample(now, sample, 0, false);
    }
    return budget.get_controller().is_limited();
  };
  // The queues of 6,000 and 10,000 bytes take 3 and 5 ms.
  EXPECT_FALSE(record_samples(10'000, 0ms, 1s)) << "no limit is known";
  ASSERT_TRUE(record_samples(20'000, sample_interval, 300ms));
  EXPECT_FALSE(record_samples(6'000, 0ms, 10s));
  EXPECT_TRUE(record_samples(10'000, 0ms, sample_interval));
}

TEST(EgressBudget, infers_it_from_the_feedback_if_the_kernel_reports_no_drop) {
  EXPECT_NEAR(estimate_bytes_per_s(create_lossy_sample(20, 0), 0.5), 1e6, 1);
}

TEST(EgressBudget, finds_a_policer_whose_repairs_stall_the_edge) {
  LoadSample sample = create_lossy_sample(20, 0);
  sample.stall_time = sample_interval / 5;
  EXPECT_NEAR(estimate_bytes_per_s(sample, 0.5), 1e6 / 0.8, 1);
}

TEST(EgressBudget, a_stall_does_not_raise_the_estimate_of_a_policer) {
  EgressBudget budget;
  for (TimePoint now{100s}; now < TimePoint{102s}; now += sample_interval) {
    LoadSample sample = create_lossy_sample(20, 0);
    sample.stall_time = now < TimePoint{101s} ? 0ms : 45ms;
    budget.record_sample(now, sample, 0.5, false);
  }
  EXPECT_NEAR(budget.get_pacing_bytes_per_s().value_or(0), 1e6, 1);
}

TEST(EgressBudget, paces_to_a_policer_but_not_to_a_queue_in_the_socket) {
  const auto get_pacing_bytes_per_s = [](const LoadSample& sample) {
    EgressBudget budget;
    for (TimePoint now{100s}; now < TimePoint{101s}; now += sample_interval) {
      LoadSample copy = sample;
      budget.record_sample(now, copy, 0.5, false);
    }
    return budget.get_pacing_bytes_per_s();
  };
  LoadSample sample = create_lossy_sample(20, 0);
  EXPECT_NEAR(get_pacing_bytes_per_s(sample).value_or(0), 1e6, 1);
  sample.host.overflow_byte_count = 50'000;
  EXPECT_EQ(get_pacing_bytes_per_s(sample), std::nullopt);
}

TEST(EgressBudget, corrects_a_first_estimate_at_once_and_ignores_the_lag_of_later_reports) {
  EgressBudget budget;
  TimePoint now{100s};
  const auto record_sample = [&](std::uint64_t sent_size, std::uint64_t received_size) {
    LoadSample sample = create_lossy_sample(20, 0);
    sample.work.sent_byte_count = sample.work.lossy_sent_byte_count = sent_size;
    sample.work.lossy_received_byte_count = received_size;
    budget.record_sample(now += sample_interval, sample, 0.5, false);
  };
  for (int count = 0; count < 10 && !budget.get_controller().is_limited(); ++count) {
    record_sample(400'000, 100'000);
    EXPECT_TRUE(budget.should_withhold_resends());
  }
  record_sample(100'000, 50'000);
  EXPECT_NEAR(budget.get_controller().get_bytes_per_s(), 1e6, 1);
  for (int count = 0; count < 6; ++count) {
    record_sample(50'000, 40'000);
  }
  EXPECT_NEAR(budget.get_controller().get_bytes_per_s(), 1e6, 1);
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
