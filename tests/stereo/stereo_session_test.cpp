// Stereo and mono sessions on one simulated cluster.
#include "edge/admission/admission_policy.h"
#include "loadgen/headset.h"
#include "radios/radio_fixture.h"
#include "simulator/forwarding_game.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The creatures with a profile that a test may change, and with a hook that follows each rendering.
class HookedCreatures final : public ForwardingGame {
 public:
  HookedCreatures() : ForwardingGame(get_creatures_game()) {}

  [[nodiscard]] const GameProfile& get_profile() const override { return profile; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    return std::make_unique<HookedRenderer>(*this, settings);
  }

  GameProfile profile = get_creatures_game().get_profile();
  std::function<void(const std::string& site_id, const Scene&, MutableByteView frame)> frame_hook = [](auto&&...) {};
  /// Counts the renderers that have served both kinds of session.
  mutable std::size_t kind_change_count = 0;

 private:
  class HookedRenderer final : public Renderer {
   public:
    HookedRenderer(const HookedCreatures& game, RendererSettings settings)
        : game_(game), settings_(std::move(settings)), renderer_(game.get_game().create_renderer(settings_)) {}

    void advance(const Scene& scene) override {
      check_kind(scene);
      renderer_->advance(scene);
    }
    void render(const Scene& scene, MutableByteView frame) override {
      check_kind(scene);
      ASSERT_EQ(frame.size(), scene.get_frame_format(game_.profile.frame_format).get_frame_size());
      renderer_->render(scene, frame);
      game_.frame_hook(settings_.site_id, scene, frame);
    }
    bool reset_for_reuse() override {
      renderer_ = game_.get_game().create_renderer(settings_);
      was_stereo_ = std::exchange(is_stereo_, std::nullopt);
      return true;
    }

   private:
    void check_kind(const Scene& scene) {
      if (!is_stereo_) {
        is_stereo_ = scene.eyes.has_value();
        game_.kind_change_count += was_stereo_ && was_stereo_ != is_stereo_ ? 1 : 0;
      }
      EXPECT_EQ(is_stereo_, scene.eyes.has_value());
    }

    const HookedCreatures& game_;
    RendererSettings settings_;
    std::unique_ptr<Renderer> renderer_;
    std::optional<bool> is_stereo_;
    std::optional<bool> was_stereo_;
  };
};

/// The players p1, p3, ... are stereo, and the others mono.
Scenario create_mixed_riders(std::size_t player_count, const std::string& codec_name = "inter") {
  Scenario scenario = create_riders(player_count);
  scenario.stereo_percent = 50;
  scenario.codec_name = codec_name;
  scenario.client.should_verify_frames = true;
  scenario.reprojection = ViewProjection::equirectangular;
  return scenario;
}

class HeadsetRate : public testing::TestWithParam<std::tuple<double, std::string>> {};

TEST_P(HeadsetRate, hands_over_beside_mono_players_and_displays_every_tick_on_time) {
  const auto& [rate_hz, codec_name] = GetParam();
  const Duration interval = std::chrono::round<Duration>(1s / rate_hz);
  const Scenario scenario = create_mixed_riders(4, codec_name);
  FrameLog log;
  SimulatedCluster cluster(scenario, get_creatures_game(),
                           {.clock_drift_ppm_max = 0,
                            .state_check_interval = ticks_per_second,
                            .configure_player =
                                [&](std::size_t index, PlayerOptions& options) {
                                  options.refresh_interval = scenario.is_stereo_player(index) ? interval : tick_period;
                                },
                            .history = &log});
  cluster.run_to_end();
  expect_order_and_inputs_intact(cluster.evaluate_run());
  for (std::size_t index = 0; index < scenario.players.size(); ++index) {
    SCOPED_TRACE(scenario.players[index].id);
    const std::vector<HandoverRecord>& attempts = cluster.get_attempts(scenario.players[index].id);
    ASSERT_EQ(attempts.size(), 1);
    EXPECT_EQ(attempts[0].outcome, AttemptOutcome::completed);
    EXPECT_GE(attempts[0].matched_frames, 6);
    EXPECT_LE(attempts[0].flicker.value(), 1);

    const std::vector<FrameRecord>& frames = log.get_frames(index);
    const auto first = std::ranges::lower_bound(frames, 1'000'000, {}, &FrameRecord::display_us);
    EXPECT_EQ(frames.back().tick - first->tick, frames.end() - first - 1) << "a tick was skipped";
    // Each tick appears at the first refresh after its time, so the delays differ by less than one refresh.
    const auto [least, most] = std::ranges::minmax(
        std::ranges::subrange(first, frames.end()) | std::views::transform([](const FrameRecord& frame) {
          return frame.display_us * 1us - get_tick_duration(static_cast<std::int64_t>(frame.tick));
        }));
    EXPECT_LT(most - least, scenario.is_stereo_player(index) ? interval : 1ms);
    EXPECT_EQ(std::ranges::count(frames, true, &FrameRecord::is_verified), codec_name == "h264" ? 0 : frames.size());
    EXPECT_EQ(std::ranges::count(frames, true, &FrameRecord::is_corrupt), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(HertzAndCodec, HeadsetRate,
                         testing::Combine(testing::Values(72, 90), testing::Values("inter", "h264")));

class StereoCodec : public testing::TestWithParam<std::string> {};

TEST_P(StereoCodec, second_renderings_keep_poses_fresh_through_a_handover) {
  Scenario scenario = create_mixed_riders(2, GetParam());
  scenario.link.stall_ms = 70;
  scenario.warmup_s = 3;
  HookedCreatures game;
  std::size_t second_count = 0;
  game.frame_hook = [&](const std::string&, const Scene& scene, MutableByteView) {
    second_count += scene.eyes && scene.is_second_rendering ? 1 : 0;
  };
  const Evaluation evaluation = run_scenario(scenario, game);
  expect_handovers_without_freeze(evaluation, 2);
  EXPECT_GT(second_count, 5 * ticks_per_second);
  EXPECT_LT(evaluation.get_figure("pose_age_p50_ms").value(), 50);
}

TEST_P(StereoCodec, a_defect_in_one_eye_cancels_only_the_stereo_handover) {
  for (const std::size_t eye_index : {0, 1}) {
    HookedCreatures game;
    const FrameViews views{get_stereo_format(game.profile.frame_format), eye_count};
    // The sites' own gamma errors make up for about 1 level.
    game.frame_hook = [&](const std::string& site_id, const Scene& scene, MutableByteView frame) {
      for (std::uint8_t& luma : scene.eyes&& site_id == "s2" ? views.get_luma(frame, eye_index) : frame.first(0)) {
        luma = std::max(luma - 3, 0);
      }
    };
    SimulatedCluster cluster(create_mixed_riders(2, GetParam()), game, {.state_check_interval = ticks_per_second});
    cluster.run_to_end();
    EXPECT_EQ(cluster.evaluate_run().get_figure("freeze_max_ms"), 0);
    EXPECT_EQ(cluster.get_attempts("p2").at(0).outcome, AttemptOutcome::completed);
    EXPECT_EQ(cluster.get_player_counters().completed_handover_count, 1);
    const HandoverRecord attempt = cluster.get_attempts("p1").at(0);
    EXPECT_EQ(attempt.gate_limit, "mean_luma_difference_max");
    EXPECT_EQ(attempt.gate_region, eye_index == 0 ? "128x72+0+0" : "128x72+0+72");
  }
}

INSTANTIATE_TEST_SUITE_P(Codecs, StereoCodec, testing::Values("inter", "tile", "lz4", "h264"));

TEST(StereoSession, a_pooled_renderer_serves_both_kinds_in_turn) {
  HookedCreatures game;
  game.profile.has_inline_renderers = false;
  Scenario scenario = create_street(1, 8);
  scenario.stereo_percent = 50;
  scenario.client.should_verify_frames = true;
  scenario.sites[0].max_sessions = 3;
  for (const double start_s : {0, 2, 4, 6}) {
    add_player(scenario, 0, 0).waypoints = {{start_s, {}}, {start_s + 1.5, {}}};
  }
  FrameLog log;
  EXPECT_TRUE(have_promises_held(run_scenario(scenario, game, {.history = &log})));
  EXPECT_GT(game.kind_change_count, 0);
  for (std::size_t index = 0; index < scenario.players.size(); ++index) {
    EXPECT_GT(log.get_frames(index).size(), ticks_per_second) << "player_index=" << index;
  }
}

TEST(StereoSession, recovers_in_stereo_when_its_edge_dies) {
  Scenario scenario = create_street(2, 6);
  scenario.stereo_percent = 100;
  scenario.client.should_verify_frames = true;
  add_player(scenario, 0, 0);
  scenario.faults.push_back({.at_s = 3, .action = FaultAction::kill, .target = FaultTarget::edge_site});
  FrameLog log;
  EXPECT_TRUE(have_promises_held(run_scenario(scenario, get_creatures_game(), {.history = &log})));
  EXPECT_GT(log.get_frames().back().display_us, 5'900'000);
  EXPECT_LT(get_longest_gap(log.get_frames(), 1'000'000), 500ms);
}

TEST(StereoSession, recovers_at_an_edge_that_is_full_of_silent_mono_instances) {
  for (const std::size_t resident_count : {4, 3}) {
    Scenario scenario = create_street(2, 10);
    scenario.stereo_percent = 1;
    ASSERT_TRUE(scenario.is_stereo_player(0));
    scenario.sites[0].max_sessions = 2;
    scenario.sites[1].max_sessions = 4;
    add_player(scenario, 0, 0);
    for (std::size_t index = 0; index < resident_count; ++index) {
      add_player(scenario, street_site_spacing_m, street_site_spacing_m).waypoints.front().time_s = 0.5;
    }
    SimulatedCluster cluster(scenario, get_creatures_game(), {});
    cluster.advance_time(3s);
    cluster.set_datagram_filter([](const RadioDatagram& datagram) { return datagram.player_index == 0; });
    cluster.advance_time(1200ms);
    ASSERT_EQ(cluster.get_site("s2").get_statistics().instance_count, resident_count);
    cluster.get_site("s1").crash();
    cluster.advance_time(1500ms);
    const EdgeStatistics statistics = cluster.get_site("s2").get_statistics();
    EXPECT_EQ(statistics.stereo_instance_count, 1) << "resident_count=" << resident_count;
    EXPECT_EQ(statistics.instance_count, 3) << "resident_count=" << resident_count;
  }
}

/// Returns the statistics of one edge, after player_count players have asked it.
EdgeStatistics fill_edge(std::size_t player_count, double stereo_percent, std::uint32_t max_sessions) {
  Scenario scenario = create_street(1, 4);
  scenario.stereo_percent = stereo_percent;
  scenario.sites[0].max_sessions = max_sessions;
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_creatures_game(), {.state_check_interval = ticks_per_second});
  cluster.advance_time(3s);
  return cluster.get_sites()[0]->get_statistics();
}

TEST(StereoAdmission, counts_a_stereo_session_as_two) {
  EXPECT_EQ(fill_edge(12, 0, 9).instance_count, 9);
  const EdgeStatistics statistics = fill_edge(12, 100, 9);
  EXPECT_EQ(statistics.instance_count, 4);
  EXPECT_EQ(statistics.stereo_instance_count, 4);
  const EdgeStatistics mixed = fill_edge(12, 50, 9);
  EXPECT_EQ(mixed.instance_count + mixed.stereo_instance_count, 9);
}

TEST(StereoAdmission, an_empty_edge_admits_one_stereo_session_at_any_measured_capacity) {
  HookedCreatures game;
  // One worker carries 1.2 views at this cost.
  game.profile.expected_frame_cost_us = 11'000;
  Scenario scenario = create_street(1, 2);
  scenario.stereo_percent = 100;
  scenario.sites[0].worker_count = 1;
  add_player(scenario, 0, 0);
  for (const std::uint32_t max_sessions : {1, 10}) {
    scenario.sites[0].max_sessions = max_sessions;
    SimulatedCluster cluster(scenario, game, {});
    ASSERT_EQ(cluster.get_sites()[0]->get_statistics().capacity, 1);
    EXPECT_EQ(run_until_frame(cluster, 1500ms), max_sessions > 1);
  }
}

TEST(StereoHeadroom, of_a_small_edge_that_has_served_a_stereo_session_holds_a_stereo_recovery) {
  for (std::uint32_t capacity = 2 * eye_count; capacity < 40; ++capacity) {
    ReservationPool pool(1);
    AdmissionPolicy policy(pool, {.instance_count_max = capacity, .peak_cost_instance_count_max = capacity}, eye_count);
    ASSERT_TRUE(policy.try_reserve({}, AttemptKind::join, 0, false, eye_count));
    std::vector<Reservation> reservations;
    while (std::optional<Reservation> reservation = policy.try_reserve({}, AttemptKind::join, 0)) {
      reservations.push_back(std::move(*reservation));
    }
    EXPECT_EQ(reservations.size(), capacity - eye_count);
    EXPECT_TRUE(policy.try_reserve({}, AttemptKind::recovery, 0, false, eye_count)) << "capacity=" << capacity;
  }
}

TEST(StereoKnownIssue, a_small_full_edge_has_room_for_a_stereo_recovery) {
  ReservationPool pool(1);
  AdmissionPolicy policy(pool, {.instance_count_max = 20, .peak_cost_instance_count_max = 20}, eye_count);
  std::vector<Reservation> reservations;
  while (std::optional<Reservation> reservation = policy.try_reserve({}, AttemptKind::join, 0)) {
    reservations.push_back(std::move(*reservation));
  }
  ASSERT_TRUE(policy.try_reserve({}, AttemptKind::recovery, 0));
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(policy.try_reserve({}, AttemptKind::recovery, 0, false, eye_count)));
}

/// Returns when each reason first came in a JoinRefused or FramesStopped event of a stereo player.
std::map<std::string_view, Duration> record_refusals(const Game& game, const Eyes& eyes) {
  Scenario scenario = create_street(2, 3);
  add_player(scenario, 0, 0);
  std::map<std::string_view, Duration> times;
  std::optional<SimulatedCluster> cluster;
  const auto configure_player = [&](std::size_t, PlayerOptions& options) {
    options.configure_client = [&](ClientSettings& settings) {
      settings.frame_format = get_stereo_format(settings.frame_format);
      settings.eyes = eyes;
    };
    options.event_observer = [&](const ClientEvent& event) {
      if (const auto* refusal = std::get_if<JoinRefused>(&event)) {
        times.emplace(get_name(refusal->reason), cluster->get_time());
      } else if (const auto* stop = std::get_if<FramesStopped>(&event)) {
        times.emplace(get_name(stop->reason), cluster->get_time());
      }
    };
  };
  cluster.emplace(scenario, game, ClusterOptions{.configure_player = configure_player});
  cluster->advance_time(2500ms);
  EXPECT_EQ(cluster->get_sites()[0]->get_statistics().admitted_count, 0);
  return times;
}

TEST(StereoAdmission, a_game_without_stereo_refuses_at_once) {
  EXPECT_THAT(record_refusals(get_tiny_game(), headset_eyes),
              testing::ElementsAre(testing::Pair("stereo_unsupported", testing::Lt(200ms))));
}

TEST(StereoAdmission, an_edge_refuses_invalid_eyes) {
  EXPECT_TRUE(record_refusals(get_creatures_game(), {headset_eyes.right, headset_eyes.left}).contains("incompatible"));
}

TEST(StereoScenario, needs_a_game_with_stereo) {
  EXPECT_THAT([] { run_scenario(create_mixed_riders(1, "")); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("stereo_percent is 50")));
}

TEST(StereoScenario, a_game_with_its_own_codec_needs_a_stereo_one) {
  HookedCreatures game;
  game.profile.default_codec_name = "custom";
  EXPECT_THAT([&] { run_scenario(create_riders(1), game); },
              testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("create_stereo_codec")));
}

}  // namespace
}  // namespace twinrender
