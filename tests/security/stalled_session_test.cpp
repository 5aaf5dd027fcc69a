#include <gtest/gtest.h>

#include "support/scripted_player.h"

namespace twinrender {
namespace {

TEST(StalledSession, is_counted_while_its_frames_do_not_reach_the_client) {
  ScriptedCluster cluster(1, 1);
  ScriptedPlayer player(cluster, 1);
  const auto count_stalled_sessions = [&](std::size_t datagram_size_max, Duration duration) {
    cluster.handle_downlink = [&](Packet& packet) {
      if (packet.data.size() <= datagram_size_max) {
        player.handle_packet(packet);
      }
    };
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time; cluster.run_step()) {
      player.run_step();
    }
    return cluster.get_edge(0).get_statistics().stalled_session_count;
  };
  EXPECT_EQ(count_stalled_sessions(SIZE_MAX, 3s), 0U);
  EXPECT_EQ(count_stalled_sessions(0, 500ms), 0U);
  EXPECT_EQ(count_stalled_sessions(0, 10s), 1U);
  EXPECT_EQ(count_stalled_sessions(SIZE_MAX, 2s), 0U);
}

}  // namespace
}  // namespace twinrender
