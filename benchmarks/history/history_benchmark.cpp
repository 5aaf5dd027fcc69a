// The cost of checking and recording a history, and the size of a summary.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <random>

#include "history/definitions.h"
#include "history/evaluation.h"
#include "history/history_checker.h"
#include "history/history_recorder.h"
#include "protocol/input_digest.h"

namespace twinrender {
namespace {

constexpr std::size_t site_count = 750;
constexpr std::size_t players_per_checker = 500;

Scenario create_city(std::size_t player_count, double duration_s) {
  Scenario scenario{.duration_s = duration_s};
  const Projection projection({0, 0});
  std::vector<PlanePosition> positions;
  for (std::size_t index = 0; index < site_count; ++index) {
    const auto [row, column] = std::div(static_cast<int>(index), 30);
    positions.push_back({300.0 * column, 300.0 * row});
    scenario.sites.push_back({fmt::format("site-{}", index), projection.unproject(positions.back()), 1000});
  }
  for (std::size_t index = 0; index < player_count; ++index) {
    scenario.players.push_back(
        {fmt::format("player-{}", index),
         {{0, positions[index % site_count]}, {duration_s, positions[(index + 1) % site_count]}}});
  }
  return scenario;
}

/// Plays players_per_checker players in lockstep, each with 4 inputs a second, one handover per 100 s, and the most
/// missed refreshes that the guard allows. Returns the number of frames.
std::int64_t play_players(const Scenario& scenario, std::size_t first_player_index, HistorySink& sink) {
  const std::array<std::uint8_t, 12> payload{};
  std::minstd_rand random(first_player_index + 1);
  std::vector<FrameRecord> frames(players_per_checker);
  std::int64_t frame_count = 0;
  for (TickCount tick = 1; tick < static_cast<TickCount>(scenario.duration_s) * ticks_per_second; ++tick) {
    for (std::size_t offset = 0; offset < players_per_checker; ++offset) {
      const std::size_t player_index = first_player_index + offset;
      FrameRecord& frame = frames[offset];
      const std::uint64_t draw = random() % 6000;
      frame.display_us = static_cast<std::int64_t>(tick * second_us / ticks_per_second + player_index * 7919 % 16'667);
      frame.received_us = frame.pose_us = frame.display_us - 30'000;
      frame.tick = frame.state_tick = tick;
      if ((tick + offset) % 15 == 0) {
        sink.record_input(player_index, ++frame.input_sequence, InputKind::tap, payload, frame.display_us - 80'000);
        sink.record_acknowledgement(player_index, frame.input_sequence, tick, frame.display_us);
        frame.input_digest = update_input_digest(frame.input_digest, frame.input_sequence, tick, payload);
      }
      if (tick == 1 || draw == 0) {
        const std::string& site_id = scenario.sites[(player_index + frame.stream_epoch++.get_value()) % site_count].id;
        if (tick > 1) {
          sink.record_handover(player_index, {AttemptKind::handover,
                                              std::string(frame.site_id),
                                              site_id,
                                              frame.display_us - static_cast<std::int64_t>(random() % 500'000),
                                              frame.display_us,
                                              frame.display_us,
                                              {},
                                              "closer_site",
                                              6,
                                              0.5,
                                              14});
        }
        frame.site_id = site_id;
      }
      if (draw == 0 || draw > 3) {
        sink.record_frame(player_index, frame);
        ++frame_count;
      }
    }
  }
  return frame_count;
}

void set_frame_counter(benchmark::State& state, std::int64_t frame_count) {
  state.counters["per_frame"] = {static_cast<double>(frame_count),
                                 benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

std::filesystem::path get_scratch_path() {
  return std::filesystem::temp_directory_path() / fmt::format("twinrender-history-benchmark-{}", getpid());
}

/// The time includes generating the frames.
void check_city(benchmark::State& state) {
  const Scenario scenario = create_city(state.range(0), 120);
  HistorySummary summary;
  for ([[maybe_unused]] auto iteration : state) {
    for (std::size_t first_index = 0; first_index < scenario.players.size(); first_index += players_per_checker) {
      HistoryChecker checker(scenario);
      play_players(scenario, first_index, checker);
      summary.merge(checker.finish());
    }
  }
  set_frame_counter(state, static_cast<std::int64_t>(summary.frame_count));
  write_summary(get_scratch_path(), summary);
  state.counters["summary_bytes"] = static_cast<double>(std::filesystem::file_size(get_scratch_path()));
  std::filesystem::remove(get_scratch_path());
  const auto start_time = std::chrono::steady_clock::now();
  benchmark::DoNotOptimize(evaluate_history(scenario, summary, {}, {}));
  state.counters["evaluation_s"] = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}
BENCHMARK(check_city)->Arg(2000)->Arg(100'000)->Iterations(1)->Unit(benchmark::kMillisecond);

/// The CPU time is the recording thread's, and the wall time the background thread's.
void record_frames(benchmark::State& state) {
  const Scenario scenario = create_city(players_per_checker, 30);
  std::int64_t frame_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    HistoryRecorder recorder(scenario, get_scratch_path(), "benchmark");
    frame_count += play_players(scenario, 0, recorder);
    recorder.finish();
  }
  set_frame_counter(state, frame_count);
  std::filesystem::remove_all(get_scratch_path());
}
BENCHMARK(record_frames)->Iterations(3)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinrender
