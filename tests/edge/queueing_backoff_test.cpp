#include "edge/queueing_backoff.h"

#include <gtest/gtest.h>

#include <array>

namespace twinrender {
namespace {

constexpr Duration update_interval = 20ms;
constexpr std::size_t instance_count = 20;

class QueueingBackoffTest : public testing::Test {
 protected:
  /// Returns for how much of duration the second renderings were limited.
  Duration advance_time(Duration duration) {
    Duration paused_time{};
    for (auto count = duration / update_interval; count > 0; --count) {
      backoff.update_state(now += update_interval, instance_count);
      paused_time += is_limited() ? update_interval : Duration{};
      stopped_time += backoff.get_allowed_ratio() == 0 ? update_interval : Duration{};
    }
    return paused_time;
  }

  Duration repeat_worker_delay(Duration delay, Duration period, int count) {
    Duration paused_time{};
    for (; count > 0; --count) {
      backoff.record_worker_delay(delay);
      paused_time += advance_time(period);
    }
    return paused_time;
  }

  [[nodiscard]] bool is_limited() const { return backoff.get_allowed_ratio() < 1; }

  TimePoint now;
  Duration stopped_time{};  ///< The total without any second renderings.
  QueueingBackoff backoff;
  std::array<TimePoint, instance_count> report_times{};
};

TEST_F(QueueingBackoffTest, one_stall_of_any_length_causes_no_pause) {
  EXPECT_EQ(repeat_worker_delay(2s, 20s, 1), 0s);
}

TEST_F(QueueingBackoffTest, delays_for_under_1_percent_of_the_time_cause_no_pause) {
  EXPECT_EQ(repeat_worker_delay(25ms, 3s, 100), 0s);
}

TEST_F(QueueingBackoffTest, recurring_backlogs_pause_until_at_most_16_s_after_the_last) {
  repeat_worker_delay(200ms, 4s, 1);
  EXPECT_EQ(repeat_worker_delay(200ms, 4s, 20), 80s);
  EXPECT_EQ(stopped_time, 80s);
  EXPECT_LE(advance_time(60s), 12s);
}

TEST_F(QueueingBackoffTest, a_burst_of_stalls_pauses_for_at_most_twice_its_duration) {
  repeat_worker_delay(40ms, 100ms, 10);
  EXPECT_EQ(backoff.get_allowed_ratio(), 0);
  EXPECT_LE(advance_time(60s), 2s);
}

TEST_F(QueueingBackoffTest, downlink_delays_count_from_half_of_the_instances_on) {
  advance_time(1s);
  const auto repeat_reports = [&](std::size_t report_count) {
    for (int round = 0; round < 5; ++round) {
      for (std::size_t index = 0; index < instance_count; ++index) {
        backoff.record_path_delay(index < report_count ? 100ms : 0ms, report_times[index]);
      }
      advance_time(1s);
    }
  };
  repeat_reports(instance_count / 2 - 1);
  EXPECT_FALSE(is_limited());
  repeat_reports(instance_count / 2);
  EXPECT_EQ(backoff.get_allowed_ratio(), 0);
}

TEST_F(QueueingBackoffTest, one_instance_is_no_quorum_however_often_it_reports) {
  for (int round = 0; round < 50; ++round) {
    for (std::size_t index = 0; index < instance_count; ++index) {
      backoff.record_path_delay(100ms, report_times[0]);
    }
    EXPECT_EQ(advance_time(update_interval), 0s);
  }
}

TEST_F(QueueingBackoffTest, a_backlog_stops_everything_at_the_second_update_and_the_work_returns_gradually) {
  repeat_worker_delay(update_interval, update_interval, 2);
  EXPECT_EQ(backoff.get_allowed_ratio(), 0);
  for (int count = 0; count < 50; ++count) {
    const double previous_ratio = backoff.get_allowed_ratio();
    advance_time(update_interval);
    EXPECT_LT(backoff.get_allowed_ratio(), previous_ratio + 0.03);
  }
  EXPECT_FALSE(is_limited());
}

}  // namespace
}  // namespace twinrender
