// No entry may do work in proportion to the world's size, and a node may restart between any two entries.
#include <gtest/gtest.h>
#include <malloc.h>

#include "logic/backup/restore_loader.h"
#include "logic/backup/snapshot_writer.h"
#include "logic/state/trial_world.h"
#include "protocol/seeded_random.h"
#include "protocol/tick_clock.h"
#include "support/brute_force_nearest.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

std::size_t measure_heap_size() {
  return mallinfo2().uordblks + mallinfo2().hblkhd;
}

/// Session 1 creates entity_count entities with its avatar. Each input then moves, removes or creates some, with
/// timers.
class LargeWorldGame final : public MarkerGame {
 public:
  explicit LargeWorldGame(std::size_t entity_count) : entity_count_(entity_count) {}

  Entity open_session(World& world, api::SessionId session_id, ByteView /*payload*/) const override {
    for (std::size_t index = 1; session_id == 1 && index < entity_count_; ++index) {
      world.put_entity({.id = game_entity_bit | index, .position = {static_cast<std::int32_t>(100 * index), 0}});
    }
    return {};
  }

  void apply_input(World& world, api::SessionId /*session_id*/, ByteView /*payload*/) const override {
    SeededRandom random(world.get_tick());
    for (int count = 0; count < 50; ++count) {
      const EntityId id = game_entity_bit | random() % entity_count_;
      if (random() % 3 == 0) {
        world.remove_entity(id);
      } else {
        world.put_entity({.id = id, .position = {static_cast<std::int32_t>(random() % 1'000'000), 0}});
        world.set_timer(id, world.get_tick() + random() % 200);
      }
    }
  }

 private:
  std::size_t entity_count_;
};

/// A state of that game, and the commands of its entries.
struct LargeWorld {
  explicit LargeWorld(std::size_t entity_count) : game(entity_count) { apply_commands({make_join(1, 1)}); }

  /// Adds an input of session 1.
  void apply_commands(std::vector<Command> commands) {
    if (const Session* session = state.get_sessions().find(1)) {
      const InputSequence sequence = session->inputs.input_sequence;
      commands.emplace_back(InputCommand{1, sequence + 1, sequence, {1}, session->incarnation_number});
    }
    entries.push_back(encode_commands(commands));
    replay_entries(state, entries.size());
  }

  void replay_entries(LogicState& replica, Tick last_tick) const {
    for (Tick tick = replica.get_tick() + 1; tick <= last_tick; ++tick) {
      std::ignore = replica.apply_entry({.tick = tick, .clock_epoch = 1, .commands = entries[tick.get_value() - 1]});
    }
  }

  [[nodiscard]] ByteRope create_backup_file() const {
    Backup backup = state.create_backup_header();
    backup.snapshot = state.save_snapshot();
    return encode_backup(backup);
  }

  /// Returns the offset of the next part.
  std::size_t apply_restore_part(const ByteRope& file, std::size_t offset, std::size_t part_size) {
    const RestoreStep step = offset + part_size < file.size() ? RestoreStep::append : RestoreStep::replace_and_retain;
    apply_commands({RestorePartCommand{1, state.get_restore_buffer().restore_count, offset, step,
                                       file.copy_bytes(offset, part_size)}});
    return offset + part_size;
  }

  LargeWorldGame game;
  LogicState state{game.get_profile(), game};
  std::vector<Bytes> entries;
};

TEST(LargeRestore, no_entry_decodes_for_longer_than_the_edges_predict) {
  constexpr std::size_t entity_count = 250'000;
  constexpr std::size_t part_size = 32U << 10U;
  const ByteRope file = LargeWorld(entity_count).create_backup_file();
  LargeWorld world(1);
  std::size_t loaded_count = 0;
  for (std::size_t offset = 0; offset < file.size();) {
    offset = world.apply_restore_part(file, offset, part_size);
    const LogicState& restored = offset < file.size() ? world.state.get_restore_loader()->get_state() : world.state;
    const std::size_t count = restored.get_entities().get_entity_count();
    ASSERT_LE((count - std::exchange(loaded_count, count)) * sizeof(Entity), part_size) << "offset=" << offset;
  }
  EXPECT_EQ(loaded_count, entity_count);
}

TEST(LargeRestore, replaced_world_is_serialized_in_parts_and_is_exact) {
  LargeWorld world(100'000);
  const ByteRope file = LargeWorld(10).create_backup_file();
  world.apply_commands({});
  LogicState expected(world.game.get_profile(), world.game);
  world.apply_commands({});
  world.replay_entries(expected, world.state.get_tick());
  std::ignore = world.apply_restore_part(file, 0, file.size());
  // The same entry without its restore.
  std::ignore = expected.apply_entry(
      {.tick = world.state.get_tick(), .clock_epoch = 1, .commands = encode_commands({make_tap(1, 3, 2)})});

  const ReplacedWorld& replaced = *world.state.get_replaced_world();
  std::size_t entry_count = 1;
  for (; !replaced.is_serialized(); ++entry_count) {
    world.apply_commands({});
  }
  EXPECT_GE(entry_count, replaced.backup.snapshot.size() / (2 * snapshot_part_size_max));
  EXPECT_EQ(replaced.state_hash, expected.get_hash());
  LogicState loaded(world.game.get_profile(), world.game);
  loaded.restore_snapshot(replaced.backup.snapshot.copy_bytes());
  EXPECT_EQ(loaded.get_hash(), expected.get_hash());
}

/// A snapshot starts at each tick of two restores, and takes many entries. A restart then loads it and replays the
/// rest.
TEST(LargeRestore, snapshot_of_any_tick_replays_to_the_same_state) {
  LargeWorld world(35'000);
  world.apply_commands({});
  for (const std::size_t entity_count : {20'000, 3000}) {
    const ByteRope file = LargeWorld(entity_count).create_backup_file();
    for (std::size_t offset = 0; offset < file.size();) {
      offset = world.apply_restore_part(file, offset, 300'007);
    }
    ASSERT_EQ(world.state.get_restore_buffer().last_restore_tick, world.state.get_tick());
    for (int count = 0; count < 4; ++count) {
      world.apply_commands({});
    }
    world.apply_commands({RestorePartCommand{.restore_count = 1, .step = RestoreStep::release}});
  }
  const Tick last_start_tick = world.state.get_tick();
  while (world.state.get_tick() < 200) {
    world.apply_commands({});
  }
  const Bytes expected_end = world.state.save_snapshot();

  for (Tick start_tick = 1; start_tick <= last_start_tick; ++start_tick) {
    SCOPED_TRACE(start_tick.get_value());
    LogicState replica(world.game.get_profile(), world.game);
    world.replay_entries(replica, start_tick);
    const Bytes expected_start = replica.save_snapshot();
    Bytes snapshot;
    while (!replica.append_snapshot_part(snapshot)) {
      ASSERT_LT(replica.get_tick(), world.state.get_tick());
      world.replay_entries(replica, replica.get_tick() + 1);
    }
    LogicState restarted(world.game.get_profile(), world.game);
    restarted.restore_snapshot(snapshot);
    ASSERT_TRUE(restarted.save_snapshot() == expected_start);
    for (LogicState* state : {&replica, &restarted}) {
      world.replay_entries(*state, world.state.get_tick());
      ASSERT_TRUE(state->save_snapshot() == expected_end);
    }
  }
}

TEST(LargeSnapshot, parts_are_bounded_in_bytes) {
  LargeWorld world(1'500'000);
  const std::uint64_t expected_hash = world.state.get_hash();
  LogicState copy(world.game.get_profile(), world.game);
  SnapshotLoader loader(copy);
  for (bool is_complete = false; !is_complete; world.apply_commands({})) {
    Bytes part;
    is_complete = world.state.append_snapshot_part(part);
    ASSERT_LT(part.size(), snapshot_part_size_max + 1000);
    loader.load_bytes(part);
  }
  loader.finish_loading();
  EXPECT_EQ(copy.get_hash(), expected_hash);
}

TEST(LargeSnapshot, change_of_an_account_does_not_copy_its_other_records) {
  constexpr std::uint64_t account_count = 100;
  RecordStore store;
  for (AccountId id = 1; id <= account_count; ++id) {
    for (RecordKey key = 0; key < account_record_count_max; ++key) {
      store.store_record({id, key}, Bytes(record_size_max, 1));
    }
  }
  const std::uint64_t expected_hash = store.get_hash(tick_entry_version);
  store.start_snapshot();
  const std::size_t start_size = measure_heap_size();
  for (AccountId id = 1; id <= account_count; ++id) {
    store.store_record({id, 0}, Bytes(8));
  }
  EXPECT_LT(measure_heap_size(), start_size + store.get_data_size() / 20);

  Bytes snapshot;
  for (std::size_t size = 0; !store.append_snapshot_part(snapshot); size = snapshot.size()) {
    ASSERT_LT(snapshot.size() - size, 2 * snapshot_part_size_max);
  }
  RecordStore copy;
  WireReader reader(snapshot);
  ASSERT_TRUE(copy.load_part(reader));
  EXPECT_EQ(copy.get_hash(tick_entry_version), expected_hash);
}

TEST(LargeRestore, timers_keep_their_remaining_time_from_format_9_on) {
  for (const FormatVersion version : {8, 9}) {
    LogicScript script;
    script.format_version = version;
    script.apply_commands({make_join(1, 1)});
    script.apply_commands({make_tap(1, 1)});
    ASSERT_EQ(script.state.get_entities().get_timer_count(), 1U);
    Backup backup = script.state.create_backup_header();
    backup.snapshot = script.state.save_snapshot();
    const auto count_remaining_ticks = [&] {
      const Tick start_tick = script.state.get_tick();
      while (script.state.get_entities().get_timer_count() > 0) {
        script.apply_commands({});
      }
      return script.state.get_tick() - start_tick;
    };
    const TickCount tick_count = count_remaining_ticks();
    ASSERT_GT(tick_count, 1U);
    script.apply_commands(
        {RestorePartCommand{.restore_id = 1, .step = RestoreStep::replace, .data = encode_backup(backup).copy_bytes()}},
        1000);
    const std::uint64_t hash = script.state.get_hash();
    script.state.restore_snapshot(script.state.save_snapshot());
    EXPECT_EQ(script.state.get_hash(), hash);
    EXPECT_EQ(count_remaining_ticks(), version == 9 ? tick_count : TickCount{1});
  }
}

TEST(TrialWorld, shows_what_a_real_world_would_and_changes_no_store) {
  for (const int first_query_step : {0, 500, 2000}) {
    LargeWorld base(300);
    LargeWorld real(300);
    EntityStore& real_entities = const_cast<EntityStore&>(real.state.get_entities());
    real_entities.begin_tick(real.state.get_tick() + 1);
    const Bytes snapshot = base.state.save_snapshot();
    TrialWorld trial(base.state.get_entities(), base.state.get_backend(), base.game.get_profile().view_range_cm);
    EXPECT_THROW(trial.put_entity({.id = 2}), std::invalid_argument);
    SeededRandom random(1);
    for (int step = 0; step < 1000; ++step) {
      const Entity entity{.id = game_entity_bit | random() % 400,
                          .position = {static_cast<std::int32_t>(random() % 30'000), 0}};
      ASSERT_EQ(copy_entities(step >= first_query_step ? trial.find_nearest(entity.position, 5000, 3)
                                                       : real_entities.find_nearest(entity.position, 5000, 3)),
                copy_entities(real_entities.find_nearest(entity.position, 5000, 3)));
      ASSERT_EQ(trial.find_nearest_at_tick_start(entity.position, 5000, 1).at(0).id,
                real_entities.find_nearest_at_tick_start({entity.position, 5000, 1}).at(0).id);
      if (random() % 3 == 0) {
        trial.remove_entity(entity.id);
        real_entities.remove_entity(entity.id);
      } else {
        trial.put_entity(entity);
        real_entities.put_entity(entity);
      }
    }
    ASSERT_EQ(trial.list_entity_ids(), real_entities.list_entity_ids());
    for (const EntityId id : trial.list_entity_ids()) {
      ASSERT_EQ(*trial.find_entity(id), *real_entities.find_entity(id));
    }
    EXPECT_EQ(base.state.save_snapshot(), snapshot);
  }
}

TEST(LargeMigration, trial_copies_no_unchanged_entity) {
  struct NextGame final : MarkerGame {
    [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
    [[nodiscard]] const GameLogic* get_previous_rules() const override { return previous_rules; }
    void migrate_state(World& /*world*/, std::span<const EntityId> /*ids*/) const override {
      heap_size = measure_heap_size();
    }

    const GameLogic* previous_rules = nullptr;
    mutable std::size_t heap_size = 0;
  } game;
  constexpr std::size_t entity_count = 500'000;
  const LargeWorld world(entity_count);
  game.previous_rules = &world.game;
  LogicState state(game.get_profile(), game);
  state.restore_snapshot(world.state.save_snapshot());
  const std::size_t start_size = measure_heap_size();
  ASSERT_TRUE(state.try_migration());
  EXPECT_LT(game.heap_size, start_size + entity_count * sizeof(Entity));
}

TEST(LargeMigration, activation_takes_the_result_of_a_current_trial_which_equals_a_replay) {
  struct NextGame final : MarkerGame {
    [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
    [[nodiscard]] const GameLogic* get_previous_rules() const override { return previous_rules; }
    void migrate_state(World& world, std::span<const EntityId> ids) const override {
      ++call_count;
      SeededRandom random(seed);
      for (std::size_t step = 0; step < 2 * ids.size(); ++step) {
        const EntityId id = step < ids.size() ? ids[step] : game_entity_bit | random() % 400;
        const Entity* entity = world.find_entity(id);
        const WorldPosition position{static_cast<std::int32_t>(random() % 30'000), entity != nullptr ? 1 : 0};
        switch (random() % (seed % 2 == 0 ? 6 : 7)) {
          case 0:
            world.remove_entity(id);
            break;
          case 1:
            world.set_timer(id, world.get_tick() + random() % 100);
            break;
          case 2:
            world.put_record(random() % 3, random() % 8, encode_message(world.get_tick() + step));
            std::ignore = world.emit_event(encode_message(id));
            break;
          case 6:
            for (const Entity& other : copy_entities(world.find_nearest(position, 1000, 1))) {
              world.put_entity({.id = other.id, .position = position});
            }
            break;
          default:
            world.put_entity({.id = id, .position = position});
        }
      }
    }

    const GameLogic* previous_rules = nullptr;
    std::uint64_t seed = 0;
    mutable std::size_t call_count = 0;
  } game;
  LargeWorld world(300);
  world.apply_commands({});
  game.previous_rules = &world.game;
  for (; game.seed < 20; ++game.seed) {
    const bool is_trial_outdated = game.seed >= 18;
    const auto migrate_world = [&](bool has_trial) {
      LogicState state(game.get_profile(), game);
      state.restore_snapshot(world.state.save_snapshot());
      game.call_count = 0;
      EXPECT_TRUE(!has_trial || state.try_migration());
      if (is_trial_outdated) {
        std::ignore = state.apply_entry({.tick = state.get_tick() + 1, .clock_epoch = 1});
      }
      std::ignore = state.apply_entry({.tick = state.get_tick() + 5, .clock_epoch = 1, .rules_version = 2});
      EXPECT_EQ(game.call_count, has_trial && is_trial_outdated ? 2U : 1U);
      return std::pair(state.get_hash(), state.save_snapshot());
    };
    EXPECT_EQ(migrate_world(true), migrate_world(false)) << "seed=" << game.seed;
  }
}

TEST(ColdCopy, timers_keep_their_remaining_time_through_the_jump_of_the_tick_from_format_9_on) {
  for (const FormatVersion version : {8, 9}) {
    LogicScript script;
    script.format_version = version;
    script.apply_commands({make_join(1, 1)});
    const_cast<EntityStore&>(script.state.get_entities()).set_timer(game_entity_bit | 7U, script.state.get_tick() + 50);
    script.apply_commands({AdvanceClockCommand{1, 1000}});
    script.apply_commands({});
    script.apply_commands({}, 1031 - script.state.get_tick().get_value());
    script.state.restore_snapshot(script.state.save_snapshot());
    script.apply_commands({}, 46);
    EXPECT_EQ(script.state.get_entities().get_timer_count(), version == 9 ? 1U : 0U);
    script.apply_commands({});
    EXPECT_EQ(script.state.get_entities().get_timer_count(), 0U);
  }
}

TEST(ColdCopy, timers_of_a_migration_in_the_entry_that_jumps_keep_their_remaining_time) {
  struct NextGame final : MarkerGame {
    [[nodiscard]] std::uint32_t get_rules_version() const override { return 2; }
    [[nodiscard]] const GameLogic* get_previous_rules() const override { return &previous_rules; }
    void migrate_state(World& world, std::span<const EntityId> /*ids*/) const override {
      world.set_timer(game_entity_bit | 7U, world.get_tick() + 50);
    }

    MarkerGame previous_rules;
  } game;
  // The first jump is shorter than the world's age, and the second is longer.
  for (const Tick floor_tick : {700, 5000}) {
    for (const bool has_trial : {false, true}) {
      SCOPED_TRACE(fmt::format("floor_tick={} has_trial={}", floor_tick, has_trial));
      LogicState state(game.get_profile(), game);
      const Bytes commands = encode_commands({AdvanceClockCommand{1, floor_tick}});
      std::ignore = state.apply_entry({.tick = 500, .clock_epoch = 1, .commands = commands});
      ASSERT_TRUE(!has_trial || state.try_migration());
      const auto count_timers_at = [&](Tick tick) {
        std::ignore = state.apply_entry({.tick = tick, .clock_epoch = 1, .rules_version = 2});
        return state.get_entities().get_timer_count();
      };
      const Tick activation_tick = floor_tick + prediction_tick_count_max + 1;
      EXPECT_EQ(count_timers_at(activation_tick), 1U);
      EXPECT_EQ(count_timers_at(activation_tick + 49), 1U);
      EXPECT_EQ(count_timers_at(activation_tick + 50), 0U);
    }
  }
}

TEST(LargeSnapshot, log_snapshot_waits_for_a_backup_instead_of_finishing_it_at_once) {
  LargeWorld world(200'000);
  SnapshotWriter writer(world.state);
  writer.request_backup();
  // Each entry is a checkpoint, so only the backup holds up the snapshot.
  const auto apply_checkpoint = [&] {
    std::ignore =
        world.state.apply_entry({.tick = world.state.get_tick() + checkpoint_tick_interval, .clock_epoch = 1});
  };
  apply_checkpoint();
  const Tick start_tick = world.state.get_tick();
  int entry_count = 0;
  for (writer.advance_backup(); !writer.can_start_log_snapshot(); writer.advance_backup()) {
    apply_checkpoint();
    ++entry_count;
  }
  EXPECT_GT(entry_count, 40);
  writer.record_verified_checkpoint(start_tick);
  EXPECT_EQ(writer.take_backup().value().tick, start_tick);
}

}  // namespace
}  // namespace twinrender
