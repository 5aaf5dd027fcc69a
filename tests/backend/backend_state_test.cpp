#include <gmock/gmock.h>

#include "backend/audited_game.h"
#include "logic/backup/backup_file.h"
#include "protocol/incarnation_order.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Bytes encode_echo(std::uint64_t value, std::uint8_t event_count = 1, std::size_t padding_size = 0) {
  Bytes payload = encode_audit_command(AuditCommand::echo, event_count, value);
  payload.resize(payload.size() + padding_size);
  return payload;
}

class BackendStateTest : public testing::Test {
 protected:
  BackendStateTest() { apply_commands({}); }

  const TickEvents& apply_commands(const std::vector<Command>& commands) {
    records_ = encode_commands(commands);
    return state.apply_entry({.tick = state.get_tick() + 1, .clock_epoch = clock_epoch, .commands = records_});
  }
  BackendResult apply_operation(BackendOperation operation) {
    return apply_commands({BackendCommand{1, outbox.get_end().get_branch_id(), std::move(operation)}})
        .backend_results.at(0)
        .second;
  }
  void apply_payloads(std::vector<Bytes> payloads) {
    next_sequence_ = apply_operation(CommandBatch{"test", next_sequence_, std::move(payloads)}).next_sequence;
  }
  /// Each call is another client.
  AttachCommand make_login(SessionId session_id, AccountId account_id, std::int64_t token_expiry_unix_s = 100) {
    AttachCommand command = make_join(session_id, 10);
    command.request_tick = state.get_tick();
    command.incarnation_id = create_incarnation_id(state.get_tick(), 0);
    command.account_id = account_id;
    command.token_expiry_unix_s = token_expiry_unix_s;
    return command;
  }
  void close_session(const AttachCommand& login) {
    apply_commands({CloseCommand{login.session_id, login.epoch, login.incarnation_id}});
  }
  [[nodiscard]] bool is_open(SessionId session_id) const { return state.get_sessions().find(session_id) != nullptr; }
  [[nodiscard]] std::optional<std::string> find_text(AccountId owner_id, RecordKey key) const {
    const std::optional<ByteView> data = state.get_backend().records.find_record({owner_id, key});
    return data ? std::optional(std::string(data->begin(), data->end())) : std::nullopt;
  }
  [[nodiscard]] Bytes create_backup() const {
    Backup backup = state.create_backup_header();
    backup.snapshot = state.save_snapshot();
    return encode_backup(backup).copy_bytes();
  }
  void restore_backup(Bytes backup) {
    const std::uint64_t count = state.get_restore_buffer().restore_count;
    ASSERT_TRUE(apply_commands({RestorePartCommand{count + 1, count, 0, RestoreStep::replace, std::move(backup)}})
                    .is_world_replaced);
  }

  MarkerGame marker_game;
  AuditedGame game{marker_game};
  LogicState state{game.get_profile(), game};
  const Outbox& outbox = state.get_backend().outbox;
  std::uint64_t clock_epoch = 1;

 private:
  Bytes records_;
  std::uint64_t next_sequence_ = 1;
};

TEST_F(BackendStateTest, overlapping_batches_apply_each_command_once_and_return_its_first_tick) {
  EXPECT_THAT(apply_operation(CommandBatch{"a", 1, {encode_echo(1), encode_echo(2)}}).command_ticks, ElementsAre(2, 2));
  const BackendResult result = apply_operation(CommandBatch{"a", 2, {encode_echo(2), encode_echo(3)}});
  EXPECT_THAT(result.command_ticks, ElementsAre(2, 3));
  EXPECT_EQ(result.next_sequence, 4);
  EXPECT_THAT(apply_operation(CommandBatch{"b", 1, {encode_echo(1)}}).command_ticks, ElementsAre(4));
  EXPECT_EQ(outbox.get_end().sequence, 4);
}

TEST_F(BackendStateTest, gap_and_reused_sequence_are_refused_without_an_effect) {
  std::ignore = apply_operation(CommandBatch{"a", 1, {encode_echo(1)}});
  const BackendResult gap = apply_operation(CommandBatch{"a", 3, {encode_echo(3)}});
  EXPECT_EQ(gap.error, BackendError::sequence_gap);
  EXPECT_EQ(gap.next_sequence, 2);
  EXPECT_EQ(apply_operation(CommandBatch{"a", 1, {encode_echo(9), encode_echo(2)}}).error,
            BackendError::sequence_conflict);
  EXPECT_EQ(outbox.get_end().sequence, 1);
}

TEST_F(BackendStateTest, old_repeat_has_no_effect_and_is_refused) {
  for (std::uint64_t index = 0; index <= retained_batch_count; ++index) {
    apply_payloads({encode_echo(index)});
  }
  const BackendResult result = apply_operation(CommandBatch{"test", 1, {encode_echo(0), encode_echo(1)}});
  EXPECT_EQ(result.error, BackendError::sequence_expired);
  EXPECT_EQ(result.next_sequence, retained_batch_count + 2);
  EXPECT_THAT(apply_operation(CommandBatch{"test", 2, {encode_echo(1)}}).command_ticks, ElementsAre(3));
  EXPECT_EQ(outbox.get_end().sequence, retained_batch_count + 1);
}

TEST_F(BackendStateTest, producers_are_bounded) {
  for (std::size_t index = 0; index < producer_count_max; ++index) {
    ASSERT_EQ(apply_operation(CommandBatch{std::to_string(index), 1, {Bytes()}}).error, BackendError::none);
  }
  EXPECT_EQ(apply_operation(CommandBatch{"new", 1, {Bytes()}}).error, BackendError::too_many_producers);
  EXPECT_EQ(apply_operation(CommandBatch{"0", 2, {Bytes()}}).error, BackendError::none);
}

TEST_F(BackendStateTest, edge_may_submit_no_backend_command) {
  EXPECT_FALSE(is_permitted_for_edge(BackendCommand{}, 1));
  EXPECT_FALSE(is_permitted_for_edge(FinishCloseCommand{}, 1));
}

TEST_F(BackendStateTest, call_that_throws_leaves_no_record_event_or_close) {
  apply_commands({make_login(1, 1)});
  apply_payloads({encode_audit_command(AuditCommand::fail), encode_echo(1)});
  EXPECT_EQ(state.get_rule_failures().count, 1);
  EXPECT_EQ(find_text(1, 1), std::nullopt);
  EXPECT_EQ(outbox.get_end().sequence, 1);
  EXPECT_THAT(state.get_backend().logins.get_closing_sessions(), IsEmpty());
}

TEST_F(BackendStateTest, full_outbox_refuses_events_until_an_acknowledgement) {
  const Bytes echo = encode_echo(0, 255, event_size_max - sizeof(AuditEvent));
  while (outbox.get_refused_event_count() == 0) {
    apply_payloads({echo});
  }
  const std::uint64_t event_count = outbox.get_end().sequence;
  EXPECT_EQ(event_count, outbox_size_max / Outbox::get_event_size(Bytes(event_size_max)));
  // The rules count only the events for which emit_event() has returned true.
  EXPECT_EQ(decode_message<std::uint64_t>(*state.get_backend().records.find_record({})), event_count);
  std::ignore = apply_operation(EventAcknowledgement{1000});
  apply_payloads({echo});
  EXPECT_EQ(outbox.get_end().sequence, event_count + 255);
}

TEST_F(BackendStateTest, oversized_event_and_record_and_too_many_records_throw) {
  apply_payloads({encode_echo(0, 1, event_size_max)});
  EXPECT_THAT(state.get_rule_failures().last_description, HasSubstr("event_size_max"));
  apply_payloads({encode_put_record(1, 0, std::string(record_size_max + 1, 'a'))});
  EXPECT_THAT(state.get_rule_failures().last_description, HasSubstr("record_size_max"));
  for (RecordKey key = 0; key <= account_record_count_max; ++key) {
    apply_payloads({encode_put_record(1, key, std::string(record_size_max, 'a')), encode_put_record(0, key, "")});
  }
  EXPECT_THAT(state.get_rule_failures().last_description, HasSubstr("account_record_count_max"));
  apply_payloads({encode_put_record(1, 0, "replaced")});
  EXPECT_EQ(state.get_rule_failures().count, 3);
  EXPECT_EQ(state.get_backend().records.get_record_count(), 2 * account_record_count_max + 1);
}

TEST_F(BackendStateTest, records_outlive_sessions_and_owners_have_separate_keys) {
  const AttachCommand login = make_login(1, 7);
  apply_commands({login});
  apply_payloads({encode_put_record(7, 7, "own"), encode_put_record(8, 7, "other"), encode_put_record(0, 7, "")});
  close_session(login);
  apply_payloads({encode_audit_command(AuditCommand::remove_record, std::uint64_t{8}, RecordKey{7})});
  EXPECT_EQ(find_text(7, 7), "own");
  EXPECT_EQ(find_text(8, 7), std::nullopt);
  EXPECT_EQ(find_text(0, 7), "");
}

TEST_F(BackendStateTest, hash_covers_each_table_and_is_unchanged_without_them) {
  apply_commands({make_login(1, 0)});
  EXPECT_EQ(state.get_backend().get_hash(state.get_format_version()), 0);
  std::set<std::uint64_t> hashes{state.get_hash()};
  const auto expect_new_hash = [&](BackendOperation operation) {
    std::ignore = apply_operation(std::move(operation));
    EXPECT_TRUE(hashes.insert(state.get_hash()).second) << hashes.size();
  };
  expect_new_hash(CommandBatch{"a", 1, {encode_echo(1)}});
  expect_new_hash(EventAcknowledgement{1});
  expect_new_hash(SessionRevocation{5});

  const auto hash_payload = [&](Bytes payload) {
    LogicState copy(game.get_profile(), game);
    copy.restore_snapshot(state.save_snapshot());
    const Bytes records = encode_commands(
        {BackendCommand{1, outbox.get_end().get_branch_id(), CommandBatch{"b", 1, {std::move(payload)}}}});
    copy.apply_entry({.tick = 100, .clock_epoch = 1, .commands = records});
    return copy.get_hash();
  };
  for (const Bytes& payload : {encode_put_record(1, 1, "a"), encode_put_record(1, 1, "b"), encode_put_record(1, 2, "a"),
                               encode_put_record(2, 1, "a"), encode_echo(1), encode_echo(2)}) {
    EXPECT_TRUE(hashes.insert(hash_payload(payload)).second) << hashes.size();
  }
}

TEST_F(BackendStateTest, snapshot_in_parts_holds_the_state_of_its_start) {
  for (std::uint64_t id = 1; id <= 300; ++id) {
    apply_commands({make_login(id, id)});
    apply_payloads({encode_put_record(id, 1, "a"), encode_put_record(0, id, "b"), encode_echo(id, 20)});
  }
  std::ignore = apply_operation(SessionRevocation{3});
  const Bytes expected_snapshot = state.save_snapshot();
  const std::uint64_t expected_hash = state.get_hash();
  const std::size_t expected_outbox_size = outbox.get_size();
  Bytes snapshot;
  for (std::uint64_t id = 1; !state.append_snapshot_part(snapshot); ++id) {
    apply_payloads({encode_put_record(id, 2, "c"),
                    encode_audit_command(AuditCommand::remove_record, std::uint64_t{0}, 301 - id), encode_echo(id)});
    std::ignore = apply_operation(EventAcknowledgement{30 * id});
    std::ignore = apply_operation(SessionRevocation{id});
  }
  LogicState copy(game.get_profile(), game);
  copy.restore_snapshot(snapshot);
  EXPECT_EQ(copy.save_snapshot(), expected_snapshot);
  EXPECT_EQ(copy.get_hash(), expected_hash);
  EXPECT_EQ(copy.get_backend().outbox.get_size(), expected_outbox_size);
  EXPECT_THAT(copy.get_backend().logins.list_sessions(5), ElementsAre(5));
  EXPECT_THAT(copy.get_backend().logins.get_closing_sessions(), ElementsAre(3));
}

TEST_F(BackendStateTest, new_token_reopens_a_closed_session_id_at_once_and_old_commands_do_not) {
  const AttachCommand first = make_login(1, 7, 100);
  apply_commands({first});
  close_session(first);
  apply_commands({first, make_login(1, 7, 100)});
  EXPECT_FALSE(is_open(1));

  const AttachCommand second = make_login(1, 7, 101);
  apply_commands({second});
  EXPECT_TRUE(is_open(1));
  close_session(second);
  apply_commands({first, second});
  EXPECT_FALSE(is_open(1));
}

TEST_F(BackendStateTest, second_tombstone_of_a_session_id_has_a_whole_lifetime) {
  const AttachCommand first = make_login(1, 7, 100);
  apply_commands({first});
  close_session(first);
  while (state.get_tick() < tombstone_entry_count / 2) {
    apply_commands({});
  }
  const AttachCommand second = make_login(1, 7, 101);
  apply_commands({second});
  close_session(second);
  while (state.get_tick() < tombstone_entry_count + 100) {
    apply_commands({});
  }
  apply_commands({second});
  EXPECT_FALSE(is_open(1));
}

TEST_F(BackendStateTest, state_shrinks_back_after_logins_end) {
  const std::size_t empty_size = state.save_snapshot().size();
  for (std::uint64_t id = 1; id <= 300; ++id) {
    const AttachCommand login = make_login(id, id);
    apply_commands({login});
    close_session(login);
  }
  while (state.get_tick() < 3 * tombstone_entry_count) {
    apply_commands({});
  }
  EXPECT_EQ(state.save_snapshot().size(), empty_size);
}

TEST_F(BackendStateTest, token_of_another_account_cannot_take_over_a_session) {
  const AttachCommand login = make_login(1, 7);
  apply_commands({login});
  AttachCommand other = make_login(1, 8);
  other.epoch = 2;
  other.replaced_incarnation_id = login.incarnation_id;
  EXPECT_EQ(apply_commands({other}).rejections.at(0).value.reason, AttemptReason::session_replaced);
  other.account_id = 7;
  EXPECT_THAT(apply_commands({other}).rejections, IsEmpty());
}

TEST_F(BackendStateTest, session_that_the_rules_close_takes_no_later_input_or_attach) {
  AttachCommand login = make_login(1, 7);
  apply_commands({login});
  apply_payloads({encode_audit_command(AuditCommand::close_session, std::uint64_t{1}),
                  encode_audit_command(AuditCommand::close_session, std::uint64_t{2})});
  EXPECT_THAT(state.get_backend().logins.get_closing_sessions(), ElementsAre(1));
  ++login.epoch;
  const TickEvents& events =
      apply_commands({InputCommand{1, 1, 0, {1}, state.get_sessions().find(1)->incarnation_number}, login});
  EXPECT_EQ(events.rejections.at(0).value.reason, AttemptReason::session_closed);
  EXPECT_EQ(state.get_applied_input_count(), 0);
  apply_commands({FinishCloseCommand{1}, FinishCloseCommand{1}});
  EXPECT_FALSE(is_open(1));
  EXPECT_THAT(state.get_backend().logins.list_sessions(7), IsEmpty());
}

TEST_F(BackendStateTest, revocation_outlasts_the_tombstone_and_a_restore) {
  apply_commands({make_login(1, 7)});
  const Bytes backup = create_backup();
  EXPECT_TRUE(apply_operation(SessionRevocation{1}).was_session_open);
  EXPECT_FALSE(apply_operation(SessionRevocation{2}).was_session_open);
  apply_commands({FinishCloseCommand{1}});
  while (state.get_tick() < 3 * tombstone_entry_count) {
    apply_commands({});
  }
  const auto expect_refusals = [&] {
    apply_commands({make_login(1, 7, 200), make_login(2, 7, 200)});
    EXPECT_FALSE(is_open(1));
    EXPECT_FALSE(is_open(2));
  };
  expect_refusals();
  restore_backup(backup);
  apply_commands({FinishCloseCommand{1}});
  expect_refusals();
  apply_commands({make_login(3, 7)});
  EXPECT_TRUE(is_open(3));
}

TEST_F(BackendStateTest, cursors_relate_across_restores_and_the_undoing_of_one) {
  apply_payloads({encode_echo(1, 10)});
  const Bytes first_backup = create_backup();
  apply_payloads({encode_echo(2, 10)});
  const Bytes second_backup = create_backup();
  const EventCursor discarded_cursor = outbox.get_end();

  restore_backup(first_backup);
  std::ignore = apply_operation(CommandBatch{"test", 2, {encode_echo(3, 30)}});
  const EventCursor restored_cursor = outbox.get_end();
  EXPECT_EQ(find_common_sequence(discarded_cursor, restored_cursor), 10);

  restore_backup(second_backup);
  EXPECT_EQ(find_common_sequence(restored_cursor, outbox.get_end()), 10);
  EXPECT_EQ(find_common_sequence(discarded_cursor, outbox.get_end()), 20);
  EXPECT_EQ(find_common_sequence({5, {{123}}}, outbox.get_end()), std::nullopt);
}

TEST_F(BackendStateTest, command_from_before_a_restore_or_a_new_clock_epoch_has_no_effect) {
  const Bytes backup = create_backup();
  const auto expect_refusal = [&](const auto& change_history) {
    const BackendCommand command{1, outbox.get_end().get_branch_id(), CommandBatch{"a", 1, {encode_echo(1)}}};
    change_history();
    EXPECT_EQ(apply_commands({command}).backend_results.at(0).second.error, BackendError::unavailable);
    EXPECT_EQ(outbox.get_end().sequence, 0);
  };
  expect_refusal([&] { restore_backup(backup); });
  expect_refusal([&] { ++clock_epoch; });
  expect_refusal([&] { state.apply_recovery(9); });
}

// A node that starts from a later snapshot of that release skips these entries, and must reach the same state.
TEST_F(BackendStateTest, entries_of_an_earlier_release_leave_the_tables_empty) {
  LogicState old_state(game.get_profile(), game);
  const auto save_tables = [&] {
    Bytes bytes;
    WireWriter writer(bytes);
    old_state.get_backend().save(writer);
    return bytes;
  };
  const Bytes empty_tables = save_tables();
  const auto apply_old_entry = [&](const std::vector<Command>& commands) {
    const Bytes records = encode_commands(commands);
    const Tick tick = old_state.get_tick() + 1;
    const bool is_world_replaced =
        old_state.apply_entry({.version = 7, .tick = tick, .clock_epoch = tick, .commands = records}).is_world_replaced;
    EXPECT_EQ(save_tables(), empty_tables) << tick.get_value();
    return is_world_replaced;
  };
  apply_old_entry({make_join(1, 10), make_join(2, 10)});
  Backup backup = old_state.create_backup_header();
  backup.snapshot = old_state.save_snapshot();
  apply_old_entry({CloseCommand{1, 1}});
  EXPECT_TRUE(apply_old_entry({RestorePartCommand{1, 0, 0, RestoreStep::replace, encode_backup(backup).copy_bytes()}}));
}

TEST(BackendCursor, changed_text_is_rejected) {
  const std::string text = format_cursor({300, {{1, 0}, {2, 200}}});
  EXPECT_EQ(parse_cursor(text).value().branches.back(), (Branch{2, 200}));
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string changed = text;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(parse_cursor(changed)) << index;
    EXPECT_FALSE(parse_cursor(text.substr(0, index))) << index;
  }
}

/// Copies an unowned record to each player's account.
class MigratingRules final : public AuditedGame {
 public:
  explicit MigratingRules(const AuditedGame& previous) : AuditedGame(previous.get_game()), previous_(previous) {}

  [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
  [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_; }
  void migrate_state(World& world, std::span<const EntityId> entity_ids) const override {
    for (const EntityId id : entity_ids) {
      world.put_record(world.get_account(id), 2, world.find_record(0, 5).value());
    }
  }

 private:
  const AuditedGame& previous_;
};

TEST_F(BackendStateTest, migration_writes_records_and_its_trial_does_not) {
  apply_commands({make_login(1, 7)});
  apply_payloads({encode_put_record(0, 5, "gift")});
  const MigratingRules rules(game);
  LogicState copy(game.get_profile(), rules);
  copy.restore_snapshot(state.save_snapshot());
  EXPECT_TRUE(copy.try_migration());
  EXPECT_EQ(copy.save_snapshot(), state.save_snapshot());
  copy.apply_entry({.tick = 100, .clock_epoch = 1, .rules_version = 2});
  EXPECT_EQ(copy.get_backend().records.list_records(7).size(), 1);
}

}  // namespace
}  // namespace twinrender
