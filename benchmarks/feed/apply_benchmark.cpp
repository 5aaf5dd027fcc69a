// The elapsed time of a leader's tick with expensive rules, without the feed. The arguments are the players, the crowd,
// the added entities, the rules' cost in us, a NearestQueryKind and the threads. Select one with --benchmark_filter.
#include <benchmark/benchmark.h>

#include "creatures/creatures_game.h"
#include "logic/apply/task_pool.h"
#include "logic/sequencer.h"
#include "runner/logic_benchmark/benchmark_game.h"
#include "runner/logic_benchmark/synthetic_city.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr TickCount warmup_tick_count = 120;
constexpr int measured_tick_count = 240;

/// A leader that applies each entry at once.
class CityLeader {
 public:
  CityLeader(const CitySize& size, RulesLoad load, const ApplySettings& settings) : city_(*game_, size) {
    load.extent_cm = city_.get_extent_cm();
    loaded_game_.emplace(*game_, load);
    state_.emplace(game_->get_profile(), loaded_game_->get_logic());
    state_->set_apply_settings(settings);
    sequencer_.emplace(*state_);
    while (state_->get_sessions().get_session_count() < size.player_count ||
           state_->get_entities().get_entity_count() < load.entity_count + size.player_count) {
      apply_entry(seal_entry(generate_commands(true)));
    }
    start_tick_ = state_->get_tick();
    while (state_->get_tick() < start_tick_ + warmup_tick_count) {
      apply_entry(seal_entry(generate_commands(false)));
    }
  }

  Bytes generate_commands(bool are_joins) {
    Bytes records;
    for (std::uint64_t edge_index = 0; edge_index < city_.get_edge_count(); ++edge_index) {
      if (are_joins) {
        city_.append_joins(edge_index, state_->get_tick(), records);
      } else {
        city_.append_commands(edge_index, state_->get_tick() - start_tick_, records);
      }
    }
    return records;
  }

  Bytes seal_entry(ByteView commands) {
    sequencer_->retire_entry(state_->get_tick());
    std::ignore = visit_commands(
        commands, [&](std::span<const SessionId> session_ids) { sequencer_->prefetch_sessions(session_ids); },
        [&](const Command& command, ByteView encoding) { sequencer_->add_command(command, encoding); });
    return sequencer_->seal_entry({}, {.tick = state_->get_tick() + 1});
  }

  void apply_entry(ByteView entry) { state_->apply_entry(decode_message<TickEntry>(entry).value()); }
  [[nodiscard]] const LogicState& get_state() const { return *state_; }

 private:
  std::unique_ptr<Game> game_ = create_creatures_game();
  SyntheticCity city_;
  std::optional<BenchmarkGame> loaded_game_;
  std::optional<LogicState> state_;
  std::optional<Sequencer> sequencer_;
  Tick start_tick_ = 0;
};

double get_median_ms(std::vector<Duration> times) {
  std::ranges::sort(times);
  return std::chrono::duration<double, std::milli>(times[times.size() / 2]).count();
}

void run_leader_tick(benchmark::State& state) {
  const auto player_count = static_cast<std::size_t>(state.range(0));
  const std::unique_ptr<TaskPool> pool = state.range(5) > 1 ? std::make_unique<TaskPool>(state.range(5)) : nullptr;
  CityLeader leader({player_count, player_count * 3 / 400, static_cast<std::size_t>(state.range(1))},
                    {.cost_us = static_cast<double>(state.range(3)),
                     .query_kind = static_cast<NearestQueryKind>(state.range(4)),
                     .entity_count = static_cast<std::uint64_t>(state.range(2))},
                    {.pool = pool.get(), .read_clock = [] { return Clock::now(); }});
  const ApplyStatistics& statistics = leader.get_state().get_input_applier().get_statistics();
  const ApplyStatistics first_statistics = statistics;
  const std::uint64_t first_input_count = leader.get_state().get_applied_input_count();
  std::map<std::string, std::vector<Duration>> times;
  for ([[maybe_unused]] auto iteration : state) {
    const Bytes commands = leader.generate_commands(false);
    const Duration previous_speculation_time = statistics.speculation_time;
    const TimePoint start_time = Clock::now();
    const Bytes entry = leader.seal_entry(commands);
    const TimePoint seal_time = Clock::now();
    leader.apply_entry(entry);
    const Duration apply_time = Clock::now() - seal_time;
    times["sequence_ms"].push_back(seal_time - start_time);
    times["apply_ms"].push_back(apply_time);
    times["serial_apply_ms"].push_back(apply_time - (statistics.speculation_time - previous_speculation_time));
  }
  for (const auto& [name, samples] : times) {
    state.counters[name] = get_median_ms(samples);
  }
  const auto input_count = static_cast<double>(leader.get_state().get_applied_input_count() - first_input_count);
  state.counters["inputs"] = input_count / measured_tick_count;
  state.counters["repeated_percent"] =
      100 * static_cast<double>(statistics.repeated_input_count - first_statistics.repeated_input_count) / input_count;
  state.SetLabel(fmt::format("hash={:016x}", leader.get_state().get_hash()));
}

void add_cities(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"players", "crowd", "entities", "cost_us", "query", "threads"});
  for (const auto& [player_count, crowd_count] : {std::pair{40'000, 5000}, {100'000, 15'000}, {250'000, 25'000}}) {
    benchmark->ArgsProduct({{player_count}, {crowd_count}, {0, 10'000'000}, {0, 2, 10}, {0, 1, 2}, {1, 4, 8, 16, 31}});
  }
}

BENCHMARK(run_leader_tick)->Apply(add_cities)->Iterations(measured_tick_count)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinrender
