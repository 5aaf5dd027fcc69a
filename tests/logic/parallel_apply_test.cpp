// Parallel apply against serial apply, with rules that conflict in every way that World permits.
#include <gtest/gtest.h>

#include <latch>
#include <random>
#include <thread>

#include "logic/apply/task_pool.h"
#include "logic/sequencer.h"
#include "support/logic_script.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr std::size_t thread_count = 4;
constexpr EntityId counter_id = game_entity_bit;

struct Workload {
  std::uint32_t session_count = 0;
  std::uint32_t shared_entity_count = 0;  ///< Fewer cause more conflicts.
  std::int32_t extent_cm = 0;
};

/// A payload seeds a random program. Each value that it reads changes its later steps and its avatar.
class RandomProgramGame : public MarkerGame {
 public:
  explicit RandomProgramGame(const Workload& workload) : workload_(workload) {}

  [[nodiscard]] bool is_thread_safe() const override { return true; }

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    ++run_count;
    std::uint64_t random = extend_hash(hash_bytes(payload), world.get_tick());
    for (std::uint64_t step_count = random % 4; step_count > 0; --step_count) {
      random = extend_hash(random, run_step(world, session_id, random));
    }
    Entity avatar = *world.find_entity(session_id);
    avatar.position_tick = extend_hash(avatar.position_tick, random);
    avatar.position = random % 3 == 0 ? draw_position(random) : avatar.position;
    world.put_entity(avatar);
  }

  [[nodiscard]] EntityId predict_input_target(const Entity&, api::Tick, ByteView payload) const override {
    return payload[0] == 0 ? throw std::runtime_error("no prediction") : draw_shared_id(payload[0]);
  }

  void handle_timer(World& world, EntityId id) const override {
    id % 2 == 0 ? world.remove_entity(id)
                : world.put_entity({.id = id, .position = draw_position(id + world.get_tick())});
  }

  mutable std::atomic<std::uint64_t> run_count = 0;  ///< No result depends on it.

 private:
  [[nodiscard]] WorldPosition draw_position(std::uint64_t random) const {
    return {static_cast<std::int32_t>(extend_hash(random, 1) % workload_.extent_cm) - workload_.extent_cm / 2,
            static_cast<std::int32_t>(extend_hash(random, 2) % workload_.extent_cm) - workload_.extent_cm / 2};
  }

  [[nodiscard]] EntityId draw_shared_id(std::uint64_t random) const {
    return counter_id + 1 + extend_hash(random, 3) % workload_.shared_entity_count;
  }

  /// Returns a hash of what it has read.
  std::uint64_t run_step(World& world, EntityId avatar_id, std::uint64_t random) const {
    const auto hash_optional = [](const Entity* entity) { return entity != nullptr ? hash_entity(*entity) : 0; };
    // Half of the other avatars do not exist.
    const EntityId id = random % 5 == 0 ? 1 + extend_hash(random, 4) % (std::uint64_t{2} * workload_.session_count)
                                        : draw_shared_id(random);
    const WorldPosition center = world.find_entity(avatar_id)->position;
    const std::int32_t range_cm = std::array{-1, 0, 5000, 15'000, 40'000, 1'000'000}[extend_hash(random, 5) % 6];
    const std::size_t count_max =
        std::array<std::size_t, 5>{0, 1, 3, 8, SIZE_MAX}[extend_hash(random, 6) % (range_cm > 5000 ? 4 : 5)];
    std::uint64_t hash = 0;
    switch (extend_hash(random, 7) % 12) {
      case 0:
      case 1:
        return hash_optional(world.find_entity(id));
      case 2:
        world.put_entity({.id = id, .position = draw_position(random), .kind = static_cast<std::uint32_t>(random)});
        return hash_optional(world.find_entity(id));
      case 3:
        world.remove_entity(id);
        return hash_optional(world.find_entity(id));
      case 4:
        world.set_timer(id, world.get_tick() + extend_hash(random, 8) % 5);
        return 0;
      case 5:
        world.put_entity({.id = id, .position = center});
        [[fallthrough]];
      case 6:
        for (const Entity* entity : world.find_nearest(center, range_cm, count_max)) {
          hash = extend_hash(hash, hash_entity(*entity));
        }
        return hash;
      case 7:
        for (const NearbyEntity& entity : world.find_nearest_at_tick_start(center, range_cm, count_max)) {
          hash = extend_hash(extend_hash(extend_hash(hash, entity.id), entity.kind), entity.position.east_cm);
        }
        return hash;
      case 8:
        return extend_hash(random, 9) % 8 == 0 ? allocate_entity(world, center) : 0;
      case 9:
        return extend_hash(random, 9) % 8 == 0 ? throw std::runtime_error("random failure") : 0;
      case 10:
        if (const std::vector<const Entity*> nearest = world.find_nearest(center, range_cm, 2); !nearest.empty()) {
          world.remove_entity(nearest.back()->id);
        }
        return 0;
      default:
        return run_backend_step(world, avatar_id, random);
    }
  }

  std::uint64_t run_backend_step(World& world, EntityId avatar_id, std::uint64_t random) const {
    const api::AccountId owner_id = extend_hash(random, 10) % 2 * draw_shared_id(random);
    const RecordKey key = draw_shared_id(random + 1);
    switch (extend_hash(random, 11) % 5) {
      case 0:
        world.put_record(owner_id, key, encode_message(random));
        return 0;
      case 1:
        world.remove_record(owner_id, key);
        return 0;
      case 2:
        return world.emit_event(encode_message(random)) ? 1 : 0;
      case 3:
        world.close_session(extend_hash(random, 12) % 16 == 0 ? avatar_id : 0);
        return 0;
      default:
        return hash_bytes(world.find_record(owner_id, key).value_or(ByteView()));
    }
  }

  /// Takes the next id from a counter that all players share.
  static EntityId allocate_entity(World& world, WorldPosition position) {
    const Entity* stored = world.find_entity(counter_id);
    const Entity counter{.id = counter_id, .kind = stored != nullptr ? stored->kind + 1 : 0};
    const EntityId id = counter_id + (EntityId{1} << 40U) + counter.kind;
    world.put_entity(counter);
    world.put_entity({.id = id, .position = position});
    world.set_timer(id, world.get_tick() + 10);
    return id;
  }

  Workload workload_;
};

/// Claims to be thread-safe, but counts its calls outside the world.
class CallCountingGame final : public RandomProgramGame {
 public:
  using RandomProgramGame::RandomProgramGame;

  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    RandomProgramGame::apply_input(world, session_id, encode_message(hash_bytes(payload) + call_count_++));
  }

 private:
  mutable std::atomic<std::uint64_t> call_count_ = 0;
};

/// What a replica exposes after an entry.
auto describe_state(const LogicState& state) {
  std::vector<std::tuple<CellKey, EntityId, std::uint64_t>> changes;
  for (const auto& [cell_key, id, changed_bytes] : state.get_entities().get_changes()) {
    changes.emplace_back(cell_key, id, changed_bytes);
  }
  return std::tuple(state.get_hash(), hash_bytes(state.save_snapshot()), changes);
}

struct Comparison {
  bool is_equal = true;
  std::uint64_t input_count = 0;
  ApplyStatistics statistics;
  std::uint64_t failure_count = 0;
  std::uint64_t respeculated_input_count = 0;  ///< A lower bound, and valid only without a Preparation.
};

/// Which entry the parallel replica gets to prepare.
enum class Preparation : std::uint8_t { none, next_entry, other_entry };

/// Returns an entry of tick with a part of the commands, some of whose inputs have other payloads.
Bytes encode_other_entry(Tick tick, std::vector<Command> commands, std::mt19937& random) {
  std::erase_if(commands, [&](const Command& command) {
    return !std::holds_alternative<InputCommand>(command) || random() % 200 == 0;
  });
  for (Command& command : commands) {
    std::get<InputCommand>(command).payload.back() += random() % 10 == 0 ? 1 : 0;
  }
  const Bytes records = encode_commands(commands);
  return encode_stored_message(TickEntry{.tick = tick, .commands = records}, tick_entry_version);
}

/// Seals random commands as a leader does, and applies each entry to a serial and a parallel replica.
template <typename RulesGame>
Comparison compare_replicas(const Workload& workload, std::uint32_t seed, Preparation preparation = Preparation::none) {
  const RulesGame serial_game(workload);
  const RulesGame parallel_game(workload);
  TaskPool pool(thread_count);
  LogicState serial(serial_game.get_profile(), serial_game);
  LogicState parallel(parallel_game.get_profile(), parallel_game);
  parallel.set_apply_settings({.pool = &pool, .is_parallel_forced = true});
  Sequencer sequencer(serial);
  std::mt19937 random(seed);
  bool is_equal = true;
  for (Tick tick = 1; tick <= 40 && is_equal; ++tick) {
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= workload.session_count; ++id) {
      const Session* session = serial.get_sessions().find(id);
      if (session == nullptr) {
        commands.emplace_back(make_join(id, 1));
      } else if (random() % 2000 == 0) {
        commands.emplace_back(CloseCommand{.session_id = id, .epoch = 1});
      } else {
        const InputSequence sequence = session->inputs.input_sequence;
        for (std::uint32_t count = 1, count_max = std::array{0, 0, 1, 1, 1, 3}[random() % 6]; count <= count_max;
             ++count) {
          commands.emplace_back(InputCommand{id, sequence + count, sequence, encode_message<std::uint32_t>(random())});
        }
      }
    }
    Bytes encoding;
    if (tick % 4 == 0) {
      // Entries of earlier releases have the sessions' inputs and other commands in any order.
      std::ranges::shuffle(commands, random);
      const Bytes records = encode_commands(commands);
      encoding = encode_stored_message(TickEntry{.tick = tick, .commands = records}, tick_entry_version);
    } else {
      for (const Command& command : commands) {
        sequencer.add_command(command, encode_message(command));
      }
      encoding = sequencer.seal_entry({}, {.tick = tick});
    }
    const TickEntry entry = decode_message<TickEntry>(encoding).value();
    if (preparation != Preparation::none) {
      parallel.prepare_entry(preparation == Preparation::next_entry
                                 ? encoding
                                 : encode_other_entry(tick + (random() % 8 == 0 ? 1 : 0), commands, random));
    }
    // A node writes snapshots while the inputs run.
    std::array<Bytes, 2> parts;
    serial.append_snapshot_part(parts[0]);
    parallel.append_snapshot_part(parts[1]);
    serial.apply_entry(entry);
    parallel.apply_entry(entry);
    sequencer.retire_entry(tick);
    is_equal = describe_state(serial) == describe_state(parallel) && parts[0] == parts[1];
  }
  const ApplyStatistics& statistics = parallel.get_input_applier().get_statistics();
  const std::uint64_t other_run_count = statistics.speculated_input_count + statistics.repeated_input_count;
  return {is_equal, parallel.get_applied_input_count(), statistics, parallel.get_rule_failures().count,
          parallel_game.run_count - std::min<std::uint64_t>(parallel_game.run_count, other_run_count)};
}

TEST(ParallelApply, equals_serial_apply_on_seeded_conflicting_workloads) {
  for (const Workload& workload : {Workload{20, 3, 100}, {150, 50, 30'000}, {300, 5000, 400'000}}) {
    for (std::uint32_t seed = 1; seed <= 5; ++seed) {
      SCOPED_TRACE(fmt::format("session_count={} seed={}", workload.session_count, seed));
      const Comparison result = compare_replicas<RandomProgramGame>(workload, seed);
      ASSERT_TRUE(result.is_equal);
      EXPECT_EQ(result.statistics.speculated_input_count, result.input_count);
      EXPECT_GT(result.statistics.repeated_input_count, result.input_count / 20);
      EXPECT_LT(result.statistics.repeated_input_count, result.input_count * 19 / 20);
      EXPECT_GT(result.respeculated_input_count, 0U);
      EXPECT_GT(result.failure_count, 0U);
    }
  }
}

TEST(ParallelApply, equals_serial_apply_if_inputs_run_ahead_of_their_entry_or_another) {
  for (const Workload& workload : {Workload{20, 3, 100}, {150, 50, 30'000}, {300, 5000, 400'000}}) {
    for (std::uint32_t seed = 1; seed <= 5; ++seed) {
      for (const Preparation preparation : {Preparation::next_entry, Preparation::other_entry}) {
        SCOPED_TRACE(fmt::format("session_count={} seed={} preparation={}", workload.session_count, seed,
                                 static_cast<int>(preparation)));
        const Comparison result = compare_replicas<RandomProgramGame>(workload, seed, preparation);
        ASSERT_TRUE(result.is_equal);
        EXPECT_GT(result.statistics.early_input_count,
                  preparation == Preparation::next_entry ? result.input_count / 2 : 0);
      }
    }
  }
}

TEST(ParallelApply, differs_if_the_rules_keep_state_outside_the_world) {
  EXPECT_FALSE(compare_replicas<CallCountingGame>({150, 50, 30'000}, 1).is_equal);
}

/// Each tap takes tap_time on a clock that is virtual and belongs to the calling thread.
class TimedGame final : public MarkerGame {
 public:
  static inline thread_local TimePoint thread_time;

  [[nodiscard]] bool is_thread_safe() const override { return is_declared_thread_safe; }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    thread_time += tap_time;
    MarkerGame::apply_input(world, session_id, payload);
  }

  Duration tap_time{};
  bool is_declared_thread_safe = true;
};

/// Returns the speculated inputs of two entries with one tap per session.
std::uint64_t count_speculated_inputs(const TimedGame& game, std::uint32_t session_count) {
  LogicState state(game.get_profile(), game);
  TaskPool pool(thread_count);
  state.set_apply_settings({.pool = &pool, .read_clock = [] { return TimedGame::thread_time; }});
  for (std::uint32_t sequence = 0; sequence <= 2; ++sequence) {
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= session_count; ++id) {
      commands.push_back(sequence == 0 ? Command(make_join(id, 1)) : make_tap(id, sequence));
    }
    state.apply_entry({.tick = state.get_tick() + 1, .commands = encode_commands(commands)});
  }
  EXPECT_EQ(state.get_applied_input_count(), 2 * session_count);
  EXPECT_EQ(state.get_input_applier().get_statistics().repeated_input_count, 0U);
  return state.get_input_applier().get_statistics().speculated_input_count;
}

TEST(ParallelApply, starts_only_for_enough_expensive_inputs_of_thread_safe_rules) {
  TimedGame game;
  game.tap_time = 10us;
  EXPECT_EQ(count_speculated_inputs(game, 5000), 5000U);
  EXPECT_EQ(count_speculated_inputs(game, 20), 0U);
  game.is_declared_thread_safe = false;
  EXPECT_EQ(count_speculated_inputs(game, 5000), 0U);
  game.is_declared_thread_safe = true;
  game.tap_time = 600ns;
  EXPECT_EQ(count_speculated_inputs(game, 5000), 0U);
}

/// Every input reads an entity that a timer changes every period ticks.
class WeatherGame final : public MarkerGame {
 public:
  explicit WeatherGame(api::Tick period) : period_(period) {}

  [[nodiscard]] bool is_thread_safe() const override { return true; }
  Entity open_session(World& world, api::SessionId session_id, ByteView payload) const override {
    world.set_timer(counter_id, 0);
    return MarkerGame::open_session(world, session_id, payload);
  }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    TimedGame::thread_time += 10us;
    std::ignore = world.find_entity(counter_id);
    MarkerGame::apply_input(world, session_id, payload);
  }
  void handle_timer(World& world, EntityId id) const override {
    world.put_entity({.id = id, .position_tick = world.get_tick()});
    world.set_timer(id, world.get_tick() + period_);
  }

 private:
  api::Tick period_;
};

/// Applies 500 joins, and then entry_count entries with a tap of each session.
ApplyStatistics apply_weather_entries(api::Tick period, std::uint32_t entry_count) {
  const WeatherGame game(period);
  TaskPool pool(thread_count);
  LogicState state(game.get_profile(), game);
  state.set_apply_settings({.pool = &pool, .read_clock = [] { return TimedGame::thread_time; }});
  for (std::uint32_t sequence = 0; sequence <= entry_count; ++sequence) {
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= 500; ++id) {
      commands.push_back(sequence == 0 ? Command(make_join(id, 1)) : make_tap(id, sequence));
    }
    const Bytes records = encode_commands(commands);
    const TickEntry entry{.tick = state.get_tick() + 1, .commands = records};
    state.prepare_entry(encode_stored_message(entry, tick_entry_version));
    state.apply_entry(entry);
  }
  return state.get_input_applier().get_statistics();
}

TEST(ParallelApply, repeats_no_input_serially_for_a_timer_whose_change_all_inputs_read) {
  const ApplyStatistics statistics = apply_weather_entries(1, 4);
  EXPECT_EQ(statistics.speculated_input_count, 3 * 500U);
  EXPECT_EQ(statistics.repeated_input_count, 0U);
}

TEST(ParallelApply, runs_inputs_early_between_the_rare_changes_of_such_a_timer) {
  // The first entry measures the rules, and the timer also runs in three later ones.
  EXPECT_EQ(apply_weather_entries(10, 40).early_input_count, 36 * 500U);
}

/// Each input reads a counter. The first increment_count sessions' inputs also raise it.
class CounterGame final : public MarkerGame {
 public:
  [[nodiscard]] bool is_thread_safe() const override { return true; }
  void apply_input(World& world, api::SessionId session_id, ByteView payload) const override {
    TimedGame::thread_time += 10us;
    ++run_count;
    const Entity* counter = world.find_entity(counter_id);
    if (session_id <= increment_count) {
      world.put_entity({.id = counter_id, .kind = counter != nullptr ? counter->kind + 1 : 1});
    }
    MarkerGame::apply_input(world, session_id, payload);
  }

  std::uint32_t increment_count = 0;
  mutable std::atomic<std::uint64_t> run_count = 0;  ///< No result depends on it.
};

struct RepeatCounts {
  std::uint64_t serial = 0;
  std::uint64_t concurrent = 0;
};

/// Applies two entries with 5,000 taps, of which the first measures the rules.
RepeatCounts apply_counter_entries(std::uint32_t increment_count) {
  CounterGame game;
  game.increment_count = increment_count;
  TaskPool pool(thread_count);
  LogicState state(game.get_profile(), game);
  state.set_apply_settings({.pool = &pool, .read_clock = [] { return TimedGame::thread_time; }});
  for (std::uint32_t sequence = 0; sequence <= 2; ++sequence) {
    std::vector<Command> commands;
    for (std::uint32_t id = 1; id <= 5000; ++id) {
      commands.push_back(sequence == 0 ? Command(make_join(id, 1)) : make_tap(id, sequence));
    }
    state.apply_entry({.tick = state.get_tick() + 1, .commands = encode_commands(commands)});
  }
  EXPECT_EQ(state.get_entities().find_entity(counter_id)->kind, 2 * increment_count);
  const std::uint64_t serial_count = state.get_input_applier().get_statistics().repeated_input_count;
  return {serial_count, game.run_count - state.get_applied_input_count() - serial_count};
}

TEST(ParallelApply, repeats_inputs_on_the_threads_after_one_write_has_invalidated_all) {
  const RepeatCounts counts = apply_counter_entries(1);
  EXPECT_LT(counts.serial, 50U);
  EXPECT_EQ(counts.serial + counts.concurrent, 4999U);
}

TEST(ParallelApply, respeculates_rarely_if_each_input_invalidates_all_later_ones) {
  const RepeatCounts counts = apply_counter_entries(5000);
  EXPECT_LT(counts.concurrent / thread_count, counts.serial);
}

TEST(ThreadCountSelector, rarely_tries_parallel_apply_while_conflicts_make_it_slower) {
  constexpr std::size_t input_count = 1000;
  ThreadCountSelector selector;
  const auto count_parallel_runs = [&](Duration parallel_time) {
    int count = 0;
    for (int run = 0; run < 600; ++run) {
      if (selector.select_thread_count(input_count, thread_count) > 1) {
        selector.record_parallel_run(input_count, parallel_time, 10ms);
        ++count;
      } else {
        selector.record_serial_run(input_count, 10ms);
      }
    }
    return count;
  };
  EXPECT_LT(count_parallel_runs(12ms), 30);
  EXPECT_GT(count_parallel_runs(3ms), 560);
}

TEST(ThreadCountSelector, estimates_the_input_time_without_preempted_or_small_runs) {
  ThreadCountSelector selector;
  EXPECT_EQ(selector.get_input_time(), std::nullopt);
  selector.record_serial_run(1, 1us);
  selector.record_serial_run(1000, 10ms);
  for (int run = 0; run < 3; ++run) {
    selector.record_serial_run(900, 40ms);
  }
  EXPECT_EQ(selector.get_input_time(), 10us);
}

TEST(TaskPool, default_thread_count_stays_within_a_cpu_quota) {
  for (const auto& [core_count, expected] : {std::pair{0.5, 1U}, {1.9, 1U}, {2, 2U}, {3.5, 2U}, {32, 31U}}) {
    EXPECT_EQ(choose_apply_thread_count(core_count), expected);
  }
}

TEST(TaskPool, runs_tasks_on_all_threads_at_once) {
  TaskPool pool(thread_count);
  for (int loop = 0; loop < 100; ++loop) {
    std::latch arrivals(thread_count);
    std::vector<std::thread::id> thread_ids(thread_count);
    run_tasks(&pool, thread_count, thread_count, [&](std::size_t index) {
      arrivals.arrive_and_wait();
      thread_ids[index] = std::this_thread::get_id();
    });
    ASSERT_EQ(std::ranges::count(thread_ids, std::this_thread::get_id()), 1);
  }
}

}  // namespace
}  // namespace twinrender
