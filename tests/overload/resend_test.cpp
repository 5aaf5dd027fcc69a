// Retransmissions of an edge that lacks CPU time, on a link without loss.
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

}  // namespace
}  // namespace twinrender
