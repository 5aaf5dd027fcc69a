#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(Resumption, a_handle_that_was_replaced_before_its_first_frame_does_not_end_its_successor) {
  Scenario scenario = create_street(2, 30);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 1});
  SimulatedDevice& first = cluster.get_player("p1");
  cluster.set_datagram_filter([](const RadioDatagram& datagram) {
    return parse_datagram_header(datagram.data).value().type != DatagramType::downlink;
  });
  ASSERT_TRUE(cluster.run_until([&] { return count_instances(cluster) == 1; }, 2s));
  first.suspend(6s);
  cluster.advance_time(3s);
  cluster.set_datagram_filter(nullptr);
  const SimulatedDevice& second = cluster.restart_player(first);
  cluster.advance_time(6s);
  EXPECT_EQ(cluster.get_end_reason(first), AttemptReason::session_replaced);
  EXPECT_EQ(cluster.get_end_reason(second), std::nullopt);
}

TEST(Resumption, a_handle_that_has_had_no_reply_does_not_end_its_successor) {
  Scenario scenario = create_street(2, 30);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 1});
  SimulatedDevice& first = cluster.get_player("p1");
  first.cut_radio(5s);
  cluster.advance_time(2s);
  const SimulatedDevice& second = cluster.restart_player(first);
  cluster.advance_time(6s);
  EXPECT_EQ(cluster.get_end_reason(first), AttemptReason::session_replaced);
  EXPECT_EQ(cluster.get_end_reason(second), std::nullopt);
}

TEST(Resumption, goes_to_the_last_handle_that_connects_while_the_tick_clock_stands) {
  Scenario scenario = create_street(2, 30);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 2});
  cluster.advance_time(1s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  cluster.advance_time(1s);
  SimulatedDevice& second = cluster.restart_player(cluster.get_player("p1"));
  second.cut_radio(11s);
  cluster.advance_time(1s);
  SimulatedDevice& third = cluster.restart_player(second);
  cluster.advance_time(6s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  cluster.advance_time(7s);
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p1")), AttemptReason::session_replaced);
  EXPECT_EQ(cluster.get_end_reason(second), AttemptReason::session_replaced);
  EXPECT_EQ(cluster.get_end_reason(third), std::nullopt);
  EXPECT_EQ(third.get_status().serving_site_id, "s1");
}

TEST(Resumption, follows_a_restart_of_the_logic_tier_16_terms_after_the_last) {
  Scenario scenario = create_street(2, 120);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 2});
  const auto get_term = [&] {
    EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader() != nullptr; }, 5s));
    return cluster.find_leader()->get_node().get_consensus().get_status().term;
  };
  for (const std::uint64_t first_term = get_term(); get_term() < first_term + 15;) {
    SimulatedLogicNode& leader = *cluster.find_leader();
    leader.crash();
    cluster.advance_time(500ms);
    leader.start();
    cluster.advance_time(1s);
  }
  SimulatedDevice& predecessor = cluster.restart_player(cluster.get_player("p1"));
  cluster.advance_time(1s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  cluster.advance_time(1s);
  SimulatedDevice& successor = cluster.restart_player(predecessor);
  cluster.advance_time(5s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_end_reason(successor), std::nullopt);
  EXPECT_EQ(successor.get_status().serving_site_id, "s1");
}

TEST(Close, outlasts_an_outage_of_the_logic_tier) {
  SimulatedCluster cluster(create_riders(1, 3), get_tiny_game());
  cluster.advance_time(2s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  cluster.advance_time(100ms);
  cluster.get_player("p1").leave();
  cluster.advance_time(13s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  cluster.advance_time(5s);
  ASSERT_NE(cluster.find_leader(), nullptr);
  EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 0);
}

TEST(Close, outlasts_the_death_of_the_serving_edge) {
  SimulatedCluster cluster(create_riders(1), get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s1").crash();
  cluster.get_player("p1").leave();
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 0);
}

/// Restarts an application on a round trip of 40 ms, and closes it after wait_for_close returns. Returns whether the
/// session has ended 3 s later.
bool try_close_after_restart(const std::function<void(SimulatedCluster&, SimulatedDevice&)>& wait_for_close,
                             bool has_accounts = false) {
  Scenario scenario = create_riders(1, 3);
  scenario.link.base_delay_ms = 20;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 1, .has_accounts = has_accounts});
  cluster.advance_time(2s);
  SimulatedDevice& first = cluster.get_player("p1");
  first.suspend(20s);
  SimulatedDevice& second = cluster.restart_player(first);
  wait_for_close(cluster, second);
  second.leave();
  cluster.advance_time(3s);
  return cluster.find_leader()->get_node().get_statistics().session_count == 0;
}

TEST(Close, of_a_restarted_application_ends_the_session_at_any_time_after_the_first_reply) {
  for (Duration delay = 30ms; delay < 300ms; delay += 30ms) {
    EXPECT_TRUE(try_close_after_restart([&](SimulatedCluster& cluster, SimulatedDevice&) {
      cluster.advance_time(40ms + delay);
    })) << "delay_ms="
        << delay / 1ms;
  }
}

TEST(Close, of_a_restarted_application_ends_the_session_at_any_time_after_its_admission) {
  for (Duration delay{}; delay < 300ms; delay += 30ms) {
    const auto wait_for_close = [&](SimulatedCluster& cluster, SimulatedDevice& device) {
      ASSERT_TRUE(cluster.run_until([&] { return device.get_status().phase > HandoverPhase::requested; }, 200ms));
      cluster.advance_time(delay);
    };
    EXPECT_TRUE(try_close_after_restart(wait_for_close)) << "delay_ms=" << delay / 1ms;
    EXPECT_TRUE(try_close_after_restart(wait_for_close, /*has_accounts=*/true)) << "delay_ms=" << delay / 1ms;
  }
}

TEST(Close, of_an_older_handle_without_an_admission_keeps_the_session_of_its_successor) {
  Scenario scenario = create_riders(1, 3);
  scenario.link.base_delay_ms = 20;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 2});
  cluster.advance_time(2s);
  cluster.get_player("p1").suspend(20s);
  SimulatedDevice& older = cluster.restart_player(cluster.get_player("p1"));
  const auto is_requesting = [&] { return older.get_status().phase == HandoverPhase::requested; };
  ASSERT_TRUE(cluster.run_until(is_requesting, 200ms));
  bool is_uplink_cut = true;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    return !is_uplink_cut || datagram.direction != LinkDirection::uplink ||
           datagram.player_index != older.get_player_index();
  });
  cluster.advance_time(2s);
  SimulatedDevice& successor = cluster.restart_player(older);
  cluster.advance_time(3s);
  ASSERT_FALSE(is_requesting());
  is_uplink_cut = false;
  ASSERT_TRUE(cluster.run_until(is_requesting, 2s));
  older.leave();
  cluster.advance_time(4s);
  EXPECT_FALSE(cluster.get_end_reason(successor));
  EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 1);
}

TEST(Close, of_an_older_handle_after_its_first_reply_keeps_the_session_of_its_successor) {
  for (Duration delay{}; delay < 500ms; delay += 20ms) {
    Scenario scenario = create_riders(1, 3);
    scenario.link.base_delay_ms = 20;
    SimulatedCluster cluster(scenario, get_tiny_game(), {.player_restart_count_max = 1});
    SimulatedDevice& older = cluster.get_player("p1");
    older.cut_radio(1500ms);
    cluster.advance_time(500ms);
    const SimulatedDevice& successor = cluster.restart_player(older);
    cluster.advance_time(1s + delay);
    older.leave();
    cluster.advance_time(3s);
    EXPECT_FALSE(cluster.get_end_reason(successor)) << "delay_ms=" << delay / 1ms;
  }
}

/// Sends 3 inputs and starts the close, as twinrender_client_destroy() does. Returns how long the close takes.
Duration close_after_inputs(SimulatedCluster& cluster, SimulatedDevice& player) {
  const Duration start_time = cluster.get_time();
  player.execute([&] {
    for (int index = 0; index < 3; ++index) {
      EXPECT_EQ(player.get_client().send_input(player.read_clock(), Bytes{1}).status, InputStatus::queued);
    }
    player.get_client().start_close(player.read_clock());
  });
  EXPECT_TRUE(cluster.run_until([&] { return player.get_client().get_deadline() == never; }, 3s));
  return cluster.get_time() - start_time;
}

TEST(LingeringClose, ends_the_session_of_a_restarted_application_that_has_had_no_reply) {
  EXPECT_TRUE(try_close_after_restart([](SimulatedCluster& cluster, SimulatedDevice& device) {
    cluster.advance_time(20ms);
    device.execute([&] { device.get_client().start_close(device.read_clock()); });
    EXPECT_TRUE(cluster.run_until([&] { return device.get_client().get_deadline() == never; }, 100ms));
  }));
}

TEST(LingeringClose, waits_for_450_ms_without_a_radio) {
  SimulatedCluster cluster(create_riders(1), get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_player("p1").cut_radio(5s);
  EXPECT_LT(close_after_inputs(cluster, cluster.get_player("p1")), 500ms);
}

TEST(KnownIssue, close_before_the_first_reply_to_a_restarted_application_ends_the_session) {
  SimulatedCluster cluster(create_riders(1, 3), get_tiny_game(), {.player_restart_count_max = 1});
  cluster.advance_time(2s);
  SimulatedDevice& first = cluster.get_player("p1");
  first.suspend(20s);
  cluster.set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
  SimulatedDevice& second = cluster.restart_player(first);
  cluster.advance_time(50ms);
  second.leave();
  cluster.advance_time(5s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 0));
}

TEST(Recovery, uses_a_draining_edge_only_for_lack_of_another) {
  Scenario scenario = create_street(3, 20);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s2").get_node().start_drain(100);
  cluster.get_site("s1").crash();
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s3", 400ms));
  cluster.get_site("s3").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  cluster.get_site("s1").start();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s1", 15s));
}

TEST(Drain, reaches_a_neighbor_whose_round_trip_is_200_ms_longer) {
  Scenario scenario = create_street(2, 20);
  add_player(scenario, 0, 0);
  scenario.link_events.push_back({.start_s = 0,
                                  .end_s = 20,
                                  .site_indexes = std::vector<std::size_t>{1},
                                  .overrides = {{&LinkParameters::base_delay_ms, 103}}});
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  cluster.get_site("s1").get_node().start_drain(100);
  EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming, 8s));
}

/// Returns a cluster whose player stands at s1, with a round trip of twice delay_ms.
std::unique_ptr<SimulatedCluster> start_long_path(double delay_ms, FrameLog& log) {
  Scenario scenario = create_street(2, 20);
  scenario.link.base_delay_ms = delay_ms;
  add_player(scenario, 0, 0);
  auto cluster = std::make_unique<SimulatedCluster>(scenario, get_tiny_game(), ClusterOptions{.history = &log});
  cluster->advance_time(4s);
  return cluster;
}

Duration measure_address_change_gap(double delay_ms) {
  FrameLog log;
  const auto cluster = start_long_path(delay_ms, log);
  const std::int64_t change_us = cluster->get_time() / 1us;
  cluster->get_player("p1").change_address();
  cluster->advance_time(2s);
  return get_longest_gap(log.get_frames(), change_us);
}

/// Returns whether a frame comes within timeout of the end of a tunnel that outlasts the instance's lease.
bool try_resume_after_long_tunnel(double delay_ms, Duration timeout) {
  FrameLog log;
  const auto cluster = start_long_path(delay_ms, log);
  cluster->get_player("p1").cut_radio(7s);
  cluster->advance_time(7s);
  return run_until_frame(*cluster, timeout);
}

// The edge learns of the address after one round trip, and validates it in a second. See docs/failures.md.
TEST(AddressChange, costs_two_round_trips_on_a_long_path) {
  EXPECT_LT(measure_address_change_gap(40), 2 * 80ms + 2 * tick_period);
}

// The address cookie, the admission and the first frame take one round trip each, and the first waits for a probe.
TEST(LongTunnel, ends_with_frames_after_three_round_trips_on_a_long_path) {
  EXPECT_TRUE(try_resume_after_long_tunnel(100, 3 * 200ms + 400ms));
}

TEST(KnownIssue, long_path_of_80_ms_loses_at_most_4_ticks_to_an_address_change) {
  const Duration gap = measure_address_change_gap(40);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap, 5 * tick_period + 1ms));
}

TEST(KnownIssue, long_path_of_200_ms_resumes_within_500_ms_of_a_long_tunnel) {
  const bool has_resumed = try_resume_after_long_tunnel(100, 500ms);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(has_resumed));
}

TEST(LongTunnel, ends_on_the_nearest_edge) {
  constexpr std::size_t player_count = 20;
  for (const double delay_ms : {3, 15, 40, 80}) {
    Scenario scenario = create_street(6, 20);
    scenario.link.base_delay_ms = delay_ms;
    add_players(scenario, player_count, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(3s);
    for (std::size_t index = 0; index < player_count; ++index) {
      ASSERT_EQ(cluster.get_players()[index]->get_status().serving_site_id, "s1");
      cluster.get_players()[index]->cut_radio(7s + index * 37ms);
    }
    cluster.advance_time(9s);
    EXPECT_EQ(cluster.get_site("s1").get_statistics().instance_count, player_count) << "delay_ms=" << delay_ms;
  }
}

TEST(DownlinkOutage, keeps_the_session_beyond_its_timeout) {
  Scenario scenario = create_street(2, 200);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.set_datagram_filter(
      [](const RadioDatagram& datagram) { return datagram.direction == LinkDirection::uplink; });
  cluster.advance_time(150s);
  cluster.set_datagram_filter(nullptr);
  EXPECT_TRUE(run_until_frame(cluster, 500ms));
}

TEST(Handover, completes_with_any_permitted_display_time) {
  for (const Duration latch_time : {300ms, 990ms}) {
    SimulatedCluster cluster(
        create_riders(1), get_tiny_game(),
        {.configure_player = [&](std::size_t, PlayerOptions& options) { options.latch_time = latch_time; }});
    EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 9s));
  }
}

TEST(Handover, completes_if_the_credentials_change_during_its_request) {
  SimulatedCluster cluster(create_riders(1), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
  SimulatedDevice& player = cluster.get_player("p1");
  EXPECT_TRUE(player.get_client().set_credentials(issue_credentials(cluster.get_token_key(), player.get_session_id(),
                                                                    player.get_credentials().token.expiry_unix_s + 1)));
  cluster.run_to_end();
  expect_handovers_without_freeze(cluster.evaluate_run(), 1);
}

TEST(SuspendedJoin, has_a_frame_within_2_s_of_its_resumption_on_a_dropped_flow) {
  const auto resume_within_2_s = [](Duration suspension_start_time) {
    Scenario scenario = create_street(2, 20);
    add_player(scenario, 0, 0);
    scenario.link.base_delay_ms = 60;
    SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = ticks_per_second});
    SimulatedDevice& player = cluster.get_player("p1");
    cluster.advance_time(suspension_start_time);
    player.suspend(3s);
    cluster.advance_time(1s);
    cluster.set_datagram_filter(
        [&player, address = player.get_address()](const RadioDatagram&) { return player.get_address() != address; });
    // The frames that have waited in its socket do not count.
    cluster.advance_time(2500ms);
    const std::uint64_t frame_count = cluster.get_player_counters().frame_count;
    const auto has_frame = [&] { return cluster.get_player_counters().frame_count > frame_count; };
    const bool is_in_time = cluster.run_until(has_frame, 1500ms);
    EXPECT_TRUE(cluster.run_until(has_frame, 5s));
    return is_in_time;
  };
  ASSERT_TRUE(resume_within_2_s(3s));
  EXPECT_TRUE(resume_within_2_s(80ms));
}

TEST(Join, completes_if_the_round_trip_has_risen_during_its_search) {
  Scenario scenario = create_street(2, 20);
  add_player(scenario, 0, 0);
  scenario.link_events.push_back({.start_s = 2, .end_s = 20, .overrides = {{&LinkParameters::base_delay_ms, 90}}});
  SimulatedCluster cluster(scenario, get_tiny_game());
  for (const auto& site : cluster.get_sites()) {
    site->get_node().start_drain(100);
  }
  ASSERT_FALSE(run_until_frame(cluster, 4s));
  cluster.get_site("s1").get_node().cancel_drain();
  EXPECT_TRUE(run_until_frame(cluster, 2s));
}

}  // namespace
}  // namespace twinrender
