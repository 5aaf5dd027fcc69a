// A client's downlink fails for longer than the session timeout, while its uplink works.
#include <set>

#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

class DownlinkOutage : public testing::Test {
 protected:
  /// p1 stands at s1. Its downlink drops all datagrams, or delays them by downlink_delay if that is set.
  void start_outage(std::size_t site_count = 1, std::optional<Duration> downlink_delay = std::nullopt) {
    Scenario scenario = create_street(site_count, 160);
    add_player(scenario, 0, 0).taps.clear();
    cluster = std::make_unique<SimulatedCluster>(std::move(scenario), get_tiny_game(),
                                                 ClusterOptions{.player_restart_count_max = 1});
    cluster->advance_time(2s);
    cluster->set_datagram_filter([this, downlink_delay](const RadioDatagram& datagram) {
      Bytes data(datagram.data.begin(), datagram.data.end());
      if (datagram.direction == LinkDirection::uplink) {
        if (parse_datagram_header(data).value().type == DatagramType::handshake_request) {
          probes.push_back(std::move(data));
        }
        return true;
      }
      if (downlink_delay) {
        cluster->schedule_at(cluster->get_time() + *downlink_delay, [this, data, site_index = datagram.site_index] {
          get_player().receive_datagram(cluster->get_sites()[site_index]->get_site().address, data);
        });
      }
      return false;
    });
  }

  SimulatedDevice& get_player() { return cluster->get_player("p1"); }
  std::size_t count_sessions() { return cluster->find_leader()->get_node().get_statistics().session_count; }

  void restart_edge() {
    cluster->get_site("s1").crash();
    cluster->get_site("s1").start();
  }

  std::size_t count_sessions_after_timeout() {
    cluster->advance_time(110s);
    probes.clear();
    cluster->advance_time(5s);
    EXPECT_FALSE(probes.empty());
    EXPECT_EQ(count_sessions(), 1U);
    cluster->advance_time(25s);
    return count_sessions();
  }

  std::vector<Bytes> probes;
  std::unique_ptr<SimulatedCluster> cluster;
};

TEST_F(DownlinkOutage, keeps_the_session_beyond_the_session_timeout) {
  start_outage();
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
}

TEST_F(DownlinkOutage, keeps_the_session_after_a_restart_of_the_edge) {
  start_outage();
  restart_edge();
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
}

TEST_F(DownlinkOutage, keeps_the_session_through_the_only_surviving_edge) {
  start_outage(4);
  for (const char* site_id : {"s1", "s2", "s3"}) {
    cluster->get_site(site_id).crash();
  }
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
  cluster->set_datagram_filter(nullptr);
  EXPECT_TRUE(cluster->run_until_served_by("p1", "s4", 2s));
}

TEST_F(DownlinkOutage, keeps_the_session_if_every_address_cookie_arrives_expired) {
  for (const Duration downlink_delay : {3500ms, 20'000ms}) {
    start_outage(1, downlink_delay);
    restart_edge();
    EXPECT_EQ(count_sessions_after_timeout(), 1U) << "downlink_delay_s=" << to_seconds(downlink_delay);
  }
}

TEST_F(DownlinkOutage, keeps_the_session_after_a_cold_restart_has_set_the_tick_clock_back) {
  start_outage();
  restart_edge();
  for (const auto& node : cluster->get_logic_nodes()) {
    node->crash();
  }
  cluster->advance_time(10s);
  for (const auto& node : cluster->get_logic_nodes()) {
    node->start();
  }
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
}

TEST_F(DownlinkOutage, replayed_probes_renew_the_session_for_at_most_3_s) {
  // The restart of the only edge would renew every session.
  start_outage(2);
  restart_edge();
  cluster->advance_time(25s);
  cluster->set_datagram_filter([](const RadioDatagram&) { return false; });
  ASSERT_GE(probes.size(), 127U);
  for (std::size_t elapsed_s = 1; elapsed_s <= 127; ++elapsed_s) {
    if (elapsed_s == 60) {
      restart_edge();
    }
    for (const Bytes& probe : {probes.back(), probes[probes.size() - elapsed_s]}) {
      cluster->get_site("s1").receive_datagram(get_player().get_address(), probe);
    }
    cluster->advance_time(1s);
    if (elapsed_s == 120) {
      EXPECT_EQ(count_sessions(), 1U);
    }
  }
  EXPECT_EQ(count_sessions(), 0U);
}

TEST_F(DownlinkOutage, keeps_the_session_of_an_application_that_restarts_meanwhile) {
  start_outage();
  get_player().suspend(150s);
  cluster->restart_player(get_player());
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
}

TEST_F(DownlinkOutage, keeps_the_session_of_a_device_with_a_wrong_wall_clock) {
  start_outage();
  get_player().step_wall_clock(-1h);
  restart_edge();
  EXPECT_EQ(count_sessions_after_timeout(), 1U);
}

TEST_F(DownlinkOutage, known_issue_keeps_the_session_of_a_restarted_application_with_a_wrong_wall_clock) {
  start_outage();
  get_player().suspend(150s);
  cluster->restart_player(get_player()).step_wall_clock(-1h);
  const std::size_t session_count = count_sessions_after_timeout();
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(session_count, 1U));
}

TEST_F(DownlinkOutage, replayed_probe_renews_nothing_after_a_cold_restart_has_set_the_tick_clock_back) {
  start_outage(2);
  restart_edge();
  for (const auto& node : cluster->get_logic_nodes()) {
    node->crash();
  }
  cluster->advance_time(40s);
  cluster->set_datagram_filter([](const RadioDatagram&) { return false; });
  cluster->advance_time(3s);
  for (const auto& node : cluster->get_logic_nodes()) {
    node->start();
  }
  for (std::size_t elapsed_s = 1; elapsed_s <= 130; ++elapsed_s) {
    cluster->get_site("s1").receive_datagram(get_player().get_address(), probes.back());
    cluster->advance_time(1s);
    if (elapsed_s == 110) {
      EXPECT_EQ(count_sessions(), 1U);
    }
  }
  EXPECT_EQ(count_sessions(), 0U);
}

TEST(LongDownlinkOutage, ends_with_no_logic_outage) {
  const auto has_logic_outage = [](Duration outage_duration) {
    Scenario scenario = create_street(2, 90);
    add_players(scenario, 10, 0, 0);
    std::set<OutageReason> reasons;
    const auto record_reason = [&](const ClientEvent& event) {
      if (const auto* stop = std::get_if<FramesStopped>(&event)) {
        reasons.insert(stop->reason);
      }
    };
    SimulatedCluster cluster(
        scenario, get_tiny_game(),
        {.state_check_interval = ticks_per_second,
         .configure_player = [&](std::size_t, PlayerOptions& options) { options.event_observer = record_reason; }});
    cluster.advance_time(3s);
    cluster.set_datagram_filter(
        [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
    cluster.advance_time(outage_duration);
    cluster.set_datagram_filter(nullptr);
    cluster.advance_time(3s);
    EXPECT_FALSE(reasons.empty());
    return reasons.contains(OutageReason::logic_outage);
  };
  ASSERT_FALSE(has_logic_outage(20s));
  EXPECT_FALSE(has_logic_outage(70s));
}

}  // namespace
}  // namespace twinrender
