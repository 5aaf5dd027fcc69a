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

TEST_F(PausedDisplay, leaves_a_draining_edge_once_a_neighbor_has_room) {
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(4s);
  EXPECT_EQ(count_site_instances("s1"), 1U);
  EXPECT_EQ(cluster.get_site("s1").get_statistics().admitted_count, 1U);
  cluster.get_player("p2").leave();
  cluster.advance_time(8s);
  EXPECT_EQ(count_site_instances("s1"), 0U);
  EXPECT_EQ(player.get_status().serving_site_id, "s2");
  EXPECT_THAT(cluster.get_attempts("p1"),
              testing::Contains(testing::Field(&HandoverRecord::reason, "source_draining")));
  expect_frames_after_pause();
}

TEST_F(PausedDisplay, completes_a_recovery_and_then_leaves_its_draining_destination) {
  cluster.get_player("p2").leave();
  cluster.advance_time(1s);
  cluster.get_site("s1").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  cluster.get_site("s1").start();
  cluster.advance_time(3s);
  cluster.get_site("s2").get_node().start_drain(100);
  cluster.advance_time(4s);
  EXPECT_EQ(count_site_instances("s2"), 0U);
  expect_frames_after_pause();
}

TEST_F(PausedDisplay, keeps_its_source_and_backs_off_if_the_twin_renders_nothing) {
  cluster.get_player("p2").leave();
  cluster.advance_time(1s);
  cluster.get_site("s2").set_throwing_call(GameCall::render);
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(17s);
  EXPECT_THAT(std::ranges::count(cluster.get_attempts("p1"), AttemptKind::handover, &HandoverRecord::kind),
              testing::AllOf(testing::Ge(1), testing::Le(3)));
  EXPECT_EQ(player.get_status().serving_site_id, "s1");
  expect_frames_after_pause();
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

TEST(KnownIssue, drain_moves_an_application_that_has_never_called_get_frame) {
  Scenario scenario = create_street(2, 40);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game());
  SimulatedDevice& player = cluster.get_player("p1");
  SimulatedEdge& edge = cluster.get_site("s1");
  ASSERT_TRUE(cluster.run_until([&] { return player.get_status().phase != HandoverPhase::idle; }, 3s));
  player.set_refresh_interval(30s);
  player.get_client().set_refresh_interval(tick_period);
  cluster.advance_time(3s);
  ASSERT_EQ(cluster.get_player_counters().frame_count, 0U);
  ASSERT_EQ(edge.get_statistics().instance_count, 1U);
  edge.get_node().start_drain(100);
  cluster.advance_time(15s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(edge.get_statistics().instance_count, 0U));
}

}  // namespace
}  // namespace twinrender
