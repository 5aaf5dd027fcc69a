// What game.h promises a renderer, and what it permits one.
#include <gmock/gmock.h>

#include <set>

#include "simulator/forwarding_game.h"
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

/// Records each call that game.h rules out.
class CheckingRenderer final : public Renderer {
 public:
  CheckingRenderer(std::unique_ptr<Renderer> renderer, std::function<bool()> is_loaded,
                   std::set<std::string>& violations)
      : renderer_(std::move(renderer)), is_loaded_(std::move(is_loaded)), violations_(violations) {}

  [[nodiscard]] bool is_ready() const override { return is_loaded_(); }
  void prefetch() const override { check_rule(is_ready(), "prefetch_before_ready"); }
  void advance(const Scene& scene) override {
    check_scene(scene);
    renderer_->advance(scene);
  }
  void render(const Scene& scene, MutableByteView frame) override {
    check_scene(scene);
    renderer_->render(scene, frame);
  }

 private:
  void check_rule(bool has_held, const char* name) const {
    if (!has_held) {
      violations_.insert(name);
    }
  }

  void check_scene(const Scene& scene) {
    check_rule(is_ready(), "scene_before_ready");
    check_rule(std::exchange(tick_, scene.tick) < scene.tick, "tick_decreased");
    check_rule(std::exchange(state_tick_, scene.state_tick) <= scene.state_tick, "state_tick_decreased");
    check_rule(scene.state_tick <= scene.tick, "state_tick_after_tick");
    check_rule(scene.avatar->position_tick <= scene.state_tick, "avatar_after_state_tick");
    for (const Entity* entity : scene.entities) {
      check_rule(entity->position_tick <= scene.state_tick, "entity_after_state_tick");
    }
  }

  std::unique_ptr<Renderer> renderer_;
  std::function<bool()> is_loaded_;
  std::set<std::string>& violations_;
  api::Tick tick_ = 0;
  api::Tick state_tick_ = 0;
};

/// The tiny game, in which each input sets the avatar's position_tick.
class RendererContract : public testing::Test, private ForwardingGame, private GameLogic {
 protected:
  RendererContract() : ForwardingGame(get_tiny_game()) {}

  /// An edge whose renderers take time to load has an empty pool, so each instance waits for its own load. It has
  /// measured only loads that take no time, so its estimate is as wrong as it can be.
  void start_cluster(Scenario scenario) {
    profile.has_inline_renderers = profile.has_inline_renderers && load_time == Duration{} && unready_site_ids.empty();
    const double start_s = profile.has_inline_renderers ? 0 : 0.6;
    for (ScenarioPlayer& player : scenario.players) {
      player.waypoints.front().time_s = player.taps.front().start_s = start_s;
    }
    // A visitor takes the renderer with which each edge has measured its loads.
    for (std::size_t index = 0; index < scenario.sites.size() && start_s > 0; ++index) {
      const double east_m = street_site_spacing_m * static_cast<double>(index);
      ScenarioPlayer& visitor = add_player(scenario, east_m, east_m);
      visitor.waypoints.back().time_s = start_s / 2;
      visitor.taps.clear();
    }
    cluster.reset();
    is_running_ = false;
    const auto has_empty_pool = [&](const std::string& site_id) {
      return std::max(load_time, recovery_load_time_) > Duration{} || unready_site_ids.contains(site_id);
    };
    cluster.emplace(scenario, static_cast<const Game&>(*this),
                    ClusterOptions{.configure_edge = [=](std::size_t /*site_index*/, EdgeSettings& settings) {
                      settings.spare_renderer_count =
                          has_empty_pool(settings.site.id) ? 0 : settings.spare_renderer_count;
                    }});
    cluster->advance_time(from_seconds(start_s));
    for (const auto& edge : cluster->get_sites()) {
      EXPECT_TRUE(!has_empty_pool(edge->get_site().id) || edge->get_statistics().ready_renderer_count == 0);
    }
    is_running_ = true;
  }

  /// Returns whether p1 displays a frame of a live server within timeout.
  bool run_until_recovery(Duration timeout) {
    return cluster->run_until([&] { return cluster->get_player("p1").get_status().serving_site_id != "s1"; }, timeout);
  }

  [[nodiscard]] std::vector<AttemptOutcome> list_outcomes(AttemptKind kind) const {
    std::vector<AttemptOutcome> outcomes;
    for (const HandoverRecord& attempt : cluster->get_attempts("p1")) {
      if (attempt.kind == kind) {
        outcomes.push_back(attempt.outcome);
      }
    }
    return outcomes;
  }

  /// Lets player_count players join s1 with renderers that are ready at once, and then crashes s1.
  void crash_after_fast_joins(std::size_t site_count, std::size_t player_count, double duration_s = 12) {
    Scenario scenario = create_street(site_count, duration_s);
    add_players(scenario, player_count, 0, 0);
    profile.has_inline_renderers = false;
    recovery_load_time_ = std::exchange(load_time, {});
    load_end_time_ = {};
    start_cluster(scenario);
    cluster->advance_time(3s);
    load_time = recovery_load_time_;
    cluster->get_site("s1").crash();
  }

  GameProfile profile = get_tiny_game().get_profile();
  Duration load_time{};
  bool are_loads_serialized = false;
  std::set<std::string> unready_site_ids;
  mutable std::set<std::string> violations;
  mutable std::optional<SimulatedCluster> cluster;

 private:
  [[nodiscard]] const GameProfile& get_profile() const override { return profile; }
  [[nodiscard]] const GameLogic& get_logic() const override { return *this; }
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings) const override {
    if (!is_running_) {
      return get_game().create_renderer(settings);
    }
    const Duration now = cluster->get_time();
    const Duration ready_time = (are_loads_serialized ? std::max(now, load_end_time_) : now) + load_time;
    load_end_time_ = ready_time;
    const bool can_load = !unready_site_ids.contains(settings.site_id);
    return std::make_unique<CheckingRenderer>(
        get_game().create_renderer(settings), [=, this] { return can_load && cluster->get_time() >= ready_time; },
        violations);
  }

  Entity open_session(World& world, api::SessionId session_id, ByteView payload) const override {
    return get_game().get_logic().open_session(world, session_id, payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    get_game().get_logic().apply_input(world, session_id, payload);
    Entity avatar = *world.find_entity(session_id);
    avatar.position_tick = world.get_tick();
    world.put_entity(avatar);
  }
  void handle_timer(World& world, EntityId id) const override { get_game().get_logic().handle_timer(world, id); }
  void close_session(World& world, api::SessionId session_id) const override {
    get_game().get_logic().close_session(world, session_id);
  }

  mutable Duration load_end_time_{};
  Duration recovery_load_time_{};
  bool is_running_ = false;
};

TEST_F(RendererContract, a_late_pose_history_does_not_follow_live_scenes) {
  for (const Duration history_delay : {100ms, 700ms}) {
    start_cluster(create_handover_scenario());
    ASSERT_TRUE(cluster->run_until_phase("p1", HandoverPhase::requested));
    const Duration end_time = cluster->get_time() + history_delay;
    int dropped_count = 0;
    cluster->set_datagram_filter([&](const RadioDatagram& datagram) {
      const bool is_dropped = parse_datagram_header(datagram.data).value().type == DatagramType::uplink &&
                              datagram.data.size() > 400 && cluster->get_time() < end_time;
      dropped_count += is_dropped ? 1 : 0;
      return !is_dropped;
    });
    EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 3s));
    EXPECT_GT(dropped_count, 0);
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(RendererContract, skipped_ticks_show_their_own_state) {
  Scenario scenario = create_street(1, 8);
  add_players(scenario, 20, 0, 0);
  start_cluster(scenario);
  for (int index = 0; index < 5; ++index) {
    cluster->advance_time(1s);
    cluster->get_site("s1").stall(100ms);
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(RendererContract, a_loading_renderer_gets_no_call) {
  load_time = 200ms;
  Scenario scenario = create_street(1, 3);
  add_players(scenario, 20, 0, 0);
  start_cluster(scenario);
  cluster->run_to_end();
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(RendererContract, a_renderer_that_loads_for_800_ms_joins_hands_over_and_recovers) {
  load_time = 800ms;
  start_cluster(create_handover_scenario());
  ASSERT_TRUE(cluster->run_until_served_by("p1", "s1", 2s));
  ASSERT_TRUE(cluster->run_until_served_by("p1", "s2", 10s));
  cluster->advance_time(1100ms);
  cluster->get_site("s2").crash();
  cluster->run_to_end();
  EXPECT_THAT(list_outcomes(AttemptKind::recovery), Contains(AttemptOutcome::completed));
  EXPECT_THAT(list_outcomes(AttemptKind::handover), Not(Contains(AttemptOutcome::cancelled)));
  EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(RendererContract, a_renderer_that_loads_for_seconds_joins_and_then_recovers_at_the_first_attempt) {
  load_time = 6s;
  Scenario scenario = create_street(1, 40);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  ASSERT_TRUE(cluster->run_until_served_by("p1", "s1", 15s));
  cluster->advance_time(2s);
  cluster->get_site("s1").set_throwing_call(GameCall::render);
  cluster->advance_time(30ms);
  cluster->get_site("s1").set_throwing_call(std::nullopt);
  EXPECT_TRUE(cluster->run_until_phase("p1", HandoverPhase::switched, load_time + 1s));
}

TEST_F(RendererContract, a_join_leaves_a_server_whose_renderer_never_loads) {
  unready_site_ids = {"s1"};
  Scenario scenario = create_street(2, 5);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 2s));
}

TEST_F(RendererContract, a_join_returns_to_a_slow_loader_beside_a_failing_server) {
  load_time = 1200ms;
  Scenario scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  cluster->get_site("s2").set_throwing_call(GameCall::create_renderer);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s1", 3s));
}

TEST_F(RendererContract, a_join_awaits_a_load_of_1200_ms_within_2_s) {
  load_time = 1200ms;
  for (const std::size_t site_count : {1, 2, 4}) {
    Scenario scenario = create_street(site_count, 12);
    add_player(scenario, 0, 0);
    start_cluster(scenario);
    const auto has_joined = [&] { return !cluster->get_player("p1").get_status().serving_site_id.empty(); };
    EXPECT_TRUE(cluster->run_until(has_joined, 2s)) << "site_count=" << site_count;
  }
}

TEST_F(RendererContract, known_issue_a_join_beside_another_edge_is_admitted_once_despite_a_wrong_estimate) {
  load_time = 1200ms;
  Scenario scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  ASSERT_TRUE(cluster->run_until([&] { return !cluster->get_player("p1").get_status().serving_site_id.empty(); }, 2s));
  // Each edge has also admitted its visitor.
  const std::uint64_t admitted_count = cluster->get_site("s1").get_statistics().admitted_count +
                                       cluster->get_site("s2").get_statistics().admitted_count - 2;
  EXPECT_LE(admitted_count, 3U) << "the known issue has worsened";
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(admitted_count, 1U));
}

TEST_F(RendererContract, a_handover_to_a_server_whose_renderer_never_loads_is_cancelled) {
  unready_site_ids = {"s2"};
  Scenario scenario = create_street(2, 40);
  add_player(scenario, 120, 290);
  start_cluster(scenario);
  ASSERT_TRUE(cluster->run_until_phase("p1", HandoverPhase::requested));
  cluster->advance_time(11s);
  EXPECT_THAT(list_outcomes(AttemptKind::handover), Contains(AttemptOutcome::cancelled));
}

TEST_F(RendererContract, a_timed_out_handover_does_not_lengthen_a_recovery) {
  unready_site_ids = {"s2"};
  Scenario scenario = create_street(3, 60);
  add_player(scenario, 140, 290);
  start_cluster(scenario);
  ASSERT_TRUE(cluster->run_until([&] { return !list_outcomes(AttemptKind::handover).empty(); }, 30s));
  ASSERT_TRUE(cluster->run_until_phase("p1", HandoverPhase::warming, 20s));
  ASSERT_EQ(cluster->get_player("p1").get_status().serving_site_id, "s1");
  cluster->advance_time(500ms);
  cluster->get_site("s1").crash();
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s3", 2s));
}

TEST_F(RendererContract, recoveries_that_share_a_loader_keep_their_twins) {
  load_time = 100ms;
  are_loads_serialized = true;
  for (const auto& [site_count, player_count] : {std::pair(4, 11), {2, 16}}) {
    crash_after_fast_joins(site_count, player_count);
    cluster->run_to_end();
    EXPECT_TRUE(have_promises_held(cluster->evaluate_run())) << "site_count=" << site_count;
  }
}

TEST_F(RendererContract, a_recovery_awaits_a_longer_load_than_that_of_the_join) {
  load_time = 900ms;
  crash_after_fast_joins(4, 1);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 1300ms));
}

TEST_F(RendererContract, a_recovery_takes_little_longer_than_a_load_of_2_s) {
  load_time = 2s;
  crash_after_fast_joins(4, 1);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 2400ms));
}

TEST_F(RendererContract, a_recovery_leaves_a_server_whose_renderer_never_loads) {
  unready_site_ids = {"s2"};
  crash_after_fast_joins(3, 1);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s3", 2s));
}

TEST_F(RendererContract, a_recovery_awaits_a_load_of_480_ms_after_a_server_whose_renderer_never_loads) {
  unready_site_ids = {"s2"};
  load_time = 480ms;
  crash_after_fast_joins(5, 2);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s3", 2s));
}

TEST_F(RendererContract, a_source_returns_from_a_stall_of_1500_ms_while_its_replacements_load) {
  for (const std::size_t player_count : {1, 2}) {
    Scenario scenario = create_street(3, 12);
    add_players(scenario, player_count, 0, 0);
    load_time = 1ms;
    start_cluster(scenario);
    cluster->advance_time(3s);
    load_time = 4s;
    cluster->get_site("s1").stall(1500ms);
    cluster->advance_time(1500ms);
    const std::uint64_t frame_count = cluster->get_player_counters().frame_count;
    cluster->advance_time(400ms);
    EXPECT_GT(cluster->get_player_counters().frame_count, frame_count) << "player_count=" << player_count;
  }
}

TEST_F(RendererContract, a_recovery_prefers_a_penalized_server_to_one_whose_renderer_never_loads) {
  unready_site_ids = {"s3"};
  Scenario scenario = create_street(3, 12);
  add_player(scenario, 0, 0);
  start_cluster(scenario);
  cluster->advance_time(3s);
  cluster->get_site("s1").set_throwing_call(GameCall::render);
  ASSERT_TRUE(cluster->run_until_served_by("p1", "s2", 1s));
  cluster->get_site("s1").set_throwing_call(std::nullopt);
  cluster->get_site("s2").crash();
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s1", 2s));
}

TEST_F(RendererContract, a_recovery_replaces_a_hung_load_on_the_only_server) {
  load_time = 1h;
  crash_after_fast_joins(2, 1);
  cluster->advance_time(1s);
  load_time = {};
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 5s));
}

TEST_F(RendererContract, a_recovery_passes_two_servers_whose_renderers_never_load_within_2_s) {
  unready_site_ids = {"s2", "s3"};
  for (const std::size_t player_count : {1, 8}) {
    crash_after_fast_joins(4, player_count);
    EXPECT_TRUE(cluster->run_until_served_by("p1", "s4", 2s)) << "player_count=" << player_count;
  }
}

TEST_F(RendererContract, a_recovery_passes_three_such_servers_and_releases_their_instances) {
  unready_site_ids = {"s2", "s3", "s4"};
  crash_after_fast_joins(5, 1, 24);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s5", 2s));
  cluster->advance_time(200ms);
  for (const std::string& site_id : unready_site_ids) {
    EXPECT_EQ(cluster->get_site(site_id).get_statistics().instance_count, 0U) << site_id;
  }
  cluster->run_to_end();
  EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
}

TEST_F(RendererContract, a_recovery_passes_four_such_servers_within_2_s) {
  unready_site_ids = {"s2", "s3", "s4", "s5"};
  crash_after_fast_joins(6, 1, 24);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s6", 2s));
}

TEST_F(RendererContract, a_recovery_awaits_a_load_of_1500_ms_after_a_fast_join) {
  load_time = 1500ms;
  for (const std::size_t site_count : {3, 6}) {
    crash_after_fast_joins(site_count, 1);
    EXPECT_TRUE(run_until_recovery(2s)) << "site_count=" << site_count;
    cluster->run_to_end();
    EXPECT_EQ(std::ranges::count(list_outcomes(AttemptKind::recovery), AttemptOutcome::completed), 1);
    EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
  }
}

TEST_F(RendererContract, known_issue_a_recovery_with_a_load_of_1_s_survives_the_death_of_either_neighbor_within_2_s) {
  load_time = 1s;
  for (const auto& [dead_site_id, live_site_id] : {std::pair{"s2", "s3"}, {"s3", "s2"}}) {
    crash_after_fast_joins(3, 1);
    cluster->advance_time(900ms);
    cluster->get_site(dead_site_id).crash();
    const bool has_recovered = cluster->run_until_served_by("p1", live_site_id, 1s);
    cluster->run_to_end();
    if (std::string_view(dead_site_id) == "s2") {
      EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_recovered && have_promises_held(cluster->evaluate_run())));
    } else {
      EXPECT_TRUE(has_recovered);
      EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
    }
  }
}

TEST_F(RendererContract, a_warm_up_that_outlasts_the_gate_timeout_cancels_no_handover) {
  profile.warmup_tick_count = 300;
  Scenario scenario = create_street(2, 20);
  add_player(scenario, 120, 290);
  start_cluster(scenario);
  cluster->run_to_end();
  EXPECT_THAT(list_outcomes(AttemptKind::handover), testing::ElementsAre(AttemptOutcome::completed));
  EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
}

TEST_F(RendererContract, a_costly_warm_up_does_not_freeze_the_residents) {
  Scenario scenario = create_handover_scenario();
  add_players(scenario, 3, 300, 300);
  start_cluster(scenario);
  cluster->advance_time(2s);
  cluster->get_site("s2").set_advance_cost(1ms);
  cluster->run_to_end();
  EXPECT_THAT(list_outcomes(AttemptKind::handover), testing::ElementsAre(AttemptOutcome::completed));
  EXPECT_EQ(cluster->evaluate_run().get_figure("missed_refreshes_percent"), 0);
  EXPECT_THAT(violations, IsEmpty());
}

}  // namespace
}  // namespace twinrender
