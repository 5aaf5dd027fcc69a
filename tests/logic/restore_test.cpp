#include <gmock/gmock.h>

#include "edge/instance_table.h"
#include "logic/backup/backup_migration.h"
#include "logic/consensus/storage_format.h"
#include "logic/scoring_cluster.h"

namespace twinrender {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

Backup take_backup(FeedCluster& cluster) {
  LogicNode& node = *cluster.nodes[0]->logic;
  node.request_backup();
  std::optional<Backup> backup;
  for (int step = 0; step < 100 && !backup; ++step) {
    cluster.run_for(100ms);
    backup = node.take_backup();
  }
  return decode_backup(encode_backup(backup.value()));
}

Backup create_empty_backup(TickCount tick_count) {
  LogicScript script;
  script.apply_commands({}, tick_count);
  Backup backup = script.state.create_backup_header();
  backup.snapshot = script.state.save_snapshot();
  return backup;
}

class RestoreTest : public ScoringCluster {
 protected:
  [[nodiscard]] std::optional<std::string> start_restore(const Backup& backup) {
    auto refusal = get_operator_requests().stage_restore(now, {restore_id, true, encode_backup(backup)}, backup);
    EXPECT_EQ(continue_restore(), !refusal);
    return refusal;
  }

  bool continue_restore() {
    return get_operator_requests().continue_restore(restore_id, now + operator_request_lifetime);
  }

  void expect_restored(std::uint32_t score) {
    for (int step = 0; step < 12; ++step) {
      ASSERT_TRUE(continue_restore());
      run_for(500ms);
    }
    EXPECT_EQ(get_status(0).last_restore_id, restore_id);
    EXPECT_EQ(get_status(0).restore_count, restore_id);
    EXPECT_EQ(get_score(), score);
    EXPECT_THAT(list_halted_nodes(), IsEmpty());
  }

  void run_restore_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; run_for(500ms)) {
      continue_restore();
    }
  }

  /// Its 300 parts take 5 s. Decoders ignore the trailing bytes.
  Backup take_padded_backup() {
    Backup backup = take_backup(*this);
    backup.snapshot.append_bytes(Bytes((std::size_t{300} << 15U) - backup.snapshot.size()));
    return backup;
  }

  /// Makes a backup take several log entries.
  void add_sessions() {
    for (SessionId id = 2; id < 2000; ++id) {
      client.submit_command(make_join(id, 1, {100'000, 0}));
    }
    run_for(200ms);
  }

  std::uint64_t restore_id = 1;
};

TEST_F(RestoreTest, replaces_the_world_and_keeps_the_ticks_and_sites) {
  const Backup backup = take_backup(*this);
  commit_tap();
  const IncarnationNumber old_number = version->find_session(1)->incarnation_number;
  submit_operator_command(RegisterSiteCommand{{"site"}});
  std::ignore = take_longest_gap();
  ASSERT_EQ(start_restore(backup), std::nullopt);
  expect_restored(1);
  EXPECT_LT(take_longest_gap(), 150ms);
  EXPECT_EQ(*sites, SiteList{{"site"}});

  client.submit_command(InputCommand{1, 2, 1, {1}, old_number});
  run_for(200ms);
  EXPECT_EQ(get_score(), 1U);
  commit_tap();
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(RestoreTest, jump_to_a_later_backup_postpones_the_timers_of_the_replaced_world) {
  struct LastingMarkerGame final : MarkerGame {
    void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
      MarkerGame::apply_input(world, session_id, payload);
      world.set_timer(game_entity_bit | session_id, world.get_tick() + 3600);
    }
  };
  static const LastingMarkerGame lasting_game;
  run_for(5s);
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, lasting_game);
    run_for(2s);
  }
  commit_tap();
  ASSERT_EQ(start_restore(create_empty_backup(5'000'000)), std::nullopt);
  run_for(2s);

  LogicScript script;
  script.state.restore_snapshot(nodes[0]->logic->get_replaced_world().value().snapshot.copy_bytes());
  script.apply_commands({}, 3400);
  EXPECT_NE(script.state.get_entities().find_entity(game_entity_bit | 1U), nullptr);
  script.apply_commands({}, 200);
  EXPECT_EQ(script.state.get_entities().find_entity(game_entity_bit | 1U), nullptr);
}

TEST_F(RestoreTest, continues_beyond_the_highest_first_tick) {
  const Backup backup = create_empty_backup(61'000'000'000);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_for(2s);
  EXPECT_GT(get_status(0).last_restore_tick, backup.tick);
  EXPECT_GT(version->get_tick(), backup.tick);
}

TEST_F(RestoreTest, refuses_a_backup_near_the_last_tick) {
  EXPECT_THAT(start_restore(create_empty_backup(tick_max - 100)).value_or(""), HasSubstr("too close to the last tick"));
}

TEST(NewCluster, restores_a_backup_that_arrives_before_its_first_tick) {
  FeedCluster cluster(0s);
  const auto is_ready_leader = [](const auto& node) { return node->logic->find_operator_requests() != nullptr; };
  for (int step = 0; step < 20'000 && std::ranges::none_of(cluster.nodes, is_ready_leader); ++step) {
    cluster.run_for(250us);
  }
  const LogicNode& leader = *cluster.nodes[cluster.find_leader()]->logic;
  ASSERT_EQ(leader.get_replica_status().rules_version, 0U);
  const Backup backup = create_empty_backup(1000);
  OperatorRequests& requests = cluster.get_operator_requests();
  ASSERT_EQ(requests.stage_restore(cluster.now, {1, true, encode_backup(backup)}, backup), std::nullopt);
  ASSERT_TRUE(requests.continue_restore(1, cluster.now + operator_request_lifetime));
  cluster.run_for(1s);
  EXPECT_GT(leader.get_replica_status().last_restore_tick, backup.tick);
}

/// The backup has rules version 1, and the cluster runs version 2.
class OldBackupTest : public RestoreTest {
 protected:
  OldBackupTest() {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, revised_game);
      run_for(2s);
    }
    commit_tap();
    run_for(5s);
  }

  Backup backup = take_backup(*this);
};

TEST_F(OldBackupTest, is_refused_if_a_follower_has_dropped_its_rules) {
  restart_node((find_leader() + 1) % node_count, revised_only_game);
  run_for(1s);
  EXPECT_THAT(start_restore(backup).value_or(""), HasSubstr("another member's build no longer contains"));
  run_for(2s);
  EXPECT_EQ(get_score(), 20U);
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
}

TEST_F(OldBackupTest, halts_a_node_that_replays_the_restore_without_its_rules) {
  const std::size_t follower_index = (find_leader() + 1) % node_count;
  kill_node(follower_index);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_for(100ms);
  restart_node(follower_index, revised_only_game);
  run_for(2s);
  EXPECT_EQ(get_score(), 10U);
  ASSERT_THAT(list_halted_nodes(), testing::ElementsAre(follower_index));
  EXPECT_EQ(get_status(follower_index).halt.value().cause, HaltCause::missing_rules);
}

TEST_F(OldBackupTest, needs_its_rules_on_no_other_node_once_the_leader_has_migrated_it) {
  const std::size_t follower_index = (find_leader() + 1) % node_count;
  kill_node(follower_index);
  ASSERT_EQ(start_restore(migrate_backup(backup, revised_game, 2, version->get_tick())), std::nullopt);
  run_for(100ms);
  restart_node(follower_index, revised_only_game);
  expect_restored(10);
}

TEST_F(RestoreTest, postpones_a_rollout_so_that_its_entry_has_the_backups_rules) {
  const Backup backup = take_backup(*this);
  commit_tap();
  for (std::size_t index = 0; index < node_count; ++index) {
    run_for(1s);
    restart_node(index, index == 2 ? static_cast<const Game&>(game) : revised_game);
  }
  run_for(1s);
  ASSERT_EQ(get_operator_requests().stage_restore(now, {restore_id, true, encode_backup(backup)}, backup),
            std::nullopt);
  restart_node(2, revised_game);
  run_for(2s);
  EXPECT_EQ(get_status(0).rules_version, 1U);
  expect_restored(10);
  EXPECT_EQ(nodes[0]->logic->get_replaced_world().value().rules_version, backup.rules_version);
}

TEST_F(RestoreTest, survives_a_failover_and_a_restart_between_its_parts) {
  add_sessions();
  const Backup backup = take_backup(*this);
  commit_tap();
  const std::size_t leader = find_leader();
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_for(60ms);
  ASSERT_EQ(get_status(leader).restore_count, 0U);
  restart_node(leader, game);
  run_for(1s);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  expect_restored(1);
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, game);
    run_for(1s);
    EXPECT_EQ(nodes[index]->logic->get_statistics().session_count, 1999U);
  }
  EXPECT_THAT(list_halted_nodes(), IsEmpty());
}

TEST_F(RestoreTest, starts_again_if_the_next_leader_has_converted_the_backup_differently) {
  add_sessions();
  const Backup first_conversion = take_backup(*this);
  const Backup second_conversion = take_backup(*this);
  commit_tap();
  ASSERT_EQ(start_restore(first_conversion), std::nullopt);
  run_for(60ms);
  restart_node(find_leader(), game);
  run_for(6s);
  ASSERT_EQ(get_status(0).restore_count, 0U);
  ASSERT_EQ(start_restore(second_conversion), std::nullopt);
  expect_restored(1);
}

TEST_F(RestoreTest, keeps_its_parts_while_the_next_leader_stages_the_backup) {
  const Backup backup = take_padded_backup();
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_restore_for(3s);
  restart_node(find_leader(), game);
  run_for(1s);
  run_restore_for(15s);
  ASSERT_EQ(get_status(0).restore_count, 0U);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_restore_for(3s);
  EXPECT_NE(get_status(0).last_restore_tick, 0U);
}

TEST_F(RestoreTest, keeps_its_parts_out_of_the_periodic_snapshots) {
  ASSERT_EQ(start_restore(take_padded_backup()), std::nullopt);
  run_restore_for(4s);
  ASSERT_EQ(get_status(0).restore_count, 0U);
  const Bytes snapshot = nodes[0]->disk.read_file(snapshot_file_name);
  EXPECT_LT(snapshot.size(), 10'000U);
  run_restore_for(3s);
  EXPECT_TRUE(nodes[0]->disk.read_file(snapshot_file_name) != snapshot);
}

TEST_F(RestoreTest, reaches_the_rate_that_the_default_timeout_assumes_between_distant_voters) {
  const Backup backup = take_padded_backup();
  for (const auto& node : nodes) {
    node->egress_delay = 45ms;
  }
  run_for(3s);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_restore_for(from_seconds(static_cast<double>(backup.snapshot.size()) / restore_rate_min));
  EXPECT_NE(get_status(0).last_restore_tick, 0U);
}

TEST_F(RestoreTest, requests_to_an_isolated_leader_have_no_effect_after_its_return) {
  const Backup backup = take_backup(*this);
  submit_operator_command(RegisterSiteCommand{{"site"}});
  commit_tap();
  Node& leader = *nodes[find_leader()];
  leader.is_isolated = true;
  ASSERT_EQ(start_restore(backup), std::nullopt);
  submit_operator_command(RemoveSiteCommand{"site"});
  run_for(3s);
  leader.is_isolated = false;
  run_for(3s);
  EXPECT_EQ(get_score(), 2U);
  EXPECT_EQ(*sites, SiteList{{"site"}});
}

TEST_F(RestoreTest, requests_expire_on_a_leader_that_stays) {
  add_sessions();
  const Backup backup = take_backup(*this);
  commit_tap();
  ASSERT_EQ(get_operator_requests().stage_restore(now, {restore_id, true, encode_backup(backup)}, backup),
            std::nullopt);
  ASSERT_TRUE(get_operator_requests().continue_restore(restore_id, now + 50ms));
  get_operator_requests().add_command(now, RegisterSiteCommand{{"site"}}, now);
  run_for(3s);
  EXPECT_EQ(get_score(), 2U);
  EXPECT_THAT(*sites, IsEmpty());
  const std::size_t size_max = backup.snapshot.size() + 1000;
  EXPECT_LT(take_backup(*this).snapshot.size(), size_max) << "the backup holds the restore's parts";
  expect_restored(1);
  EXPECT_LT(take_backup(*this).snapshot.size(), size_max) << "the backup holds the replaced world";
}

TEST_F(RestoreTest, replaced_world_is_of_the_restores_tick_and_stays_until_it_is_released) {
  add_sessions();
  const Backup backup = take_backup(*this);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  commit_tap();
  expect_restored(1);
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, game);
  }
  run_for(2s);
  const Backup replaced = nodes[0]->logic->get_replaced_world().value();
  EXPECT_EQ(replaced.tick, get_status(0).last_restore_tick);

  ++restore_id;
  EXPECT_THAT(start_restore(replaced).value(), HasSubstr("not saved"));
  submit_operator_command(RestorePartCommand{.restore_count = 1, .step = RestoreStep::release});
  run_for(100ms);
  ASSERT_EQ(start_restore(replaced), std::nullopt);
  expect_restored(2);
}

TEST_F(RestoreTest, migrates_a_backup_of_earlier_rules) {
  const Backup backup = take_backup(*this);
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, revised_game);
    run_for(1s);
  }
  commit_tap();
  ASSERT_EQ(start_restore(backup), std::nullopt);
  expect_restored(10);
}

TEST_F(RestoreTest, continues_beyond_the_tick_of_a_backup_from_an_older_cluster) {
  FeedCluster other;
  other.client.submit_command(make_join(1, boot_id));
  other.run_for(30s);
  const Backup backup = take_backup(other);
  ASSERT_GT(backup.tick, version->get_tick() + 10 * ticks_per_second);
  ASSERT_EQ(start_restore(backup), std::nullopt);
  expect_restored(0);
  EXPECT_GT(get_status(0).last_restore_tick, backup.tick);
}

TEST_F(RestoreTest, refuses_another_game_and_newer_rules) {
  Backup backup = take_backup(*this);
  backup.rules_version = 2;
  EXPECT_THAT(start_restore(backup).value(), HasSubstr("rules_version=2"));
  backup.game_name = "lanterns";
  EXPECT_THAT(start_restore(backup).value(), HasSubstr("lanterns"));
}

TEST_F(RestoreTest, malformed_snapshot_leaves_the_world_unchanged) {
  Backup backup = take_backup(*this);
  backup.snapshot = backup.snapshot.copy_bytes(0, backup.snapshot.size() / 2);
  commit_tap();
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_for(1s);
  EXPECT_EQ(get_status(0).last_restore_id, restore_id);
  EXPECT_EQ(get_status(0).last_restore_tick, 0U);
  EXPECT_EQ(get_score(), 2U);
}

TEST_F(RestoreTest, damaged_file_is_refused) {
  const Bytes file = encode_backup(take_backup(*this)).copy_bytes();
  Bytes flipped = file;
  flipped[file.size() / 2] ^= 1U;
  EXPECT_THAT([&] { std::ignore = decode_backup(flipped); }, ThrowsMessage<InputError>(HasSubstr("corrupt")));
  EXPECT_THAT([&] { std::ignore = decode_backup(Bytes(file.begin(), file.end() - 1)); },
              ThrowsMessage<InputError>(HasSubstr("truncated")));
  EXPECT_THAT([&] { std::ignore = decode_backup({}); }, ThrowsMessage<InputError>(HasSubstr("no twinrender backup")));
}

TEST_F(RestoreTest, edge_cannot_submit_an_operators_command) {
  const Backup backup = take_backup(*this);
  submit_operator_command(RegisterSiteCommand{{"site"}});
  commit_tap();
  client.submit_command(RestorePartCommand{.step = RestoreStep::replace, .data = encode_backup(backup).copy_bytes()});
  client.submit_command(RemoveSiteCommand{"site"});
  client.submit_command(RegisterSiteCommand{{"other"}, boot_id.get_value() + 1});
  run_for(1s);
  EXPECT_EQ(get_score(), 2U);
  EXPECT_EQ(*sites, SiteList{{"site"}});
}

TEST_F(RestoreTest, inputs_wait_after_a_cold_restart_until_edges_can_have_reported) {
  const Tick last_tick = version->get_tick();
  for (std::size_t index = 0; index < node_count; ++index) {
    restart_node(index, game);
  }
  commit_tap();
  EXPECT_GT(version->find_session(1)->unconfirmed_ticks.back(), last_tick + 2 * prediction_tick_count_max);
}

TEST_F(RestoreTest, report_of_an_edge_of_the_backups_cluster_is_no_cold_copy) {
  Backup backup = create_empty_backup(100'000);
  backup.cluster_id = 5;
  ASSERT_EQ(start_restore(backup), std::nullopt);
  run_for(1s);
  const HistoryId history = version->get_history_id();
  ASSERT_EQ(history.backup_cluster_id, 5U);
  client.submit_command(AdvanceClockCommand{1, 200'000});
  run_for(1s);
  EXPECT_GT(version->get_tick(), 200'000U);
  EXPECT_EQ(version->get_history_id(), history);
}

TEST_F(RestoreTest, edge_that_missed_the_restore_does_not_report_a_lost_join_as_replaced) {
  InstanceTable table(client, 1);
  const auto record = std::make_shared<InstanceRecord>();
  table.insert_instance(now, record, table.get_reservation_pool().reserve_instance(), make_join(1, boot_id));
  table.reconcile_instances(now, {.versions = {version}});
  ASSERT_EQ(start_restore(create_empty_backup(10)), std::nullopt);
  run_for(1s);
  AttachCommand join = make_join(1, boot_id);
  join.incarnation_id = 9;
  join.request_tick = version->get_tick();
  client.submit_command(join);
  run_for(200ms);
  ASSERT_NE(version->find_session(1), nullptr);

  table.reconcile_instances(now, {.versions = {version}});
  EXPECT_TRUE(record->has_ended());
  EXPECT_EQ(record->get_stream_end().reason, AttemptReason::twin_ended);
}

class ColdRestoreTest : public ScoringCluster, public testing::WithParamInterface<int> {};

/// The parameter is the number of cold restarts after the copy, each of which raises the clock epoch.
TEST_P(ColdRestoreTest, running_edge_resynchronizes_and_its_ticks_keep_increasing) {
  const auto restart_all = [&](const auto& change_disk) {
    for (std::size_t index = 0; index < node_count; ++index) {
      kill_node(index);
      change_disk(index, nodes[index]->disk);
    }
    for (std::size_t index = 0; index < node_count; ++index) {
      start_node(index);
    }
  };
  std::array<SimulatedDisk::Files, node_count> copies;
  const Tick copied_tick = version->get_tick();
  restart_all([&](std::size_t index, const SimulatedDisk& disk) { copies[index] = disk.get_files(); });
  for (int restart = 0; restart < GetParam(); ++restart) {
    run_for(1s);
    restart_all([](std::size_t, const SimulatedDisk&) {});
  }
  run_for(20s);
  commit_tap();
  const std::uint64_t old_epoch = client.get_clock().get_epoch();
  const Tick lost_tick = version->get_tick();

  is_rollback_expected = true;
  std::ignore = take_longest_gap();
  restart_all([&](std::size_t index, SimulatedDisk& disk) { disk.restore_files(copies[index]); });
  run_for(3s);
  EXPECT_LT(take_longest_gap(), 2s);
  EXPECT_EQ(get_score(), 1U);
  EXPECT_GT(client.get_clock().get_epoch(), old_epoch);
  const HistoryId& history = version->get_history_id();
  EXPECT_TRUE(history.is_in_backup(history.cluster_id, copied_tick));
  EXPECT_FALSE(history.is_in_backup(history.cluster_id, copied_tick + prediction_tick_count_max));
  EXPECT_GT(history.restore_tick, lost_tick);
  EXPECT_LE(history.restore_tick, version->get_tick());
  EXPECT_LT(std::chrono::abs(now - client.get_clock().get_seal_time(version->get_tick())), 100ms);
  commit_tap();
}

INSTANTIATE_TEST_SUITE_P(Restarts, ColdRestoreTest, testing::Values(0, 3));

}  // namespace
}  // namespace twinrender
