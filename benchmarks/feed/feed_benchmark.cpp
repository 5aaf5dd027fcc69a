// The cost of one tick on a logic node and on an edge, with the bundled game. Arguments: players, sites, crowd players
// and added entities.
#include <benchmark/benchmark.h>

#include <ctime>
#include <deque>

#include "creatures/creatures_game.h"
#include "edge/replica/world_version.h"
#include "logic/feed/update_builder.h"
#include "logic/sequencer.h"
#include "runner/logic_benchmark/benchmark_game.h"
#include "runner/logic_benchmark/synthetic_city.h"
#include "runner/scenario_cluster.h"

namespace twinrender {
namespace {

constexpr TickCount warmup_tick_count = 300;
constexpr int measured_tick_count = 600;
constexpr std::size_t players_per_server = 56;
constexpr std::size_t feed_node_count = 12;
constexpr std::size_t retained_version_count = 16;

double read_cpu_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
}

double measure_cpu_time_us(const auto& run) {
  const double start_us = read_cpu_time_us();
  run();
  return read_cpu_time_us() - start_us;
}

/// Adds value to a counter that is averaged over the iterations.
void add_average(benchmark::State& state, const std::string& name, double value) {
  state.counters[name] = {state.counters[name] + value, benchmark::Counter::kAvgIterations};
}

void measure_stage(benchmark::State& state, const std::string& name, const auto& run) {
  add_average(state, name, measure_cpu_time_us(run));
}

struct WarmCity {
  explicit WarmCity(const benchmark::State& arguments)
      : size{.player_count = static_cast<std::size_t>(arguments.range(0)),
             .site_count = static_cast<std::size_t>(arguments.range(1)),
             .crowd_player_count = static_cast<std::size_t>(arguments.range(2)),
             .players_per_server = players_per_server},
        loaded_game(*game, {.entity_count = static_cast<std::uint64_t>(arguments.range(3)),
                            .extent_cm = generator.get_extent_cm()}) {
    while (logic.get_tick() < SyntheticCity::join_tick_count + warmup_tick_count ||
           logic.get_entities().get_entity_count() <
               static_cast<std::size_t>(arguments.range(0) + arguments.range(3))) {
      apply_commands(generate_commands());
    }
  }

  Bytes generate_commands() {
    Bytes records;
    for (std::uint64_t edge_index = 0; edge_index < generator.get_edge_count(); ++edge_index) {
      if (logic.get_tick() < SyntheticCity::join_tick_count) {
        generator.append_joins(edge_index, logic.get_tick(), records);
      } else {
        generator.append_commands(edge_index, logic.get_tick() - SyntheticCity::join_tick_count, records);
      }
    }
    return records;
  }

  const TickEvents& apply_commands(ByteView commands) {
    return logic.apply_entry({.tick = logic.get_tick() + 1, .commands = commands});
  }

  std::unique_ptr<Game> game = create_creatures_game();
  CitySize size;
  SyntheticCity generator{*game, size};
  BenchmarkGame loaded_game;
  LogicState logic{game->get_profile(), loaded_game.get_logic()};
  UpdateBuilder builder{logic};
};

/// A node that leads and also feeds one in feed_node_count of the edges.
void run_logic_tick(benchmark::State& state) {
  WarmCity city(state);
  std::vector<BootId> boot_ids;
  for (std::size_t index = 0; index < city.generator.get_edge_count(); ++index) {
    if (choose_feed_node_index(index, city.generator.get_edge_count(), feed_node_count) == 0) {
      boot_ids.emplace_back(index);
    }
  }
  state.counters["edges"] = boot_ids.size();
  const auto take_updates = [&] {
    std::size_t size = 0;
    for (const BootId boot_id : boot_ids) {
      size += city.builder.take_update(boot_id, 1, {}).size();
    }
    return size;
  };
  const double subscribe_us = measure_cpu_time_us([&] {
    for (const BootId boot_id : boot_ids) {
      city.builder.add_edge(boot_id, city.logic.get_profile().visible_entity_count_max);
    }
    state.counters["subscribe_bytes"] = take_updates();
  });
  state.counters["subscribe_us"] = subscribe_us;

  Sequencer sequencer(city.logic);
  for ([[maybe_unused]] auto iteration : state) {
    const Bytes commands = city.generate_commands();
    Bytes entry;
    measure_stage(state, "sequence_us", [&] {
      sequencer.retire_entry(city.logic.get_tick());
      std::ignore = visit_commands(
          commands, [&](std::span<const SessionId> session_ids) { sequencer.prefetch_sessions(session_ids); },
          [&](const Command& command, ByteView encoding) { sequencer.add_command(command, encoding); });
      entry = sequencer.seal_entry({}, {.tick = city.logic.get_tick() + 1});
    });
    add_average(state, "entry_bytes", entry.size());
    const TickEvents* events = nullptr;
    measure_stage(state, "apply_us",
                  [&] { events = &city.logic.apply_entry(decode_message<TickEntry>(entry).value()); });
    measure_stage(state, "feed_us", [&] {
      city.builder.add_tick(*events);
      add_average(state, "feed_bytes", take_updates());
    });
  }
}

void run_logic_snapshot(benchmark::State& state) {
  WarmCity city(state);
  for ([[maybe_unused]] auto iteration : state) {
    Bytes snapshot;
    double part_us_max = 0;
    for (bool is_complete = false; !is_complete; city.apply_commands(city.generate_commands())) {
      part_us_max =
          std::max(part_us_max, measure_cpu_time_us([&] { is_complete = city.logic.append_snapshot_part(snapshot); }));
    }
    add_average(state, "longest_part_us", part_us_max);
    LogicState copy(city.game->get_profile(), city.game->get_logic());
    measure_stage(state, "restore_us", [&] { copy.restore_snapshot(snapshot); });
    add_average(state, "snapshot_bytes", snapshot.size());
  }
}

/// The central edge applies a tick and runs one visibility query for each of its sessions.
void run_edge_tick(benchmark::State& state) {
  WarmCity city(state);
  const BootId boot_id = city.generator.get_central_edge();
  city.builder.add_edge(boot_id, city.logic.get_profile().visible_entity_count_max);
  std::deque<WorldVersionPointer> versions{std::make_shared<WorldVersion>(city.game->get_profile())};
  absl::flat_hash_map<SessionId, VisibilityCache> caches;
  std::vector<const Entity*> entities;
  for ([[maybe_unused]] auto iteration : state) {
    const Bytes message = city.builder.take_update(boot_id, 1, {});
    add_average(state, "update_bytes", message.size());
    measure_stage(state, "apply_us", [&] {
      versions.push_back(versions.back()->apply_update(std::get<FeedUpdate>(*decode_message<FeedResponse>(message))));
      if (versions.size() > retained_version_count) {
        versions.pop_front();
      }
    });
    const WorldVersion& version = *versions.back();
    const auto instances = version.list_instances();
    add_average(state, "sessions", instances.size());
    measure_stage(state, "queries_us", [&] {
      for (const auto& [session_id, epoch] : instances) {
        benchmark::DoNotOptimize(
            version.collect_visible_entities(*version.find_session(session_id), caches[session_id], entities));
      }
    });
    city.builder.add_tick(city.apply_commands(city.generate_commands()));
  }
  state.counters["query_ns"] = 1000 * state.counters["queries_us"] / state.counters["sessions"];
}

void add_cities(benchmark::internal::Benchmark* benchmark) {
  benchmark->Args({40'000, 300, 0, 0})->Args({40'000, 300, 5000, 0});
  benchmark->Args({100'000, 750, 0, 0})->Args({100'000, 750, 15'000, 0});
  benchmark->Args({250'000, 2000, 25'000, 0})->Args({250'000, 2000, 25'000, 10'000'000});
  benchmark->Unit(benchmark::kMillisecond);
}

BENCHMARK(run_logic_tick)->Apply(add_cities)->Iterations(measured_tick_count);
BENCHMARK(run_logic_snapshot)->Apply(add_cities)->Iterations(5);
BENCHMARK(run_edge_tick)->Apply(add_cities)->Iterations(measured_tick_count);

}  // namespace
}  // namespace twinrender
