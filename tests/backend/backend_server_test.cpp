#include "logic/backend/backend_server.h"

#include <gmock/gmock.h>

#include "backend/audited_game.h"
#include "support/feed_cluster.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

/// Emits another event than the other builds.
class DivergingGame final : public AuditedGame {
 public:
  using AuditedGame::AuditedGame;

  void apply_backend_command(World& world, std::string_view /*producer*/, ByteView payload) const override {
    std::ignore = world.emit_event(payload);
  }
};

struct BackendBuilds {
  MarkerGame marker_game;
  AuditedGame audited_game{marker_game};
  DivergingGame diverging_game{marker_game};
};

class BackendServerTest : public testing::Test, public BackendBuilds, public FeedCluster {
 protected:
  BackendServerTest() {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, audited_game);
    }
    run_for(3s);
    move_leader_from_first_node();
  }

  template <typename Reply>
  std::shared_ptr<std::optional<Reply>> start_request(std::size_t index, auto request) {
    const auto reply = std::make_shared<std::optional<Reply>>();
    request.callback = [reply](Reply value) {
      EXPECT_FALSE(*reply);
      *reply = std::move(value);
    };
    nodes[index]->logic->handle_backend_request(now, std::move(request));
    return reply;
  }
  template <typename Reply>
  Reply await_reply(const std::shared_ptr<std::optional<Reply>>& reply) {
    for (const TimePoint end = now + 10s; !*reply && now < end; run_for(1ms)) {
      for (const auto& node : nodes) {
        for (const auto& [time, message] : node->downlink.messages) {
          feed_text.append(message.begin(), message.end());
        }
      }
    }
    return reply->value();
  }
  BackendResult submit_payloads(std::size_t index, std::vector<Bytes> payloads) {
    BackendResult result = await_reply(start_request<BackendResult>(
        index, OperationRequest{CommandBatch{"test", next_sequence, std::move(payloads)}}));
    next_sequence = std::max(next_sequence, result.next_sequence);
    return result;
  }
  BackendResult submit_echo(std::size_t index, std::uint8_t event_count = 1) {
    return submit_payloads(index, {encode_audit_command(AuditCommand::echo, event_count, next_sequence)});
  }
  EventPage read_events(std::size_t index, EventQuery query = {}) {
    return await_reply(start_request<EventPage>(index, EventRequest{std::move(query)}));
  }
  void log_in(SessionId session_id, AccountId account_id, BootId edge_id = boot_id) {
    AttachCommand command = make_join(session_id, edge_id);
    command.account_id = account_id;
    command.token_expiry_unix_s = 100;
    client.submit_command(command);
    run_for(100ms);
  }
  [[nodiscard]] std::vector<std::string> list_scene_records(SessionId session_id) const {
    Scene scene;
    version->find_session(session_id)->add_account(scene);
    std::vector<std::string> texts;
    for (const SceneRecord& record : scene.records) {
      texts.emplace_back(record.data.begin(), record.data.end());
    }
    return texts;
  }
  [[nodiscard]] std::uint64_t hash_view(SessionId session_id) const {
    VisibilityCache cache;
    std::vector<const Entity*> entities;
    return version->collect_visible_entities(*version->find_session(session_id), cache, entities);
  }

  std::uint64_t next_sequence = 1;
  std::string feed_text;  ///< What the nodes have sent to the edge during await_reply().
};

TEST_F(BackendServerTest, every_node_commits_a_command_within_two_ticks_and_serves_its_event) {
  for (std::size_t index = 0; index < node_count; ++index) {
    const TimePoint start_time = now;
    const BackendResult result = submit_echo(index);
    EXPECT_LT(now - start_time, 2 * tick_period);
    const EventPage page = read_events(index, {.cursor = EventCursor{index, read_events(index).cursor.branches}});
    EXPECT_EQ(page.cursor.sequence, index + 1);
    EXPECT_THAT(result.command_ticks, ElementsAre(decode_message<OutboxEvent>(page.events).value().tick));
  }
}

TEST_F(BackendServerTest, long_poll_ends_with_the_first_event_or_its_wait_time) {
  TimePoint start_time = now;
  const EventPage empty_page = read_events(0, {.wait_time = 5s});
  EXPECT_EQ(empty_page.error, BackendError::none);
  EXPECT_NEAR((now - start_time) / 1ms, 5000, 2);
  const auto poll =
      start_request<EventPage>(0, EventRequest{{.cursor = empty_page.cursor, .event_count_max = 2, .wait_time = 5s}});
  start_time = now;
  submit_echo(1, 3);
  EXPECT_EQ(await_reply(poll).cursor.sequence, 2);
  EXPECT_LT(now - start_time, 3 * tick_period);
}

TEST_F(BackendServerTest, cancelled_poll_ends_within_two_ticks_with_a_valid_cursor) {
  std::stop_source cancellation;
  const auto poll =
      start_request<EventPage>(0, EventRequest{.query = {.wait_time = 5s}, .cancellation = cancellation.get_token()});
  run_for(1s);
  ASSERT_FALSE(*poll);
  cancellation.request_stop();
  run_for(2 * tick_period);
  ASSERT_TRUE(*poll);
  EXPECT_EQ((*poll)->error, BackendError::none);
  submit_echo(0);
  EXPECT_EQ(read_events(0, {(*poll)->cursor}).cursor.sequence, 1);
}

TEST_F(BackendServerTest, acknowledgement_discards_events_and_an_older_cursor_learns_that) {
  const EventCursor start = read_events(0).cursor;
  submit_echo(0, 200);
  const EventCursor middle = read_events(0, {.event_count_max = 150}).cursor;
  EXPECT_EQ(await_reply(start_request<BackendResult>(0, OperationRequest{middle})).error, BackendError::none);
  EXPECT_EQ(read_events(0).first_sequence, 151);
  const EventPage page = read_events(0, {start});
  EXPECT_EQ(page.missed_count, 150);
  EXPECT_EQ(page.cursor.sequence, 200);
}

TEST_F(BackendServerTest, lagging_node_returns_no_acknowledged_event_without_a_cursor) {
  submit_echo(0, 5);
  const EventCursor cursor = read_events(0).cursor;
  nodes[0]->is_isolated = true;
  ASSERT_EQ(await_reply(start_request<BackendResult>(find_leader(), OperationRequest{cursor})).error,
            BackendError::none);
  const auto reply = start_request<EventPage>(0, EventRequest{});
  run_for(20ms);
  nodes[0]->is_isolated = false;
  const EventPage page = await_reply(reply);
  EXPECT_EQ(page.error, BackendError::none);
  EXPECT_EQ(page.first_sequence, 6);
}

TEST_F(BackendServerTest, full_queue_fails_neither_a_read_nor_the_check_for_a_quorum) {
  const CommandBatch batch{"test", 1, std::vector(16, Bytes(4000))};
  std::vector<std::shared_ptr<std::optional<BackendResult>>> replies(100);
  std::ranges::generate(replies, [&] { return start_request<BackendResult>(0, OperationRequest{batch}); });
  const auto count_queued_batches = [&] { return std::ranges::count_if(replies, [](auto& reply) { return !*reply; }); };
  ASSERT_EQ(count_queued_batches(), 100);
  const auto check = start_request<EventPage>(0, EventRequest{{.event_count_max = 0}});
  EXPECT_EQ(check->value().error, BackendError::none);
  const TimePoint read_time = now;
  EXPECT_EQ(read_events(0).error, BackendError::none);
  // The read's barrier must pass the batches that wait on this node.
  EXPECT_LE(now - read_time, 100ms);
  EXPECT_GE(count_queued_batches(), 90);
  for (const auto& reply : replies) {
    EXPECT_EQ(await_reply(reply).error, BackendError::none);
  }
}

TEST_F(BackendServerTest, cold_copy_of_a_replaced_log_end_rolls_back_and_keeps_the_right_events) {
  const std::size_t leader = find_leader();
  const std::size_t follower = 3 - leader;
  submit_echo(leader, 2);
  run_for(100ms);
  std::vector<SimulatedDisk::Files> copies(node_count);
  nodes[leader]->is_isolated = true;
  std::ignore = start_request<BackendResult>(
      leader, OperationRequest{CommandBatch{"replaced", 1, {encode_audit_command(AuditCommand::echo, 3, 1)}}});
  run_for(40ms);
  for (std::size_t index = 0; index < node_count; ++index) {
    copies[index] = nodes[index]->disk.get_files();
  }
  kill_node(leader);
  nodes[leader]->is_isolated = false;
  run_for(3s);
  ASSERT_EQ(submit_echo(follower, 5).error, BackendError::none);
  const EventCursor cursor = parse_cursor(format_cursor(read_events(follower).cursor)).value();
  ASSERT_EQ(cursor.sequence, 7);

  is_rollback_expected = true;
  for (std::size_t index = 0; index < node_count; ++index) {
    kill_node(index);
    nodes[index]->disk.restore_files(copies[index]);
  }
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(index);
  }
  run_for(5s);
  ASSERT_EQ(read_events(0).cursor.sequence, 5);
  ASSERT_EQ(await_reply(start_request<BackendResult>(0, OperationRequest{cursor})).error, BackendError::none);
  const EventPage page = read_events(0, {cursor});
  EXPECT_EQ(page.rolled_back_count, 5);
  EXPECT_EQ(page.missed_count, 0);
  EXPECT_EQ(page.first_sequence, 3);
}

TEST_F(BackendServerTest, command_survives_the_death_of_the_leader) {
  kill_node(find_leader());
  EXPECT_EQ(submit_echo(0).error, BackendError::none);
  EXPECT_EQ(read_events(0).cursor.sequence, 1);
}

TEST_F(BackendServerTest, isolated_node_fails_its_requests_within_a_second) {
  const std::size_t index = find_leader();
  nodes[index]->is_isolated = true;
  const TimePoint start_time = now;
  const auto poll = start_request<EventPage>(index, EventRequest{{.wait_time = 10s}});
  EXPECT_EQ(submit_echo(index).error, BackendError::unavailable);
  EXPECT_EQ(await_reply(poll).error, BackendError::unavailable);
  EXPECT_LT(now - start_time, 1100ms);
}

TEST_F(BackendServerTest, lagging_node_reports_no_rollback_for_a_cursor_from_another_node) {
  nodes[0]->ingress_delay = 300ms;
  run_for(500ms);
  const std::size_t leader_index = find_leader();
  submit_echo(leader_index);
  const EventPage page = read_events(0, {read_events(leader_index).cursor});
  EXPECT_EQ(page.error, BackendError::none);
  EXPECT_EQ(page.rolled_back_count, 0);
  EXPECT_EQ(page.cursor.sequence, 1);
}

TEST_F(BackendServerTest, batch_that_got_a_gap_is_not_applied_once_the_gap_has_closed) {
  // The node repeats a request several times before it has the result.
  nodes[0]->egress_delay = 350ms;
  run_for(500ms);
  next_sequence = 2;
  ASSERT_EQ(submit_echo(0).error, BackendError::sequence_gap);
  next_sequence = 1;
  ASSERT_EQ(submit_echo(find_leader()).error, BackendError::none);
  run_for(1s);
  EXPECT_EQ(submit_payloads(find_leader(), {}).next_sequence, 2);
}

TEST_F(BackendServerTest, lagging_node_reports_no_gap_after_a_batch_at_another_node) {
  nodes[0]->ingress_delay = 300ms;
  run_for(500ms);
  ASSERT_EQ(submit_echo(find_leader()).error, BackendError::none);
  EXPECT_EQ(submit_echo(0).error, BackendError::none);
  EXPECT_EQ(read_events(0).cursor.sequence, 2);
}

// That format would apply the new command of such a batch.
TEST(BackendServerInFormat8, submits_no_batch_that_conflicts_in_part) {
  LogicScript script;
  script.format_version = 8;
  script.apply_commands({});
  BackendServer server(script.state, 1);
  const auto submit_batch = [&](CommandBatch batch) {
    BackendResult reply{.error = BackendError::unavailable};
    server.add_request({},
                       OperationRequest{std::move(batch), [&](BackendResult result) { reply = std::move(result); }});
    for (int round = 0; round < 3; ++round) {
      std::vector<Command> commands;
      std::ignore = visit_records<Command>(server.serve_requests({}, true, script.state.get_tick(), 0),
                                           [&](const Command& command, ByteView) { commands.push_back(command); });
      server.add_results(script.apply_commands(commands));
    }
    return reply.error;
  };
  EXPECT_EQ(submit_batch({"a", 1, {{1}, {2}}}), BackendError::none);
  EXPECT_EQ(submit_batch({"a", 2, {{9}, {3}}}), BackendError::sequence_conflict);
  EXPECT_EQ(script.state.get_backend().producers.get_command_count(), 2);
  EXPECT_EQ(submit_batch({"a", 2, {{2}, {3}}}), BackendError::none);
}

TEST(WorldFromBeforeFormat8, relates_the_cursors_of_its_own_cluster_only) {
  const auto read_page = [](LogicScript& script, const std::optional<EventCursor>& cursor) {
    BackendServer server(script.state, 1);
    std::optional<EventPage> page;
    server.add_request({}, EventRequest{{cursor}, [&](EventPage reply) { page = std::move(reply); }});
    for (int round = 0; round < 10 && !page; ++round) {
      std::vector<Command> commands;
      std::ignore = visit_records<Command>(server.serve_requests({}, true, script.state.get_tick(), 0),
                                           [&](const Command& command, ByteView) { commands.push_back(command); });
      server.add_results(script.apply_commands(commands));
    }
    return page.value();
  };
  // Cluster 5 is upgraded, cluster 6 recovers its cold copy, and cluster 7 is unrelated.
  std::array<LogicScript, 3> histories;
  for (std::uint64_t cluster_id = 5; LogicScript & history : histories) {
    history.state.set_cluster_id(cluster_id);
    history.state.apply_entry({.version = 7, .tick = 1, .clock_epoch = 1});
    if (cluster_id == 6) {
      history.state.apply_recovery(5);
    }
    history.state.apply_entry({.version = 8, .tick = 2, .clock_epoch = cluster_id++});
  }
  EventCursor cursor = parse_cursor(format_cursor(read_page(histories[0], {}).cursor)).value();
  cursor.sequence = 10;
  const EventPage page = read_page(histories[1], cursor);
  EXPECT_EQ(page.error, BackendError::none);
  EXPECT_EQ(page.rolled_back_count, 10);
  EXPECT_EQ(read_page(histories[2], cursor).error, BackendError::unknown_cursor);
}

TEST_F(BackendServerTest, diverged_node_reveals_neither_a_result_nor_an_event) {
  restart_node(0, diverging_game);
  run_for(3s);
  const auto poll = start_request<EventPage>(0, EventRequest{{.wait_time = 10s}});
  EXPECT_EQ(submit_echo(0).error, BackendError::unavailable);
  EXPECT_EQ(await_reply(poll).error, BackendError::unavailable);
  EXPECT_EQ(read_events(1).cursor.sequence, 1);
}

TEST_F(BackendServerTest, cursor_of_another_world_is_refused_and_acknowledges_nothing) {
  submit_echo(0);
  const EventCursor cursor{1, {{123}}};
  EXPECT_EQ(read_events(0, {cursor}).error, BackendError::unknown_cursor);
  std::ignore = await_reply(start_request<BackendResult>(0, OperationRequest{cursor}));
  EXPECT_EQ(read_events(0).first_sequence, 1);
}

TEST_F(BackendServerTest, edge_receives_only_the_records_of_its_own_accounts) {
  log_in(1, 7);
  log_in(2, 8);
  log_in(3, 9, boot_id.get_value() + 1);
  submit_payloads(0,
                  {encode_put_record(7, 2, "second of 7"), encode_put_record(7, 1, "first of 7"),
                   encode_put_record(8, 1, "of 8"), encode_put_record(9, 1, "secret of another edge"),
                   encode_put_record(10, 1, "secret of no session"), encode_put_record(0, 1, "secret of the rules")});
  // The edge takes a snapshot from another node.
  kill_node(0);
  std::ignore = read_events(1, {.wait_time = 500ms});
  EXPECT_THAT(list_scene_records(1), ElementsAre("first of 7", "second of 7"));
  EXPECT_THAT(list_scene_records(2), ElementsAre("of 8"));
  EXPECT_NE(feed_text.find("first of 7"), std::string::npos);
  EXPECT_EQ(feed_text.find("secret"), std::string::npos);
}

TEST_F(BackendServerTest, scenes_and_their_hashes_follow_the_records) {
  submit_payloads(0, {encode_put_record(7, 1, "before the login")});
  log_in(1, 7);
  log_in(2, 7);
  EXPECT_THAT(list_scene_records(2), ElementsAre("before the login"));
  const std::uint64_t first_hash = hash_view(1);
  submit_payloads(0, {encode_put_record(7, 1, "a"), encode_put_record(7, 1, "b"), encode_put_record(7, 2, "")});
  run_for(50ms);
  EXPECT_THAT(list_scene_records(1), ElementsAre("b", ""));
  EXPECT_THAT(list_scene_records(2), ElementsAre("b", ""));
  EXPECT_NE(hash_view(1), first_hash);
  submit_payloads(0, {encode_put_record(7, 1, "before the login"),
                      encode_audit_command(AuditCommand::remove_record, std::uint64_t{7}, RecordKey{2})});
  run_for(50ms);
  EXPECT_EQ(hash_view(1), first_hash);
}

TEST_F(BackendServerTest, records_hash_differs_for_all_small_records) {
  log_in(1, 7);
  std::set<std::uint64_t> hashes;
  for (std::uint32_t index = 0; index < 64; ++index) {
    submit_payloads(0, {encode_audit_command(AuditCommand::put_record, std::uint64_t{7}, RecordKey{1}, index / 8),
                        encode_audit_command(AuditCommand::put_record, std::uint64_t{7}, RecordKey{2}, index % 8)});
    run_for(50ms);
    Scene scene;
    version->find_session(1)->add_account(scene);
    hashes.insert(scene.records_hash);
  }
  EXPECT_EQ(hashes.size(), 64);
}

// An entry names a session by its index, and a removal moves the last session to the vacated index.
TEST_F(BackendServerTest, closes_by_the_rules_misdirect_no_input_in_flight) {
  constexpr std::uint64_t session_count = 200;
  for (SessionId id = 1; id <= session_count; id = id.get_value() + 1) {
    client.submit_command(make_join(id, boot_id));
  }
  run_for(100ms);
  for (const auto& node : nodes) {
    node->egress_delay = 20ms;
  }
  std::vector<Bytes> closes;
  for (std::uint64_t id = 1; id <= session_count; id += 2) {
    closes.push_back(encode_audit_command(AuditCommand::close_session, id));
  }
  const auto reply = start_request<BackendResult>(0, OperationRequest{CommandBatch{"test", 1, closes}});
  constexpr std::uint64_t input_count = 20;
  for (std::uint64_t sequence = 1; sequence <= input_count; ++sequence, run_for(tick_period)) {
    for (std::uint64_t id = 2; id <= session_count; id += 2) {
      client.submit_command(InputCommand{id, sequence, 0,
                                         MarkerGame::encode_position({static_cast<std::int32_t>(id), 0}),
                                         version->find_session(id)->incarnation_number});
    }
  }
  run_for(300ms);
  EXPECT_EQ(version->list_instances().size(), session_count / 2);
  for (const auto& [id, epoch] : version->list_instances()) {
    EXPECT_EQ(version->find_session(id)->input_sequence, input_count);
    EXPECT_EQ(version->find_session(id)->avatar.position.east_cm, id.get_value());
  }
}

}  // namespace
}  // namespace twinrender
