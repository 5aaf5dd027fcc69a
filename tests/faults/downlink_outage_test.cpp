// A client's downlink fails for longer than the session timeout, while its uplink works.
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

std::size_t count_sessions_after_outage(bool should_restart_edge) {
  Scenario scenario = create_street(1, 160);
  add_player(scenario, 0, 0).taps.clear();
  int uplink_datagram_count = 0;
  SimulatedCluster cluster(std::move(scenario), get_tiny_game());
  const auto count_sessions = [&] { return cluster.find_leader()->get_node().get_statistics().session_count; };
  cluster.advance_time(2s);
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    const bool is_uplink = datagram.direction == LinkDirection::uplink;
    uplink_datagram_count += is_uplink ? 1 : 0;
    return is_uplink;
  });
  if (should_restart_edge) {
    cluster.get_site("s1").crash();
    cluster.get_site("s1").start();
  }
  cluster.advance_time(110s);
  uplink_datagram_count = 0;
  cluster.advance_time(5s);
  EXPECT_GT(uplink_datagram_count, 0);
  EXPECT_EQ(count_sessions(), 1U);
  cluster.advance_time(25s);
  return count_sessions();
}

TEST(DownlinkOutage, keeps_the_session_beyond_the_session_timeout) {
  EXPECT_EQ(count_sessions_after_outage(false), 1U);
}

TEST(DownlinkOutage, known_issue_keeps_the_session_after_a_restart_of_the_edge) {
  const std::size_t session_count = count_sessions_after_outage(true);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(session_count, 1U));
}

}  // namespace
}  // namespace twinrender
