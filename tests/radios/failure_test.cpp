#include "protocol/datagram.h"
#include "radio_fixture.h"

namespace twinrender {
namespace {

bool has_type(const RadioDatagram& datagram, DatagramType type) {
  return parse_datagram_header(datagram.data).value().type == type;
}

TEST(DefectiveTwin, is_cancelled_while_the_source_misses_no_refresh) {
  for (const auto& [defect, reason] :
       {std::pair{"chroma", "similarity_below_threshold"}, {"hidden_state", "state_mismatch"}}) {
    SCOPED_TRACE(defect);
    Scenario scenario = create_riders(1);
    scenario.sites[1].defect = defect;
    SimulatedCluster cluster(scenario, get_creatures_game());
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_attempts("p1").empty(); }, 9s));
    EXPECT_EQ(cluster.get_attempts("p1").front().outcome, AttemptOutcome::cancelled);
    EXPECT_EQ(cluster.get_attempts("p1").front().reason, reason);
    EXPECT_TRUE(cluster.run_until([&] { return count_instances(cluster) == 1; }, 200ms));
    cluster.run_to_end();
    EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
    EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, 0);
    EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
  }
}

TEST(DefectiveTwin, pixel_noise_passes_the_gate) {
  Scenario scenario = create_riders(1);
  scenario.sites[1].defect = "pixel_noise";
  expect_handovers_without_freeze(run_scenario(scenario, get_creatures_game()), 1);
}

TEST(InputFlood, is_rate_limited_without_loss_or_delay_of_others) {
  Scenario scenario = create_riders(10);
  scenario.players.front().taps = {{1, 2, 600}};
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(2s);
  // One second at 120 inputs per second, a burst of 64, and the moves.
  EXPECT_LE(log.get_frames().back().input_sequence, 190);
  EXPECT_GT(cluster.get_site("s1").get_statistics().rate_limited_input_count, 0);
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  expect_handovers_without_freeze(evaluation, 10);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
  EXPECT_GT(log.get_frames().back().input_sequence, 500);

  FrameLog quiet_log;
  run_scenario(create_riders(10), get_tiny_game(), {.history = &quiet_log});
  for (std::size_t index = 1; index < scenario.players.size(); ++index) {
    EXPECT_LE(log.get_latency_max(index), quiet_log.get_latency_max(index) + tick_period) << "player_index=" << index;
  }
}

TEST(Inputs, survive_lost_acknowledgements_and_two_recoveries) {
  Scenario scenario = create_street(3, 8);
  add_player(scenario, 100, 100).taps = {{1, 2, 120}};
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(1s);
  // The frames of s1 and s2 carry the acknowledgements. One in ten uplink datagrams fails, too.
  std::size_t uplink_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::uplink
               ? ++uplink_count % 10 != 0
               : datagram.site_index == 2 || !has_type(datagram, DatagramType::downlink);
  });
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s3", 2s));
  cluster.set_datagram_filter(nullptr);
  cluster.get_site("s3").crash();
  cluster.run_to_end();
  EXPECT_NE(cluster.get_player("p1").get_status().serving_site_id, "s3");
  EXPECT_GT(log.get_frames().back().input_sequence, 100);
  expect_order_and_inputs_intact(cluster.evaluate_run());
}

TEST(Reservation, retries_hold_one_that_expires_with_its_requester) {
  SimulatedCluster cluster(create_riders(1), get_tiny_game());
  SimulatedEdge& destination = cluster.get_site("s2");
  SimulatedDevice& player = cluster.get_player("p1");
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
  std::vector<Bytes> requests;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    if (has_type(datagram, DatagramType::handshake_request)) {
      requests.emplace_back(datagram.data.begin(), datagram.data.end());
    }
    return !has_type(datagram, DatagramType::handshake_reply);
  });
  ASSERT_TRUE(cluster.run_until([&] { return requests.size() == 4; }, 300ms));
  player.stop_without_release();
  EXPECT_EQ(destination.get_statistics().admitted_count, 1);
  const auto is_released = [&] { return destination.get_statistics().instance_count == 0; };
  EXPECT_FALSE(is_released());
  EXPECT_TRUE(cluster.run_until(is_released, 1100ms));

  destination.receive_datagram(player.get_address(), requests.back());
  cluster.advance_time(1200ms);
  EXPECT_TRUE(is_released());
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_idle(); }, 6s));
}

TEST(Reservation, simultaneous_arrivals_cannot_exceed_the_spare_capacity) {
  Scenario scenario = create_street(2, 7);
  scenario.link.position_noise_m = 0;
  scenario.sites[1].max_sessions = 200;
  for (std::size_t index = 0; index < 220; ++index) {
    (index < 170 ? add_player(scenario, 300, 300) : add_player(scenario, 60, 270)).taps.clear();
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_TRUE(have_promises_held(evaluation));
  // Handovers may fill 96% of max_sessions.
  EXPECT_EQ(evaluation.get_figure("handover_count"), 192 - 170);
  EXPECT_GE(evaluation.get_figure("handover_refused_count"), 220 - 192);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
}

/// Crashes s2 with 133 sessions while some of 20 riders are in a handover. Returns the sessions served 2 s later.
std::uint32_t count_sessions_after_crash(std::uint32_t neighbor_capacity) {
  Scenario scenario = create_street(3, 8);
  scenario.link.position_noise_m = 0;
  scenario.sites[0].max_sessions = neighbor_capacity;
  scenario.sites[2].max_sessions = neighbor_capacity;
  for (std::size_t index = 0; index < 133; ++index) {
    add_player(scenario, index < 20 ? 380 : 300, index < 20 ? 620 : 300).taps.clear();
  }
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 10, .history = &log});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_site("s3").get_statistics().twin_count >= 10; }, 5s));
  cluster.get_site("s2").crash();
  cluster.advance_time(2s);
  std::uint32_t served_count = 0;
  for (std::size_t index = 0; index < scenario.players.size(); ++index) {
    served_count += log.get_frames(index).back().display_us * 1us > cluster.get_time() - 2 * tick_period ? 1 : 0;
  }
  EXPECT_EQ(count_instances(cluster), served_count);
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.violations.get_entry(Promise::capacity).count, 0);
  EXPECT_EQ(evaluation.violations.get_entry(Promise::order).count, 0);
  return served_count;
}

TEST(ReconnectStorm, every_session_resumes_if_the_neighbors_have_room) {
  EXPECT_EQ(count_sessions_after_crash(67), 133);
}

TEST(ReconnectStorm, neighbors_fill_up_and_refuse_the_excess) {
  EXPECT_EQ(count_sessions_after_crash(50), 100);
}

TEST(StaleFrames, no_switch_precedes_a_match_and_an_earlier_instance_is_ignored) {
  Scenario scenario = create_street(2, 30);
  std::vector<Waypoint>& waypoints = add_player(scenario, 0, 0).waypoints;
  waypoints.insert(waypoints.end() - 1, {{10, {300, 0}}, {15, {300, 0}}, {25, {0, 0}}});
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
  // The twin's first frames are lost, and one shard in four of the source is delayed until after the return.
  std::vector<Bytes> delayed_datagrams;
  std::size_t source_datagram_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    if (datagram.direction == LinkDirection::downlink && datagram.site_index == 0 && ++source_datagram_count % 4 == 0) {
      delayed_datagrams.emplace_back(datagram.data.begin(), datagram.data.end());
      return false;
    }
    return datagram.direction == LinkDirection::uplink || datagram.site_index == 0;
  });
  cluster.advance_time(250ms);
  cluster.set_datagram_filter(nullptr);
  EXPECT_EQ(cluster.get_player("p1").get_status().phase, HandoverPhase::warming);
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s2"));
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s1"));
  ASSERT_FALSE(delayed_datagrams.empty());
  for (const Bytes& datagram : delayed_datagrams) {
    cluster.get_player("p1").receive_datagram(cluster.get_site("s1").get_site().address, datagram);
  }
  cluster.run_to_end();
  expect_handovers_without_freeze(cluster.evaluate_run(), 2);
  EXPECT_GE(cluster.get_attempts("p1").front().matched_frames, 6);
  EXPECT_TRUE(std::ranges::is_sorted(log.get_frames(), {}, &FrameRecord::pose_us));
}

TEST(PausedSource, releases_only_its_own_instance_when_it_resumes) {
  FrameLog log;
  SimulatedCluster cluster(create_riders(1, 2), get_tiny_game(), {.history = &log});
  SimulatedEdge& source = cluster.get_site("s1");
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
  source.pause();
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  // Longer than the lease of the source's instance.
  cluster.advance_time(7s);
  const std::int64_t resume_us = cluster.get_time() / 1us;
  source.resume();
  cluster.advance_time(1s);
  EXPECT_EQ(source.get_statistics().instance_count, 0);
  EXPECT_EQ(log.get_frames().back().stream_epoch, 2);
  cluster.run_to_end();
  EXPECT_LT(get_longest_gap(log.get_frames(), resume_us), tick_period + 1ms);
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

}  // namespace
}  // namespace twinrender
