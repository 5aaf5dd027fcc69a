// Fault scenarios whose promises depend on timing, judged in virtual time.
#include <gmock/gmock.h>

#include "radios/radio_fixture.h"

namespace twinrender {
namespace {

using enum FaultTarget;

TEST(ScenarioFaults, overlapping_faults_keep_every_promise) {
  Scenario scenario = create_street(2, 5);
  scenario.link = {};
  scenario.warmup_s = 1;
  add_player(scenario, 0, 0);
  add_player(scenario, street_site_spacing_m, street_site_spacing_m);
  scenario.faults = {{1, FaultAction::pause, edge_site, 0, 1},
                     {1.2, FaultAction::kill, edge_site, 0, 0.3},
                     {2, FaultAction::restart_old_disk, logic_node, 1, 0.2},
                     {3, FaultAction::kill, logic_all, 0, 0.2}};
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 1);
}

// Each fault gets a run of its own, so none waits for an overlap that the limit on attempts prevents.
TEST(ScenarioFaults, one_player_on_a_short_route_survives_each_fault_of_its_overlap) {
  for (const FaultAction action : {FaultAction::kill, FaultAction::pause, FaultAction::isolate}) {
    for (const FaultTarget target : {handover_source, handover_destination}) {
      SCOPED_TRACE(
          fmt::format("action={} is_source={}", get_enum_name(fault_action_names, action), target == handover_source));
      Scenario scenario = create_riders(1);
      scenario.link = {};
      scenario.faults = {{1, action, target, 0, 1}};
      SimulatedCluster cluster(scenario, get_tiny_game());
      cluster.run_to_end();
      EXPECT_EQ(cluster.get_fault_records().size(), 1);
      EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
    }
  }
}

TEST(ScenarioFaults, one_player_survives_consecutive_faults_of_its_overlaps) {
  Scenario scenario = create_riders(1, 12);
  scenario.link = {};
  for (const FaultAction action : {FaultAction::kill, FaultAction::pause, FaultAction::isolate}) {
    for (const FaultTarget target : {handover_source, handover_destination}) {
      scenario.faults.push_back({1.0 + 15.0 * static_cast<double>(scenario.faults.size()), action, target, 0, 1});
    }
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();
  EXPECT_EQ(cluster.get_fault_records().size(), scenario.faults.size());
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(ScenarioFaults, the_busiest_site_fails_with_exactly_enough_room_elsewhere) {
  Scenario scenario = create_street(4, 6);
  scenario.link = {};
  for (ScenarioSite& site : scenario.sites) {
    site.max_sessions = 20;
  }
  for (const auto& [site_index, player_count] : {std::pair{0, 14}, {1, 18}, {2, 14}, {3, 14}}) {
    add_players(scenario, player_count, site_index * street_site_spacing_m, site_index * street_site_spacing_m);
  }
  scenario.faults = {{2, FaultAction::kill, edge_site, 1}};
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 18);
}

/// Records when each of one player's inputs was created and acknowledged.
struct InputLog final : HistorySink {
  void record_input(std::size_t /*player_index*/, InputSequence /*sequence*/, InputKind /*kind*/, ByteView /*payload*/,
                    std::int64_t created_us) override {
    created_times_us.push_back(created_us);
  }
  void record_acknowledgement(std::size_t /*player_index*/, InputSequence /*sequence*/, Tick /*tick*/,
                              std::int64_t ack_us) override {
    acknowledged_times_us.push_back(ack_us);
  }
  void record_frame(std::size_t /*player_index*/, const FrameRecord& /*frame*/) override {}
  void record_handover(std::size_t /*player_index*/, const HandoverRecord& /*handover*/) override {}
  void record_join_refusal(std::size_t /*player_index*/, std::int64_t /*time_us*/) override {}
  void record_leave(std::size_t /*player_index*/) override {}

  std::vector<std::int64_t> created_times_us;
  std::vector<std::int64_t> acknowledged_times_us;
};

// The first input after the outage has 2 s. Each later one has 200 ms from its creation, or else must follow the
// backlog at the rate limit and its burst, so that the allowance for the outage is not granted again inside the
// backlog.
TEST(ScenarioFaults, a_tap_backlog_after_an_outage_drains_at_the_rate_limit) {
  constexpr std::int64_t outage_start_us = 2'000'000;
  constexpr std::int64_t outage_end_us = 10'000'000;
  constexpr std::int64_t latency_max_us = 200'000;
  constexpr std::int64_t input_interval_us = second_us / 120;
  constexpr std::int64_t burst_input_count = 64;
  Scenario scenario = create_street(1, 24);
  scenario.link = {};
  add_player(scenario, 0, 0).taps = {{1, 20, 60}};
  scenario.link_events = {{.start_s = to_seconds(outage_start_us * 1us),
                           .end_s = to_seconds(outage_end_us * 1us),
                           .overrides = {{&LinkParameters::loss_percent, 100}}}};
  InputLog log;
  EXPECT_TRUE(have_promises_held(run_scenario(scenario, get_tiny_game(), {.history = &log})));

  const auto first = std::ranges::upper_bound(log.acknowledged_times_us, outage_start_us + latency_max_us);
  ASSERT_GT(log.acknowledged_times_us.end() - first, 1000);
  EXPECT_LE(*first, outage_end_us + 2 * second_us);
  std::int64_t service_us = *first - burst_input_count * input_interval_us;
  for (std::size_t index = first - log.acknowledged_times_us.begin(); index < log.acknowledged_times_us.size();
       ++index) {
    service_us = std::max(service_us + input_interval_us, log.created_times_us[index]);
    ASSERT_LE(log.acknowledged_times_us[index], std::max(service_us, *first) + latency_max_us)
        << "sequence=" << index + 1;
  }
}

}  // namespace
}  // namespace twinrender
