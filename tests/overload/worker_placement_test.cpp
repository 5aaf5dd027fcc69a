// A worker without instances sleeps, so the workers that an edge uses determine its wake-ups.
#include <set>

#include "overload_support.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Returns how many of 4 workers have received a datagram of 40 players.
std::size_t count_woken_workers(std::uint32_t render_extra_cost) {
  Scenario scenario = create_street(1, 4);
  scenario.sites[0].worker_count = 4;
  scenario.sites[0].render_extra_cost = render_extra_cost;
  add_players(scenario, 40, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  std::set<std::uint8_t> worker_indexes;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    if (const auto header = parse_datagram_header(datagram.data); header && header->type == DatagramType::uplink) {
      worker_indexes.insert(header->worker_index);
    }
    return true;
  });
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_site("s1").get_statistics().instance_count, 40U);
  return worker_indexes.size();
}

TEST(WorkerPlacement, cheap_frames_wake_one_worker) {
  EXPECT_EQ(count_woken_workers(0), 1U);
}

TEST(WorkerPlacement, expensive_frames_use_every_worker) {
  EXPECT_EQ(count_woken_workers(400), 4U);
}

}  // namespace
}  // namespace twinrender
