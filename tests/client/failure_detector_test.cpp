#include "client/attempts/failure_detector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration round_trip = 10ms;

class FailureDetectorTest : public testing::Test {
 protected:
  [[nodiscard]] Tick get_current_tick() const { return static_cast<Tick>(count_ticks(now.time_since_epoch())); }
  SourceHealth assess_health() { return detector.assess_health(now, source, get_current_tick()); }

  /// Calls update_source every millisecond for duration. Returns the time until the source has failed, if it has.
  std::optional<Duration> run_until_failure(Duration duration, const std::function<void()>& update_source) {
    for (const TimePoint start_time = now; now < start_time + duration; now += 1ms) {
      update_source();
      if (assess_health() > SourceHealth::suspect) {
        return now - start_time;
      }
    }
    return std::nullopt;
  }

  void deliver_status() { source.activity_time = now; }
  void deliver_state(Duration lag) {
    deliver_status();
    source.state_tick = static_cast<Tick>(count_ticks(now.time_since_epoch() - lag));
  }
  void record_current_witness() { detector.record_witness(now, get_current_tick(), get_current_tick()); }
  std::optional<Duration> run_with_stalled_feed(Duration duration = 5s) {
    return run_until_failure(duration, [&] {
      deliver_status();
      record_current_witness();
    });
  }

  TimePoint now{100s};
  FailureDetector detector;
  SourceSample source{.activity_time = now, .state_tick = get_current_tick(), .round_trip = round_trip};
};

TEST_F(FailureDetectorTest, an_ended_stream_fails_without_a_witness) {
  source.has_ended = true;
  EXPECT_EQ(assess_health(), SourceHealth::silent);
}

TEST_F(FailureDetectorTest, a_stalled_feed_fails_before_its_prediction_ends) {
  const Tick stalled_tick = source.state_tick;
  const std::optional<Duration> time = run_until_failure(1s, [&] {
    deliver_status();
    record_current_witness();
  });
  ASSERT_TRUE(time);
  EXPECT_LT(*time, get_tick_duration(prediction_tick_count_max) - 100ms);
  EXPECT_EQ(assess_health(), SourceHealth::lagging);
  EXPECT_GT(detector.get_required_state_tick(), stalled_tick);
}

TEST_F(FailureDetectorTest, a_logic_outage_allows_the_source_a_late_reconnect) {
  const auto deliver_stale_states = [&] {
    deliver_status();
    detector.record_witness(now, source.state_tick, get_current_tick());
  };
  ASSERT_EQ(run_until_failure(3s, deliver_stale_states), std::nullopt);
  record_current_witness();
  EXPECT_EQ(run_until_failure(900ms, deliver_stale_states), std::nullopt);
  EXPECT_NE(run_until_failure(200ms, deliver_stale_states), std::nullopt);
}

TEST_F(FailureDetectorTest, a_slow_feed_fails_only_if_it_trails_far_behind_the_witness) {
  const auto run_with_lag = [&](Duration lag) {
    source.feed_delay = lag;
    return run_until_failure(5s, [&] {
      deliver_state(lag);
      record_current_witness();
    });
  };
  EXPECT_EQ(run_with_lag(slow_feed_delay + 10ms), std::nullopt);
  EXPECT_EQ(assess_health(), SourceHealth::healthy);
  EXPECT_NE(run_with_lag(250ms), std::nullopt);
}

TEST_F(FailureDetectorTest, a_shared_lag_fails_the_source_only_after_1150_ms_without_frames) {
  const auto run_with_lag = [&](Duration lag) {
    source.feed_delay = lag;
    return run_until_failure(5s, [&] {
      deliver_state(lag);
      record_current_witness();
      detector.record_witness(now, source.state_tick, get_current_tick());
    });
  };
  EXPECT_EQ(run_with_lag(450ms), std::nullopt);
  EXPECT_EQ(run_with_lag(600ms), 1150ms - 1ms);
}

TEST_F(FailureDetectorTest, a_logic_restart_excuses_a_feed_that_has_not_resumed_but_leaves_time_to_recover_within_2_s) {
  source.clock_epoch = 1;
  ASSERT_EQ(assess_health(), SourceHealth::healthy);
  source.clock_epoch = 2;
  EXPECT_EQ(run_with_stalled_feed(), 1400ms);
}

class ResumingServers : public FailureDetectorTest {
 protected:
  /// Restarts the logic tier, after which the source gets no feed. Other servers get theirs after resumption_delays,
  /// and reply every millisecond. Returns the time until the source has failed.
  std::optional<Duration> measure_failure_delay(const std::vector<Duration>& resumption_delays) {
    source.clock_epoch = 1;
    EXPECT_EQ(assess_health(), SourceHealth::healthy);
    source.clock_epoch = 2;
    return run_until_failure(5s, [&, restart_time = now] {
      deliver_status();
      record_current_witness();
      for (std::size_t index = 0; index < resumption_delays.size(); ++index) {
        detector.record_feed_status(now, std::to_string(index), now - restart_time > resumption_delays[index]);
      }
    });
  }
};

TEST_F(ResumingServers, do_not_extend_the_timeout_within_400_ms_of_the_restart) {
  EXPECT_EQ(measure_failure_delay({100ms, 400ms}), 1400ms);
}

TEST_F(ResumingServers, do_not_extend_the_timeout_if_none_resumes) {
  EXPECT_EQ(measure_failure_delay({1min, 1min}), 1400ms);
}

TEST_F(ResumingServers, extend_the_timeout_to_1_s_after_the_last) {
  EXPECT_EQ(measure_failure_delay({300ms, 900ms}), 1900ms);
}

TEST_F(ResumingServers, extend_the_timeout_to_1400_ms_after_the_latest_while_another_has_no_feed) {
  EXPECT_EQ(measure_failure_delay({600ms, 1min}), 2s);
}

TEST_F(ResumingServers, extend_the_timeout_to_at_most_2500_ms) {
  EXPECT_EQ(measure_failure_delay({800ms, 1600ms, 2400ms, 3200ms}), 2500ms);
}

TEST_F(FailureDetectorTest, a_logic_restart_does_not_excuse_a_feed_that_had_already_failed) {
  source.clock_epoch = 1;
  ASSERT_NE(run_with_stalled_feed(), std::nullopt);
  now += 1s;
  source.clock_epoch = 2;
  EXPECT_EQ(run_with_stalled_feed(), 0ms);
}

TEST_F(FailureDetectorTest, a_second_logic_restart_does_not_extend_the_timeout_of_a_feed_that_never_resumed) {
  source.clock_epoch = 1;
  ASSERT_EQ(assess_health(), SourceHealth::healthy);
  source.clock_epoch = 2;
  ASSERT_EQ(run_with_stalled_feed(1200ms), std::nullopt);
  source.clock_epoch = 3;
  EXPECT_EQ(run_with_stalled_feed(), 200ms);
}

TEST_F(FailureDetectorTest,
       a_feed_that_resumes_after_a_logic_restart_and_stalls_leaves_time_to_acknowledge_inputs_within_2_s) {
  source.clock_epoch = 1;
  ASSERT_EQ(assess_health(), SourceHealth::healthy);
  source.clock_epoch = 2;
  ASSERT_EQ(run_until_failure(300ms, [&] { deliver_state({}); }), std::nullopt);
  const Duration failure_delay = run_with_stalled_feed().value_or(Duration::max());
  EXPECT_GT(failure_delay, 1100ms);
  EXPECT_LT(failure_delay, 1400ms);
}

}  // namespace
}  // namespace twinrender
