// A path that drops one flow, and sites that the client reaches at other addresses than the advertised ones.
#include "radio_fixture.h"

namespace twinrender {
namespace {

struct DroppedFlow {
  bool is_uplink_dropped = false;
  bool is_downlink_dropped = false;
  double base_delay_ms = 0;
};

class FlowTest : public testing::TestWithParam<DroppedFlow> {};

TEST_P(FlowTest, frames_resume_within_2_s_after_the_path_drops_the_flow) {
  Scenario scenario = create_street(3, 12);
  scenario.link.base_delay_ms = GetParam().base_delay_ms;
  add_player(scenario, 0, 0);
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(4s);
  const SimulatedDevice& player = cluster.get_player("p1");
  cluster.set_datagram_filter([&, address = player.get_address()](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::uplink
               ? !GetParam().is_uplink_dropped || player.get_address() != address
               : !GetParam().is_downlink_dropped || datagram.destination != address;
  });
  cluster.run_to_end();
  EXPECT_GT(log.get_frames().back().display_us, 11'000'000);
  EXPECT_LT(get_longest_gap(log.get_frames(), 4'000'000), 2s);
  EXPECT_EQ(cluster.evaluate_run().violations.get_entry(Promise::order).count, 0);
}

INSTANTIATE_TEST_SUITE_P(Directions, FlowTest,
                         testing::Values(DroppedFlow{true, true, 3}, DroppedFlow{true, false, 3},
                                         DroppedFlow{false, true, 3}, DroppedFlow{true, true, 100}));

TEST(Flow, is_replaced_if_only_full_edges_reply) {
  Scenario scenario = create_street(2, 15);
  scenario.sites[1].max_sessions = 1;
  add_player(scenario, 0, 0);
  add_player(scenario, 300, 300);
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(4s);
  cluster.set_datagram_filter([address = cluster.get_player("p1").get_address()](const RadioDatagram& datagram) {
    return datagram.site_index != 0 || datagram.destination != address;
  });
  cluster.run_to_end();
  EXPECT_GT(log.get_frames().back().display_us, 14'000'000);
  EXPECT_LT(get_longest_gap(log.get_frames(), 4'000'000), FlowMonitor::stream_timeout + 500ms);
}

TEST(Flow, is_kept_through_handovers_and_a_recovery) {
  Scenario scenario = create_riders(1, 2);
  scenario.faults = {{10, FaultAction::kill, FaultTarget::edge_site, 1}};
  SimulatedCluster cluster(scenario, get_tiny_game(), {});
  cluster.run_to_end();
  EXPECT_EQ(cluster.evaluate_run().get_figure("recovery_count"), 1);
  EXPECT_EQ(cluster.get_player("p1").get_client().get_flow_id(), 0);
}

/// The application has each site at another port, which the simulator routes to the same edge.
class SiteAddressTest : public testing::Test {
 protected:
  /// Rides from s1 to s2, which is then killed. is_reachable takes the index of a site and whether the port is the
  /// application's.
  void expect_handover_and_recovery(const std::function<bool(std::size_t, bool)>& is_reachable) {
    Scenario scenario = create_street(3, 14);
    add_player(scenario, 80, 290);
    scenario.faults = {{11, FaultAction::kill, FaultTarget::edge_site, 1}};
    const auto configure_client = [](ClientSettings& settings) {
      auto sites = std::make_shared<SiteList>(*settings.sites);
      for (SiteDescriptor& site : *sites) {
        site.address.port = application_port;
      }
      settings.sites = sites;
    };
    SimulatedCluster cluster(scenario, get_tiny_game(), {.configure_player = [&](std::size_t, PlayerOptions& player) {
                               player.configure_client = configure_client;
                             }});
    cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
      return datagram.direction == LinkDirection::downlink ||
             is_reachable(datagram.site_index, datagram.destination.port == application_port);
    });
    cluster.run_to_end();
    const Evaluation evaluation = cluster.evaluate_run();
    EXPECT_TRUE(have_promises_held(evaluation));
    EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
    EXPECT_EQ(evaluation.get_figure("freeze_max_ms"), 0);
    EXPECT_EQ(evaluation.get_figure("recovery_count"), 1);
    EXPECT_LT(evaluation.get_figure("recovery_max_ms"), 500);
  }

  static constexpr std::uint16_t application_port = 50'000;
};

TEST_F(SiteAddressTest, only_the_applications_addresses_work) {
  expect_handover_and_recovery([](std::size_t /*site_index*/, bool is_configured) { return is_configured; });
}

TEST_F(SiteAddressTest, the_applications_addresses_are_outdated_except_the_first) {
  expect_handover_and_recovery(
      [](std::size_t site_index, bool is_configured) { return site_index == 0 || !is_configured; });
}

TEST_F(SiteAddressTest, both_addresses_work) {
  expect_handover_and_recovery([](std::size_t /*site_index*/, bool /*is_configured*/) { return true; });
}

}  // namespace
}  // namespace twinrender
