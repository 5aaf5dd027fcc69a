// A player vanishes without a close, some time after a handover's destination has crashed.
#include "support/simulated_street.h"

namespace twinrender {
namespace {

/// p1 rides toward s2, which crashes in crash_phase of the handover, or before it. Returns the number of sessions 135 s
/// after the player has vanished.
std::uint64_t count_remaining_sessions(std::optional<HandoverPhase> crash_phase, bool does_leader_crash = false) {
  Scenario scenario = create_street(2, 200);
  add_player(scenario, 0, 0).waypoints = {{0, {100, 0}}, {10, {250, 0}}, {200, {250, 0}}};
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = ticks_per_second});
  cluster.advance_time(2s);
  if (crash_phase == HandoverPhase::requested) {
    // The client gets no admission, although the attach commits.
    EXPECT_TRUE(cluster.run_until_phase("p1", *crash_phase));
    cluster.set_datagram_filter([](const RadioDatagram& datagram) {
      return datagram.site_index == 0 || datagram.direction == LinkDirection::uplink;
    });
  }
  if (crash_phase) {
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_site("s2").get_statistics().instance_count == 1; }, 15s));
    cluster.advance_time(100ms);
  }
  cluster.get_site("s2").crash();
  if (does_leader_crash) {
    EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::idle));
    cluster.find_leader()->crash();
  }
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  cluster.get_player("p1").stop_without_release();
  cluster.advance_time(135s);
  return cluster.find_leader()->get_node().get_statistics().session_count;
}

TEST(SessionTimeout, closes_a_session_beside_a_crashed_edge) {
  EXPECT_EQ(count_remaining_sessions(std::nullopt), 0U);
}

TEST(SessionTimeout, closes_a_session_whose_twin_was_on_a_crashed_edge) {
  EXPECT_EQ(count_remaining_sessions(HandoverPhase::warming), 0U);
}

TEST(SessionTimeout, closes_it_if_the_client_has_missed_the_admission) {
  EXPECT_EQ(count_remaining_sessions(HandoverPhase::requested), 0U);
}

TEST(SessionTimeout, closes_it_if_a_failover_loses_the_first_detach) {
  EXPECT_EQ(count_remaining_sessions(HandoverPhase::warming, true), 0U);
}

}  // namespace
}  // namespace twinrender
