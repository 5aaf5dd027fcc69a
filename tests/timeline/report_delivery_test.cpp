// A client's reports on their way to the edges' hosts, in the simulator.
#include <gmock/gmock.h>

#include <set>

#include "daemon/telemetry/event_json.h"
#include "support/session_events.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

class ReportDelivery : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 60);
    add_player(scenario, 0, 0);
    return scenario;
  }

  /// Returns the freezes of at least missed_count_min refreshes that the site has received since the last call.
  std::vector<SessionReport> take_freezes(std::string_view site_id, std::uint32_t missed_count_min = 1) {
    std::vector<SessionReport> reports;
    for (const SessionEvent& event : take_new_events(cluster.get_site(site_id).get_node())) {
      sequences.insert(event.report.sequence);
      if (event.report.freeze && event.report.freeze->missed_refresh_count >= missed_count_min) {
        reports.push_back(event.report);
      }
    }
    return reports;
  }

  /// Freezes the picture, and drops every datagram that may carry the report.
  void freeze_without_report() {
    cluster.advance_time(3s);
    cluster.get_player("p1").cut_radio(150ms);
    cluster.advance_time(140ms);
    const std::uint64_t frame_count = cluster.get_player_counters().frame_count;
    cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
      return datagram.direction == LinkDirection::downlink || cluster.get_player_counters().frame_count == frame_count;
    });
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_player_counters().frame_count > frame_count + 1; }, 1s));
    cluster.set_datagram_filter(nullptr);
    ASSERT_THAT(take_freezes("s1", 5), ElementsAre());
  }

  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {}};
  std::set<ReportSequence> sequences;
};

TEST_F(ReportDelivery, a_lost_report_is_repeated_and_counts_once) {
  freeze_without_report();
  cluster.advance_time(5s);
  const std::vector<SessionReport> freezes = take_freezes("s1", 5);
  ASSERT_EQ(freezes.size(), 1);
  EXPECT_FALSE(freezes[0].is_repeated);
  EXPECT_NEAR(to_seconds(cluster.get_site("s1").read_clock().time_since_epoch() - freezes[0].start_time), 5.2, 0.15);
}

TEST_F(ReportDelivery, an_unconfirmed_report_outlasts_its_edge) {
  freeze_without_report();
  cluster.get_site("s1").crash();
  cluster.advance_time(5s);
  const std::vector<SessionReport> freezes = take_freezes("s2", 5);
  ASSERT_EQ(freezes.size(), 2);
  EXPECT_TRUE(freezes[0].is_repeated);
  EXPECT_EQ(freezes[0].freeze.value().cause, FreezeCause::network);
  EXPECT_EQ(freezes[1].freeze.value().cause, FreezeCause::edge_failed);
  EXPECT_EQ(freezes[1].frozen_site_id, "s1");
  EXPECT_EQ(*sequences.rbegin(), sequences.size());
}

TEST_F(ReportDelivery, a_confirmed_report_is_not_repeated_to_the_next_edge) {
  cluster.advance_time(3s);
  cluster.get_site("s1").crash();
  cluster.advance_time(5s);
  std::ignore = take_freezes("s2");
  EXPECT_EQ(*sequences.begin(), 2) << "the first is the join";
}

TEST_F(ReportDelivery, no_report_is_lost_or_doubled_on_a_lossy_radio) {
  cluster.advance_time(3s);
  int datagram_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram&) { return ++datagram_count % 23 > 12; });
  cluster.advance_time(10s);
  cluster.set_datagram_filter(nullptr);
  cluster.advance_time(10s);
  std::size_t counted_count = 0;
  for (const auto& site : cluster.get_sites()) {
    for (const SessionEvent& event : take_new_events(site->get_node())) {
      sequences.insert(event.report.sequence);
      counted_count += event.report.is_repeated ? 0 : 1;
    }
  }
  ASSERT_GT(sequences.size(), 10);
  EXPECT_EQ(*sequences.rbegin(), sequences.size());
  EXPECT_LE(counted_count, sequences.size());
}

TEST(OverloadReports, a_lowered_frame_rate_takes_one_report_per_second_and_omits_no_missed_refresh) {
  constexpr int player_count = 12;
  constexpr int duration_s = 10;
  Scenario scenario = create_street(1, 60);
  add_players(scenario, player_count, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game(), {});
  SimulatedEdge& edge = cluster.get_site("s1");
  cluster.advance_time(3s);
  edge.set_frame_cost(2ms);
  cluster.advance_time(duration_s * 1s);
  ASSERT_GT(edge.get_statistics().limited_instance_count, player_count / 2);
  edge.set_frame_cost(20us);
  cluster.advance_time(5s);

  std::uint64_t missed_count = 0;
  std::uint64_t freeze_count = 0;
  std::uint64_t report_count = 0;
  for (const SessionEvent& event : take_new_events(edge.get_node())) {
    if (event.report.freeze) {
      missed_count += event.report.freeze->missed_refresh_count;
      freeze_count += event.report.merged_freeze_count + 1;
      ++report_count;
    }
  }
  EXPECT_EQ(missed_count, cluster.get_player_counters().missed_refresh_count);
  EXPECT_GT(freeze_count, 10 * report_count);
  EXPECT_LE(report_count, player_count * (duration_s + 2));
}

TEST_F(ReportDelivery, a_player_who_leaves_during_a_freeze_reports_it) {
  cluster.advance_time(3s);
  cluster.set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
  cluster.advance_time(500ms);
  cluster.get_player("p1").leave();
  cluster.advance_time(1s);
  EXPECT_EQ(take_freezes("s1", 20).size(), 1);
}

/// Returns the freeze that an outage of the radio causes.
SessionEvent get_outage_freeze(Duration duration) {
  Scenario scenario = create_street(1, 120);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = ticks_per_second});
  cluster.advance_time(3s);
  cluster.get_player("p1").cut_radio(duration);
  cluster.advance_time(duration + 5s);
  const std::vector<SessionEvent> events = take_new_events(cluster.get_site("s1").get_node());
  const auto event = std::ranges::find_if(events, [](const auto& other) { return other.report.freeze.has_value(); });
  return events.at(event - events.begin());
}

TEST(ReportedFreeze, has_its_length_in_a_timeline_and_at_most_60_s_in_totals) {
  for (const Duration duration : {40s, 80s}) {
    const SessionEvent event = get_outage_freeze(duration);
    const nlohmann::json fields = describe_event(event);
    EXPECT_NEAR(fields.at("freeze"), to_seconds(duration), 2);
    EXPECT_FALSE(fields.contains("is_lower_bound"));
    EXPECT_NEAR(to_seconds(get_tick_duration(event.report.freeze.value().missed_refresh_count)),
                to_seconds(std::min(duration, reported_freeze_max)), 2);
  }
}

TEST(ReportedFreeze, that_an_edge_of_an_earlier_release_has_limited_is_a_lower_bound) {
  const SessionEvent event{.report = {.freeze = Freeze{FreezeCause::network, 60 * ticks_per_second}}};
  EXPECT_TRUE(describe_event(event).contains("is_lower_bound"));
}

}  // namespace
}  // namespace twinrender
