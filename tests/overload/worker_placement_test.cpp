// A worker without instances sleeps, so the workers that an edge uses determine its wake-ups.
#include <set>

#include "overload_support.h"
#include "protocol/datagram.h"
#include "support/known_issue.h"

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

/// Lets players whose frames take 40 µs join an edge with two workers, and returns the refreshes that they miss in the
/// 3 s after change_load.
std::uint64_t count_missed_refreshes(int player_count, const std::function<void(SimulatedEdge&)>& change_load) {
  Scenario scenario = create_street(1, 8);
  scenario.sites[0].worker_count = 2;
  scenario.sites[0].render_extra_cost = 20;
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_site("s1").get_statistics().instance_count, player_count);
  const std::uint64_t initial_count = cluster.get_player_counters().missed_refresh_count;
  change_load(cluster.get_site("s1"));
  cluster.advance_time(3s);
  return cluster.get_player_counters().missed_refresh_count - initial_count;
}

TEST(WorkerPlacement, a_packed_worker_carries_costlier_frames_on_half_of_a_core) {
  const auto change_load = [](SimulatedEdge& edge) {
    edge.set_frame_cost(56us);
    edge.set_cpu_share(0.5);
  };
  EXPECT_EQ(count_missed_refreshes(200, change_load), 0U);
}

TEST(WorkerPlacement, no_worker_saturates_beside_an_idle_one_when_frames_cost_five_times_as_much) {
  EXPECT_EQ(count_missed_refreshes(100, [](SimulatedEdge& edge) { edge.set_frame_cost(200us); }), 0U);
}

TEST(WorkerPlacement, no_worker_saturates_beside_an_idle_one_on_a_fifth_of_the_cores) {
  EXPECT_EQ(count_missed_refreshes(100, [](SimulatedEdge& edge) { edge.set_cpu_share(0.2); }), 0U);
}

TEST(WorkerPlacement, known_issue_an_idle_worker_takes_the_excess_of_a_packed_one) {
  const std::uint64_t missed_count =
      count_missed_refreshes(30, [](SimulatedEdge& edge) { edge.set_frame_cost(700us); });
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(missed_count, 0U));
}

}  // namespace
}  // namespace twinrender
