// A client whose host runs it rarely. The test first runs without its trigger.
#include "support/known_issue.h"
#include "support/scripted_player.h"

namespace twinrender {
namespace {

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
