// Failures that random seeds and fault scenarios found, reduced to scripts. journal/simulator.md and
// journal/fault-check.md describe them.
#include "protocol/datagram.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

void block_logic_tier(SimulatedCluster& cluster, std::string_view site_id) {
  for (const auto& node : cluster.get_logic_nodes()) {
    cluster.get_context().network.block(cluster.get_site(site_id).get_endpoint(), node->get_endpoint());
  }
}

TEST(Recovery, join_moves_on_from_three_sites_that_admit_but_cannot_commit) {
  Scenario scenario = create_street(4, 5);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  for (const char* site_id : {"s1", "s2", "s3"}) {
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.get_player("p1").get_status().destination_site_id == site_id; }, 1s));
    block_logic_tier(cluster, site_id);
  }
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s4"));
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("join_refusal_count"), 0);
}

TEST(Recovery, player_leaves_a_source_and_a_twin_that_both_lose_their_feeds) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
  cluster.get_site("s1").throttle_feed(0.01);
  cluster.get_site("s2").throttle_feed(0.01);
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s3", 1s));
}

TEST(Recovery, player_leaves_a_source_whose_feed_does_not_resume_after_an_immediate_logic_restart) {
  Scenario scenario = create_street(2, 8);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1s);
  block_logic_tier(cluster, "s1");
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 3500ms));
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(Recovery, slower_replacement_costs_no_refresh_if_the_lagging_source_catches_up) {
  Scenario scenario = create_street(2, 5);
  scenario.sites[1].backhaul_ms = 60;
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  ServerNetwork& network = cluster.get_context().network;
  const EndpointIndex source_endpoint = cluster.get_site("s1").get_endpoint();
  for (const auto& node : cluster.get_logic_nodes()) {
    network.block(node->get_endpoint(), source_endpoint);
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_player("p1").get_status().destination_site_id == "s2"; }, 1s));
  for (const auto& node : cluster.get_logic_nodes()) {
    network.unblock(node->get_endpoint(), source_endpoint);
  }
  cluster.run_to_end();
  ASSERT_EQ(cluster.get_attempts("p1").size(), 1);
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "source_returned");
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, 0);
}

std::uint64_t count_late_recoveries_at_60_percent_loss(std::uint64_t seed) {
  Scenario scenario = create_street(3, 8);
  scenario.seed = seed;
  add_players(scenario, 40, 0, 0);
  scenario.link_events = {{.start_s = 1.5, .end_s = 6, .overrides = {{&LinkParameters::loss_percent, 60}}}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s1").crash();
  cluster.run_to_end();
  return cluster.evaluate_run().violations.get_entry(Promise::recovery).count;
}

/// The parameter is the first of seed_count seeds.
class LossyRecovery : public testing::TestWithParam<std::uint64_t> {
 public:
  static constexpr std::uint64_t seed_count = 50;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LossyRecovery, testing::Range<std::uint64_t>(1, 301, LossyRecovery::seed_count));

TEST_P(LossyRecovery, succeeds_in_time_on_a_link_that_loses_most_datagrams) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + seed_count; ++seed) {
    EXPECT_EQ(count_late_recoveries_at_60_percent_loss(seed), 0) << "seed=" << seed;
  }
}

TEST(Recovery, twin_whose_release_is_lost_frees_its_session_within_a_second) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  cluster.advance_time(50ms);
  SimulatedEdge& destination = cluster.get_site("s2");
  cluster.get_context().network.block(ServerNetwork::radio_endpoint, destination.get_endpoint());
  ASSERT_EQ(destination.get_statistics().instance_count, 1);
  EXPECT_TRUE(cluster.run_until([&] { return destination.get_statistics().instance_count == 0; }, 1200ms));
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
}

TEST(Recovery, destination_that_cannot_commit_is_not_asked_again_when_the_source_dies) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
  block_logic_tier(cluster, "s2");
  cluster.get_site("s1").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s3", 800ms));
}

TEST(Recovery, players_reach_a_distant_site_when_the_nearest_twenty_are_full) {
  Scenario scenario = create_street(22, 3);
  for (ScenarioSite& site : std::span(scenario.sites).subspan(1, 20)) {
    site.max_sessions = 1;
  }
  add_players(scenario, 30, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(500ms);
  cluster.get_site("s1").crash();
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 30);
}

/// Returns the time until a player at s1 is served by the first site behind a district that fail_site has broken.
Duration measure_escape(std::size_t district_site_count,
                        const std::function<void(SimulatedCluster&, const std::string&)>& fail_site) {
  Scenario scenario = create_street(district_site_count + 2, 8);
  scenario.link.delay_per_km_ms = 0.5;
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1s);
  for (const ScenarioSite& site : std::span(scenario.sites).first(district_site_count)) {
    fail_site(cluster, site.id);
  }
  const bool has_escaped = cluster.run_until(
      [&] {
        const std::string_view site_id = cluster.get_player("p1").get_status().serving_site_id;
        return site_id == scenario.sites[district_site_count].id || site_id == scenario.sites.back().id;
      },
      5s);
  return has_escaped ? cluster.get_time() - 1s : Duration::max();
}

TEST(Recovery, player_leaves_a_district_that_loses_the_logic_tier) {
  const auto cut_off = [](SimulatedCluster& cluster, const std::string& site_id) {
    for (const auto& node : cluster.get_logic_nodes()) {
      cluster.get_context().network.block(node->get_endpoint(), cluster.get_site(site_id).get_endpoint());
    }
    block_logic_tier(cluster, site_id);
  };
  EXPECT_LT(measure_escape(5, cut_off), 1s);
  // The first distant sample is stale too, so the client allows its source the delay that ends an outage.
  EXPECT_LT(measure_escape(25, cut_off), 2s);
}

TEST(Recovery, player_leaves_a_district_whose_sites_all_die) {
  const auto crash = [](SimulatedCluster& cluster, const std::string& site_id) { cluster.get_site(site_id).crash(); };
  EXPECT_LT(measure_escape(12, crash), 500ms);
  EXPECT_LT(measure_escape(25, crash), 500ms);
}

TEST(Recovery, burst_of_20_lost_probe_replies_stays_within_the_recovery_limit) {
  Scenario scenario = create_street(2, 8);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1s);
  int reply_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    return datagram.data.front() != static_cast<std::uint8_t>(DatagramType::handshake_reply) || ++reply_count > 20;
  });
  cluster.get_site("s1").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  EXPECT_GT(reply_count, 20);
}

TEST(Recovery, session_resumes_after_a_radio_outage_of_100_seconds) {
  Scenario scenario = create_street(1, 106);
  add_player(scenario, 0, 0).taps.clear();
  scenario.link_events.push_back({1, 101, std::nullopt, std::nullopt, {{&LinkParameters::loss_percent, 100.0}}});
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(Recovery, probes_that_waited_at_a_paused_site_cause_no_later_freeze) {
  for (Duration pause_time = 100ms; pause_time <= 700ms; pause_time += 100ms) {
    Scenario scenario = create_street(2, 8);
    for (const double east_m : {0, 20, 280, 300}) {
      add_player(scenario, east_m, east_m);
    }
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(1s);
    std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::pause);
    cluster.advance_time(pause_time);
    std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::resume);
    cluster.run_to_end();
    EXPECT_EQ(cluster.evaluate_run().get_figure("missed_refreshes_percent"), 0) << "pause_ms=" << pause_time / 1ms;
  }
}

TEST(Recovery, logic_outage_starts_one_round_of_probes) {
  Scenario scenario = create_street(4, 5);
  // A slow reply would cause a retransmission within the round.
  scenario.link.delay_per_km_ms = scenario.link.jitter_ms = 0;
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1s);
  std::size_t probe_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    probe_count += datagram.data.front() == static_cast<std::uint8_t>(DatagramType::handshake_request) ? 1 : 0;
    return true;
  });
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  cluster.advance_time(650ms);
  EXPECT_EQ(probe_count, 4);
}

TEST(Recovery, player_resumes_near_a_handover_with_a_stale_reading_of_a_new_clock_epoch) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  cluster.advance_time(100ms);
  cluster.get_player("p1").suspend(2s);
  cluster.advance_time(2200ms);
  const auto missed_refresh_count = cluster.get_player_counters().missed_refresh_count;
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_refresh_count);
}

TEST(Recovery, cold_restart_of_the_logic_tier_replaces_no_instance) {
  for (Duration downtime = 100ms; downtime <= 1500ms; downtime += 100ms) {
    Scenario scenario = create_street(3, 5);
    for (const double east_m : {0, 20, 300, 320, 600, 620}) {
      add_player(scenario, east_m, east_m);
    }
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(1s);
    std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
    cluster.advance_time(downtime);
    std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
    cluster.run_to_end();

    const Evaluation evaluation = cluster.evaluate_run();
    EXPECT_TRUE(have_promises_held(evaluation));
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0) << "downtime_ms=" << downtime / 1ms;
  }
}

}  // namespace
}  // namespace twinrender
