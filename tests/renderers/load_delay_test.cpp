// The client follows the load delays that the edges state.
#include "client/attempts/load_queue_filter.h"
#include "renderers/engine_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

class LoadDelayTest : public EngineFixture {
 protected:
  LoadDelayTest() {
    load_time = 3s;
    options.configure_edge = [this](std::size_t site_index, EdgeSettings& settings) {
      settings.spare_renderer_count = spare_counts.at(site_index);
    };
    options.configure_player = [this](std::size_t /*player_index*/, PlayerOptions& player) {
      player.event_observer = [this](const ClientEvent& event) {
        if (const auto* stop = std::get_if<FramesStopped>(&event)) {
          outage_reasons.emplace(get_name(stop->reason));
          ready_delay_max = std::max(ready_delay_max, stop->ready_delay);
        }
        EXPECT_FALSE(std::holds_alternative<JoinRefused>(event));
      };
    };
  }

  [[nodiscard]] std::uint64_t count_admissions() const {
    std::uint64_t count = 0;
    for (const auto& edge : cluster->get_sites()) {
      count += edge->get_statistics().admitted_count;
    }
    return count;
  }

  /// Half of each is the reserve for recoveries.
  std::vector<std::uint32_t> spare_counts;
  std::set<std::string> outage_reasons;
  Duration ready_delay_max{};
};

TEST_F(LoadDelayTest, joins_beyond_the_pools_load_once_and_report_loading) {
  for (const Duration duration : {3s, 20s}) {
    load_time = duration;
    spare_counts = {2, 2};
    Scenario scenario = create_street(2, 80);
    // A site fills up, so the probes of the waiting players find no capacity there.
    scenario.sites[0].max_sessions = scenario.sites[1].max_sessions = 4;
    add_arrivals(scenario, 2, 45, 0.1);
    add_arrivals(scenario, 4, 45.3, 0.02);
    start_cluster(scenario);
    cluster->advance_time(46s + duration);
    EXPECT_NEAR(measure_frame_rate(), 6 * ticks_per_second, 1);
    // A player may move to the load that has started earlier.
    EXPECT_LE(count_admissions(), 8U);
    EXPECT_THAT(outage_reasons, ElementsAre("loading"));
    EXPECT_NEAR(to_seconds(ready_delay_max), to_seconds(duration) - 1, 0.4);
  }
}

TEST_F(LoadDelayTest, a_join_takes_a_ready_renderer_at_a_more_distant_site) {
  spare_counts = {2, 20};
  Scenario scenario = create_street(2, 20);
  add_arrivals(scenario, 5, join_time_s, 0.1);
  start_cluster(scenario);
  cluster->advance_time(from_seconds(join_time_s + 0.8));
  EXPECT_NEAR(measure_frame_rate(500ms), 5 * ticks_per_second, 3);
  EXPECT_THAT(outage_reasons, testing::IsEmpty());
}

TEST_F(LoadDelayTest, recoveries_that_empty_a_small_pool_move_on_to_a_larger_one) {
  spare_counts = {48, 2, 48};
  start_with_players(3, 12);
  cluster->get_site("s1").crash();
  cluster->advance_time(4s);
  const Evaluation evaluation = cluster->evaluate_run();
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 12);
  EXPECT_LT(evaluation.get_figure("recovery_max_ms"), 1000);
}

class WaitingHandoverTest : public LoadDelayTest {
 protected:
  /// Returns once 6 of the 14 twins at s2 wait for a load, beside its reserve of 8 renderers.
  void SetUp() override {
    load_time = 5s;
    spare_counts = {48, 16};
    Scenario scenario = create_street(2, 40);
    add_arrivals(scenario, 14, 12, 0, 30, 400);
    start_cluster(scenario);
    ASSERT_TRUE(cluster->run_until([&] { return get_statistics("s2").instance_count == 14; }, 40s));
    cluster->advance_time(200ms);
    ASSERT_EQ(get_statistics("s2").ready_renderer_count, 8U);
  }
};

TEST_F(WaitingHandoverTest, takes_a_renderer_of_the_reserve_when_its_source_dies) {
  cluster->get_site("s1").crash();
  cluster->advance_time(500ms);
  EXPECT_EQ(count_unaffected_players(1s), 14);
  EXPECT_EQ(get_statistics("s2").admitted_count, 14U);
}

TEST_F(WaitingHandoverTest, leaves_the_reserve_during_a_blackout_of_the_downlink) {
  cluster->set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
  cluster->advance_time(80ms);
  cluster->set_datagram_filter(nullptr);
  cluster->advance_time(500ms);
  EXPECT_EQ(get_statistics("s2").ready_renderer_count, 8U);
}

TEST_F(LoadDelayTest, a_recovery_leaves_a_ready_renderer_that_hangs_in_its_first_frame) {
  spare_counts = {4, 4, 4};
  start_with_players(3, 1);
  cluster->get_site("s1").crash();
  next_step_times[RendererStep::frame] = 1h;
  cluster->advance_time(1s);
  EXPECT_THAT(next_step_times, testing::IsEmpty());
  EXPECT_NEAR(measure_frame_rate(), ticks_per_second, 1);
}

TEST_F(LoadDelayTest, a_recovery_replaces_such_a_renderer_of_the_only_edge_within_2_s) {
  spare_counts = {4, 4};
  start_with_players(2, 1);
  cluster->get_site("s1").crash();
  next_step_times[RendererStep::frame] = 1h;
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 1900ms));
  EXPECT_THAT(next_step_times, testing::IsEmpty());
}

TEST_F(LoadDelayTest, a_first_frame_that_is_slow_on_every_edge_is_awaited_at_the_second) {
  spare_counts = {8, 8, 8};
  start_with_players(3, 1);
  cluster->get_site("s1").crash();
  const std::uint64_t admission_count = count_admissions();
  // Each attempt's first frame takes 600 ms.
  EXPECT_TRUE(cluster->run_until(
      [&, count = admission_count]() mutable {
        if (std::exchange(count, count_admissions()) != count_admissions()) {
          next_step_times[RendererStep::frame] = 600ms;
        }
        return cluster->get_player("p1").get_status().serving_site_id != "s1";
      },
      2s));
  EXPECT_EQ(count_admissions(), admission_count + 2);
}

class SlowFirstFrameTest : public LoadDelayTest {
 protected:
  /// Starts a player beside site_count edges, and returns at the time of its join.
  void start_join(std::size_t site_count) {
    spare_counts.assign(site_count, 8);
    Scenario scenario = create_street(site_count, 30);
    add_arrivals(scenario, 1, join_time_s, 0);
    start_cluster(scenario);
    cluster->advance_time(from_seconds(join_time_s));
  }

  /// Returns whether another edge serves the player within timeout. Each attempt's first frame takes frame_time.
  bool run_until_switch(Duration frame_time, Duration timeout) {
    const auto get_site_id = [&] { return std::string(cluster->get_player("p1").get_status().serving_site_id); };
    return cluster->run_until(
        [&, count = count_admissions(), site_id = get_site_id()]() mutable {
          if (std::exchange(count, count_admissions()) != count_admissions()) {
            next_step_times[RendererStep::frame] = frame_time;
          }
          return get_site_id() != site_id;
        },
        timeout);
  }

  void crash_serving_edge() { cluster->get_site(cluster->get_player("p1").get_status().serving_site_id).crash(); }
};

TEST_F(SlowFirstFrameTest, a_join_awaits_one_of_1500_ms_within_2_s) {
  for (const std::size_t site_count : {1, 2, 4}) {
    start_join(site_count);
    EXPECT_TRUE(run_until_switch(1500ms, 2s)) << "site_count=" << site_count;
  }
}

TEST_F(SlowFirstFrameTest, a_recovery_awaits_one_as_slow_as_that_of_the_join_at_the_first_edge) {
  for (const std::size_t site_count : {2, 4}) {
    for (const Duration frame_time : {1200ms, 1750ms}) {
      SCOPED_TRACE(fmt::format("site_count={}, frame_time_ms={}", site_count, frame_time / 1ms));
      start_join(site_count);
      ASSERT_TRUE(run_until_switch(frame_time, 5s));
      cluster->advance_time(500ms);
      crash_serving_edge();
      const std::uint64_t admission_count = count_admissions();
      EXPECT_TRUE(run_until_switch(frame_time, 2s));
      EXPECT_EQ(count_admissions(), admission_count + 1);
    }
  }
}

TEST_F(SlowFirstFrameTest, a_recovery_leaves_a_hung_renderer_in_time_after_a_slow_join) {
  for (const Duration frame_time : {1200ms, 3000ms}) {
    start_join(4);
    ASSERT_TRUE(run_until_switch(frame_time, 5s));
    cluster->advance_time(500ms);
    const std::string site_id(cluster->get_player("p1").get_status().serving_site_id);
    crash_serving_edge();
    next_step_times[RendererStep::frame] = 1h;
    EXPECT_TRUE(
        cluster->run_until([&] { return cluster->get_player("p1").get_status().serving_site_id != site_id; }, 2s));
  }
}

TEST_F(SlowFirstFrameTest, a_join_replaces_a_hung_renderer_of_the_only_edge_within_2_s) {
  start_join(1);
  next_step_times[RendererStep::frame] = 1h;
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s1", 2s));
  EXPECT_EQ(count_admissions(), 2U);
}

TEST_F(SlowFirstFrameTest, a_join_that_has_waited_for_the_only_edge_replaces_its_hung_renderer) {
  start_join(1);
  cluster->set_datagram_filter([](const RadioDatagram& /*datagram*/) { return false; });
  cluster->advance_time(3s);
  cluster->set_datagram_filter(nullptr);
  next_step_times[RendererStep::frame] = 1h;
  ASSERT_TRUE(cluster->run_until([&] { return count_admissions() == 1; }, 2s));
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s1", 2s));
  EXPECT_EQ(count_admissions(), 2U);
}

TEST_F(SlowFirstFrameTest, known_issue_a_join_leaves_two_hung_renderers_within_2_s) {
  start_join(2);
  for (const std::uint64_t admission_count : {1U, 2U}) {
    ASSERT_TRUE(cluster->run_until([&] { return count_admissions() == admission_count; }, 1s));
    next_step_times[RendererStep::frame] = 1h;
  }
  const auto has_joined = [&] { return !cluster->get_player("p1").get_status().serving_site_id.empty(); };
  const bool has_joined_in_time = cluster->run_until(has_joined, 1700ms);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_joined_in_time));
  EXPECT_TRUE(cluster->run_until(has_joined, 3s));
}

TEST_F(SlowFirstFrameTest, known_issue_a_join_replaces_two_hung_renderers_of_the_only_edge_within_4_s) {
  start_join(1);
  for (const std::uint64_t admission_count : {1U, 2U}) {
    ASSERT_TRUE(cluster->run_until([&] { return count_admissions() == admission_count; }, 2s));
    next_step_times[RendererStep::frame] = 1h;
  }
  const bool has_joined = cluster->run_until_served_by("p1", "s1", 2s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_joined));
}

TEST_F(SlowFirstFrameTest, known_issue_a_recovery_awaits_one_of_1200_ms_within_2_s_after_a_fast_join) {
  start_join(4);
  ASSERT_TRUE(run_until_switch(0ms, 2s));
  cluster->advance_time(500ms);
  crash_serving_edge();
  const bool has_recovered = run_until_switch(1200ms, 2s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_recovered));
}

TEST_F(SlowFirstFrameTest, known_issue_a_recovery_leaves_a_hung_renderer_within_2_s_after_a_join_of_1750_ms) {
  start_join(4);
  ASSERT_TRUE(run_until_switch(1750ms, 5s));
  cluster->advance_time(500ms);
  const std::string site_id(cluster->get_player("p1").get_status().serving_site_id);
  crash_serving_edge();
  next_step_times[RendererStep::frame] = 1h;
  const auto has_recovered = [&] { return cluster->get_player("p1").get_status().serving_site_id != site_id; };
  const bool has_recovered_in_time = cluster->run_until(has_recovered, 2s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_recovered_in_time));
  EXPECT_TRUE(cluster->run_until(has_recovered, 500ms));
}

TEST_F(SlowFirstFrameTest, a_join_with_first_frames_of_3_s_gives_up_only_one_edge) {
  start_join(4);
  EXPECT_TRUE(run_until_switch(3s, 4s));
  EXPECT_EQ(count_admissions(), 2U);
}

TEST_F(SlowFirstFrameTest, known_issue_a_join_awaits_one_of_1750_ms_within_2_s) {
  start_join(2);
  const bool has_joined = run_until_switch(1750ms, 2s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_joined));
}

TEST_F(LoadDelayTest, a_join_leaves_a_ready_renderer_that_hangs_in_its_first_frame) {
  spare_counts = {4, 4};
  Scenario scenario = create_street(2, 20);
  add_arrivals(scenario, 1, join_time_s, 0);
  start_cluster(scenario);
  next_step_times[RendererStep::frame] = 1h;
  cluster->advance_time(from_seconds(join_time_s + 1));
  EXPECT_THAT(next_step_times, testing::IsEmpty());
  EXPECT_NEAR(measure_frame_rate(), ticks_per_second, 1);
}

TEST_F(LoadDelayTest, drain_passes_over_a_neighbor_whose_loads_outlast_its_deadline) {
  constexpr Duration drain_timeout = 10s;
  load_time = 15s;
  spare_counts = {2, 24, 24};
  // s2 drains. Only s3 has a ready renderer for each player.
  const auto count_remaining_players = [&](double east_m) {
    Scenario scenario = create_street(3, 70);
    add_arrivals(scenario, 6, 50, 0.1, east_m, east_m);
    start_cluster(scenario);
    cluster->advance_time(53s);
    EXPECT_EQ(get_statistics("s2").instance_count, 6U);
    EXPECT_EQ(get_statistics("s3").ready_renderer_count, 24U);
    SimulatedEdge& edge = cluster->get_site("s2");
    edge.execute([&] { edge.get_node().start_drain(100, edge.read_clock() + drain_timeout); });
    cluster->advance_time(drain_timeout - 2s);
    return get_statistics("s2").instance_count;
  };
  ASSERT_EQ(count_remaining_players(street_site_spacing_m + 40), 0U);
  EXPECT_EQ(count_remaining_players(street_site_spacing_m - 40), 0U);
}

TEST_F(LoadDelayTest, drain_waits_for_a_slow_load_if_no_neighbor_is_faster) {
  load_time = 15s;
  spare_counts = {0, 24, 0};
  Scenario scenario = create_street(3, 90);
  add_arrivals(scenario, 6, 50, 0.1, street_site_spacing_m - 40, street_site_spacing_m - 40);
  start_cluster(scenario);
  cluster->advance_time(53s);
  SimulatedEdge& edge = cluster->get_site("s2");
  ASSERT_EQ(edge.get_statistics().instance_count, 6U);
  edge.execute([&] { edge.get_node().start_drain(100, edge.read_clock() + 22s); });
  EXPECT_TRUE(cluster->run_until([&] { return edge.get_statistics().instance_count == 0; }, 21s));
  cluster->advance_time(2s);
  for (const ScenarioPlayer& player : scenario.players) {
    EXPECT_EQ(std::ranges::count(cluster->get_attempts(player.id), "source_draining", &HandoverRecord::reason), 1);
  }
}

TEST(LoadQueueFilter, accepts_the_shortest_queue_once_the_others_have_been_asked) {
  LoadQueueFilter filter;
  const TimePoint start_time;
  EXPECT_FALSE(filter.try_accept_delay(start_time, "s1", 55s));
  EXPECT_FALSE(filter.try_accept_delay(start_time, "s2", 35s));
  EXPECT_FALSE(filter.try_accept_delay(start_time + 3s, "s1", 52s));
  EXPECT_TRUE(filter.try_accept_delay(start_time + 3s, "s2", 32s));
  EXPECT_FALSE(filter.try_accept_delay(start_time + 9s, "s1", 46s));
  EXPECT_TRUE(filter.try_accept_delay(start_time + 15s, "s1", 40s)) << "s2 has not answered for 12 s";
}

}  // namespace
}  // namespace twinrender
