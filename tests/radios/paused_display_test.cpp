// An application keeps its client running, but does not call get_frame.
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// p1 stands at s1, and its display pauses for pause_duration. p2 fills the only other site.
class PausedDisplay : public testing::Test {
 protected:
  static constexpr Duration pause_duration = 20s;

  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 40);
    scenario.sites[1].max_sessions = 1;
    add_player(scenario, 0, 0).taps.clear();
    add_player(scenario, 300, 300).taps.clear();
    return scenario;
  }

  void SetUp() override {
    cluster.advance_time(3s);
    player.set_refresh_interval(pause_duration);
    player.get_client().set_refresh_interval(tick_period);
    cluster.advance_time(1s);
    player.set_refresh_interval(tick_period);
  }

  std::uint32_t count_site_instances(const char* site_id) {
    return cluster.get_site(site_id).get_statistics().instance_count;
  }

  void expect_frames_after_pause() {
    const std::size_t frame_count = log.get_frames().size();
    cluster.advance_time(3s + pause_duration - 100ms - cluster.get_time());
    EXPECT_EQ(log.get_frames().size(), frame_count);
    cluster.advance_time(1100ms);
    EXPECT_GT(log.get_frames().size(), frame_count + 50);
  }

  FrameLog log;
  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {.history = &log}};
  SimulatedDevice& player = cluster.get_player("p1");
};

TEST_F(PausedDisplay, leaves_a_draining_edge_through_the_gate) {
  cluster.get_player("p2").leave();
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(3s);
  EXPECT_EQ(count_site_instances("s1"), 0U);
  expect_frames_after_pause();
  ASSERT_EQ(cluster.get_attempts("p1").size(), 1U);
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "source_draining");
  EXPECT_GE(cluster.get_attempts("p1").front().matched_frames, 6);
}

TEST_F(PausedDisplay, known_issue_leaves_a_draining_edge_if_only_get_frame_may_decode) {
  player.get_client().defer_video_work();
  cluster.get_player("p2").leave();
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(10s);
  EXPECT_GT(cluster.get_site("s2").get_statistics().admitted_count, 1U);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_site_instances("s1"), 0U));
}

TEST(Drain, moves_a_handle_that_has_never_displayed_a_frame) {
  for (const Duration display_time : {2000ms, 1ms}) {
    Scenario scenario = create_street(2, 20);
    add_player(scenario, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(display_time);
    cluster.get_player("p1").set_refresh_interval(1h);
    cluster.advance_time(3s);
    SimulatedEdge& edge = cluster.get_site("s1");
    ASSERT_EQ(edge.get_statistics().instance_count, 1U);
    edge.execute([&] { edge.get_node().start_drain(100, edge.read_clock() + 60s); });
    EXPECT_TRUE(cluster.run_until([&] { return edge.get_statistics().instance_count == 0; }, 10s));
    cluster.advance_time(2s);
    EXPECT_EQ(cluster.get_site("s2").get_statistics().instance_count, 1U);
  }
}

TEST(PausedDisplayOnADrainingEdge, does_not_switch_to_an_edge_with_wrong_colors) {
  Scenario scenario = create_street(2, 20);
  scenario.sites[1].defect = "chroma";
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.advance_time(2s);
  SimulatedDevice& player = cluster.get_player("p1");
  player.set_refresh_interval(15s);
  player.get_client().set_refresh_interval(tick_period);
  cluster.advance_time(1s);
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(5s);
  EXPECT_EQ(player.get_status().serving_site_id, "s1");
  ASSERT_FALSE(cluster.get_attempts("p1").empty());
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "similarity_below_threshold");
}

TEST_F(PausedDisplay, completes_a_recovery) {
  cluster.get_player("p2").leave();
  cluster.advance_time(1s);
  cluster.get_site("s1").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  expect_frames_after_pause();
}

TEST(SuspensionDuringARecovery, switches_at_a_refresh) {
  for (Duration phase{}; phase < tick_period; phase += 2ms) {
    Scenario scenario = create_street(2, 8);
    add_player(scenario, 0, 0).taps.clear();
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(3s);
    cluster.get_site("s1").crash();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_site("s2").get_statistics().instance_count > 0; }, 1s));
    cluster.advance_time(15ms);
    cluster.get_player("p1").suspend(600ms + phase);
    cluster.run_to_end();
    EXPECT_TRUE(have_promises_held(cluster.evaluate_run())) << "phase_ms=" << phase / 1ms;
  }
}

TEST_F(PausedDisplay, gets_acknowledgements_after_the_destination_of_its_recovery_has_lost_its_feed) {
  cluster.get_player("p2").leave();
  cluster.advance_time(1s);
  cluster.get_site("s1").crash();
  cluster.advance_time(2s);
  cluster.get_site("s1").start();
  cluster.advance_time(3s);
  cluster.get_site("s2").throttle_feed(1);
  cluster.advance_time(10s);
  EXPECT_EQ(player.get_status().serving_site_id, "s1");
  EXPECT_LE(player.get_status().pending_input_count, 1U);
  expect_frames_after_pause();
}

}  // namespace
}  // namespace twinrender
