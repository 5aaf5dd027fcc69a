// Poses under added playout delay, in the simulator.
#include "radios/radio_fixture.h"
#include "simulator/forwarding_game.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The pose age of three ticks, and of a frame with the whole latency budget.
constexpr double fresh_pose_age_ms = 53;
constexpr double stale_pose_age_ms = 130;

/// Returns a ride whose handovers get the whole latency budget, since its path is long.
Scenario create_long_path_ride(std::size_t player_count, std::string codec_name = "") {
  Scenario scenario = create_riders(player_count);
  scenario.link = {.base_delay_ms = 7};
  scenario.codec_name = std::move(codec_name);
  scenario.client.should_verify_frames = true;
  return scenario;
}

/// Returns players who stand at one site, and who learn within 3 s that their radios stall.
Scenario create_stalling_players(std::size_t player_count) {
  Scenario scenario = create_street(1, 12);
  scenario.warmup_s = 6;
  scenario.link.stall_ms = 70;
  add_players(scenario, player_count, 0, 0);
  return scenario;
}

/// The creatures with another profile, and with a hook that follows each rendering.
class ModifiedCreatures final : public ForwardingGame {
 public:
  ModifiedCreatures() : ForwardingGame(get_creatures_game()) {}

  [[nodiscard]] const GameProfile& get_profile() const override { return profile; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<HookedRenderer>(*this, settings);
  }

  GameProfile profile = get_creatures_game().get_profile();
  std::function<void(const std::string& site_id, const Scene&, MutableByteView frame)> frame_hook = [](auto&&...) {};
  mutable std::size_t second_rendering_count = 0;

 private:
  class HookedRenderer final : public Renderer {
   public:
    HookedRenderer(const ModifiedCreatures& game, const RendererSettings& settings)
        : game_(game), site_id_(settings.site_id), renderer_(game.get_game().create_renderer(settings)) {}

    void advance(const Scene& scene) override { renderer_->advance(scene); }
    void render(const Scene& scene, MutableByteView frame) override {
      if (scene.is_second_rendering) {
        ++game_.second_rendering_count;
        EXPECT_EQ(state_ticks_.at(scene.tick), scene.state_tick);
      } else {
        state_ticks_[scene.tick] = scene.state_tick;
      }
      renderer_->render(scene, frame);
      game_.frame_hook(site_id_, scene, frame);
    }

   private:
    const ModifiedCreatures& game_;
    std::string site_id_;
    std::unique_ptr<Renderer> renderer_;
    std::map<api::Tick, api::Tick> state_ticks_;
  };
};

class SecondRenderingCodec : public testing::TestWithParam<std::string> {};

TEST_P(SecondRenderingCodec, keeps_poses_fresh_through_a_handover_with_the_whole_budget) {
  Scenario scenario = create_long_path_ride(GetParam() == "h264" ? 3 : 10, GetParam());
  scenario.frame_scale = GetParam() == "h264" ? 2 : 1;
  scenario.bitrate_kbit_per_s = 1000;
  const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
  expect_handovers_without_freeze(evaluation, scenario.players.size());
  EXPECT_LE(evaluation.get_figure("pose_age_p99_ms").value(), fresh_pose_age_ms);
  EXPECT_LE(evaluation.get_figure("handover_pose_age_p99_ms").value(), fresh_pose_age_ms);
  EXPECT_LE(evaluation.get_figure("flicker_p99").value(), 1);
}

INSTANTIATE_TEST_SUITE_P(Codecs, SecondRenderingCodec, testing::Values("inter", "tile", "h264"));

TEST(SecondRendering, works_with_pooled_renderers) {
  ModifiedCreatures game;
  game.profile.has_inline_renderers = false;
  const Evaluation evaluation = run_scenario(create_long_path_ride(4), game);
  expect_handovers_without_freeze(evaluation, 4);
  EXPECT_LE(evaluation.get_figure("handover_pose_age_p99_ms").value(), fresh_pose_age_ms);
}

TEST(SecondRendering, never_reaches_a_game_that_has_not_declared_it) {
  ModifiedCreatures game;
  game.profile.has_second_rendering = false;
  const Evaluation evaluation = run_scenario(create_long_path_ride(4), game);
  expect_handovers_without_freeze(evaluation, 4);
  EXPECT_EQ(game.second_rendering_count, 0);
  EXPECT_GE(evaluation.get_figure("handover_pose_age_p99_ms").value(), stale_pose_age_ms);
}

TEST(SecondRendering, is_not_requested_on_the_reference_link) {
  const ModifiedCreatures game;
  expect_handovers_without_freeze(run_scenario(create_riders(10), game), 10);
  EXPECT_EQ(game.second_rendering_count, 0);
}

TEST(SecondRendering, stops_while_the_edge_keeps_being_late_and_resumes_afterwards) {
  Scenario scenario = create_stalling_players(4);
  scenario.duration_s = 36;
  for (ScenarioPlayer& player : scenario.players) {
    player.waypoints.back().time_s = scenario.duration_s;
  }
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 6, 16, 0.9, 0.03}};
  const ModifiedCreatures game;
  SimulatedCluster cluster(scenario, game);
  const auto count_second_renderings = [&](Duration start_time, Duration end_time) {
    cluster.advance_time(start_time - cluster.get_time());
    game.second_rendering_count = 0;
    cluster.advance_time(end_time - start_time);
    return game.second_rendering_count;
  };
  EXPECT_GT(count_second_renderings(5s, 6s), 0);
  EXPECT_EQ(count_second_renderings(9s, 16s), 0);
  EXPECT_GT(count_second_renderings(34s, 35s), 0);
}

/// Eight players have second renderings, and delays of delay_s recur every period_s from 6 s on.
class RecurringDelay : public testing::Test {
 protected:
  static constexpr std::size_t player_count = 8;
  static constexpr double start_s = 6;

  void add_downlink_stalls(std::vector<std::size_t> player_indexes, double first_s, double delay_s, double period_s) {
    for (int index = 0; first_s + index * period_s < scenario.duration_s; ++index) {
      scenario.link_events.push_back({.start_s = first_s + index * period_s,
                                      .end_s = first_s + index * period_s + delay_s,
                                      .player_indexes = player_indexes,
                                      .direction = LinkDirection::downlink,
                                      .is_stall = true});
    }
  }

  /// Returns the second renderings per tick and player of the last 3 s.
  double measure_second_rendering_ratio() {
    const ModifiedCreatures game;
    SimulatedCluster cluster(scenario, game);
    cluster.advance_time(from_seconds(scenario.duration_s) - 3s);
    game.second_rendering_count = 0;
    cluster.advance_time(3s);
    return static_cast<double>(game.second_rendering_count) / (3 * ticks_per_second * player_count);
  }

  Scenario scenario = create_stalling_players(player_count);
};

TEST_F(RecurringDelay, of_the_edge_for_under_1_percent_of_the_time_pauses_no_second_renderings) {
  scenario.node_stalls = {{FaultTarget::edge_site, 0, start_s, scenario.duration_s, 2.2, 0.02}};
  EXPECT_GT(measure_second_rendering_ratio(), 0.85);
}

TEST_F(RecurringDelay, known_issue_of_an_idle_host_pauses_no_second_renderings) {
  scenario.node_stalls = {{FaultTarget::edge_site, 0, start_s, scenario.duration_s, 0.5, 0.03}};
  const double ratio = measure_second_rendering_ratio();
  EXPECT_KNOWN_FAILURE(EXPECT_GT(ratio, 0.7));
}

TEST_F(RecurringDelay, of_separate_radios_pauses_no_second_renderings) {
  for (std::size_t index = 0; index < player_count; ++index) {
    add_downlink_stalls({index}, start_s + 0.25 * static_cast<double>(index), 0.2, 2);
  }
  EXPECT_GT(measure_second_rendering_ratio(), 0.7);
}

TEST_F(RecurringDelay, of_a_shared_path_pauses_second_renderings) {
  add_downlink_stalls({0, 1, 2, 3, 4, 5, 6, 7}, start_s, 0.2, 2);
  EXPECT_EQ(measure_second_rendering_ratio(), 0);
}

TEST_F(RecurringDelay, of_a_shared_uplink_pauses_second_renderings) {
  add_downlink_stalls({0, 1, 2, 3, 4, 5, 6, 7}, start_s, 0.04, 0.5);
  for (LinkEvent& event : scenario.link_events) {
    event.direction = LinkDirection::uplink;
  }
  EXPECT_EQ(measure_second_rendering_ratio(), 0);
}

TEST(SecondRendering, stops_within_150_ms_on_a_host_that_loses_time_in_short_slices) {
  Scenario scenario = create_stalling_players(8);
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 6, 12, 0.021, 0.009}};
  const ModifiedCreatures game;
  SimulatedCluster cluster(scenario, game,
                           {.configure_edge = [](std::size_t, EdgeSettings& edge) { edge.worker_count = 1; }});
  cluster.advance_time(6150ms - cluster.get_time());
  const std::size_t count = game.second_rendering_count;
  EXPECT_GT(count, 0);
  cluster.advance_time(5s);
  EXPECT_EQ(game.second_rendering_count, count);
}

TEST(SecondRendering, leaves_half_of_a_shared_host_idle) {
  const ModifiedCreatures game;
  SimulatedCluster cluster(create_stalling_players(8), game);
  const auto count_second_renderings = [&](double utilization) {
    cluster.get_site("s1").get_host().set_utilization(utilization);
    cluster.advance_time(1s);
    game.second_rendering_count = 0;
    cluster.advance_time(1s);
    return game.second_rendering_count;
  };
  cluster.advance_time(5s - cluster.get_time());
  EXPECT_GT(count_second_renderings(0.3), 0.85 * 8 * ticks_per_second);
  EXPECT_EQ(count_second_renderings(0.7), 0);
  EXPECT_GT(count_second_renderings(0.3), 0.85 * 8 * ticks_per_second);
}

TEST(SecondRendering, of_a_defective_twin_fails_the_gate) {
  ModifiedCreatures game;
  game.frame_hook = [](const std::string& site_id, const Scene& scene, MutableByteView frame) {
    if (site_id == "s2" && scene.is_second_rendering) {
      std::ranges::fill(frame.first(2048), 0);
    }
  };
  Scenario scenario = create_long_path_ride(2);
  scenario.link.loss_percent = 0;
  const Evaluation evaluation = run_scenario(scenario, game);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 0);
  EXPECT_GE(evaluation.get_figure("handover_cancelled_count"), 2);
}

TEST(SecondRendering, keeps_the_order_and_exact_frames_under_heavy_loss) {
  Scenario scenario = create_long_path_ride(8);
  scenario.link = {
      .base_delay_ms = 12, .jitter_ms = 3, .loss_percent = 8, .loss_burst_packets = 4, .duplicate_percent = 5};
  const ModifiedCreatures game;
  const Evaluation evaluation = run_scenario(scenario, game);
  expect_order_and_inputs_intact(evaluation);
  EXPECT_EQ(evaluation.violations.get_entry(Promise::frames).count, 0);
  EXPECT_EQ(evaluation.get_figure("frames_verified"), evaluation.get_figure("frames_displayed"));
  EXPECT_GT(game.second_rendering_count, evaluation.get_figure("frames_displayed").value() / 2);
  EXPECT_LE(evaluation.get_figure("pose_age_p50_ms").value(), 70);
}

TEST(SecondRendering, yields_to_first_renderings_and_admissions_on_a_full_edge) {
  const auto run_players = [](std::size_t player_count, bool has_second_rendering) {
    ModifiedCreatures game;
    game.profile.has_second_rendering = has_second_rendering;
    // One worker has room for about 13 sessions.
    game.profile.expected_frame_cost_us = 1000;
    Scenario scenario = create_stalling_players(player_count);
    scenario.duration_s = 16;
    for (ScenarioPlayer& player : scenario.players) {
      player.waypoints.back().time_s = scenario.duration_s;
    }
    // The last two join once the others use second renderings.
    for (ScenarioPlayer& player : std::span(scenario.players).last(2)) {
      player.waypoints.front().time_s = player.taps.front().start_s = 5;
    }
    scenario.warmup_s = 10;
    return run_scenario(scenario, game,
                        {.configure_edge = [](std::size_t, EdgeSettings& edge) { edge.worker_count = 1; }});
  };
  EXPECT_LE(run_players(4, true).get_figure("pose_age_p50_ms").value(), fresh_pose_age_ms);
  const Evaluation expected = run_players(11, false);
  const Evaluation evaluation = run_players(11, true);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("join_refusal_count"), expected.get_figure("join_refusal_count"));
  EXPECT_LE(evaluation.get_figure("missed_refresh_count"), expected.get_figure("missed_refresh_count"));
}

TEST(SlowFrames, make_no_path_long) {
  ModifiedCreatures game;
  game.profile.expected_frame_cost_us = 5000;
  const Evaluation evaluation = run_scenario(
      create_riders(8), game, {.configure_edge = [](std::size_t, EdgeSettings& edge) { edge.worker_count = 8; }});
  expect_handovers_without_freeze(evaluation, 8);
  EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms").value(), 120);
  EXPECT_LE(evaluation.get_figure("pose_age_p99_ms").value(), 50);
  EXPECT_LE(evaluation.get_figure("predicted_frames_percent").value(), 0.5);
}

TEST(SecondRendering, is_not_requested_on_a_downlink_without_room) {
  Scenario scenario = create_stalling_players(4);
  scenario.link.bandwidth_kbit_per_s = 700;
  const ModifiedCreatures game;
  const Evaluation evaluation = run_scenario(scenario, game);
  EXPECT_GT(evaluation.get_figure("pose_age_p50_ms").value(), fresh_pose_age_ms);
  EXPECT_LT(game.second_rendering_count, evaluation.get_figure("frames_displayed").value() / 10);
}

TEST(Reprojection, follows_the_head_between_frames_and_through_a_freeze) {
  for (const int rate_hz : {60, 72, 90}) {
    SCOPED_TRACE(rate_hz);
    Scenario scenario = create_street(1, 4);
    add_player(scenario, 0, 0);
    scenario.reprojection = ViewProjection::equirectangular;
    scenario.link_events = {{.start_s = 2, .end_s = 2.3, .is_stall = true}};
    const Duration refresh_interval = Duration(1s) / rate_hz;
    SimulatedCluster cluster(scenario, get_creatures_game(),
                             {.configure_player = [&](std::size_t, PlayerOptions& options) {
                               options.refresh_interval = refresh_interval;
                             }});
    ASSERT_TRUE(run_until_frame(cluster, 2s));
    SimulatedDevice& device = cluster.get_player("p1");
    std::optional<Reprojection> previous;
    int turn_count = 0;
    while (cluster.get_time() < 3900ms) {
      cluster.advance_time(refresh_interval);
      const Reprojection current =
          device.get_client().get_reprojection(device.read_clock(), device.read_clock()).value();
      if (previous && current.pose.yaw != previous->pose.yaw) {
        ++turn_count;
        EXPECT_LT(std::abs(static_cast<std::int16_t>(current.pose.yaw - previous->pose.yaw)), 16384 * 2 / rate_hz);
      }
      previous = current;
    }
    cluster.run_to_end();
    const Evaluation evaluation = cluster.evaluate_run();
    EXPECT_GT(turn_count, evaluation.get_figure("frames_displayed").value() * rate_hz / 60 / 2);
    EXPECT_GE(evaluation.get_figure("missed_refresh_count").value(), 10);
    EXPECT_LE(evaluation.get_figure("displayed_view_error_p99_deg").value(), 0.1);
  }
}

}  // namespace
}  // namespace twinrender
