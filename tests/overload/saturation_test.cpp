// An edge with cheap frames that lacks CPU time. An omitted frame then saves only a part of its cost.
#include "overload_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr int player_count = 200;
constexpr Duration onset_time = 3s;

/// The parameter is the demand in percent of the CPU supply.
class Saturation : public testing::TestWithParam<int> {
 protected:
  SimulatedEdge& start_players() {
    scenario = create_street(1, 15);
    add_players(scenario, player_count, 0, 0);
    cluster.emplace(scenario, get_tiny_game(), ClusterOptions{.state_check_interval = 60});
    cluster->advance_time(onset_time);
    SimulatedEdge& server = cluster->get_site("s1");
    server.set_advance_cost(3us);
    return server;
  }

  void limit_supply(SimulatedEdge& server) const {
    server.set_cpu_share(server.get_host().get_core_usage() * 100 / GetParam());
  }

  /// Returns the frames that are displayed during duration, in percent of the refreshes.
  double measure_displayed_percent(Duration duration) {
    const std::uint64_t initial_count = cluster->get_player_counters().frame_count;
    cluster->advance_time(duration);
    const auto frame_count = static_cast<double>(cluster->get_player_counters().frame_count - initial_count);
    return 100 * frame_count / (player_count * ticks_per_second * to_seconds(duration));
  }

  Scenario scenario;
  std::optional<SimulatedCluster> cluster;
};

class MildSaturation : public Saturation {};
class DeepSaturation : public Saturation {};

INSTANTIATE_TEST_SUITE_P(Demands, MildSaturation, testing::Values(102, 108, 115));
INSTANTIATE_TEST_SUITE_P(Demands, DeepSaturation, testing::Values(150, 200));

TEST_P(MildSaturation, delivers_90_percent_of_the_supply_in_each_second) {
  limit_supply(start_players());
  for (int time_s = 0; time_s < 6; ++time_s) {
    EXPECT_GE(measure_displayed_percent(1s) * GetParam() / 100, 90) << "time_s=" << time_s;
  }
}

TEST_P(MildSaturation, ends_within_500_ms_and_leaves_the_capacity_for_arrivals) {
  SimulatedEdge& server = start_players();
  const auto count_spare_joins = [&] {
    return server.get_node().get_admission().get_site_status(server.read_clock(), false, {}).join_spare_count;
  };
  const std::uint32_t spare_count = count_spare_joins();
  limit_supply(server);
  cluster->advance_time(3s);
  server.set_cpu_share(1);
  cluster->advance_time(500ms);
  EXPECT_GE(measure_displayed_percent(1s), 99.9);
  EXPECT_GE(count_spare_joins(), 0.9 * spare_count);
}

TEST_P(DeepSaturation, collapses_neither_the_throughput_nor_the_capacity) {
  SimulatedEdge& server = start_players();
  limit_supply(server);
  for (int time_s = 0; time_s < 4; ++time_s) {
    EXPECT_GE(measure_displayed_percent(1s) * GetParam() / 100, 65) << "time_s=" << time_s;
    EXPECT_GE(server.get_statistics().capacity, 0.6 * player_count * 100 / GetParam()) << "time_s=" << time_s;
  }
  server.set_cpu_share(1);
  cluster->advance_time(1s);
  EXPECT_GE(measure_displayed_percent(1s), 99.9);
}

TEST_P(DeepSaturation, known_issue_delivers_90_percent_of_the_supply) {
  limit_supply(start_players());
  EXPECT_KNOWN_FAILURE(EXPECT_GE(measure_displayed_percent(3s) * GetParam() / 100, 90));
}

}  // namespace
}  // namespace twinrender
