// The freezes that edges count for twinrender_edge_missed_refreshes_total, against the players' own frames.
#include "daemon/telemetry/event_json.h"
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

TEST_F(ReportedFreezes, a_suspension_during_a_radio_outage_is_no_failed_edge) {
  cluster.advance_time(3s);
  take_missed_counts(cluster);
  cluster.set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
  cluster.advance_time(220ms);
  cluster.get_player("p1").suspend(8s);
  cluster.set_datagram_filter(nullptr);
  cluster.advance_time(12s);
  EXPECT_THAT(take_missed_counts(cluster), ElementsAre(Pair("client_late", testing::_)));
}

/// Returns the timeline's longest freeze of a player at a healthy edge. The fault lasts for duration.
nlohmann::json describe_longest_freeze(const std::function<void(SimulatedCluster&)>& start_fault, Duration duration,
                                       Duration refresh_interval = tick_period) {
  Scenario scenario = create_street(1, 120);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(
      scenario, get_tiny_game(),
      {.state_check_interval = ticks_per_second,
       .configure_player = [=](std::size_t, PlayerOptions& options) { options.refresh_interval = refresh_interval; }});
  cluster.advance_time(3s);
  start_fault(cluster);
  cluster.advance_time(duration + 5s);
  nlohmann::json longest = {{"freeze", 0.0}, {"cause", "none"}};
  for (const SessionEvent& event : take_new_events(cluster.get_site("s1").get_node())) {
    if (event.report.freeze && describe_event(event).at("freeze") > longest.at("freeze")) {
      longest = describe_event(event);
    }
  }
  return longest;
}

double measure_reported_freeze_s(Duration outage_duration, Duration refresh_interval = tick_period) {
  const auto cut_radio = [=](SimulatedCluster& cluster) { cluster.get_player("p1").cut_radio(outage_duration); };
  return describe_longest_freeze(cut_radio, outage_duration, refresh_interval).at("freeze");
}

TEST(ReportedFreeze, has_its_length_at_any_refresh_rate) {
  for (const int rate_hz : {10, 30, 45, 60, 90}) {
    EXPECT_NEAR(measure_reported_freeze_s(3s, Duration(1s) / rate_hz), 3, 0.3) << "rate_hz=" << rate_hz;
  }
}

TEST(ReportedFreeze, of_a_deleted_key_has_an_unknown_cause) {
  const auto delete_key = [](SimulatedCluster& cluster) {
    EdgeNode& edge = cluster.get_site("s1").get_node();
    TokenKey other_key = cluster.get_token_key();
    ++other_key.id;
    edge.set_token_keys({other_key});
    cluster.schedule_at(cluster.get_time() + 3s, [&] { edge.set_token_keys({cluster.get_token_key()}); });
  };
  const nlohmann::json freeze = describe_longest_freeze(delete_key, 3s);
  ASSERT_GT(freeze.at("freeze"), 2);
  EXPECT_EQ(freeze.at("cause"), "unknown");
}

TEST(ReportedFreeze, of_a_tunnel_long_after_the_deletion_of_a_key_is_the_network) {
  const auto start_fault = [](SimulatedCluster& cluster) {
    TokenKey other_key = cluster.get_token_key();
    ++other_key.id;
    cluster.get_site("s1").get_node().set_token_keys({cluster.get_token_key(), other_key});
    cluster.get_site("s1").get_node().set_token_keys({cluster.get_token_key()});
    cluster.advance_time(3s);
    cluster.get_player("p1").cut_radio(3s);
  };
  EXPECT_EQ(describe_longest_freeze(start_fault, 3s).at("cause"), "network");
}

TEST(ReportedFreeze, that_refusals_prolong_has_an_unknown_cause) {
  // The instance expires in the tunnel, and so does the token.
  const auto start_fault = [](SimulatedCluster& cluster) {
    SimulatedDevice& player = cluster.get_player("p1");
    const auto set_expiry = [&](std::int64_t expiry_unix_s) {
      EXPECT_TRUE(player.get_client().set_credentials(
          issue_credentials(cluster.get_token_key(), player.get_session_id(), expiry_unix_s)));
    };
    set_expiry(1);
    player.cut_radio(20s);
    cluster.advance_time(45s);
    set_expiry(std::numeric_limits<std::int32_t>::max());
  };
  const nlohmann::json freeze = describe_longest_freeze(start_fault, 0s);
  EXPECT_GT(freeze.at("freeze"), 40);
  EXPECT_EQ(freeze.at("cause"), "unknown");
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
