#include "client/attempts/silence_detector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration round_trip = 10ms;

/// The source falls silent at start_time.
class SilenceDetectorTest : public testing::Test {
 protected:
  SilenceDetectorTest() { start_silence(); }

  SourceHealth assess_health() { return detector.assess_health(now, source, hedge_allowance); }

  void start_silence() {
    start_time = source.activity_time = now;
    EXPECT_EQ(assess_health(), SourceHealth::healthy);
  }

  /// The probe leaves after the given silence.
  SourceHealth answer_probe(Duration silence) {
    now = start_time + silence;
    EXPECT_EQ(assess_health(), SourceHealth::suspect);
    now += round_trip;
    detector.record_probe_reply(now, round_trip);
    return assess_health();
  }

  [[nodiscard]] Duration get_switch_silence() const { return detector.get_switch_time() - start_time; }

  TimePoint now{100s};
  TimePoint start_time;
  BurstAllowance hedge_allowance{damping_window};
  SilenceDetector detector;
  SourceSample source{.round_trip = round_trip};
};

TEST_F(SilenceDetectorTest, silence_without_a_witness_is_only_suspect) {
  EXPECT_EQ(detector.get_deadline(), now + 2 * tick_period);
  detector.record_probe_reply(now, round_trip);
  now += 10s;
  EXPECT_EQ(assess_health(), SourceHealth::suspect);
}

TEST_F(SilenceDetectorTest, the_first_round_of_probes_starts_a_hedge_that_waits_for_a_pause_of_100_ms) {
  EXPECT_EQ(answer_probe(missing_frame_timeout), SourceHealth::silent);
  EXPECT_EQ(get_switch_silence(), 130ms);
}

TEST_F(SilenceDetectorTest, a_later_probe_starts_a_later_hedge_that_waits_for_a_pause_of_200_ms) {
  EXPECT_EQ(answer_probe(missing_frame_timeout + retransmission_interval), SourceHealth::suspect);
  EXPECT_EQ(detector.get_deadline(), start_time + 130ms);
  EXPECT_EQ(get_switch_silence(), 230ms);
}

TEST_F(SilenceDetectorTest, a_reply_of_the_sources_own_server_postpones_the_hedge) {
  detector.record_probe_reply(now + missing_frame_timeout + round_trip, round_trip, true);
  EXPECT_EQ(answer_probe(missing_frame_timeout + 1ms), SourceHealth::suspect);
}

TEST_F(SilenceDetectorTest, without_a_token_nothing_is_requested_before_the_switch) {
  hedge_allowance.spend(now, damping_window);
  EXPECT_EQ(answer_probe(missing_frame_timeout), SourceHealth::suspect);
  EXPECT_EQ(detector.get_deadline(), start_time + 230ms);
  EXPECT_EQ(get_switch_silence(), 230ms);
}

TEST_F(SilenceDetectorTest, a_twin_that_is_heard_first_after_a_blackout_starts_no_hedge) {
  source.has_overlap = true;
  now += 40ms;
  detector.record_twin_datagram(now, round_trip);
  EXPECT_EQ(assess_health(), SourceHealth::suspect);
}

TEST_F(SilenceDetectorTest, a_burst_has_three_hedges_and_another_follows_every_10_s) {
  int hedge_count = 0;
  for (int second = 0; second < 25; ++second) {
    hedge_count += answer_probe(missing_frame_timeout) == SourceHealth::silent ? 1 : 0;
    now = start_time + 1s;
    detector = {};
    start_silence();
  }
  EXPECT_EQ(hedge_count, 5);
}

TEST_F(SilenceDetectorTest, an_overlap_needs_no_token_and_switches_after_four_ticks) {
  hedge_allowance.spend(now, damping_window);
  source.has_overlap = true;
  EXPECT_EQ(answer_probe(missing_frame_timeout), SourceHealth::silent);
  EXPECT_EQ(get_switch_silence(), 2 * missing_frame_timeout);
}

TEST_F(SilenceDetectorTest, a_source_may_be_silent_for_its_stall_sum_between_the_usual_timeout_and_450_ms) {
  for (const bool has_overlap : {false, true}) {
    for (const Duration stall_sum : {60ms, 120ms, 300ms, 5000ms}) {
      detector = {};
      hedge_allowance = BurstAllowance{damping_window};
      source.has_overlap = has_overlap;
      source.stall_sum = stall_sum;
      start_silence();
      std::ignore = answer_probe(missing_frame_timeout);
      const Duration expected_silence =
          std::clamp<Duration>(stall_sum, has_overlap ? 2 * missing_frame_timeout : reply_timeout, 450ms);
      EXPECT_EQ(get_switch_silence(), expected_silence);
      EXPECT_EQ(detector.get_deadline(), std::max(now, start_time + expected_silence - reply_timeout));
    }
  }
}

TEST_F(SilenceDetectorTest, a_return_from_a_hedge_does_not_lengthen_the_timeout) {
  ASSERT_EQ(answer_probe(missing_frame_timeout), SourceHealth::silent);
  start_silence();
  EXPECT_EQ(answer_probe(missing_frame_timeout), SourceHealth::silent);
  EXPECT_EQ(get_switch_silence(), 130ms);
}

TEST_F(SilenceDetectorTest, silences_beyond_the_stated_stall_sum_shorten_the_timeout) {
  source.stall_sum = 400ms;
  for (const int expected_ms : {400, 400, 300, 130}) {
    std::ignore = answer_probe(missing_frame_timeout);
    EXPECT_NEAR(get_switch_silence() / 1ms, expected_ms, 5);
    now = start_time + missing_frame_timeout + 250ms;
    start_silence();
  }
  EXPECT_NEAR(detector.get_stall_sum(now, source.stall_sum) / 1ms, 980, 5);
}

TEST_F(SilenceDetectorTest, a_blackout_of_the_radio_is_no_stall_of_the_source) {
  std::ignore = answer_probe(200ms);
  start_silence();
  EXPECT_EQ(detector.get_stall_sum(now, {}), Duration{});
}

TEST_F(SilenceDetectorTest, after_an_outage_the_source_has_one_timeout_and_round_trip_and_its_queue) {
  EXPECT_EQ(answer_probe(1s), SourceHealth::suspect);
  EXPECT_EQ(detector.get_deadline(), now + silence_timeout + round_trip);
  source.queueing_delay = 200ms;
  now += silence_timeout + round_trip + 199ms;
  EXPECT_EQ(assess_health(), SourceHealth::suspect);
  now += 1ms;
  EXPECT_EQ(assess_health(), SourceHealth::silent);
}

TEST_F(SilenceDetectorTest, silence_beyond_the_lease_fails_at_the_first_witness) {
  EXPECT_EQ(answer_probe(7s), SourceHealth::silent);
  EXPECT_EQ(detector.get_switch_time(), now);
}

TEST_F(SilenceDetectorTest, a_datagram_of_the_source_discards_the_witness) {
  ASSERT_EQ(answer_probe(missing_frame_timeout), SourceHealth::silent);
  start_silence();
  now += 1s;
  EXPECT_EQ(assess_health(), SourceHealth::suspect);
}

}  // namespace
}  // namespace twinrender
