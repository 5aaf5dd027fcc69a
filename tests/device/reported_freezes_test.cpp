// The freezes that edges count for twinrender_edge_missed_refreshes_total, against the players' own frames.
#include "radios/radio_fixture.h"
#include "simulator/procedures.h"
#include "support/session_events.h"

namespace twinrender {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::Pair;

std::map<std::string_view, double> take_missed_counts(SimulatedCluster& cluster) {
  std::map<std::string_view, double> counts;
  for (const auto& site : cluster.get_sites()) {
    for (const SessionEvent& event :
         site->is_responsive() ? take_new_events(site->get_node()) : std::vector<SessionEvent>{}) {
      if (const std::optional<Freeze>& freeze = event.report.freeze) {
        counts[get_name(freeze->cause)] += freeze->missed_refresh_count;
      }
    }
  }
  return counts;
}

auto match_gap(std::string_view cause, Duration gap) {
  return ElementsAre(Pair(cause, DoubleNear(to_seconds(gap) * ticks_per_second - 1, 3)));
}

class ReportedFreezes : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 30);
    add_player(scenario, 0, 0);
    return scenario;
  }

  /// Calls fail_edge for every edge, and 3 s later repair_edge.
  void expect_edge_failure(auto fail_edge, auto repair_edge) {
    cluster.advance_time(2s);
    std::ranges::for_each(cluster.get_sites(), fail_edge);
    cluster.advance_time(3s);
    std::ranges::for_each(cluster.get_sites(), repair_edge);
    cluster.advance_time(8s);
    EXPECT_THAT(take_missed_counts(cluster), match_gap("edge_failed", get_longest_gap(log.get_frames(), 0)));
  }

  FrameLog log;
  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {.history = &log, .player_restart_count_max = 1}};
};

TEST_F(ReportedFreezes, a_restart_of_every_edge_is_not_the_network) {
  expect_edge_failure([](auto& edge) { edge->crash(); }, [](auto& edge) { edge->start(); });
}

TEST_F(ReportedFreezes, an_isolation_of_every_edge_is_not_the_network) {
  expect_edge_failure([](auto& edge) { edge->isolate(); }, [](auto& edge) { edge->reconnect(); });
}

TEST_F(ReportedFreezes, a_loss_between_running_edges_and_the_device_is_the_network) {
  cluster.advance_time(2s);
  cluster.set_datagram_filter([&](const RadioDatagram&) { return cluster.get_time() > 5s; });
  cluster.advance_time(8s);
  EXPECT_THAT(take_missed_counts(cluster), match_gap("network", get_longest_gap(log.get_frames(), 0)));
}

TEST_F(ReportedFreezes, a_restore_counts_once_until_the_next_client_has_a_frame) {
  cluster.advance_time(2s);
  const auto backup = std::make_shared<Backup>();
  ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}, 6s));
  cluster.advance_time(2s);
  ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup), 1s));
  const SimulatedDevice& player = cluster.get_player("p1");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_end_reason(player).has_value(); }, 3s));
  cluster.advance_time(1s);
  cluster.restart_player(player);
  cluster.advance_time(12s);
  const Duration gap = (log.get_frames(1).front().display_us - log.get_frames(0).back().display_us) * 1us;
  EXPECT_THAT(take_missed_counts(cluster), match_gap("restore", gap));
}

TEST_F(ReportedFreezes, a_suspension_is_neither_a_failed_edge_nor_a_recovery) {
  cluster.advance_time(3s);
  take_missed_counts(cluster);
  cluster.get_player("p1").suspend(19s);
  cluster.advance_time(24s);
  std::vector<std::string_view> names;
  for (const SessionEvent& event : take_new_events(cluster.get_sites()[0]->get_node())) {
    const auto& [attempt, freeze] = std::tie(event.report.attempt, event.report.freeze);
    names.push_back(attempt ? get_name(attempt->kind) : get_name(freeze.value().cause));
  }
  EXPECT_THAT(names, ElementsAre("client_late", "join"));

  cluster.get_sites()[0]->crash();
  cluster.advance_time(4s);
  const std::vector<SessionEvent> events = take_new_events(cluster.get_sites()[1]->get_node());
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].report.freeze.value().cause, FreezeCause::edge_failed);
  EXPECT_EQ(events[1].report.attempt.value().kind, AttemptKind::recovery);
}

TEST(ReportedFreeze, of_a_dead_edge_beside_a_full_one_is_not_the_network) {
  Scenario scenario = create_street(2, 12);
  scenario.sites[1].max_sessions = 1;
  add_player(scenario, 0, 0);
  add_player(scenario, street_site_spacing_m, street_site_spacing_m);
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(2s);
  cluster.get_site("s1").crash();
  cluster.advance_time(3s);
  cluster.get_player("p2").leave();
  cluster.advance_time(4s);
  ASSERT_GT(get_longest_gap(log.get_frames(), 0), 3s);
  EXPECT_THAT(take_missed_counts(cluster), match_gap("edge_failed", get_longest_gap(log.get_frames(), 0)));
}

}  // namespace
}  // namespace twinrender
