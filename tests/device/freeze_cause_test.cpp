#include <set>

#include "radios/radio_fixture.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

class FreezeCauses : public testing::Test {
 protected:
  FreezeCauses() { add_player(scenario, 0, 0); }

  /// Calls disturb after 2 s, and returns the causes of the gaps.
  std::set<std::string_view> list_causes(const std::function<void(SimulatedCluster&)>& disturb) {
    FrameLog log;
    SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
    cluster.advance_time(2s);
    disturb(cluster);
    cluster.run_to_end();
    std::set<std::string_view> names;
    for (const FrameRecord& frame : std::span(log.get_frames()).subspan(1)) {
      if (frame.gap_cause) {
        names.insert(get_name(*frame.gap_cause));
      }
    }
    return names;
  }

  Scenario scenario = create_street(1, 7);
};

TEST_F(FreezeCauses, a_stall_of_the_emulated_link_is_the_radio) {
  scenario.link_events.push_back({.start_s = 2, .end_s = 2.2, .is_stall = true});
  EXPECT_THAT(list_causes([](SimulatedCluster&) {}), ElementsAre("radio"));
}

TEST_F(FreezeCauses, a_loss_behind_the_emulated_link_is_the_network) {
  const auto drop_datagrams = [](SimulatedCluster& cluster) {
    cluster.set_datagram_filter([&](const RadioDatagram&) { return cluster.get_time() > 2200ms; });
  };
  EXPECT_THAT(list_causes(drop_datagrams), ElementsAre("network"));
}

TEST_F(FreezeCauses, a_stalled_worker_is_the_edge) {
  EXPECT_THAT(list_causes([](SimulatedCluster& cluster) { cluster.get_site("s1").stall(100ms); }),
              ElementsAre("edge_late"));
}

TEST_F(FreezeCauses, a_dead_edge_is_known_once_another_replies) {
  scenario.sites = create_street(2, 7).sites;
  EXPECT_THAT(list_causes([](SimulatedCluster& cluster) { cluster.get_site("s1").crash(); }),
              ElementsAre("edge_failed"));
}

TEST_F(FreezeCauses, a_late_replacement_does_not_hide_a_dead_edge) {
  scenario.sites = create_street(2, 7).sites;
  const auto crash_beside_stalls = [](SimulatedCluster& cluster) {
    cluster.get_site("s1").crash();
    for (Duration time = 2s; time < 3s; time += 30ms) {
      cluster.schedule_at(time, [&] { cluster.get_site("s2").stall(28ms); });
    }
  };
  EXPECT_THAT(list_causes(crash_beside_stalls), testing::Contains("edge_failed"));
}

TEST_F(FreezeCauses, a_loss_that_outlasts_the_instance_is_still_the_network) {
  scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  const auto drop_datagrams = [](SimulatedCluster& cluster) {
    cluster.set_datagram_filter([&](const RadioDatagram&) { return cluster.get_time() > 9s; });
  };
  EXPECT_THAT(list_causes(drop_datagrams), ElementsAre("network"));
}

TEST_F(FreezeCauses, a_stalled_logic_tier_is_the_feed) {
  const auto stall_logic_nodes = [](SimulatedCluster& cluster) {
    for (const auto& node : cluster.get_logic_nodes()) {
      node->stall(1s);
    }
  };
  EXPECT_THAT(list_causes(stall_logic_nodes), ElementsAre("feed"));
}

TEST(GapEvidence, blames_the_host_only_for_a_recent_lag_that_is_large_against_the_lead) {
  GapEvidence evidence;
  const auto find_cause = [&](Duration time, Duration lag, Duration pose_lead) {
    evidence.record_lag(TimePoint(time), lag);
    evidence.record_missed_refresh(TimePoint(time), pose_lead, distant_past);
    return evidence.finish_gap(FreezeCause::network);
  };
  EXPECT_EQ(find_cause(0ms, 15ms, 100ms), FreezeCause::network);
  EXPECT_EQ(find_cause(90ms, 1ms, 36ms), FreezeCause::client_late);
  EXPECT_EQ(find_cause(180ms, 1ms, 36ms), FreezeCause::network);
  EXPECT_EQ(evidence.finish_gap(FreezeCause::network), std::nullopt);
}

}  // namespace
}  // namespace twinrender
