#include <ranges>

#include "history/expect_guards.h"
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr std::size_t vsync_phase_count = 20;

Duration get_refresh_interval(double rate_hz) {
  return std::chrono::round<Duration>(1s / rate_hz);
}

struct DisplayRun {
  FrameLog log;
  std::vector<HandoverRecord> first_player_attempts;
  std::uint64_t handover_count = 0;
  std::uint64_t correction_count = 0;
};

/// If changed_rate_hz is set, the first player's display changes its rate during the overlap.
DisplayRun run_display(const Scenario& scenario, double rate_hz, std::optional<double> changed_rate_hz = {}) {
  DisplayRun run;
  SimulatedCluster cluster(
      scenario, get_tiny_game(),
      {.clock_drift_ppm_max = 0,
       .state_check_interval = ticks_per_second,
       .configure_player = [&](std::size_t /*index*/,
                               PlayerOptions& options) { options.refresh_interval = get_refresh_interval(rate_hz); },
       .history = &run.log});
  if (changed_rate_hz) {
    EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
    cluster.get_player("p1").set_refresh_interval(get_refresh_interval(*changed_rate_hz));
  }
  cluster.run_to_end();
  run.correction_count = cluster.get_player("p1").get_status().drift_correction_count;
  expect_order_and_inputs_intact(cluster.evaluate_run());
  run.first_player_attempts = cluster.get_attempts("p1");
  run.handover_count = cluster.get_player_counters().completed_handover_count;
  return run;
}

/// Keeps every player at its start.
Scenario remove_handovers(Scenario scenario) {
  for (ScenarioPlayer& player : scenario.players) {
    player.waypoints.back().position = player.waypoints.front().position;
  }
  return scenario;
}

/// Returns the tick and the display time of each frame after the first second.
std::vector<std::pair<Tick, std::int64_t>> get_presentations(const std::vector<FrameRecord>& frames) {
  std::vector<std::pair<Tick, std::int64_t>> presentations;
  for (const FrameRecord& frame : frames) {
    if (frame.display_us > 1'000'000) {
      presentations.emplace_back(frame.tick, frame.display_us);
    }
  }
  return presentations;
}

class DisplayRate : public testing::TestWithParam<double> {};

TEST_P(DisplayRate, handover_changes_no_presentation_time) {
  const Scenario scenario = create_riders(vsync_phase_count);
  const DisplayRun moving = run_display(scenario, GetParam());
  const DisplayRun standing = run_display(remove_handovers(scenario), GetParam());
  EXPECT_EQ(moving.handover_count, vsync_phase_count);
  EXPECT_EQ(standing.handover_count, 0);
  for (std::size_t index = 0; index < vsync_phase_count; ++index) {
    EXPECT_TRUE(get_presentations(moving.log.get_frames(index)) == get_presentations(standing.log.get_frames(index)))
        << "player_index=" << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Hertz, DisplayRate, testing::Values(30, 50, 72, 90, 120));

TEST(Display, rate_change_during_an_overlap_loses_no_tick) {
  for (const auto& [rate_hz, changed_rate_hz] : {std::pair{90, 72}, {72, 120}, {120, 60}, {60, 90}, {90, 60}}) {
    SCOPED_TRACE(fmt::format("rate_hz={} changed_rate_hz={}", rate_hz, changed_rate_hz));
    const DisplayRun run = run_display(create_riders(1), rate_hz, changed_rate_hz);
    ASSERT_EQ(run.first_player_attempts.size(), 1);
    EXPECT_EQ(run.handover_count, 1);
    const auto presentations = get_presentations(run.log.get_frames());
    EXPECT_EQ(presentations.back().first - presentations.front().first + 1, presentations.size());
    EXPECT_LT(get_longest_gap(run.log.get_frames(), 1'000'000), 2 * tick_period - 1ms);
  }
}

class UndeclaredRate : public testing::TestWithParam<std::pair<double, double>> {};

TEST_P(UndeclaredRate, displays_every_tick_that_the_display_can_show) {
  const auto [declared_rate_hz, rate_hz] = GetParam();
  const auto configure_player = [declared_interval = get_refresh_interval(declared_rate_hz),
                                 interval = get_refresh_interval(rate_hz)](std::size_t, PlayerOptions& options) {
    options.refresh_interval = interval;
    options.configure_client = [=](ClientSettings& settings) { settings.refresh_interval = declared_interval; };
  };
  FrameLog log;
  const Evaluation evaluation =
      run_scenario(create_riders(vsync_phase_count), get_tiny_game(),
                   {.clock_drift_ppm_max = 0, .configure_player = configure_player, .history = &log});
  EXPECT_EQ(evaluation.get_figure("handover_count"), vsync_phase_count);
  const Duration gap_max = get_refresh_interval(rate_hz) * static_cast<int>(std::ceil(rate_hz / ticks_per_second));
  for (std::size_t index = 0; index < vsync_phase_count; ++index) {
    EXPECT_LT(get_longest_gap(log.get_frames(index), 2'000'000), gap_max + 1ms) << "player_index=" << index;
    EXPECT_NEAR(static_cast<double>(get_presentations(log.get_frames(index)).size()),
                9 * std::min<double>(rate_hz, ticks_per_second), 3)
        << "player_index=" << index;
  }
}

const std::vector<std::pair<double, double>> undeclared_rates{{60, 62},  {60, 72},  {60, 90},   {60, 120},
                                                              {60, 144}, {60, 240}, {60, 50},   {60, 33},
                                                              {30, 60},  {120, 90}, {120, 144}, {90, 60}};
INSTANTIATE_TEST_SUITE_P(DeclaredAndActualHertz, UndeclaredRate, testing::ValuesIn(undeclared_rates));

/// Returns 600 s in which one player rides around four sites, with a handover every 10 s.
Scenario create_long_ride() {
  constexpr std::size_t lap_count = 15;
  Scenario scenario = create_street(4, 600);
  const Projection projection = scenario.get_projection();
  const std::array<PlanePosition, 4> corners{{{0, 0}, {300, 0}, {300, 300}, {0, 300}}};
  for (std::size_t index = 0; index < corners.size(); ++index) {
    scenario.sites[index].position = projection.unproject(corners[index]);
  }
  std::vector<Waypoint>& waypoints = add_player(scenario, 0, 0).waypoints;
  for (std::size_t index = 1; index < lap_count * corners.size(); ++index) {
    waypoints.insert(waypoints.end() - 1, {10.0 * static_cast<double>(index), corners[index % corners.size()]});
  }
  return scenario;
}

TEST(Display, drift_is_corrected_outside_handovers_with_bounded_latency) {
  for (const double rate_hz : {59.94, 60.06}) {
    SCOPED_TRACE(rate_hz);
    const DisplayRun run = run_display(create_long_ride(), rate_hz);
    EXPECT_EQ(run.handover_count, 60);
    // The rates differ by 0.1%, which is 36 ticks in 600 s.
    EXPECT_NEAR(static_cast<double>(run.correction_count), 36, 2);
    const std::vector<FrameRecord>& frames = run.log.get_frames();
    for (const HandoverRecord& attempt : run.first_player_attempts) {
      EXPECT_LT(get_longest_gap(frames, attempt.start_us, attempt.end_us + 1'000'000), tick_period + 1ms);
    }
    const auto [least, most] =
        std::ranges::minmax(frames | std::views::transform([](const FrameRecord& frame) {
                              return frame.display_us * 1us - get_tick_duration(static_cast<std::int64_t>(frame.tick));
                            }));
    EXPECT_LT(most - least, 3 * tick_period);
    EXPECT_LT(std::ranges::count_if(frames, [](const FrameRecord& frame) { return frame.state_tick < frame.tick; }),
              frames.size() / 200);
  }
}

TEST(Display, early_frame_requests_keep_the_guards) {
  for (const Duration latch_time : {10ms, 15ms, 20ms}) {
    SCOPED_TRACE(latch_time / 1ms);
    const auto configure_player = [&](std::size_t /*index*/, PlayerOptions& options) {
      options.latch_time = latch_time;
      options.has_pose_tracker = true;
    };
    const Evaluation evaluation =
        run_scenario(create_riders(vsync_phase_count), get_tiny_game(), {.configure_player = configure_player});
    expect_handovers_without_freeze(evaluation, vsync_phase_count);
    expect_guards_passed(evaluation);
  }
}

TEST(Clocks, drift_of_every_node_freezes_no_handover) {
  expect_handovers_without_freeze(run_scenario(create_riders(10, 4), get_tiny_game(), {.clock_drift_ppm_max = 500}),
                                  40);
}

/// Returns a player's longest frame gap while the leader's clocks lose lost_time in every 12 ms, for 12 s.
Duration measure_gap_under_leader_slew(Duration lost_time) {
  Scenario scenario = create_street(1, 25);
  add_player(scenario, 0, 0);
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(3s);
  SimulatedLogicNode& leader = *cluster.find_leader();
  while (cluster.get_time() < 15s) {
    // The pause keeps the leader's readings monotonic.
    const TimePoint pause_time = leader.read_clock();
    leader.pause();
    cluster.advance_time(lost_time);
    leader.rewind_monotonic_clock(pause_time);
    leader.step_wall_clock(-lost_time);
    leader.resume();
    cluster.advance_time(12ms - lost_time);
  }
  cluster.advance_time(8s);
  EXPECT_EQ(cluster.find_leader(), &leader);
  EXPECT_TRUE(run_until_frame(cluster, 100ms));
  return get_longest_gap(log.get_frames(), 3s / 1us);
}

TEST(Clocks, known_issue_a_leader_that_slews_backward_at_83333_ppm_freezes_no_player) {
  EXPECT_LT(measure_gap_under_leader_slew(120us), 100ms) << "10,000 ppm";
  const Duration gap = measure_gap_under_leader_slew(1ms);
  RecordProperty("gap_ms", std::to_string(gap / 1ms));
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap, 100ms));
}

TEST(Clocks, wall_clock_steps_during_an_overlap_change_nothing) {
  const auto run_with_steps = [](Duration edge_step, Duration logic_step) {
    FrameLog log;
    SimulatedCluster cluster(create_riders(1), get_tiny_game(), {.history = &log});
    EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
    for (const int factor : {1, -2}) {
      std::ranges::for_each(cluster.get_sites(), [&](const auto& site) { site->step_wall_clock(factor * edge_step); });
      std::ranges::for_each(cluster.get_logic_nodes(),
                            [&](const auto& node) { node->step_wall_clock(factor * logic_step); });
      cluster.advance_time(100ms);
    }
    cluster.run_to_end();
    expect_handovers_without_freeze(cluster.evaluate_run(), 1);
    std::vector<std::tuple<std::int64_t, std::int64_t, Tick, Tick, StreamEpoch>> frames;
    std::ranges::transform(log.get_frames(), std::back_inserter(frames), [](const FrameRecord& frame) {
      return std::tuple(frame.display_us, frame.pose_us, frame.tick, frame.state_tick, frame.stream_epoch);
    });
    return std::pair(cluster.get_context().trace.get_hash(), frames);
  };
  const auto [expected_trace_hash, expected_frames] = run_with_steps(0s, 0s);
  EXPECT_EQ(run_with_steps(60s, 0s).first, expected_trace_hash);
  // Voters compare their monotonic clocks after a step, and the trace hash covers those messages.
  EXPECT_EQ(run_with_steps(60s, 60s).second, expected_frames);
}

TEST(Counters, handover_crosses_every_power_of_two_with_reordering) {
  Scenario scenario = create_riders(1);
  scenario.link.jitter_ms = 2;
  FrameLog reference;
  run_scenario(scenario, get_tiny_game(), {.history = &reference});
  const Tick switch_tick = std::ranges::find(reference.get_frames(), 2, &FrameRecord::stream_epoch)->tick;

  for (const unsigned bit_count : {16U, 31U, 32U}) {
    SCOPED_TRACE(bit_count);
    const std::uint64_t boundary = std::uint64_t{1} << bit_count;
    const auto configure_player = [&](std::size_t /*index*/, PlayerOptions& options) {
      options.first_packet_number = boundary - 10;
    };
    FrameLog log;
    // The boundary lies among the compared pairs, 3 ticks before the switch.
    const Evaluation evaluation = run_scenario(
        scenario, get_tiny_game(),
        {.first_tick = boundary + 4 - switch_tick.get_value(), .configure_player = configure_player, .history = &log});
    expect_handovers_without_freeze(evaluation, 1);
    const Tick tick = std::ranges::find(log.get_frames(), 2, &FrameRecord::stream_epoch)->tick;
    EXPECT_GT(tick, boundary);
    EXPECT_LT(tick, boundary + 6);
  }
}

}  // namespace
}  // namespace twinrender
