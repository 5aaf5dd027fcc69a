#include "protocol/errors.h"
#include "simulator/procedures.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

enum class RestoreMethod : std::uint8_t { backup, cold_copy };

/// p1 taps throughout. p2 is suspended from before the copy until after the restore, so it loses nothing. p3 joins
/// between the two, and p4 after both.
class Restore : public testing::TestWithParam<RestoreMethod> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 22);
    add_players(scenario, 4, 0, 20);
    for (const auto& [player_index, join_s] : {std::pair(2, 9.0), std::pair(3, 15.0)}) {
      scenario.players[player_index].waypoints.front().time_s = join_s;
    }
    return scenario;
  }

  void copy_and_restore(Duration restore_time) {
    if (GetParam() == RestoreMethod::backup) {
      const auto backup = std::make_shared<Backup>();
      ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}, 6s));
      cluster.advance_time(restore_time - cluster.get_time());
      ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup), 1s));
    } else {
      const TierCopy copy = take_cold_copy(cluster);
      cluster.advance_time(restore_time - cluster.get_time());
      restore_disks(cluster, copy, 500ms);
    }
  }

  std::optional<AttemptReason> get_end_reason(std::string_view player_id) {
    return cluster.get_end_reason(cluster.get_player(player_id));
  }

  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {.player_restart_count_max = 1}};
};

TEST_P(Restore, ends_exactly_the_sessions_that_lost_something) {
  cluster.advance_time(2s);
  cluster.get_player("p2").suspend(10s);
  cluster.advance_time(500ms);
  copy_and_restore(11s);
  cluster.run_to_end();

  EXPECT_EQ(get_end_reason("p1"), AttemptReason::session_rolled_back);
  EXPECT_EQ(get_end_reason("p2"), std::nullopt);
  EXPECT_EQ(get_end_reason("p3"), AttemptReason::session_rolled_back);
  EXPECT_EQ(get_end_reason("p4"), std::nullopt);
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST_P(Restore, rolls_back_an_application_that_restarted_after_the_copy) {
  cluster.advance_time(2s);
  SimulatedDevice* restarted = nullptr;
  cluster.schedule_at(9s, [&] {
    cluster.get_player("p1").stop_without_release();
    restarted = &cluster.restart_player(cluster.get_player("p1"));
  });
  copy_and_restore(11s);
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_end_reason(*restarted), AttemptReason::session_rolled_back);
}

INSTANTIATE_TEST_SUITE_P(Simulation, Restore, testing::Values(RestoreMethod::backup, RestoreMethod::cold_copy));

TEST(ColdCopy, is_joined_by_an_edge_that_started_with_the_former_id_while_the_logic_tier_was_down) {
  SimulatedCluster cluster(create_street(1, 30), get_tiny_game());
  restore_disks(cluster, take_cold_copy(cluster), 0s);
  cluster.advance_time(2s);
  const TierCopy copy = take_cold_copy(cluster);
  SimulatedEdge& edge = cluster.get_site("s1");
  edge.crash();
  edge.start();
  restore_disks(cluster, copy, 0s);
  EXPECT_TRUE(cluster.run_until([&] { return edge.get_statistics().is_ready; }, 5s));
}

TEST(ColdCopy, ends_a_running_client_if_no_edge_remembers_its_ticks) {
  Scenario scenario = create_street(2, 30);
  add_player(scenario, 0, 20);
  SimulatedCluster cluster(std::move(scenario), get_tiny_game());
  cluster.advance_time(2s);
  const TierCopy copy = take_cold_copy(cluster);
  cluster.advance_time(15s);
  restore_disks(cluster, copy, 500ms);
  for (const auto& edge : cluster.get_sites()) {
    edge->crash();
    edge->start();
  }
  cluster.advance_time(5500ms);
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p1")), AttemptReason::session_rolled_back);
}

TEST(ColdCopy, gives_clients_no_directory_without_their_edge) {
  Scenario scenario = create_street(2, 30);
  add_players(scenario, 16, 0, 20);
  for (ScenarioPlayer& player : scenario.players) {
    player.waypoints.front().time_s = 8;
  }
  SimulatedCluster cluster(std::move(scenario), get_tiny_game());
  SimulatedEdge& new_edge = cluster.get_site("s1");
  new_edge.crash();
  cluster.advance_time(3s);
  SimulatedLogicNode& leader = *cluster.find_leader();
  leader.get_node().find_operator_requests()->add_command(leader.read_clock(), RemoveSiteCommand{"s1"}, never);
  cluster.advance_time(1s);
  ASSERT_EQ(leader.get_node().get_sites().size(), 1U);
  const TierCopy copy = take_cold_copy(cluster);
  new_edge.start();
  cluster.get_site("s2").crash();
  cluster.advance_time(6s);

  new_edge.isolate();
  restore_disks(cluster, copy, 0s);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() != nullptr; }, 5s));
  cluster.advance_time(200ms);
  new_edge.reconnect();
  cluster.advance_time(5s);
  for (const auto& player : cluster.get_players()) {
    EXPECT_EQ(cluster.get_end_reason(*player), AttemptReason::session_rolled_back);
  }
}

/// p2 joins after 7 s.
Scenario create_late_join_scenario(double duration_s) {
  Scenario scenario = create_street(1, duration_s);
  add_players(scenario, 2, 0, 20);
  scenario.players[1].waypoints.front().time_s = 7;
  return scenario;
}

TEST(RolledBackSession, is_reported_after_the_restored_log_has_discarded_a_later_tombstone) {
  SimulatedCluster cluster(create_late_join_scenario(100), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_player("p1").suspend(10s);
  cluster.advance_time(500ms);
  const auto backup = std::make_shared<Backup>();
  ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}, 5s));
  cluster.advance_time(8s - cluster.get_time());
  cluster.get_player("p2").suspend(70s);
  ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup), 2s));
  cluster.advance_time(4s);
  cluster.get_player("p1").leave();
  cluster.advance_time(70s);
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p2")), AttemptReason::session_rolled_back);
}

/// p2 joins after the copy, and is suspended until the restored log has discarded p1's later tombstone.
std::optional<AttemptReason> get_end_reason_after_cold_copy(bool should_restart_edge) {
  SimulatedCluster cluster(create_late_join_scenario(100), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_player("p1").suspend(10s);
  cluster.advance_time(500ms);
  const TierCopy copy = take_cold_copy(cluster);
  cluster.advance_time(8s - cluster.get_time());
  cluster.get_player("p2").suspend(should_restart_edge ? 80s : 70s);
  restore_disks(cluster, copy, 500ms);
  if (should_restart_edge) {
    cluster.get_site("s1").crash();
    cluster.get_site("s1").start();
    // The second start raises the clock epoch above p2's, and p1 leaves after the ticks that p2 has seen.
    cluster.advance_time(1s);
    std::ignore = take_cold_copy(cluster);
    cluster.advance_time(8s);
  }
  cluster.advance_time(5s);
  cluster.get_player("p1").leave();
  cluster.advance_time(70s);
  return cluster.get_end_reason(cluster.get_player("p2"));
}

TEST(RolledBackSession, is_reported_after_a_cold_copy_has_discarded_a_later_tombstone) {
  EXPECT_EQ(get_end_reason_after_cold_copy(false), AttemptReason::session_rolled_back);
}

TEST(RolledBackSession, is_reported_after_a_cold_copy_that_no_edge_reveals) {
  EXPECT_EQ(get_end_reason_after_cold_copy(true), AttemptReason::session_rolled_back);
}

class MissedRestores : public testing::TestWithParam<int> {};

/// Only the first restore loses p2's join, and each later backup is of a later tick.
TEST_P(MissedRestores, are_reported_as_a_rollback) {
  SimulatedCluster cluster(create_late_join_scenario(130), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_player("p1").suspend(30s);
  cluster.advance_time(500ms);
  const auto backup = std::make_shared<Backup>();
  ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}, 5s));
  cluster.advance_time(8s - cluster.get_time());
  cluster.get_player("p2").suspend(100s);
  for (int round = 0; round < GetParam(); ++round) {
    ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup), 2s));
    ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}, 5s));
  }
  cluster.advance_time(34s - cluster.get_time());
  cluster.get_player("p1").leave();
  cluster.advance_time(80s);
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p2")), AttemptReason::session_rolled_back);
}

TEST_P(MissedRestores, are_no_rollback_of_an_expired_session_that_every_backup_contains) {
  Scenario scenario = create_street(1, 300);
  add_player(scenario, 0, 0).taps.clear();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = ticks_per_second});
  cluster.advance_time(2s);
  cluster.get_player("p1").suspend(200s);
  cluster.advance_time(1s);
  for (int round = 0; round < GetParam(); ++round) {
    const auto backup = std::make_shared<Backup>();
    ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}));
    ASSERT_TRUE(run_procedure(cluster, restore_backup(cluster, backup)));
  }
  cluster.advance_time(205s - cluster.get_time());
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p1")), AttemptReason::session_closed);
}

INSTANTIATE_TEST_SUITE_P(RolledBackSession, MissedRestores, testing::Values(3, 7, 8, 12));

TEST(RefusedClient, keeps_its_session_beyond_the_session_timeout) {
  Scenario scenario = create_street(1, 160);
  scenario.sites[0].max_sessions = 1;
  add_player(scenario, 0, 20).taps.clear();
  ScenarioPlayer& other_player = add_player(scenario, 0, 20);
  other_player.taps.clear();
  other_player.waypoints.front().time_s = 3;
  SimulatedCluster cluster(std::move(scenario), get_tiny_game());
  cluster.advance_time(2s);
  SimulatedEdge& edge = cluster.get_site("s1");
  edge.crash();
  edge.start();
  cluster.get_player("p1").suspend(3s);
  cluster.advance_time(140s);
  ASSERT_EQ(cluster.get_player("p2").get_status().serving_site_id, "s1");
  ASSERT_EQ(edge.get_statistics().admitted_count, 1U);
  EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 2U);
}

TEST(RefusedClient, keeps_the_session_that_it_waits_to_resume) {
  Scenario scenario = create_street(1, 160);
  add_player(scenario, 0, 20).taps.clear();
  SimulatedCluster cluster(std::move(scenario), get_tiny_game(), {.player_restart_count_max = 1});
  cluster.advance_time(2s);
  SimulatedEdge& edge = cluster.get_site("s1");
  edge.get_node().start_drain(1);
  cluster.get_player("p1").suspend(150s);
  cluster.restart_player(cluster.get_player("p1"));
  cluster.advance_time(140s);
  ASSERT_EQ(edge.get_statistics().instance_count, 0U);
  EXPECT_EQ(cluster.find_leader()->get_node().get_statistics().session_count, 1U);
}

/// Drops all datagrams of a player around the restore that ends its session. The checkers count that as no outage.
bool has_input_violation(Duration loss_before_restore, Duration loss_after_restore) {
  Scenario scenario = create_street(1, 20);
  add_player(scenario, 0, 20);
  SimulatedCluster cluster(std::move(scenario), get_tiny_game());
  const auto backup = std::make_shared<Backup>();
  EXPECT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}));
  cluster.advance_time(2s);
  cluster.set_datagram_filter([](const RadioDatagram&) { return false; });
  cluster.advance_time(loss_before_restore);
  EXPECT_TRUE(run_procedure(cluster, restore_backup(cluster, backup)));
  cluster.advance_time(loss_after_restore);
  cluster.set_datagram_filter({});
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_end_reason(cluster.get_player("p1")), AttemptReason::session_rolled_back);
  return !cluster.evaluate_run().violations.get_entry(Promise::inputs).examples.empty();
}

TEST(RolledBackSession, needs_no_acknowledgement_of_an_input_that_was_not_due_at_the_restore) {
  EXPECT_FALSE(has_input_violation(1500ms, 1s));
}

TEST(RolledBackSession, input_that_was_overdue_at_the_restore_is_a_violation) {
  EXPECT_TRUE(has_input_violation(2500ms, 0s));
}

TEST(RolledBackSession, late_end_with_pending_inputs_is_a_violation) {
  EXPECT_TRUE(has_input_violation(500ms, 2s));
}

TEST(AbandonedCommand, late_effect_fails_the_run) {
  SimulatedCluster cluster(create_street(1, 20), get_tiny_game());
  const auto backup = std::make_shared<Backup>();
  ASSERT_TRUE(run_procedure(cluster, {create_backup_step(cluster, backup)}));
  start_procedure(cluster, {abandon_procedure(cluster, {create_delay_step(cluster, 1s)}, {0, 0s, [] { return 5s; }})});
  cluster.advance_time(2100ms);
  EXPECT_THROW(std::ignore = run_procedure(cluster, restore_backup(cluster, backup)), InvariantError);
}

/// The reboots before and after the image give both histories the same term.
TEST(SoleVoterImage, serves_no_edge_that_saw_lost_commits_through_a_learner_or_after_a_restart) {
  for (const int learner_count : {0, 1}) {
    SCOPED_TRACE(testing::Message() << "learner_count=" << learner_count);
    Scenario scenario = create_street(2, 60);
    scenario.logic_voters = 1;
    scenario.logic_learners = learner_count;
    add_players(scenario, 1, 0, 20);
    SimulatedCluster cluster(std::move(scenario), get_tiny_game());
    const auto reboot_machines = [&] {
      std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::cut_power);
    };
    cluster.advance_time(1s);
    const TierCopy image = take_cold_copy(cluster);
    for (int history_index = 0; history_index < 2; ++history_index) {
      reboot_machines();
      replace_disks(cluster, image, 100ms);
      cluster.advance_time(3s);
    }
    cluster.advance_time(5s);
    SimulatedLogicNode& voter = *cluster.get_logic_nodes().front();
    voter.crash();
    voter.start();
    cluster.advance_time(5s);
    for (const auto& node : cluster.get_logic_nodes()) {
      EXPECT_EQ(node->get_node().get_replica_status().refused_edge_count, 2U);
      EXPECT_EQ(node->get_node().get_statistics().feed_snapshot_count, 0U);
    }
  }
}

}  // namespace
}  // namespace twinrender
