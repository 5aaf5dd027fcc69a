#include "edge/renderers/load_estimator.h"
#include "renderers/engine_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

class RendererPoolTest : public EngineFixture {
 protected:
  RendererPoolTest() {
    load_time = 3s;
    frame_latency = 8ms;
    destruction_time = 200ms;
  }
};

TEST_F(RendererPoolTest, handovers_meet_the_guards_of_the_reference_link) {
  Scenario scenario = create_street(6, 80);
  scenario.link = {};
  add_arrivals(scenario, 42, join_time_s, 0.3, 0, 1500);
  start_cluster(scenario);
  cluster->run_to_end();
  const Evaluation evaluation = cluster->evaluate_run();
  EXPECT_GE(evaluation.get_figure("handover_count"), 200);
  EXPECT_EQ(evaluation.get_figure("freeze_p99_ms"), 0);
  EXPECT_LE(evaluation.get_figure("missed_refreshes_percent"), 0.05);
  EXPECT_LE(evaluation.get_figure("predicted_frames_percent"), 0.5);
  EXPECT_LE(evaluation.get_figure("pose_age_p99_ms"), 50);
  EXPECT_TRUE(have_promises_held(evaluation));
}

TEST_F(RendererPoolTest, no_handover_freezes_on_a_lossless_link) {
  for (const bool is_async : {true, false}) {
    is_asynchronous = is_async;
    Scenario scenario = create_street(6, 80);
    add_arrivals(scenario, 42, join_time_s, 0.3, 0, 1500);
    start_cluster(scenario);
    cluster->run_to_end();
    const Evaluation evaluation = cluster->evaluate_run();
    EXPECT_GE(evaluation.get_figure("handover_count"), 200);
    EXPECT_EQ(evaluation.get_figure("frozen_handover_count"), 0) << "is_async=" << is_async;
    EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0) << "is_async=" << is_async;
  }
}

class StalledEngines : public RendererPoolTest {
 protected:
  /// The six edges together stall twice per second.
  double count_frozen_handovers(Duration stall_time) {
    Scenario scenario = create_street(6, 60);
    scenario.link = {};
    add_arrivals(scenario, 20, join_time_s, 0.3, 0, 1500);
    start_cluster(scenario);
    for (SeededRandom random(1); cluster->get_time() < 58s;) {
      cluster->get_sites()[random.draw<std::uint32_t>() % scenario.sites.size()]->stall(stall_time);
      cluster->advance_time(from_seconds(random.draw_uniform(0, 1)));
    }
    cluster->run_to_end();
    const Evaluation evaluation = cluster->evaluate_run();
    EXPECT_EQ(evaluation.get_figure("handover_count"), 100);
    return evaluation.get_figure("frozen_handover_count").value();
  }
};

TEST_F(StalledEngines, stalls_of_16_ms_freeze_no_handover) {
  EXPECT_EQ(count_frozen_handovers(16ms), 0);
}

TEST_F(StalledEngines, known_issue_the_stalls_that_an_inline_renderer_tolerates_freeze_no_handover) {
  const double frozen_count = count_frozen_handovers(20ms);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(frozen_count, 0));
}

TEST_F(RendererPoolTest, the_24_players_of_a_dead_server_recover_within_500_ms_beside_a_burst_of_joins) {
  Scenario scenario = create_street(2, 30);
  add_arrivals(scenario, 24, join_time_s, 0.1);
  add_arrivals(scenario, 60, 15, 0.01, 300, 300);
  start_cluster(scenario);
  // The burst would otherwise take the first site's renderers too.
  cluster->set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.player_index < 24 || datagram.site_index != 0; });
  cluster->advance_time(16s);
  ASSERT_EQ(get_statistics("s1").instance_count, 24U);
  ASSERT_EQ(get_statistics("s2").ready_renderer_count, 24U);
  SimulatedEdge& neighbor = cluster->get_site("s2");
  const SiteStatus status = neighbor.get_node().get_admission().get_site_status(neighbor.read_clock(), false, {});
  EXPECT_EQ(status.recovery_load_delay_ms, 0U);
  EXPECT_GT(status.join_load_delay_ms, 2000U);
  EXPECT_EQ(status.render_latency_ms, 8);
  cluster->get_site("s1").crash();
  cluster->advance_time(3s);
  const Evaluation evaluation = cluster->evaluate_run();
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 24);
  EXPECT_LE(evaluation.get_figure("recovery_max_ms"), 500);
}

TEST_F(RendererPoolTest, an_edge_is_ready_after_two_loads_whatever_its_workers) {
  Scenario scenario = create_street(1, 10);
  scenario.sites[0].max_sessions = 8000;
  start_cluster(scenario);
  cluster->advance_time(5900ms);
  EXPECT_FALSE(get_statistics().is_ready);
  cluster->advance_time(400ms);
  EXPECT_TRUE(get_statistics().is_ready);
  EXPECT_EQ(get_statistics().ready_renderer_count, EdgeSettings{}.spare_renderer_count);
}

TEST_F(RendererPoolTest, a_join_beyond_the_pool_waits_for_one_load) {
  Scenario scenario = create_street(1, 20);
  add_arrivals(scenario, 60, join_time_s, 0.01);
  start_cluster(scenario);
  cluster->advance_time(14500ms);
  EXPECT_NEAR(measure_frame_rate(), 60 * ticks_per_second, 1);
  EXPECT_EQ(get_statistics().admitted_count, 60U);
  EXPECT_EQ(get_statistics().refused_count, 0U);
}

TEST_F(RendererPoolTest, a_reset_renderer_serves_the_next_session_without_a_trace_of_the_last) {
  is_resettable = true;
  Scenario scenario = create_street(1, 60);
  add_arrivals(scenario, 100, join_time_s, 0.4);
  for (ScenarioPlayer& player : scenario.players) {
    player.waypoints.back().time_s = player.taps.front().end_s = player.waypoints.front().time_s + 4;
  }
  start_cluster(scenario);
  cluster->advance_time(20s);
  const int previous_creation_count = creation_count;
  cluster->run_to_end();
  EXPECT_EQ(reset_count, 100);
  EXPECT_LE(creation_count - previous_creation_count, 2);
}

TEST_F(RendererPoolTest, a_renderer_with_a_frame_that_never_completes_is_destroyed_instead_of_reset) {
  is_resettable = true;
  Scenario scenario = create_street(1, 30);
  add_arrivals(scenario, 1, join_time_s, 0);
  scenario.players[0].waypoints.back().time_s = scenario.players[0].taps.front().end_s = 12;
  start_cluster(scenario);
  cluster->advance_time(11900ms);
  frame_hook = [](auto&&...) { return false; };
  cluster->run_to_end();
  EXPECT_EQ(reset_count, 0);
  EXPECT_EQ(live_count, get_statistics().ready_renderer_count);
}

TEST_F(RendererPoolTest, a_load_that_never_ends_is_replaced) {
  next_step_times[RendererStep::load] = 1h;
  start_cluster(create_street(1, 30));
  EXPECT_TRUE(cluster->run_until([&] { return get_statistics().is_ready; }, 18s));
  EXPECT_EQ(get_statistics().overdue_renderer_count, 1U);
}

TEST_F(RendererPoolTest, renderers_never_exceed_max_sessions) {
  Scenario scenario = create_street(1, 40);
  scenario.sites[0].max_sessions = 1;
  add_arrivals(scenario, 1, join_time_s, 0);
  create_hook = [&] { EXPECT_EQ(live_count, 0); };
  load_time = 10ms;
  start_cluster(scenario);
  cluster->advance_time(12s);
  frame_hook = [](auto&&...) -> bool { throw std::runtime_error("no shader"); };
  cluster->advance_time(30ms);
  frame_hook = [](auto&&...) { return true; };
  cluster->advance_time(2s);
  EXPECT_NEAR(measure_frame_rate(), ticks_per_second, 1);
}

TEST_F(RendererPoolTest, a_game_with_resources_for_few_renderers_uses_all_and_retries_rarely) {
  load_time = 10ms;
  int failure_count = 0;
  create_hook = [&] {
    if (live_count == 4) {
      ++failure_count;
      throw std::runtime_error("every context is in use");
    }
  };
  start_with_players(1, 4, 60);
  EXPECT_NEAR(measure_frame_rate(), 4 * ticks_per_second, 1);
  EXPECT_TRUE(get_statistics().is_ready);
  failure_count = 0;
  cluster->advance_time(20s);
  EXPECT_LE(failure_count, 3);
}

TEST_F(RendererPoolTest, a_player_whose_scene_hangs_every_renderer_leaves_the_others_theirs) {
  load_time = 100ms;
  create_hook = [&] {
    if (live_count == 24) {
      throw std::runtime_error("every context is in use");
    }
  };
  Scenario scenario = create_street(2, 70);
  for (auto& site : scenario.sites) {
    site.max_sessions = 8;
  }
  add_arrivals(scenario, 1, join_time_s, 0);
  add_arrivals(scenario, 4, 55, 0.2);
  start_cluster(scenario);
  cluster->advance_time(12s);
  destruction_time = 1h;
  frame_hook = [](auto&&...) { return false; };
  cluster->advance_time(42s);
  EXPECT_LE(get_statistics("s1").overdue_renderer_count, 3U);
  EXPECT_LE(get_statistics("s2").overdue_renderer_count, 3U);
  frame_hook = [](auto&&...) { return true; };
  cluster->advance_time(4s);
  EXPECT_GE(measure_frame_rate(), 4 * ticks_per_second - 1);
}

TEST_F(RendererPoolTest, a_player_whose_scene_fails_every_renderer_leaves_the_reserve_and_the_loads_to_others) {
  Scenario scenario = create_street(1, 70);
  scenario.sites[0].max_sessions = 6;
  add_arrivals(scenario, 1, join_time_s, 0);
  add_arrivals(scenario, 2, 50, 0);
  start_cluster(scenario);
  cluster->advance_time(12s);
  load_time = 8s;
  std::optional<EntityId> failing_id;
  frame_hook = [&](const RenderRequest& request, RendererListener& listener, RenderResult&) {
    failing_id = failing_id.value_or(request.scene.avatar->id);
    if (request.scene.avatar->id == failing_id) {
      listener.report_failure("no shader");
    }
    return request.scene.avatar->id != failing_id;
  };
  cluster->advance_time(18s);
  for (int step = 0; step < 200; ++step) {
    ASSERT_GE(get_statistics().ready_renderer_count, 3U) << "step=" << step;
    cluster->advance_time(100ms);
  }
  cluster->advance_time(1s);
  EXPECT_GE(measure_frame_rate(), 2 * ticks_per_second - 1);
}

TEST_F(RendererPoolTest, a_player_recovers_from_the_reserve_after_many_handovers) {
  Scenario scenario = create_street(2, 120);
  add_arrivals(scenario, 1, join_time_s, 0);
  std::vector<Waypoint>& waypoints = scenario.players[0].waypoints;
  waypoints.resize(1);
  for (int index = 1; index <= 8; ++index) {
    const PlanePosition position{index % 2 * street_site_spacing_m, 0};
    waypoints.insert(waypoints.end(), {{join_time_s + 12 * index - 2, position}, {join_time_s + 12 * index, position}});
  }
  waypoints.push_back({scenario.duration_s, {}});
  add_arrivals(scenario, 20, 108, 0.01, street_site_spacing_m, street_site_spacing_m);
  start_cluster(scenario);
  cluster->advance_time(9s);
  load_time = 15s;
  cluster->advance_time(101s);
  ASSERT_EQ(get_statistics("s1").instance_count, 1U);
  ASSERT_EQ(get_statistics("s2").admitted_count, 20U + 4);
  cluster->get_site("s1").crash();
  cluster->advance_time(500ms);
  EXPECT_GE(measure_frame_rate(), 21 * ticks_per_second - 1);
}

TEST_F(RendererPoolTest, a_player_recovers_from_a_pool_that_is_not_full_after_many_recoveries) {
  Scenario scenario = create_street(1, 60);
  add_arrivals(scenario, 1, join_time_s, 0);
  add_arrivals(scenario, 3, 46.5, 0);
  start_cluster(scenario);
  cluster->advance_time(9s);
  load_time = 15s;
  cluster->advance_time(2s);
  // Each outage outlasts the instance's lease.
  for (std::uint64_t outage_count = 1; outage_count <= 5; ++outage_count) {
    cluster->set_datagram_filter([](const RadioDatagram&) { return false; });
    cluster->advance_time(6500ms);
    cluster->set_datagram_filter([](const RadioDatagram&) { return true; });
    cluster->advance_time(1500ms);
    const double player_count = outage_count == 5 ? 4 : 1;
    EXPECT_GE(measure_frame_rate(1s), player_count * ticks_per_second - 1) << "outage_count=" << outage_count;
    ASSERT_GT(get_statistics().admitted_count, outage_count);
  }
}

TEST_F(RendererPoolTest, a_crowd_recovers_at_once_from_each_of_many_outages_that_it_shares) {
  load_time = 15s;
  options.configure_edge = [](std::size_t /*site_index*/, EdgeSettings& settings) {
    settings.spare_renderer_count = 24;
  };
  Scenario scenario = create_street(1, 180);
  add_arrivals(scenario, 12, 35, 0.1);
  start_cluster(scenario);
  cluster->advance_time(46s);
  for (std::uint64_t outage_count = 1; outage_count <= 5; ++outage_count) {
    // It outlasts the instances' leases.
    cluster->set_datagram_filter([](const RadioDatagram&) { return false; });
    cluster->advance_time(6500ms);
    ASSERT_EQ(get_statistics().ready_renderer_count, 24U);
    cluster->set_datagram_filter(nullptr);
    cluster->advance_time(1500ms);
    ASSERT_EQ(count_unaffected_players(1s), 12) << "outage_count=" << outage_count;
    ASSERT_EQ(get_statistics().admitted_count, 12 * (outage_count + 1));
    cluster->advance_time(8s);
  }
}

TEST_F(RendererPoolTest, a_player_who_forces_recoveries_leaves_the_reserve) {
  options.configure_edge = [](std::size_t /*site_index*/, EdgeSettings& settings) {
    settings.spare_renderer_count = 12;
  };
  Scenario scenario = create_street(1, 200);
  add_arrivals(scenario, 1, join_time_s, 0);
  start_cluster(scenario);
  cluster->advance_time(9s);
  load_time = 60s;
  cluster->advance_time(2s);
  for (int outage_count = 1; outage_count <= 20; ++outage_count) {
    cluster->set_datagram_filter([](const RadioDatagram&) { return false; });
    cluster->advance_time(6500ms);
    cluster->set_datagram_filter(nullptr);
    cluster->advance_time(500ms);
    ASSERT_GE(get_statistics().ready_renderer_count, 6U) << "outage_count=" << outage_count;
  }
  EXPECT_GT(get_statistics().admitted_count, 10U);
}

TEST_F(RendererPoolTest, an_edge_is_not_ready_while_it_has_no_renderer_and_can_load_none) {
  load_time = 10ms;
  Scenario scenario = create_street(1, 60);
  scenario.sites[0].max_sessions = 2;
  add_arrivals(scenario, 1, join_time_s, 0);
  start_cluster(scenario);
  cluster->advance_time(12s);
  ASSERT_TRUE(get_statistics().is_ready);
  create_hook = [] { throw std::runtime_error("lost the device"); };
  frame_hook = [](auto&&...) -> bool { throw std::runtime_error("lost the device"); };
  cluster->advance_time(5s);
  EXPECT_FALSE(get_statistics().is_ready);
  create_hook = [] {};
  frame_hook = [](auto&&...) { return true; };
  EXPECT_TRUE(cluster->run_until([&] { return get_statistics().is_ready; }, 11s));
}

TEST(RendererQuotas, block_an_account_with_hung_renderers_in_all_its_sessions_for_a_growing_time) {
  const TimePoint start_time{1h};
  RendererQuotas quotas;
  const RendererQuotas::Player player = RendererQuotas::get_player(7, 2);
  quotas.record_unfinished(RendererQuotas::get_player(7, 1), start_time);
  EXPECT_FALSE(quotas.is_blocked(start_time, player));
  for (const Duration block_time : {10min, 20min, 40min}) {
    quotas.record_unfinished(RendererQuotas::get_player(7, 1), start_time);
    EXPECT_TRUE(quotas.is_blocked(start_time + block_time - 1s, player));
    EXPECT_FALSE(quotas.is_blocked(start_time + block_time, player));
  }
  EXPECT_FALSE(quotas.is_blocked(start_time, RendererQuotas::get_player(8, 1)));
}

TEST_F(RendererPoolTest, a_failed_first_load_is_a_start_failure) {
  start_cluster(create_street(1, 10));
  create_hook = [] { throw std::runtime_error("no assets"); };
  cluster->advance_time(4s);
  EXPECT_EQ(cluster->get_site("s1").get_node().get_renderer_start_failure(), "no assets");
  EXPECT_FALSE(get_statistics().is_ready);
}

TEST(LoadEstimator, loads_that_compute_get_only_the_spare_cores_and_those_that_block_overlap) {
  LoadEstimator loads;
  EXPECT_EQ(loads.count_concurrent_loads(32), 1U);
  loads.record_load(400ms, 400ms);
  EXPECT_EQ(loads.count_concurrent_loads(0.1), 1U);
  EXPECT_EQ(loads.count_concurrent_loads(4), 4U);
  loads.record_load(1600ms, 400ms);
  EXPECT_EQ(loads.count_concurrent_loads(4), 4U) << "waiting for a core is no blocking";
  loads.record_load(520ms, 20ms);
  EXPECT_EQ(loads.count_concurrent_loads(1), 20U);
}

TEST(LoadEstimator, a_delay_includes_the_loads_ahead) {
  LoadEstimator loads;
  loads.record_load(3s, {});
  const std::array<Duration, 2> elapsed_times{2s, 500ms};
  EXPECT_EQ(loads.estimate_delay(0, elapsed_times, 3), 1s);
  EXPECT_EQ(loads.estimate_delay(1, elapsed_times, 3), 2500ms);
  EXPECT_EQ(loads.estimate_delay(2, elapsed_times, 3), 3s);
  EXPECT_EQ(loads.estimate_delay(3, elapsed_times, 3), 4s);
}

}  // namespace
}  // namespace twinrender
