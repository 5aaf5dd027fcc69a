// Attempts on devices with an unusual display or uplink.
#include "sites_support.h"

namespace twinrender {
namespace {

TEST(DeviceConditions, a_player_who_stands_just_past_a_boundary_corrects_drift_by_single_refreshes) {
  Scenario scenario = create_street(2, 160);
  scenario.link.position_noise_m = 0;
  add_player(scenario, 0, 0).waypoints = {{0, {140, 0}}, {10, {156, 0}}, {160, {156, 0}}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(1s);
  cluster.get_player("p1").set_refresh_interval(from_seconds(1 / 60.06));
  cluster.advance_time(150s);
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  // The display gains 150 ms, or 9 refreshes.
  EXPECT_GE(cluster.get_player("p1").get_status().drift_correction_count, 7);
}

TEST(DeviceConditions, players_join_through_an_uplink_of_100_kbit_per_s) {
  Scenario scenario = create_server_street({4, 2, 1, 1}, 20, 6);
  add_players(scenario, 10, 0, 0);
  scenario.link_defaults = {
      {.end_s = 6, .overrides = {{&LinkParameters::bandwidth_kbit_per_s, 100}}, .direction = LinkDirection::uplink}};
  SimulatedCluster cluster = start_cluster(scenario);
  EXPECT_LE(record_figure(finish_run(cluster), "join_time_p99_ms"), 2000);
}

}  // namespace
}  // namespace twinrender
