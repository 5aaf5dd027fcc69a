// What format 9 changes in the state, and that format 8 still computes what release 0.6.0 did.
#include <gmock/gmock.h>

#include <random>

#include "logic/backup/backup_file.h"
#include "protocol/incarnation_order.h"
#include "support/known_issue.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// A backend command is one of these and its argument.
enum class Operation : std::uint8_t { emit_event, put_record, put_entity, refuse_joins, close_joins };

Bytes encode_operation(Operation operation, const auto&... fields) {
  Bytes payload;
  WireWriter{payload}(operation, fields...);
  return payload;
}

Bytes encode_counter(RecordKey key, std::uint32_t value) {
  return encode_operation(Operation::put_record, key, value);
}

class ScriptedRules final : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId session_id, ByteView join_payload) const override {
    const Entity avatar = MarkerGame::open_session(world, session_id, join_payload);
    world.put_entity({.id = session_id});
    if (is_enabled(world, Operation::refuse_joins)) {
      throw std::runtime_error("the world is full");
    }
    if (is_enabled(world, Operation::close_joins)) {
      world.close_session(session_id);
    }
    return avatar;
  }

  void apply_backend_command(World& world, std::string_view /*producer*/, ByteView payload) const override {
    WireReader reader(payload);
    Operation operation{};
    std::uint64_t id = 0;
    reader(operation);
    if (operation == Operation::emit_event) {
      std::ignore = world.emit_event(reader.get_remainder());
    } else if (operation == Operation::put_record) {
      reader(id);
      world.put_record(7, id, reader.get_remainder());
    } else if (operation == Operation::put_entity) {
      reader(id);
      world.put_record(0, id, {});
      world.put_entity({.id = id});
    } else {
      world.put_record(0, static_cast<RecordKey>(operation), reader.get_remainder());
    }
  }

 private:
  static bool is_enabled(const World& world, Operation operation) {
    return std::ranges::count(world.find_record(0, static_cast<RecordKey>(operation)).value_or(ByteView()), 1) > 0;
  }
};

class ScriptedWorld {
 public:
  explicit ScriptedWorld(FormatVersion version = 9) : format_version(version) { apply_commands({}); }

  const TickEvents& apply_commands(const std::vector<Command>& commands) {
    records_ = encode_commands(commands);
    return state.apply_entry(
        {.version = format_version, .tick = state.get_tick() + 1, .clock_epoch = 1, .commands = records_});
  }
  BackendResult apply_batch(CommandBatch batch) {
    return apply_commands({BackendCommand{1, state.get_backend().outbox.get_end().get_branch_id(), std::move(batch)}})
        .backend_results.at(0)
        .second;
  }
  BackendError apply_batch(std::uint64_t first_sequence, std::vector<Bytes> payloads) {
    return apply_batch({"shop", first_sequence, std::move(payloads)}).error;
  }
  void apply_payloads(std::vector<Bytes> payloads) {
    std::ignore = apply_batch({"test", apply_batch({"test", 1}).next_sequence, std::move(payloads)});
  }
  /// Each tick has another client.
  [[nodiscard]] AttachCommand make_login(SessionId session_id, std::int64_t token_expiry_unix_s = 100) const {
    AttachCommand command = make_join(session_id, 10);
    command.request_tick = state.get_tick();
    command.incarnation_id = create_incarnation_id(state.get_tick(), 0);
    command.account_id = 7;
    command.token_expiry_unix_s = token_expiry_unix_s;
    return command;
  }
  std::vector<AttemptReason> list_rejections(const AttachCommand& command) {
    std::vector<AttemptReason> reasons;
    for (const auto& rejection : apply_commands({command}).rejections) {
      reasons.push_back(rejection.value.reason);
    }
    return reasons;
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
  void reload_snapshot() { state.restore_snapshot(state.save_snapshot()); }
  [[nodiscard]] std::uint64_t count_commands() const { return state.get_backend().producers.get_command_count(); }
  [[nodiscard]] std::size_t count_sessions() const { return state.get_sessions().get_session_count(); }

  ScriptedRules rules;
  LogicState state{rules.get_profile(), rules};
  FormatVersion format_version;

 private:
  Bytes records_;
};

/// hash_bytes() of their encodings is equal.
constexpr std::array<std::string_view, 2> colliding_names{"producer-number", "p004458671.ERo|"};

/// Applies one random step of every kind that format 9 changes.
void apply_random_step(ScriptedWorld& world, std::mt19937& random, std::vector<AttachCommand>& logins, Bytes& backup) {
  const auto draw = [&](std::uint32_t count) { return static_cast<std::uint8_t>(random() % count); };
  const std::uint32_t kind = draw(100);
  if (kind < 50) {
    const std::string producer(colliding_names.at(draw(20) == 0 ? 1 : 0));
    const std::uint64_t next_sequence = world.apply_batch({producer, 1}).next_sequence;
    CommandBatch batch{producer,
                       next_sequence + 1 - std::min<std::uint64_t>(next_sequence, draw(20) == 0 ? 200 : draw(4))};
    for (int count = batch.first_sequence + 100 < next_sequence ? 250 : draw(5); count > 0; --count) {
      const auto operation = static_cast<Operation>(draw(5));
      const RecordKey key = draw(8);
      batch.payloads.push_back(operation == Operation::put_record || operation == Operation::put_entity
                                   ? encode_operation(operation, key, draw(3))
                                   : encode_operation(operation, draw(3)));
    }
    std::ignore = world.apply_batch(std::move(batch));
  } else if (kind < 65) {
    const SessionId session_id = 1U + draw(40);
    world.apply_commands({logins.emplace_back(world.make_login(session_id, 100 + draw(2)))});
  } else if (kind < 97 && !logins.empty()) {
    const AttachCommand& login = logins[logins.size() - 1 - draw(std::min<std::size_t>(logins.size(), 5))];
    world.apply_commands({std::array<Command, 3>{login, CloseCommand{login.session_id, 1, login.incarnation_id},
                                                 FinishCloseCommand{login.session_id}}[draw(3)]});
  } else if (kind == 97) {
    world.restore_backup(backup);
  } else {
    backup = world.create_backup();
  }
}

TEST(Format8, computes_the_hashes_and_snapshots_of_release_0_6_0) {
  ScriptedWorld world(8);
  std::mt19937 random(1);
  std::vector<AttachCommand> logins;
  Bytes backup = world.create_backup();
  std::uint64_t hash_chain = 0;
  for (int step = 0; step < 3000; ++step) {
    apply_random_step(world, random, logins, backup);
    hash_chain = extend_hash(extend_hash(hash_chain, world.state.get_hash()), hash_bytes(world.state.save_snapshot()));
  }
  // That release has computed this.
  EXPECT_EQ(hash_chain, 11609115163936782911U);
}

TEST(Format9, node_that_loads_snapshots_computes_the_same_state_across_the_activation) {
  const auto list_snapshots = [](bool should_reload) {
    ScriptedWorld world(8);
    std::mt19937 random(2);
    std::vector<AttachCommand> logins;
    Bytes backup = world.create_backup();
    std::vector<std::pair<std::uint64_t, std::uint64_t>> hashes;
    for (int step = 0; step < 1500; ++step) {
      world.format_version = step < 500 ? 8 : 9;
      apply_random_step(world, random, logins, backup);
      if (should_reload) {
        world.reload_snapshot();
      }
      hashes.emplace_back(world.state.get_hash(), hash_bytes(world.state.save_snapshot()));
    }
    return hashes;
  };
  EXPECT_TRUE(list_snapshots(true) == list_snapshots(false));
}

TEST(CommandComparison, changed_payload_conflicts_whatever_the_bounds_of_its_batch) {
  for (const FormatVersion format_version : {8, 9}) {
    ScriptedWorld world(format_version);
    const Bytes payload{1};
    ASSERT_EQ(world.apply_batch(1, std::vector(5, payload)), BackendError::none);
    if (format_version == 9) {
      world.reload_snapshot();
    }
    // hash_bytes() is equal for both payloads.
    const Bytes changed_payload{2, 0};
    for (std::uint64_t first_sequence = 1; first_sequence <= 5; ++first_sequence) {
      for (std::size_t count = 1; first_sequence + count <= 6; ++count) {
        std::vector payloads(count, payload);
        EXPECT_EQ(world.apply_batch(first_sequence, payloads), BackendError::none);
        payloads.back() = changed_payload;
        EXPECT_EQ(world.apply_batch(first_sequence, payloads), BackendError::sequence_conflict);
      }
    }
    EXPECT_EQ(world.count_commands(), 5);
  }
}

TEST(CommandComparison, new_commands_after_a_changed_one_are_refused_for_good) {
  ScriptedWorld world;
  ASSERT_EQ(world.apply_batch(1, {{1}, {1}}), BackendError::none);
  std::vector<Bytes> payloads(100, {1});
  payloads.front() = {9};
  for (std::uint64_t sequence = 3; sequence < 80; ++sequence) {
    EXPECT_EQ(world.apply_batch(2, payloads),
              sequence - 3 < retained_batch_count ? BackendError::sequence_conflict : BackendError::sequence_expired);
    ASSERT_EQ(world.count_commands(), sequence - 1);
    ASSERT_EQ(world.apply_batch(sequence, {{1}}), BackendError::none);
  }
}

TEST(CommandComparison, batch_of_format_8_is_compared_only_as_a_whole_after_a_restart) {
  ScriptedWorld world(8);
  ASSERT_EQ(world.apply_batch(1, {{1}, {2}}), BackendError::none);
  world.reload_snapshot();
  for (const FormatVersion format_version : {8, 9}) {
    world.format_version = format_version;
    EXPECT_THAT(world.apply_batch({"shop", 1, {{1}, {2}}}).command_ticks, ElementsAre(2, 2));
    EXPECT_EQ(world.apply_batch(1, {{1}, {3}}), BackendError::sequence_conflict);
    EXPECT_EQ(world.apply_batch(2, {{3}}), BackendError::sequence_expired);
  }
  EXPECT_EQ(world.apply_batch(1, {{1}, {2}, {3}}), BackendError::none);
  EXPECT_EQ(world.count_commands(), 3);
}

TEST(CommandComparison, known_issue_colliding_batch_of_format_8_conflicts_after_a_restart) {
  ScriptedWorld world(8);
  ASSERT_EQ(world.apply_batch(1, {{1}}), BackendError::none);
  world.reload_snapshot();
  const BackendError error = world.apply_batch(1, {{2, 0}});
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(error, BackendError::sequence_conflict));
}

TEST(CommandComparison, batch_that_format_8_applies_in_part_gets_neither_a_success_nor_a_refusal) {
  ScriptedWorld world(8);
  ASSERT_EQ(world.apply_batch(1, {{1}, {2}}), BackendError::none);
  EXPECT_EQ(world.apply_batch(2, {{9}, {3}}), BackendError::unavailable);
  EXPECT_EQ(world.count_commands(), 3);
}

TEST(CommandComparison, conflict_that_format_8_may_apply_later_gets_no_refusal_from_the_log) {
  ScriptedWorld world(8);
  ASSERT_EQ(world.apply_batch(1, {{1}}), BackendError::none);
  EXPECT_EQ(world.apply_batch(1, {{9}, {2}}), BackendError::unavailable);
  EXPECT_EQ(world.count_commands(), 1);
  EXPECT_EQ(world.state.get_backend().producers.check_batch({"shop", 1, {{9}, {2}}}, 8).error,
            BackendError::sequence_conflict);
}

TEST(CommandComparison, producers_whose_names_have_one_hash_are_independent) {
  const std::string first(colliding_names[0]);
  const std::string second(colliding_names[1]);
  ASSERT_EQ(hash_bytes(encode_message(first)), hash_bytes(encode_message(second)));
  ScriptedWorld world;
  EXPECT_EQ(world.apply_batch({first, 1, {{1}, {2}}}).next_sequence, 3);
  EXPECT_EQ(world.apply_batch({second, 1, {{3}}}).error, BackendError::none);
  EXPECT_EQ(world.apply_batch({first, 1}).next_sequence, 3);
  EXPECT_EQ(world.apply_batch({second, 1}).next_sequence, 2);
}

TEST(StateHash, differs_for_all_small_records_and_events) {
  std::vector<std::vector<Bytes>> batches;
  for (std::uint8_t value = 0; value < 8; ++value) {
    for (RecordKey key = 0; key < 8; ++key) {
      batches.push_back({encode_counter(key, value), encode_counter(100, 0)});
      batches.push_back({encode_counter(1, value), encode_counter(2, key)});
      batches.push_back({encode_operation(Operation::put_record, key, value), encode_counter(100, 0)});
    }
    batches.push_back({encode_operation(Operation::emit_event, value), encode_counter(100, 0)});
    batches.push_back({encode_operation(Operation::emit_event, std::uint16_t{value}), encode_counter(100, 0)});
  }
  std::set<std::uint64_t> hashes;
  for (const std::vector<Bytes>& batch : batches) {
    ScriptedWorld world;
    world.apply_payloads(batch);
    hashes.insert(world.state.get_hash());
  }
  EXPECT_EQ(hashes.size(), batches.size());
}

TEST(PutEntity, id_without_the_game_bit_or_a_session_undoes_the_call) {
  ScriptedWorld world;
  // These rules also put the avatar of the session that is opening.
  ASSERT_THAT(world.list_rejections(world.make_login(1)), IsEmpty());
  world.apply_payloads({encode_operation(Operation::put_entity, EntityId{1})});
  EXPECT_EQ(world.state.get_rule_failures().count, 0);
  world.apply_payloads({encode_operation(Operation::put_entity, EntityId{12345})});
  EXPECT_THAT(world.state.get_rule_failures().last_description, HasSubstr("id=12345, which lacks game_entity_bit"));
  EXPECT_FALSE(world.state.get_backend().records.find_record({0, 12345}));
}

TEST(RepeatedJoin, opens_no_session_after_a_restore) {
  ScriptedWorld world;
  const Bytes backup = world.create_backup();
  const AttachCommand login = world.make_login(1);
  world.apply_commands({login});
  world.restore_backup(backup);
  const AttachCommand later_login = world.make_login(1);
  world.reload_snapshot();
  EXPECT_THAT(world.list_rejections(login), ElementsAre(AttemptReason::stale_request));
  EXPECT_THAT(world.list_rejections(later_login), IsEmpty());
}

TEST(RepeatedJoin, replaces_no_incarnation_after_a_restore) {
  ScriptedWorld world;
  const AttachCommand first = world.make_login(1);
  world.apply_commands({first});
  const Bytes backup = world.create_backup();
  AttachCommand second = world.make_login(1);
  second.epoch = 2;
  second.replaced_incarnation_id = first.incarnation_id;
  ASSERT_THAT(world.list_rejections(second), IsEmpty());
  world.restore_backup(backup);
  EXPECT_THAT(world.list_rejections(second), ElementsAre(AttemptReason::stale_request));
}

TEST(RepeatedJoin, stays_refused_after_the_rules_have_rejected_it) {
  ScriptedWorld world;
  world.apply_payloads({encode_operation(Operation::refuse_joins, true)});
  const AttachCommand login = world.make_login(1);
  ASSERT_THAT(world.list_rejections(login), ElementsAre(AttemptReason::join_rejected));
  world.apply_payloads({encode_operation(Operation::refuse_joins, false)});
  world.reload_snapshot();
  EXPECT_THAT(world.list_rejections(login), ElementsAre(AttemptReason::join_rejected));
  for (std::uint64_t index = 0; index < 3 * tombstone_entry_count; ++index) {
    world.apply_commands({login});
  }
  EXPECT_EQ(world.count_sessions(), 0);
  EXPECT_THAT(world.list_rejections(world.make_login(1)), IsEmpty());
}

TEST(RepeatedJoin, stays_refused_after_the_tombstone_that_has_refused_it) {
  ScriptedWorld world;
  const AttachCommand first = world.make_login(1);
  world.apply_commands({first, CloseCommand{1, 1, first.incarnation_id}});
  world.apply_commands({});
  const AttachCommand second = world.make_login(1);
  ASSERT_THAT(world.list_rejections(second), ElementsAre(AttemptReason::session_closed));
  for (std::uint64_t index = 0; index < 2 * tombstone_entry_count; ++index) {
    world.apply_commands({second});
  }
  EXPECT_EQ(world.count_sessions(), 0);
}

TEST(NewLogin, gets_no_refusal_in_the_entry_that_closes_its_predecessor) {
  for (const FormatVersion format_version : {8, 9}) {
    ScriptedWorld world(format_version);
    const AttachCommand first = world.make_login(1, 100);
    world.apply_commands({first});
    const AttachCommand second = world.make_login(1, 101);
    EXPECT_THAT(world.apply_commands({CloseCommand{1, 1, first.incarnation_id}, second}).rejections, IsEmpty());
    world.apply_commands({second});
    EXPECT_EQ(world.count_sessions(), 1);
  }
}

TEST(NewLogin, follows_a_session_that_open_session_has_closed) {
  ScriptedWorld world;
  world.apply_payloads({encode_operation(Operation::close_joins, true)});
  ASSERT_THAT(world.list_rejections(world.make_login(1, 100)), ElementsAre(AttemptReason::session_closed));
  world.apply_payloads({encode_operation(Operation::close_joins, false)});
  const AttachCommand login = world.make_login(1, 101);
  EXPECT_THAT(world.list_rejections(login), IsEmpty());
  world.apply_commands({FinishCloseCommand{1}});
  EXPECT_THAT(world.list_rejections(login), IsEmpty());
  EXPECT_EQ(world.count_sessions(), 1);
}

}  // namespace
}  // namespace twinrender
