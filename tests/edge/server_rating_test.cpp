#include "edge/admission/server_rating.h"

#include <gtest/gtest.h>

#include <numbers>

#include "edge/stalls/freeze_quorum.h"
#include "protocol/handshake_messages.h"
#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

class ServerRatingTest : public testing::Test {
 protected:
  /// In each sample, the first reporter_count sessions report a freeze of one tick.
  void record_samples(Duration duration, Duration stall_time, std::uint64_t reporter_count = 0) {
    for (Duration time{}; time < duration; time += sample_interval) {
      now += sample_interval;
      for (std::uint64_t session_id = 1; session_id <= reporter_count; ++session_id) {
        quorum.record_freeze(now, session_id, tick_period);
      }
      rating.record_sample(now,
                           {.interval = sample_interval,
                            .work = {.tick_count = 3 * session_count, .missed_tick_count = missed_tick_count},
                            .stall_time = stall_time,
                            .network_stall_time = quorum.take_shared_delay(now, session_count)},
                           is_throttled);
    }
  }

  /// Each period starts with one sample that has late frames.
  void record_failures(int period_count, Duration period, Duration stall_time) {
    for (; period_count > 0; --period_count) {
      missed_tick_count = 30;
      record_samples(sample_interval, stall_time);
      missed_tick_count = 0;
      record_samples(period - sample_interval, {});
    }
  }

  static constexpr Duration sample_interval = 50ms;
  TimePoint now{1h};
  std::size_t session_count = 40;
  std::uint64_t missed_tick_count = 0;
  bool is_throttled = false;
  FreezeQuorum quorum;
  ServerRating rating;
};

TEST_F(ServerRatingTest, tolerates_three_random_stalls_of_10_to_30_ms_per_second_for_an_hour) {
  SeededRandom random(1);
  for (Duration time{}; time < 1h; time += sample_interval) {
    record_samples(sample_interval, from_seconds(random.draw_bernoulli(0.15) ? random.draw_uniform(0.01, 0.03) : 0));
  }
  EXPECT_EQ(rating.get_slow_period_count(), 0U);
}

TEST_F(ServerRatingTest, tolerates_rare_long_pauses) {
  record_failures(20, 10s, 2s);
  EXPECT_EQ(rating.get_slow_period_count(), 0U);
}

TEST_F(ServerRatingTest, is_slow_with_occasional_lateness) {
  record_failures(120, 500ms, 35ms);
  EXPECT_EQ(rating.get_slow_cause(), SlowCause::late_frames);
  EXPECT_EQ(rating.get_slow_period_count(), 1U);
}

TEST_F(ServerRatingTest, stays_slow_without_sessions_while_it_is_throttled) {
  is_throttled = true;
  record_samples(300s, 25ms);
  EXPECT_EQ(rating.get_slow_cause(), SlowCause::stalls);
  EXPECT_EQ(rating.get_slow_period_count(), 1U);
}

TEST_F(ServerRatingTest, doubles_its_hold_time_with_each_relapse_until_it_has_been_healthy_for_long) {
  const auto measure_hold_s = [&] {
    record_failures(4, 100ms, 25ms);
    const TimePoint start_time = now;
    while (rating.get_slow_cause() && now < start_time + 1h) {
      record_samples(sample_interval, {});
    }
    return to_seconds(now - start_time);
  };
  for (const double expected_s : {12, 24, 48, 96, 192, 192}) {
    EXPECT_NEAR(measure_hold_s(), expected_s, 0.2);
  }
  record_samples(200s, {});
  EXPECT_NEAR(measure_hold_s(), 12, 0.2);
}

TEST_F(ServerRatingTest, diverts_arrivals_for_its_hold_time_only_if_it_has_lost_most_of_its_load) {
  record_samples(3s, {});
  record_failures(4, 100ms, 25ms);
  record_samples(1s, {});
  EXPECT_EQ(rating.get_lateness_ms(), lateness_max_ms);
  record_samples(1s, {});
  EXPECT_LE(rating.get_lateness_ms(), site_lateness_tolerance_ms);
  EXPECT_TRUE(rating.get_slow_cause());
  record_failures(1, 100ms, 25ms);
  session_count /= 4;
  record_samples(11s, {});
  EXPECT_EQ(rating.get_lateness_ms(), lateness_max_ms);
  record_samples(2s, {});
  EXPECT_LE(rating.get_lateness_ms(), site_lateness_tolerance_ms);
}

TEST_F(ServerRatingTest, sums_the_excess_of_stalls_over_a_tick_and_decays_in_20_s) {
  record_samples(10s, tick_period);
  EXPECT_EQ(rating.get_lateness_ms(), 0);
  record_samples(4 * sample_interval, tick_period + 25ms);
  EXPECT_NEAR(rating.get_lateness_ms(), 100, 1);
  record_samples(20s, {});
  EXPECT_NEAR(rating.get_lateness_ms(), 100 / std::numbers::e, 1);
}

TEST_F(ServerRatingTest, only_stalls_that_repeatedly_cost_frames_divert_arrivals_to_other_sites) {
  record_samples(10s, 40ms);
  missed_tick_count = 10;
  record_samples(sample_interval, 5s);
  EXPECT_EQ(rating.get_lateness_ms(), site_lateness_tolerance_ms);
  record_samples(10s, 40ms);
  EXPECT_EQ(rating.get_lateness_ms(), lateness_max_ms);
}

TEST_F(ServerRatingTest, states_its_own_stalls_without_a_limit_and_apart_from_those_of_its_network) {
  record_samples(1s, tick_period + 25ms);
  EXPECT_NEAR(rating.get_stall_sum_ms(), 490, 5);
  record_samples(sample_interval, 10s);
  EXPECT_NEAR(rating.get_stall_sum_ms(), 640, 5);
  record_samples(3 * sample_interval, {}, 40);
  EXPECT_NEAR(rating.get_delay_sum_ms() - rating.get_stall_sum_ms(), 100, 2);
}

TEST_F(ServerRatingTest, stays_slow_without_sessions_while_it_is_starved) {
  record_failures(4, 100ms, 40ms);
  for (int count = 0; count < 300; ++count) {
    record_samples(sample_interval, 40ms);
    record_samples(3 * sample_interval, {});
  }
  EXPECT_TRUE(rating.get_slow_cause());
  record_samples(12s, {});
  EXPECT_FALSE(rating.get_slow_cause());
}

TEST_F(ServerRatingTest, ignores_the_freezes_of_few_sessions) {
  record_samples(10s, {}, 2);
  session_count = 1000;
  record_samples(10s, {}, 49);
  EXPECT_EQ(rating.get_lateness_ms(), 0);
}

TEST_F(ServerRatingTest, ignores_freezes_at_different_times) {
  for (std::uint64_t session_id = 1; session_id <= session_count; ++session_id) {
    quorum.record_freeze(now, session_id, 1s);
    record_samples(sample_interval, {});
  }
  EXPECT_EQ(rating.get_lateness_ms(), 0);
}

TEST_F(ServerRatingTest, counts_the_freeze_of_a_quorum_up_to_the_tolerance_between_sites) {
  quorum.record_freeze(now, 9, 1s);
  record_samples(sample_interval, {}, 2);
  EXPECT_EQ(rating.get_lateness_ms(), 2 * tick_period / 1ms);
  record_samples(10s, {}, 40);
  EXPECT_EQ(rating.get_lateness_ms(), site_lateness_tolerance_ms);
}

TEST_F(ServerRatingTest, counts_bridged_gaps_only_if_they_are_long_and_away_from_a_boundary) {
  const auto record_gaps = [&](const StallReport& report) {
    for (std::uint64_t session_id = 1; session_id <= session_count; ++session_id) {
      quorum.record_gap(now, session_id, report);
    }
    record_samples(sample_interval, {});
    return rating.get_lateness_ms();
  };
  EXPECT_EQ(record_gaps({.gap_ms = 40}), 0);
  EXPECT_EQ(record_gaps({.is_near_boundary = true, .gap_ms = 80}), 0);
  EXPECT_EQ(record_gaps({.gap_ms = 80}), 50);
}

}  // namespace
}  // namespace twinrender
