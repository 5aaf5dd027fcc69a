// Work within the stated limits that stops the feed or delays the backend. Each test first runs without its trigger.
#include <gtest/gtest.h>

#include <set>

#include "logic/apply/task_pool.h"
#include "logic/backend/backend_server.h"
#include "logic/backup/backup_migration.h"
#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// Edges predict frames through a shorter gap of the feed.
constexpr Duration feed_gap_max = 500ms;

/// MarkerGame, with callbacks that a test may replace.
class CallbackGame : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId session_id, ByteView /*join_payload*/) const override {
    join_callback(world, session_id);
    return {};
  }
  void apply_input(World& world, api::SessionId /*session_id*/, ByteView /*payload*/) const override {
    input_callback(world);
  }
  void handle_timer(World& world, EntityId id) const override { timer_callback(world, id); }
  void close_session(World& /*world*/, api::SessionId /*session_id*/) const override { close_callback(); }
  void apply_backend_command(World& /*world*/, std::string_view /*producer*/, ByteView /*payload*/) const override {
    backend_callback();
  }
  [[nodiscard]] bool is_thread_safe() const override { return is_declared_thread_safe; }

  bool is_declared_thread_safe = false;
  std::function<void(World&, SessionId)> join_callback = [](World&, SessionId) {};
  std::function<void()> close_callback = [] {};
  std::function<void()> backend_callback = [] {};
  std::function<void(World&)> input_callback = [](World&) {};
  std::function<void(World&, EntityId)> timer_callback = [](World&, EntityId) {};
};

void put_distant_entities(World& world, std::uint32_t entity_count) {
  for (std::uint32_t number = 1; number <= entity_count; ++number) {
    world.put_entity({.id = game_entity_bit | number, .position = {static_cast<std::int32_t>(100'000 + number), 0}});
  }
}

/// Each entity takes migration_time_per_entity.
class SlowMigrationGame final : public CallbackGame {
 public:
  static constexpr Duration migration_time_per_entity = 50us;

  [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_rules_; }
  void migrate_state(World& /*world*/, std::span<const EntityId> entity_ids) const override {
    cluster->add_processing_time(migration_time_per_entity * std::ssize(entity_ids));
  }

  FeedCluster* cluster = nullptr;

 private:
  CallbackGame previous_rules_;
};

/// Outlives the nodes that run these builds.
struct CallbackBuilds {
  CallbackGame rules;
  SlowMigrationGame next_rules;
};

class LogicLoad : public testing::Test, public CallbackBuilds, public FeedCluster {
 protected:
  LogicLoad() {
    snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count;
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, rules);
    }
    run_for(3s);
    std::ignore = take_longest_gap();
  }

  LogicNode& get_leader() { return *nodes[find_leader()]->logic; }

  /// Each session has the account of its own id.
  void join_sessions(std::uint32_t first_id, std::uint32_t session_count, BootId edge_id = boot_id) {
    for (std::uint32_t id = first_id; id < first_id + session_count; ++id) {
      AttachCommand command = make_join(id, edge_id);
      command.account_id = id;
      command.token_expiry_unix_s = 100;
      client.submit_command(command);
    }
  }

  Duration measure_feed_gap(Duration duration) {
    run_for(duration);
    return take_longest_gap();
  }

  /// The producer submits one batch of the largest size at the first node.
  void submit_full_batch(std::size_t producer_index, std::uint64_t first_sequence,
                         std::function<void(BackendResult)> callback) {
    constexpr std::size_t command_count = 32;
    nodes[0]->logic->handle_backend_request(
        now, OperationRequest{CommandBatch{fmt::format("p{}", producer_index), first_sequence,
                                           std::vector(command_count, Bytes(batch_payload_size_max / command_count))},
                              std::move(callback)});
  }

  /// Returns the time until the first node has answered, or 1 h if it refuses operation.
  Duration measure_request_time(decltype(OperationRequest::operation) operation) {
    const auto result = std::make_shared<std::optional<BackendResult>>();
    OperationRequest request{std::move(operation), [result](const BackendResult& value) { *result = value; }};
    const TimePoint start_time = now;
    nodes[0]->logic->handle_backend_request(now, std::move(request));
    while (!*result) {
      run_for(1ms);
    }
    return (*result)->error == BackendError::unavailable ? 1h : now - start_time;
  }

  Duration measure_backup_time() {
    const TimePoint start_time = now;
    nodes[0]->logic->request_backup();
    while (!nodes[0]->logic->take_backup()) {
      check_invariant(now < start_time + 30s, "the backup is incomplete after timeout_s={}", 30);
      run_for(10ms);
    }
    return now - start_time;
  }
};

TEST_F(LogicLoad, full_batches_of_eight_producers_leave_the_feed_running) {
  // Each follower gets 40 Mbit/s, as one of five does on a link of 200.
  peer_time_per_byte = 100ns;
  struct Producer {
    std::uint64_t next_sequence = 1;
    bool is_waiting = false;
  };
  const auto producers = std::make_shared<std::array<Producer, 8>>();
  const auto run_producers = [&](std::size_t producer_count) {
    for (const TimePoint end_time = now + 8s; now < end_time; run_for(10ms)) {
      for (std::size_t index = 0; index < producer_count; ++index) {
        if (!std::exchange((*producers)[index].is_waiting, true)) {
          submit_full_batch(index, (*producers)[index].next_sequence, [producers, index](const BackendResult& result) {
            (*producers)[index] = {std::max((*producers)[index].next_sequence, result.next_sequence)};
          });
        }
      }
    }
    return take_longest_gap();
  };
  ASSERT_LT(run_producers(1), feed_gap_max);
  ASSERT_GT(producers->front().next_sequence, batch_command_count_max);
  const Duration gap = run_producers(producers->size());
  EXPECT_LT(gap, feed_gap_max);
}

TEST_F(LogicLoad, ninth_full_batch_is_not_refused) {
  const auto errors = std::make_shared<std::vector<BackendError>>();
  for (std::size_t index = 0; index < 9; ++index) {
    submit_full_batch(index, 1, [errors](const BackendResult& result) { errors->push_back(result.error); });
  }
  run_for(2s);
  ASSERT_EQ(errors->size(), 9U);
  const auto success_count = std::ranges::count(*errors, BackendResult{}.error);
  ASSERT_GE(success_count, 8);
  EXPECT_EQ(success_count, 9);
}

TEST_F(LogicLoad, full_batches_of_48_concurrent_producers_are_all_applied) {
  constexpr std::size_t producer_count = 48;
  const auto errors = std::make_shared<std::vector<BackendError>>();
  for (std::size_t index = 0; index < producer_count; ++index) {
    submit_full_batch(index, 1, [errors](const BackendResult& result) { errors->push_back(result.error); });
  }
  run_for(5s);
  EXPECT_EQ(*errors, std::vector(producer_count, BackendError::none));
}

TEST_F(LogicLoad, full_batches_of_48_concurrent_producers_are_all_applied_beyond_the_request_timeout) {
  constexpr std::size_t producer_count = 48;
  peer_time_per_byte = 250ns;
  const auto errors = std::make_shared<std::vector<BackendError>>();
  for (std::size_t index = 0; index < producer_count; ++index) {
    submit_full_batch(index, 1, [errors](const BackendResult& result) { errors->push_back(result.error); });
  }
  run_for(backend_request_timeout - 100ms);
  ASSERT_LT(errors->size(), producer_count);
  run_for(20s);
  EXPECT_EQ(*errors, std::vector(producer_count, BackendError::none));
}

TEST_F(LogicLoad, sudden_rise_of_the_input_cost_leaves_the_feed_running) {
  constexpr std::uint32_t session_count = 200;
  join_sessions(1, session_count);
  run_for(500ms);
  std::vector<InputSequence> sequences(session_count + 1);
  const auto offer_inputs = [&](Duration input_time) {
    rules.input_callback = [this, input_time](World&) { add_processing_time(input_time); };
    for (const TimePoint end_time = now + 5s; now < end_time; run_for(2 * tick_period)) {
      for (std::uint32_t id = 1; id <= session_count; ++id) {
        const SessionView& session = *version->find_session(id);
        // Like an edge, it repeats the first inputs that are not committed.
        sequences[id] = std::min(sequences[id] + 1, session.input_sequence + 8);
        for (InputSequence sequence = session.input_sequence + 1; sequence <= sequences[id]; ++sequence) {
          client.submit_command(InputCommand{id, sequence, session.input_sequence, {1}, session.incarnation_number});
        }
      }
    }
    return take_longest_gap();
  };
  ASSERT_LT(offer_inputs(1us), 100ms);
  const Duration gap = offer_inputs(2ms);
  EXPECT_LT(gap, feed_gap_max);
}

TEST_F(LogicLoad, simultaneous_costly_joins_leave_the_feed_running) {
  rules.join_callback = [this](World&, SessionId) { add_processing_time(2ms); };
  join_sessions(1, 5);
  ASSERT_LT(measure_feed_gap(1s), 100ms);
  join_sessions(6, 500);
  const Duration gap = measure_feed_gap(5s);
  ASSERT_EQ(get_leader().get_statistics().session_count, 505U);
  EXPECT_LT(gap, feed_gap_max);
}

TEST_F(LogicLoad, repeated_attempts_of_waiting_joins_cost_no_time_and_start_in_turn) {
  constexpr std::uint32_t session_count = 300;
  rules.join_callback = [this](World&, SessionId) { add_processing_time(10ms); };
  std::map<std::uint32_t, StreamEpoch> waiting_epochs;
  for (std::uint32_t id = 1; id <= session_count; ++id) {
    waiting_epochs[id] = 0;
  }
  // Like a client, each gives up its instance after 450 ms.
  const auto run_attempts = [&](int attempt_count) {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      for (auto& [id, epoch] : waiting_epochs) {
        client.submit_command(DetachCommand{id, epoch});
        AttachCommand join = make_join(id, boot_id);
        join.epoch = ++epoch;
        client.submit_command(join);
      }
      run_for(450ms);
      std::erase_if(waiting_epochs, [&](const auto& entry) {
        const SessionView* session = version->find_session(entry.first);
        return session != nullptr && session->has_instance(0, entry.second);
      });
    }
    return waiting_epochs.size();
  };
  // One join fits into an entry, so all take 5 s.
  EXPECT_LT(run_attempts(6), session_count / 2);
  EXPECT_EQ(run_attempts(6), 0U);
}

TEST_F(LogicLoad, resumes_do_not_wait_for_the_time_of_joins) {
  constexpr std::uint32_t session_count = 200;
  rules.join_callback = [this](World&, SessionId) { add_processing_time(7ms); };
  for (const std::uint32_t first_id : {1U, 1 + session_count / 2}) {
    join_sessions(first_id, session_count / 2);
    run_for(2s);
  }
  ASSERT_NE(version->find_session(session_count), nullptr);
  for (std::uint32_t id = 1; id <= session_count; ++id) {
    client.submit_command(AttachCommand{.session_id = id,
                                        .epoch = 2,
                                        .boot_id = boot_id,
                                        .join_payload = Bytes{},
                                        .incarnation_id = 7,
                                        .replaced_incarnation_id = 0});
  }
  run_for(60ms);
  EXPECT_TRUE(version->find_session(session_count)->has_instance(7, 2));
}

TEST_F(LogicLoad, sample_of_an_input_finds_its_avatar_at_the_start_of_its_own_tick) {
  rules.is_declared_thread_safe = true;
  std::size_t missed_count = 0;
  rules.input_callback = [&](World& world) {
    Entity avatar = *world.find_entity(1);
    missed_count += world.find_nearest_at_tick_start(avatar.position, 10, 1).empty() ? 1 : 0;
    avatar.position.east_cm += 100;
    world.put_entity(avatar);
  };
  join_sessions(1, 1);
  run_for(500ms);
  const IncarnationNumber incarnation_number = version->find_session(1)->incarnation_number;
  // An entry has one input, and each arrives after its predecessor has been applied.
  while (get_leader().get_statistics().applied_input_count < 200) {
    const InputSequence sequence = get_leader().get_sessions().find(1)->inputs.input_sequence;
    client.submit_command(InputCommand{1, sequence + 1, sequence, {1}, incarnation_number});
    run_for(2ms);
  }
  EXPECT_EQ(missed_count, 0U);
}

TEST_F(LogicLoad, simultaneous_costly_closes_leave_the_feed_running) {
  join_sessions(1, 500);
  run_for(1s);
  rules.close_callback = [this] { add_processing_time(2ms); };
  for (std::uint32_t id = 1; id <= 500; ++id) {
    client.submit_command(CloseCommand{id, 1});
  }
  EXPECT_LT(measure_feed_gap(2s), 100ms);
  EXPECT_EQ(get_leader().get_statistics().session_count, 0U);
}

TEST_F(LogicLoad, inputs_joins_and_batches_share_the_time_of_an_entry) {
  // Only samples show the cost of the first inputs.
  rules.is_declared_thread_safe = true;
  constexpr std::uint32_t session_count = 200;
  join_sessions(1, session_count);
  run_for(500ms);
  rules.input_callback = [this](World&) { add_processing_time(1ms); };
  rules.join_callback = [this](World&, SessionId) { add_processing_time(1ms); };
  rules.backend_callback = [this] { add_processing_time(1ms); };
  for (std::size_t index = 0; index < 32; ++index) {
    submit_full_batch(index, 1, [](const BackendResult&) {});
  }
  join_sessions(session_count + 1, 1000);
  for (InputSequence sequence = 1; sequence <= 5; ++sequence) {
    for (std::uint32_t id = 1; id <= session_count; ++id) {
      client.submit_command(InputCommand{id, sequence, 0, {1}, version->find_session(id)->incarnation_number});
    }
  }
  EXPECT_LT(measure_feed_gap(500ms), 200ms);
  EXPECT_LT(measure_feed_gap(1s), 70ms);
  // Each gets about a third of 80% of that time.
  const LogicStatistics statistics = get_leader().get_statistics();
  EXPECT_GT(statistics.applied_input_count, 200U);
  EXPECT_GT(statistics.session_count - session_count, 200U);
  EXPECT_GT(statistics.backend_command_count, 200U);
}

TEST_F(LogicLoad, free_batch_after_one_slow_command_delays_no_other_batch) {
  rules.backend_callback = [this] { add_processing_time(10ms); };
  ASSERT_LT(measure_request_time(CommandBatch{"slow", 1, {Bytes(1)}}), 100ms);
  rules.backend_callback = [] {};
  ASSERT_LT(measure_request_time(CommandBatch{"free", 1, std::vector(batch_command_count_max, Bytes(1))}), 100ms);
  EXPECT_LT(measure_request_time(CommandBatch{"other", 1, {Bytes(1)}}), 100ms);
}

TEST_F(LogicLoad, request_without_calls_of_the_rules_passes_waiting_batches) {
  rules.backend_callback = [this] { add_processing_time(1ms); };
  for (std::size_t index = 0; index < 40; ++index) {
    nodes[0]->logic->handle_backend_request(
        now, OperationRequest{CommandBatch{fmt::format("p{}", index), 1, std::vector(40, Bytes(1))},
                              [](const BackendResult&) {}});
  }
  run_for(100ms);
  EXPECT_LT(measure_request_time(SessionRevocation{}), 200ms);
}

TEST_F(LogicLoad, repeat_of_an_applied_batch_does_not_enter_the_log) {
  const auto results = std::make_shared<std::vector<BackendResult>>();
  const auto measure_sent_size = [&] {
    const std::uint64_t start_size = get_leader().get_statistics().peer_byte_count;
    submit_full_batch(0, 1, [results](const BackendResult& result) { results->push_back(result); });
    run_for(200ms);
    return get_leader().get_statistics().peer_byte_count - start_size;
  };
  ASSERT_GT(measure_sent_size(), batch_payload_size_max);
  EXPECT_LT(measure_sent_size(), batch_payload_size_max);
  ASSERT_EQ(results->size(), 2U);
  EXPECT_EQ(results->back().error, BackendError::none);
  EXPECT_EQ(results->back().next_sequence, results->front().next_sequence);
  EXPECT_EQ(results->back().command_ticks, results->front().command_ticks);
}

TEST_F(LogicLoad, known_issue_migration_of_a_large_world_leaves_the_feed_running) {
  rules.join_callback = next_rules.join_callback = [](World& world, SessionId) { put_distant_entities(world, 20'000); };
  next_rules.cluster = this;
  join_sessions(1, 1);
  run_for(5s);
  const auto restart_nodes = [&](const Game& build) {
    for (std::size_t index = 0; index < node_count; ++index) {
      if (find_leader() == index) {
        get_leader().get_consensus().transfer_leadership(now);
        run_for(1s);
      }
      restart_node(index, build);
      run_for(3s);
    }
    return measure_feed_gap(5s);
  };
  ASSERT_LT(restart_nodes(rules), feed_gap_max);
  const Duration gap = restart_nodes(next_rules);
  ASSERT_EQ(get_leader().get_replica_status().rules_version, 2U);
  // One call of migrate_state() takes 1 s.
  EXPECT_LT(gap, 1500ms);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap, feed_gap_max));
}

TEST_F(LogicLoad, known_issue_costly_timers_of_one_tick_leave_the_feed_running) {
  rules.join_callback = [](World& world, SessionId) {
    for (std::uint32_t number = 1; number <= 1000; ++number) {
      world.set_timer(game_entity_bit | number, world.get_tick() + 10);
    }
  };
  join_sessions(1, 1);
  ASSERT_LT(measure_feed_gap(1s), 100ms);
  rules.timer_callback = [this](World&, EntityId) { add_processing_time(1ms); };
  join_sessions(2, 1);
  const Duration gap = measure_feed_gap(3s);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap, feed_gap_max));
}

TEST_F(LogicLoad, known_issue_costly_commands_of_one_batch_leave_the_feed_running) {
  ASSERT_LT(measure_request_time(CommandBatch{"free", 1, std::vector(batch_command_count_max, Bytes(1))}), 100ms);
  rules.backend_callback = [this] { add_processing_time(1ms); };
  std::ignore = measure_request_time(CommandBatch{"costly", 1, std::vector(batch_command_count_max, Bytes(1))});
  const Duration gap = measure_feed_gap(3s);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(gap, feed_gap_max));
}

TEST_F(LogicLoad, restore_keeps_periodic_timers_staggered) {
  constexpr std::uint32_t period_tick_count = 120;
  rules.join_callback = [](World& world, SessionId) {
    put_distant_entities(world, period_tick_count);
    for (std::uint32_t number = 1; number <= period_tick_count; ++number) {
      world.set_timer(game_entity_bit | number, world.get_tick() + number);
    }
  };
  std::map<api::Tick, std::set<EntityId>> timer_ids;
  rules.timer_callback = [&](World& world, EntityId id) {
    timer_ids[world.get_tick()].insert(id);
    world.set_timer(id, world.get_tick() + period_tick_count);
  };
  const auto count_timer_ticks = [&] {
    timer_ids.clear();
    run_for(get_tick_duration(period_tick_count));
    return timer_ids.size();
  };
  join_sessions(1, 1);
  run_for(1s);
  nodes[0]->logic->request_backup();
  run_for(10s);
  const Backup backup = migrate_backup(decode_backup(encode_backup(nodes[0]->logic->take_backup().value())), rules, 1,
                                       version->get_tick());
  ASSERT_GT(count_timer_ticks(), period_tick_count / 2);

  ASSERT_EQ(get_operator_requests().stage_restore(now, {1, true, encode_backup(backup)}, backup), std::nullopt);
  ASSERT_TRUE(get_operator_requests().continue_restore(1, now + operator_request_lifetime));
  run_for(3s);
  ASSERT_EQ(get_leader().get_replica_status().restore_count, 1U);
  const std::size_t tick_count = count_timer_ticks();
  ASSERT_GT(tick_count, 0U);
  EXPECT_GT(tick_count, period_tick_count / 2);
}

TEST_F(LogicLoad, backup_of_a_small_world_takes_under_2_s) {
  ASSERT_LT(measure_backup_time(), 2s);
  rules.join_callback = [](World& world, SessionId id) {
    world.set_timer(game_entity_bit | id.get_value(), world.get_tick() + 1'000'000);
    world.put_record(id, 1, Bytes(8));
    world.put_record(0, id, Bytes(8));
    for (int count = 0; count < 64; ++count) {
      std::ignore = world.emit_event(Bytes(8));
    }
  };
  join_sessions(1, 47);
  run_for(1s);
  ASSERT_LT(get_leader().get_state().save_snapshot().size(), 100'000U);
  const Duration backup_time = measure_backup_time();
  EXPECT_LT(backup_time, 2s);
}

TEST(FullOutbox, inputs_that_emit_events_are_applied_in_parallel) {
  struct ThreadSafeGame final : CallbackGame {
    [[nodiscard]] bool is_thread_safe() const override { return true; }
  } game;
  TaskPool pool(2);
  LogicState state(game.get_profile(), game);
  state.set_apply_settings({.pool = &pool, .is_parallel_forced = true});
  // Returns the number of inputs whose result on the pool was committed.
  const auto apply_for_sessions = [&](const auto& create_command) {
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= 100; ++id) {
      commands.emplace_back(create_command(id));
    }
    const ApplyStatistics before = state.get_input_applier().get_statistics();
    state.apply_entry({.tick = state.get_tick() + 1, .clock_epoch = 1, .commands = encode_commands(commands)});
    const ApplyStatistics& after = state.get_input_applier().get_statistics();
    return (after.speculated_input_count - before.speculated_input_count) -
           (after.repeated_input_count - before.repeated_input_count);
  };
  game.input_callback = [](World& world) { std::ignore = world.emit_event(Bytes(event_size_max)); };
  apply_for_sessions([](std::uint32_t id) { return make_join(id, 1); });
  ASSERT_EQ(apply_for_sessions([](std::uint32_t id) { return make_tap(id, 1); }), 100U);

  game.join_callback = [](World& world, SessionId) {
    while (world.emit_event(Bytes(event_size_max))) {
    }
  };
  apply_for_sessions([](std::uint32_t id) { return make_join(id + 100, 1); });
  const std::uint64_t parallel_input_count = apply_for_sessions([](std::uint32_t id) { return make_tap(id, 2); });
  ASSERT_EQ(state.get_applied_input_count(), 200U);
  EXPECT_EQ(parallel_input_count, 100U);
}

}  // namespace
}  // namespace twinrender
