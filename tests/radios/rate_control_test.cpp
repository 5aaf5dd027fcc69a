#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr std::size_t player_count = 4;
constexpr double event_start_s = 2;

struct Playback {
  double frames_per_s = 0;  ///< Of the player with the fewest.
  Duration gap_max{};
  Duration pose_age_max{};
};

LinkEvent create_event(double duration_s, double LinkParameters::* key, double value,
                       std::optional<LinkDirection> direction = std::nullopt) {
  return {.start_s = event_start_s,
          .end_s = event_start_s + duration_s,
          .overrides = {{key, value}},
          .direction = direction};
}

/// Players stand near one of three sites, so every attempt is a recovery.
class RateControl : public testing::TestWithParam<std::string_view> {
 protected:
  RateControl() {
    scenario.codec_name = GetParam();
    scenario.link.queue_packets = 256;
    add_players(scenario, player_count, 50, 50);
  }

  /// Expects that no player has tried to leave its site.
  void run_events(std::vector<LinkEvent> events) {
    scenario.link_events = std::move(events);
    log = {};
    SimulatedCluster cluster(scenario, get_creatures_game(), {.state_check_interval = 10, .history = &log});
    cluster.run_to_end();
    expect_order_and_inputs_intact(cluster.evaluate_run());
    for (const ScenarioPlayer& player : scenario.players) {
      EXPECT_EQ(cluster.get_attempts(player.id).size(), 0);
    }
  }

  [[nodiscard]] Playback measure_playback(double start_s, double end_s) const {
    const std::int64_t start_us = from_seconds(start_s) / 1us;
    const std::int64_t end_us = from_seconds(end_s) / 1us;
    Playback playback{.frames_per_s = std::numeric_limits<double>::infinity()};
    for (std::size_t index = 0; index < player_count; ++index) {
      double frame_count = 0;
      for (const FrameRecord& frame : log.get_frames(index)) {
        if (frame.display_us >= start_us && frame.display_us < end_us) {
          ++frame_count;
          playback.pose_age_max = std::max<Duration>(playback.pose_age_max, (frame.display_us - frame.pose_us) * 1us);
        }
      }
      playback.frames_per_s = std::min(playback.frames_per_s, frame_count / (end_s - start_s));
      playback.gap_max = std::max(playback.gap_max, get_longest_gap(log.get_frames(index), start_us, end_us));
    }
    return playback;
  }

  void expect_every_frame_from(double start_s) const {
    const Playback playback = measure_playback(start_s, scenario.duration_s - 0.1);
    EXPECT_GE(playback.frames_per_s, 59);
    EXPECT_LT(playback.gap_max, tick_period + 1ms);
  }

  /// Returns the bandwidth that one stream's data shards take, without parity.
  [[nodiscard]] static double get_data_kbit_per_s() { return GetParam() == "tile" ? 1300 : 400; }

  Scenario scenario = create_street(3, 11);
  FrameLog log;
};

TEST_P(RateControl, queue_of_any_depth_drains_and_the_frame_rate_returns) {
  for (const double queue_packets : {6, 64, 4000}) {
    SCOPED_TRACE(queue_packets);
    scenario.link.queue_packets = queue_packets;
    run_events({create_event(6, &LinkParameters::bandwidth_kbit_per_s, 0.6 * get_data_kbit_per_s())});
    const Playback playback = measure_playback(5.5, 8);
    EXPECT_GE(playback.frames_per_s, 20);
    EXPECT_LE(playback.frames_per_s, 55);
    // A turn of the head can overflow the shallow queue, and a chain of references resumes only after it has drained.
    EXPECT_LT(playback.gap_max, queue_packets < 10 ? 250ms : 150ms);
    EXPECT_LT(playback.pose_age_max, 300ms);
    expect_every_frame_from(10);
  }
}

TEST_P(RateControl, parity_is_given_up_before_frames) {
  run_events({create_event(9, &LinkParameters::bandwidth_kbit_per_s, 1.5 * get_data_kbit_per_s())});
  const Playback playback = measure_playback(4, 10);
  EXPECT_GE(playback.frames_per_s, 58);
  EXPECT_LT(playback.pose_age_max, 200ms);
}

TEST_P(RateControl, slow_uplink_gets_fewer_updates) {
  run_events({create_event(6, &LinkParameters::bandwidth_kbit_per_s, 50, LinkDirection::uplink)});
  const Playback playback = measure_playback(4, 8);
  EXPECT_GE(playback.frames_per_s, 50);
  EXPECT_LT(playback.pose_age_max, 500ms);
  expect_every_frame_from(9);
}

TEST_P(RateControl, loss_and_jitter_without_a_queue_lower_no_rate) {
  scenario.link.jitter_ms = 8;
  run_events({create_event(9, &LinkParameters::loss_percent, 10)});
  EXPECT_GE(measure_playback(3, 10).frames_per_s, 59);
}

TEST_P(RateControl, delay_spike_stops_the_picture_no_longer_than_the_link_and_leaves_no_freeze) {
  for (const Duration delay : {200ms, 700ms}) {
    for (const auto direction : {std::optional<LinkDirection>{}, {LinkDirection::uplink}, {LinkDirection::downlink}}) {
      SCOPED_TRACE(fmt::format("delay_ms={} direction={}", delay / 1ms, direction ? static_cast<int>(*direction) : -1));
      run_events({create_event(4, &LinkParameters::base_delay_ms, static_cast<double>(delay / 1ms), direction)});
      EXPECT_LT(measure_playback(1, 7).gap_max, delay + 3 * tick_period);
      EXPECT_GE(measure_playback(4.5, 6).frames_per_s, 58);
      expect_every_frame_from(6.1 + to_seconds(delay));
    }
  }
}

TEST_P(RateControl, link_that_stalls_again_and_again_causes_no_recovery) {
  std::vector events{create_event(6, &LinkParameters::bandwidth_kbit_per_s, get_data_kbit_per_s())};
  for (int index = 0; index < 18; ++index) {
    const double start_s = event_start_s + 0.3 * index;
    events.push_back({.start_s = start_s, .end_s = start_s + 0.27 - 0.02 * (index % 5), .is_stall = true});
  }
  run_events(std::move(events));
  expect_every_frame_from(10.3);
}

TEST_P(RateControl, resends_during_a_delay_spike_do_not_fill_a_limited_link) {
  scenario.link.bandwidth_kbit_per_s = 8000;
  // Resends fit into this lead. They are counted, since the queue that they cause looks like more of the spike.
  scenario.client.handover_extra_lead = 80ms;
  scenario.players.clear();
  add_players(scenario, player_count, 148, 148);
  scenario.link_events = {create_event(1, &LinkParameters::base_delay_ms, 200)};
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.advance_time(2s);
  double bit_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    bit_count += datagram.direction == LinkDirection::downlink ? 8.0 * static_cast<double>(datagram.data.size()) : 0;
    return true;
  });
  cluster.advance_time(500ms);
  EXPECT_LT(bit_count / 1000 / player_count / 0.5, scenario.link.bandwidth_kbit_per_s);
}

INSTANTIATE_TEST_SUITE_P(Codecs, RateControl, testing::Values("inter", "tile"));

using RateControlKnownIssue = RateControl;

TEST_P(RateControlKnownIssue, shallow_queue_causes_no_gap_of_250_ms_with_any_seed) {
  scenario.link.queue_packets = 6;
  scenario.link_events = {create_event(6, &LinkParameters::bandwidth_kbit_per_s, 0.6 * get_data_kbit_per_s())};
  Duration gap_max{};
  for (scenario.seed = 1; scenario.seed <= 1000 && gap_max < 250ms; ++scenario.seed) {
    log = {};
    expect_order_and_inputs_intact(run_scenario(scenario, get_creatures_game(), {.history = &log}));
    gap_max = measure_playback(5.5, 8).gap_max;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap_max, 250ms));
}

INSTANTIATE_TEST_SUITE_P(Codecs, RateControlKnownIssue, testing::Values("inter"));

using LossyRateControl = RateControl;

TEST_P(LossyRateControl, quality_is_given_up_before_frames) {
  scenario.bitrate_kbit_per_s = 1000;
  run_events({create_event(9, &LinkParameters::bandwidth_kbit_per_s, 400)});
  const Playback playback = measure_playback(7, 10);
  EXPECT_GE(playback.frames_per_s, 58);
  EXPECT_LT(playback.pose_age_max, 300ms);
}

INSTANTIATE_TEST_SUITE_P(Codecs, LossyRateControl, testing::Values("h264"));

}  // namespace
}  // namespace twinrender
