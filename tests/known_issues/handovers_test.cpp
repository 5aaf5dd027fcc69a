// Drains, handovers and joins that miss their stated bounds. Each test first runs without its trigger.
#include "client/sites/site_selector.h"
#include "scenario/generator/random_stream.h"
#include "sites/sites_support.h"
#include "support/known_issue.h"
#include "support/scripted_player.h"

namespace twinrender {
namespace {

/// Returns two sites, and p1, who stands at s1.
Scenario create_standing_scenario(double duration_s) {
  Scenario scenario = create_street(2, duration_s);
  add_player(scenario, 0, 0);
  return scenario;
}

TEST(SessionTimeout, closes_a_session_whose_twin_was_on_a_crashed_edge) {
  const auto count_remaining_sessions = [](bool has_twin) {
    Scenario scenario = create_street(2, 200);
    add_player(scenario, 0, 0).waypoints = {{0, {100, 0}}, {10, {250, 0}}, {200, {250, 0}}};
    SimulatedCluster cluster = start_cluster(scenario);
    if (has_twin) {
      EXPECT_TRUE(cluster.run_until([&] { return cluster.get_site("s2").get_statistics().twin_count == 1; }, 15s));
      cluster.advance_time(100ms);
    }
    cluster.get_site("s2").crash();
    cluster.advance_time(10s);
    EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
    cluster.get_player("p1").stop_without_release();
    cluster.advance_time(135s);
    return cluster.find_leader()->get_node().get_statistics().session_count;
  };
  ASSERT_EQ(count_remaining_sessions(false), 0U);
  const auto session_count = count_remaining_sessions(true);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(session_count, 0U));
}

TEST(AttemptLimit, covers_the_handovers_to_a_lossy_site_of_four_servers) {
  Scenario scenario = create_server_street({1, 4}, 100, 30);
  add_player(scenario, 0, 0).waypoints = {{0, {100, 0}}, {3, {300, 0}}, {30, {300, 0}}};
  scenario.link_events = {
      {0, 30, std::nullopt, std::vector<std::size_t>{1, 2, 3, 4}, {{&LinkParameters::loss_percent, 30}}}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(29s);
  ASSERT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1-1");
  const auto attempt_count = std::ranges::count(cluster.get_attempts("p1"), "twin_lossy", &HandoverRecord::reason);
  ASSERT_GT(attempt_count, 0);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(attempt_count, 3));
}

/// Returns how many of 20 players, who stand midway between two sites, hand over twice within 30 s. Their position
/// error is a Gauss-Markov process of 15 m, with correlation between consecutive fixes.
int count_oscillating_players(double correlation) {
  const Projection projection({-37.8, 145});
  const auto sites = std::make_shared<SiteList>(
      SiteList{{"west", projection.unproject({-150, 0})}, {"east", projection.unproject({150, 0})}});
  int player_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    RandomStream random(seed);
    SiteSelector selector(SelectionPolicy::predictive, sites, seed);
    const auto draw_error_m = [&](double previous_m) {
      return correlation * previous_m +
             15 * std::sqrt(1 - correlation * correlation) * random.draw(std::normal_distribution());
    };
    PlanePosition error;
    TimePoint handover_time = distant_past;
    bool has_oscillated = false;
    for (TimePoint now; now < TimePoint(80s); now += 500ms) {
      error = {draw_error_m(error.east_m), draw_error_m(error.north_m)};
      selector.add_position(now, projection.unproject(error));
      if (now == TimePoint()) {
        selector.record_switch(now, selector.rank_sites(1).front().id);
      } else if (const std::optional<SiteDescriptor> site = selector.propose_handover(now)) {
        selector.record_switch(now, site->id);
        has_oscillated |= std::exchange(handover_time, now) > now - 30s;
      }
    }
    player_count += has_oscillated ? 1 : 0;
  }
  return player_count;
}

TEST(Boundary, standing_players_do_not_oscillate_with_a_drifting_position_error) {
  ASSERT_EQ(count_oscillating_players(0), 0);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_oscillating_players(0.9), 0));
}

TEST(SuspendedJoin, has_a_frame_within_2_s_of_its_resumption_on_a_dropped_flow) {
  const auto resume_within_2_s = [](Duration suspension_start_time) {
    Scenario scenario = create_standing_scenario(20);
    scenario.link.base_delay_ms = 60;
    SimulatedCluster cluster = start_cluster(scenario);
    SimulatedDevice& player = cluster.get_player("p1");
    cluster.advance_time(suspension_start_time);
    player.suspend(3s);
    cluster.advance_time(1s);
    cluster.set_datagram_filter(
        [&player, address = player.get_address()](const RadioDatagram&) { return player.get_address() != address; });
    // The frames that have waited in its socket do not count.
    cluster.advance_time(2500ms);
    const std::uint64_t frame_count = cluster.get_player_counters().frame_count;
    const auto has_frame = [&] { return cluster.get_player_counters().frame_count > frame_count; };
    const bool is_in_time = cluster.run_until(has_frame, 1500ms);
    EXPECT_TRUE(cluster.run_until(has_frame, 5s));
    return is_in_time;
  };
  ASSERT_TRUE(resume_within_2_s(3s));
  const bool is_in_time = resume_within_2_s(80ms);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(is_in_time));
}

TEST(HiddenPage, recovers_with_a_timer_that_fires_once_per_second) {
  const auto recover_with_timer = [](Duration timer_interval) {
    ScriptedCluster cluster(3, 1);
    ScriptedPlayer player(cluster, 1);
    cluster.handle_downlink = [&](Packet& packet) { player.handle_packet(packet); };
    for (const TimePoint end_time = cluster.now + 2s; cluster.now < end_time; cluster.run_step()) {
      player.run_step();
    }
    EXPECT_EQ(player.get_status().serving_site_id, "s1");
    // s1 has crashed, and only a datagram or the timer runs the client.
    cluster.handle_downlink = [&](Packet& packet) {
      if (packet.source_index != 0) {
        player.handle_packet(packet);
        player.get_client().handle_timeout(cluster.now);
      }
    };
    for (const TimePoint end_time = cluster.now + 20s; cluster.now < end_time; cluster.run_for(timer_interval)) {
      player.get_client().handle_timeout(cluster.now);
    }
    return cluster.get_edge(1).get_statistics().admitted_count + cluster.get_edge(2).get_statistics().admitted_count >
           0;
  };
  ASSERT_TRUE(recover_with_timer(10ms));
  const bool is_admitted = recover_with_timer(1s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(is_admitted));
}

}  // namespace
}  // namespace twinrender
