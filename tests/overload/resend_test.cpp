// Retransmissions of frames that an edge or a path only delays.
#include "overload_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

double measure_resent_percent(double jitter_ms) {
  constexpr double utilization = 1.4;
  constexpr std::size_t player_count = 100;
  Scenario scenario = create_street(1, 10);
  scenario.link.loss_percent = 0;
  scenario.link.jitter_ms = jitter_ms;
  scenario.is_admission_enabled = false;
  scenario.sites[0].render_extra_cost = static_cast<std::uint32_t>(
      1e6 * utilization / (player_count * ticks_per_second) - get_tiny_game().get_profile().expected_frame_cost_us);
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(4s);
  const EdgeStatistics before = cluster.get_site("s1").get_statistics();
  cluster.advance_time(5s);
  const EdgeStatistics after = cluster.get_site("s1").get_statistics();
  return 100.0 * static_cast<double>(after.retransmitted_frame_count - before.retransmitted_frame_count) /
         static_cast<double>(after.rendered_frame_count - before.rendered_frame_count);
}

TEST(OverloadedEdge, resends_no_frame_on_a_link_without_loss_or_jitter) {
  EXPECT_EQ(measure_resent_percent(0), 0);
}

TEST(OverloadedEdge, known_issue_resends_at_most_2_percent_on_a_link_with_jitter_and_without_loss) {
  const double resent_percent = measure_resent_percent(1);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(resent_percent, 2));
}

TEST(DelayedPath, gets_resends_of_at_most_2_percent_while_the_playout_delay_covers_it) {
  constexpr std::size_t player_count = 20;
  Scenario scenario = create_street(1, 9.5);
  scenario.warmup_s = 6;
  scenario.link.loss_percent = 0;
  // The first stalls make the clients add a playout delay that lasts to the end.
  for (int index = 0; index < 16; ++index) {
    const double start_s = 1.5 + 0.5 * index;
    scenario.link_events.push_back({.start_s = start_s,
                                    .end_s = start_s + (start_s < 5 ? 0.09 : 0.05),
                                    .direction = LinkDirection::downlink,
                                    .is_stall = true});
  }
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(6s - cluster.get_time());
  const std::uint64_t resent_count = cluster.get_site("s1").get_statistics().retransmitted_frame_count;
  cluster.advance_time(3s);
  EXPECT_LE(cluster.get_site("s1").get_statistics().retransmitted_frame_count - resent_count,
            3 * ticks_per_second * player_count / 50);
  cluster.run_to_end();
  EXPECT_EQ(cluster.evaluate_run().get_figure("missed_refresh_count"), 0);
}

}  // namespace
}  // namespace twinrender
