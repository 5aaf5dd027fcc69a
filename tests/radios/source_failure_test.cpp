#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// p1 stands at s1, beside two more sites.
class SourceFailure : public testing::Test {
 protected:
  void SetUp() override { cluster.advance_time(3s); }

  static Scenario create_scenario() {
    Scenario scenario = create_street(3, 120);
    add_player(scenario, 0, 0).taps.clear();
    return scenario;
  }

  /// get_delay returns a datagram's additional delay.
  void delay_datagrams(const std::function<Duration(const RadioDatagram&)>& get_delay) {
    cluster.set_datagram_filter([this, get_delay](const RadioDatagram& datagram) {
      SimulatedEdge* edge = cluster.get_sites()[datagram.site_index].get();
      cluster.schedule_at(
          cluster.get_time() + get_delay(datagram),
          [this, edge, direction = datagram.direction, data = Bytes(datagram.data.begin(), datagram.data.end())] {
            if (direction == LinkDirection::uplink) {
              edge->receive_datagram(player.get_address(), data);
            } else {
              player.receive_datagram(edge->get_site().address, data);
            }
          });
      return false;
    });
  }

  void delay_downlink(Duration delay) {
    delay_datagrams([delay](const RadioDatagram& datagram) {
      return datagram.direction == LinkDirection::downlink ? delay : Duration{};
    });
  }

  void drop_datagrams(Duration duration) {
    cluster.set_datagram_filter([](const RadioDatagram&) { return false; });
    cluster.advance_time(duration);
    cluster.set_datagram_filter(nullptr);
  }

  bool run_until_replaced(Duration timeout) {
    return cluster.run_until([&] { return player.get_status().serving_site_id != "s1"; }, timeout);
  }

  static bool is_from_source(const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::downlink && datagram.site_index == 0;
  }

  FrameLog log;
  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {.history = &log}};
  SimulatedDevice& player = cluster.get_player("p1");
};

TEST_F(SourceFailure, frames_resume_after_a_system_suspension_on_a_longer_path) {
  Duration delay{};
  for (const Duration duration : {3s, 10s}) {
    player.pause();
    drop_datagrams(duration);
    player.step_monotonic_clock(-duration);
    delay_downlink(delay += 20ms);
    player.resume();
    cluster.advance_time(500ms);
    EXPECT_GT(log.get_frames().back().tick + 10, cluster.get_applied_tick());
    cluster.advance_time(2s);
  }
}

TEST_F(SourceFailure, a_past_delay_spike_does_not_postpone_the_recovery) {
  delay_downlink(2s);
  cluster.advance_time(6s);
  drop_datagrams(2s);
  cluster.get_site("s1").crash();
  EXPECT_TRUE(run_until_replaced(700ms));
  EXPECT_EQ(player.get_status().serving_site_id, "s2");
}

TEST_F(SourceFailure, overtaken_datagrams_of_a_dead_source_do_not_postpone_the_recovery) {
  int count = 0;
  delay_datagrams(
      [&](const RadioDatagram& datagram) { return is_from_source(datagram) && ++count % 3 == 0 ? 3s : 0s; });
  cluster.advance_time(3s);
  ASSERT_EQ(player.get_status().serving_site_id, "s1");
  cluster.get_site("s1").crash();
  EXPECT_TRUE(run_until_replaced(600ms));
}

TEST_F(SourceFailure, a_source_with_a_growing_queue_is_replaced) {
  const Duration start_time = cluster.get_time();
  delay_datagrams([&](const RadioDatagram& datagram) {
    return is_from_source(datagram) ? cluster.get_time() - start_time : Duration{};
  });
  EXPECT_TRUE(run_until_replaced(2s));
}

TEST_F(SourceFailure, a_source_with_a_growing_queue_is_replaced_beside_a_site_with_its_own_queue) {
  const Duration start_time = cluster.get_time();
  delay_datagrams([&](const RadioDatagram& datagram) {
    const Duration elapsed = cluster.get_time() - start_time;
    const bool is_from_neighbor = datagram.direction == LinkDirection::downlink && datagram.site_index == 2;
    return is_from_source(datagram) ? elapsed : (is_from_neighbor ? elapsed % 230ms : Duration{});
  });
  EXPECT_TRUE(run_until_replaced(2s));
}

TEST_F(SourceFailure, a_growing_queue_of_the_radio_moves_nobody) {
  const Duration start_time = cluster.get_time();
  delay_datagrams([&](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::downlink ? cluster.get_time() - start_time : Duration{};
  });
  cluster.advance_time(4s);
  cluster.set_datagram_filter(nullptr);
  cluster.advance_time(6s);
  EXPECT_EQ(log.get_frames().back().stream_epoch, 1);
}

TEST_F(SourceFailure, repeated_radio_outages_move_nobody) {
  for (Duration outage = 100ms; outage < 2s; outage += 130ms) {
    drop_datagrams(outage);
    cluster.advance_time(100ms);
  }
  cluster.advance_time(1s);
  EXPECT_EQ(log.get_frames().back().stream_epoch, 1);
}

/// Returns the time from the death of a player's edge, or from the end of a tunnel, until its frames resume.
Duration measure_recovery_on_uplink(double bandwidth_kbit_per_s, double queue_packets, Duration tunnel_duration,
                                    Scenario scenario = create_street(8, 40)) {
  add_player(scenario, 0, 0).taps.clear();
  scenario.link_events.push_back({.start_s = 1,
                                  .end_s = 40,
                                  .overrides = {{&LinkParameters::bandwidth_kbit_per_s, bandwidth_kbit_per_s},
                                                {&LinkParameters::queue_packets, queue_packets}},
                                  .direction = LinkDirection::uplink});
  FrameLog log;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.history = &log});
  cluster.advance_time(8s);
  if (tunnel_duration > Duration{}) {
    cluster.get_player("p1").cut_radio(tunnel_duration);
    cluster.advance_time(tunnel_duration);
  } else {
    cluster.get_site("s1").crash();
  }
  const Duration start_time = cluster.get_time();
  const auto get_epoch = [&] { return log.get_frames().back().stream_epoch; };
  std::ignore = cluster.run_until([&, epoch = get_epoch()] { return get_epoch() > epoch; }, 10s);
  return cluster.get_time() - start_time;
}

TEST(SlowUplink, recovery_takes_under_2_s) {
  for (const auto& [bandwidth_kbit_per_s, queue_packets] : {std::pair{128, 10}, {160, 10}, {160, 30}, {160, 100}}) {
    for (const Duration tunnel_duration : {0s, 7s}) {
      EXPECT_LT(measure_recovery_on_uplink(bandwidth_kbit_per_s, queue_packets, tunnel_duration), 2s)
          << "bandwidth_kbit_per_s=" << bandwidth_kbit_per_s << " queue_packets=" << queue_packets;
    }
  }
}

TEST(SlowUplink, recovery_takes_under_2_s_with_any_queue_and_round_trip) {
  Scenario scenario = create_street(8, 40);
  for (const double bandwidth_kbit_per_s : {96, 128, 200}) {
    for (const double queue_packets : {3, 5, 100}) {
      for (const double delay_ms : {4, 30}) {
        ++scenario.seed;
        scenario.link.base_delay_ms = delay_ms;
        EXPECT_LT(measure_recovery_on_uplink(bandwidth_kbit_per_s, queue_packets, {}, scenario), 2s)
            << "seed=" << scenario.seed;
      }
    }
  }
}

TEST(SlowUplink, recovery_among_70_sites_takes_under_2_s) {
  Scenario scenario = create_street(70, 40);
  scenario.link.base_delay_ms = 30;
  EXPECT_LT(measure_recovery_on_uplink(128, 100, {}, scenario), 2s);
}

TEST(SlowUplink, recovery_from_a_crash_takes_under_2_s_at_64_kbit_per_s) {
  EXPECT_LT(measure_recovery_on_uplink(64, 100, {}), 2s);
}

TEST(SlowUplink, gets_no_burst_of_resend_requests_that_delays_a_recovery) {
  for (Scenario scenario = create_street(8, 40); scenario.seed <= 10; ++scenario.seed) {
    EXPECT_LT(measure_recovery_on_uplink(64, 100, {}, scenario), 2s) << "seed=" << scenario.seed;
  }
}

constexpr std::size_t sudden_loss_player_count = 24;
constexpr std::uint64_t sudden_loss_seed_count = 40;

/// Three of four sites die as the radios start to lose 45% each way. Returns how many recoveries take over 2 s.
std::ptrdiff_t count_late_recoveries(std::uint64_t seed) {
  Scenario scenario = create_street(4, 12);
  scenario.seed = seed;
  scenario.link.base_delay_ms = 20;
  add_players(scenario, sudden_loss_player_count, 0, 0);
  std::mt19937_64 random(seed);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  cluster.set_datagram_filter([&](const RadioDatagram&) { return random() % 100 >= 45; });
  for (const char* site_id : {"s1", "s2", "s3"}) {
    cluster.get_site(site_id).crash();
  }
  cluster.advance_time(2s);
  return std::ranges::count_if(cluster.get_players(),
                               [](const auto& player) { return player->get_status().serving_site_id != "s4"; });
}

TEST(SuddenLoss, over_99_percent_of_the_recoveries_take_under_2_s) {
  std::ptrdiff_t late_count = 0;
  for (std::uint64_t seed = 1; seed <= sudden_loss_seed_count; ++seed) {
    late_count += count_late_recoveries(seed);
  }
  EXPECT_LT(100 * static_cast<std::size_t>(late_count), sudden_loss_player_count * sudden_loss_seed_count);
}

TEST(KnownIssue, recoveries_under_a_sudden_loss_of_45_percent_take_under_2_s) {
  std::ptrdiff_t late_count = 0;
  for (std::uint64_t seed = 1; seed <= 10 * sudden_loss_seed_count && late_count == 0; ++seed) {
    late_count += count_late_recoveries(seed);
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(late_count, 0));
}

TEST(SlowUplink, recovery_from_a_crash_takes_under_2_s_at_64_kbit_per_s_with_any_queue) {
  Scenario scenario = create_street(8, 40);
  scenario.link.base_delay_ms = 30;
  Duration recovery_time_max{};
  for (; scenario.seed <= 10 && recovery_time_max < 2s; ++scenario.seed) {
    for (const double queue_packets : {3, 10, 30, 100}) {
      recovery_time_max = std::max(recovery_time_max, measure_recovery_on_uplink(64, queue_packets, {}, scenario));
    }
  }
  EXPECT_LT(recovery_time_max, 2s);
}

TEST(KnownIssue, recovery_on_an_uplink_of_64_kbit_per_s_takes_under_2_s_after_a_tunnel) {
  const Duration recovery_time = measure_recovery_on_uplink(64, 100, 7s);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(recovery_time, 2s));
}

TEST(DeadSource, gets_10_updates_per_second_while_no_site_has_room) {
  Scenario scenario = create_street(2, 10);
  scenario.sites[1].max_sessions = 1;
  add_player(scenario, 0, 0).taps.clear();
  add_player(scenario, 300, 300);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  cluster.get_site("s1").crash();
  cluster.advance_time(2s);
  int datagram_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    datagram_count +=
        datagram.site_index == 0 && parse_datagram_header(datagram.data).value().type == DatagramType::uplink ? 1 : 0;
    return true;
  });
  cluster.advance_time(1s);
  ASSERT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  EXPECT_LE(datagram_count, 15) << "each input adds a datagram";
}

/// p1 stands at s1, on an uplink with a deep queue. p2 fills the only other site.
class PendingInputs : public testing::Test {
 protected:
  void start_cluster(double bandwidth_kbit_per_s) {
    Scenario scenario = create_street(2, 30);
    scenario.sites[1].max_sessions = 1;
    add_player(scenario, 0, 0).taps.clear();
    add_player(scenario, 300, 300).taps.clear();
    scenario.link_events.push_back({.start_s = 1,
                                    .end_s = 30,
                                    .overrides = {{&LinkParameters::bandwidth_kbit_per_s, bandwidth_kbit_per_s},
                                                  {&LinkParameters::queue_packets, 100}},
                                    .direction = LinkDirection::uplink});
    cluster = std::make_unique<SimulatedCluster>(scenario, get_tiny_game());
    cluster->advance_time(3s);
  }

  void send_inputs(Duration duration, Duration interval, std::size_t payload_size) {
    SimulatedDevice& player = cluster->get_player("p1");
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      EXPECT_EQ(player.get_client().send_input(player.read_clock(), Bytes(payload_size)).status, InputStatus::queued);
      cluster->advance_time(interval);
    }
  }

  std::unique_ptr<SimulatedCluster> cluster;
};

TEST_F(PendingInputs, recovery_on_a_slow_uplink_takes_under_2_s_after_a_wait_for_room) {
  for (const double bandwidth_kbit_per_s : {128, 160}) {
    for (const std::size_t payload_size : {32U, 128U}) {
      start_cluster(bandwidth_kbit_per_s);
      cluster->get_site("s1").crash();
      send_inputs(12s, 200ms, payload_size);
      EXPECT_EQ(cluster->get_player("p1").get_status().serving_site_id, "s1");
      cluster->get_player("p2").leave();
      EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 2s))
          << "bandwidth_kbit_per_s=" << bandwidth_kbit_per_s << " payload_size=" << payload_size;
    }
  }
}

TEST_F(PendingInputs, recovery_on_a_slow_uplink_takes_under_2_s_after_a_tunnel) {
  start_cluster(128);
  cluster->get_player("p2").leave();
  cluster->get_player("p1").cut_radio(7s);
  send_inputs(7s, 200ms, input_payload_size_max);
  EXPECT_TRUE(run_until_frame(*cluster, 2s));
}

// The 60 inputs of the largest size take 0.5 s of the link.
TEST_F(PendingInputs, are_acknowledged_within_2_s_after_a_recovery_on_a_slow_uplink) {
  const auto measure_backlog_duration = [&](std::size_t payload_size) {
    start_cluster(128);
    cluster->get_site("s1").crash();
    send_inputs(12s, 200ms, payload_size);
    cluster->get_player("p2").leave();
    EXPECT_TRUE(cluster->run_until_served_by("p1", "s2", 2s));
    const Duration recovery_time = cluster->get_time();
    std::ignore =
        cluster->run_until([&] { return cluster->get_player("p1").get_status().pending_input_count == 0; }, 10s);
    const Duration backlog_duration = cluster->get_time() - recovery_time;
    EXPECT_TRUE(run_until_frame(*cluster, 500ms));
    return backlog_duration;
  };
  EXPECT_LT(measure_backlog_duration(1), 2s);
  const Duration backlog_duration = measure_backlog_duration(input_payload_size_max);
  RecordProperty("backlog_duration_ms", std::to_string(backlog_duration / 1ms));
  EXPECT_LT(backlog_duration, 2s);
}

TEST_F(PendingInputs, reach_a_source_whose_downlink_is_out) {
  start_cluster(10'000);
  cluster->get_player("p2").leave();
  cluster->advance_time(1s);
  const auto count_applied_inputs = [&] {
    return cluster->find_leader()->get_node().get_statistics().applied_input_count;
  };
  const auto count_pending_inputs = [&] { return cluster->get_player("p1").get_status().pending_input_count; };
  ASSERT_TRUE(cluster->run_until([&] { return count_pending_inputs() == 0; }, 1s));
  const auto run_until_applied = [&, acknowledged_count = count_applied_inputs()](Duration timeout) {
    const std::uint64_t expected_count = acknowledged_count + count_pending_inputs();
    return cluster->run_until([&] { return count_applied_inputs() >= expected_count; }, timeout);
  };
  bool has_uplink = true;
  cluster->set_datagram_filter(
      [&](const RadioDatagram& datagram) { return has_uplink && datagram.direction == LinkDirection::uplink; });
  send_inputs(3s, 25ms, input_payload_size_max);
  EXPECT_TRUE(run_until_applied(250ms));
  has_uplink = false;
  send_inputs(400ms, 100ms, input_payload_size_max);
  has_uplink = true;
  EXPECT_TRUE(run_until_applied(15s)) << "one cycle of the repeats covers the lost inputs";
}

TEST_F(PendingInputs, apply_within_3_s_in_a_downlink_outage_with_uplink_loss) {
  const auto measure_input_delay_max = [&](double loss_probability) {
    constexpr Duration input_interval = 50ms;
    start_cluster(10'000);
    cluster->get_player("p2").leave();
    cluster->advance_time(1s);
    const auto count_applied_inputs = [&] {
      return static_cast<std::int64_t>(cluster->find_leader()->get_node().get_statistics().applied_input_count);
    };
    const auto count_pending_inputs = [&] {
      return static_cast<std::int64_t>(cluster->get_player("p1").get_status().pending_input_count);
    };
    EXPECT_TRUE(cluster->run_until([&] { return count_pending_inputs() == 0; }, 1s));
    const std::int64_t acknowledged_count = count_applied_inputs();
    cluster->set_datagram_filter([loss_probability, random = SeededRandom(1)](const RadioDatagram& datagram) mutable {
      return datagram.direction == LinkDirection::uplink && random.draw_uniform(0, 1) >= loss_probability;
    });
    // Inputs apply in order. Each element is the sequence and the send time of an unapplied input.
    std::map<std::int64_t, Duration> send_times;
    Duration delay_max{};
    for (Duration elapsed{}; elapsed < 10s; elapsed += input_interval) {
      send_times.emplace(acknowledged_count + count_pending_inputs() + 1, elapsed);
      send_inputs(input_interval, input_interval, 100);
      delay_max = std::max(delay_max, elapsed + input_interval - send_times.begin()->second);
      send_times.erase(send_times.begin(), send_times.upper_bound(count_applied_inputs()));
    }
    return delay_max;
  };
  EXPECT_LT(measure_input_delay_max(0), 500ms);
  const Duration input_delay_max = measure_input_delay_max(0.05);
  RecordProperty("input_delay_max_ms", std::to_string(input_delay_max / 1ms));
  EXPECT_LT(input_delay_max, 3s);
}

TEST(LossyRadio, outages_of_over_1_s_replace_no_healthy_source) {
  Scenario scenario = create_street(2, 80);
  scenario.link.loss_percent = 10;
  add_players(scenario, 12, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  for (int outage_index = 0; outage_index < 12; ++outage_index) {
    cluster.advance_time(5s);
    for (const auto& player : cluster.get_players()) {
      player->cut_radio(1500ms + outage_index * 27ms);
    }
  }
  cluster.advance_time(5s);
  for (const ScenarioPlayer& player : scenario.players) {
    EXPECT_EQ(std::ranges::count(cluster.get_attempts(player.id), AttemptKind::recovery, &HandoverRecord::kind), 0)
        << player.id;
  }
}

TEST(KnownIssue, random_loss_causes_no_hedge) {
  Scenario scenario = create_street(2, 10);
  scenario.link.loss_percent = 10;
  add_players(scenario, 12, 0, 0);
  std::ptrdiff_t hedge_count = 0;
  for (; scenario.seed <= 400 && hedge_count == 0; ++scenario.seed) {
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(5s);
    for (const ScenarioPlayer& player : scenario.players) {
      hedge_count += std::ranges::count(cluster.get_attempts(player.id), AttemptKind::recovery, &HandoverRecord::kind);
    }
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(hedge_count, 0));
}

}  // namespace
}  // namespace twinrender
