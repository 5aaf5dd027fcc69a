#include <gtest/gtest.h>

#include "support/scripted_player.h"

namespace twinrender {
namespace {

/// Joins with the current cluster.sites as the list of the client.
void expect_correct_site_id(ScriptedCluster& cluster, const std::string& expected_id) {
  ScriptedPlayer player(cluster, 1);
  cluster.handle_downlink = [&](Packet& packet) { player.handle_packet(packet); };
  for (const TimePoint end_time = cluster.now + 1s; player.frame_time == distant_past && cluster.now < end_time;) {
    cluster.run_step();
    player.run_step();
  }
  EXPECT_EQ(player.get_status().serving_site_id, expected_id);
}

TEST(SiteIdentity, is_that_of_the_edge_after_two_edges_have_swapped_addresses) {
  ScriptedCluster cluster(2, 1);
  std::swap(cluster.sites[0].address, cluster.sites[1].address);
  expect_correct_site_id(cluster, "s2");
}

TEST(SiteIdentity, is_that_of_an_unknown_edge_that_reuses_an_address) {
  ScriptedCluster cluster(1, 1);
  cluster.sites[0].id = "removed";
  expect_correct_site_id(cluster, "s1");
}

}  // namespace
}  // namespace twinrender
