#include "history/summary_file/refresh_row.h"

#include "history/definitions.h"
#include "scenario/scenario_limits.h"

namespace twinrender {
namespace {

/// A lower symbol is a missed refresh, and holds its FreezeCause. This one starts a run at the lateness of the last.
constexpr std::uint8_t restart_symbol = 15;
/// A higher symbol is a frame. It exceeds this one by the frame's lateness in ticks against RefreshRow::tick_offset.
constexpr std::uint8_t on_time_symbol = 128;

std::int64_t get_refresh_index(std::int64_t phase_ns, std::int64_t display_us) {
  return std::llrint(static_cast<double>(display_us * 1000 - phase_ns) / tick_period.count());
}

std::int64_t get_display_us(std::int64_t phase_ns, std::int64_t refresh_index) {
  return std::chrono::floor<std::chrono::microseconds>(Duration(phase_ns) + refresh_index * tick_period).count();
}

}  // namespace

std::int64_t get_refresh_count_max() {
  return count_refreshes(scenario_limits::time_max_s * second_us);
}

std::int64_t estimate_phase_ns(std::span<const FrameRun> runs) {
  // Display times are rounded down, so the latest phase that any of them implies is the closest.
  std::int64_t phase_ns = runs.empty() ? 0 : runs.front().first_display_us * 1000 % tick_period.count();
  for (const FrameRun& run : runs) {
    const std::int64_t refresh_index = get_refresh_index(phase_ns, run.first_display_us);
    phase_ns = std::max(phase_ns, run.first_display_us * 1000 - refresh_index * tick_period.count());
  }
  return phase_ns % tick_period.count();
}

RefreshRow convert_to_row(std::span<const FrameRun> runs) {
  RefreshRow row{estimate_phase_ns(runs)};
  const auto get_tick_offset = [&](const FrameRun& run) {
    return static_cast<std::int64_t>(run.first_tick - get_refresh_index(row.phase_ns, run.first_display_us));
  };
  const auto extend_row = [&](std::int64_t count, std::uint8_t symbol) {
    count = std::clamp<std::int64_t>(count, 0, get_refresh_count_max() - std::ssize(row.symbols));
    row.symbols.insert(row.symbols.end(), count, symbol);
  };
  row.tick_offset = runs.empty() ? 0 : get_tick_offset(*std::ranges::max_element(runs, {}, &FrameRun::frame_count));
  FreezeCause gap_cause{};
  std::uint8_t previous_symbol = 0;
  for (const FrameRun& run : runs) {
    const std::int64_t missed_count = get_refresh_index(row.phase_ns, run.first_display_us) - std::ssize(row.symbols);
    extend_row(missed_count, static_cast<std::uint8_t>(std::exchange(gap_cause, run.gap_cause)));
    const std::uint8_t symbol =
        std::clamp<std::int64_t>(on_time_symbol + row.tick_offset - get_tick_offset(run), restart_symbol + 1, 255);
    extend_row(1, std::exchange(previous_symbol, symbol) == symbol && missed_count <= 0 ? restart_symbol : symbol);
    extend_row(std::int64_t{run.frame_count} - 1, symbol);
  }
  return row;
}

std::vector<FrameRun> convert_to_runs(const RefreshRow& row, int end_offset) {
  const std::int64_t phase_ns = row.phase_ns % tick_period.count();
  std::vector<FrameRun> runs;
  bool is_in_run = false;
  std::uint8_t run_symbol = on_time_symbol;
  for (std::int64_t refresh_index = 0; refresh_index < std::ssize(row.symbols); ++refresh_index) {
    const std::uint8_t symbol = row.symbols[refresh_index];
    if (symbol < restart_symbol) {
      if (std::exchange(is_in_run, false)) {
        runs.back().gap_cause = static_cast<FreezeCause>(symbol);
      }
      continue;
    }
    if (!std::exchange(is_in_run, true) || symbol != run_symbol) {
      run_symbol = symbol == restart_symbol ? run_symbol : symbol;
      runs.push_back({.first_display_us = get_display_us(phase_ns, refresh_index),
                      .first_tick = Tick(row.tick_offset) + (refresh_index + on_time_symbol - run_symbol)});
    }
    runs.back().last_display_us = get_display_us(phase_ns, refresh_index + end_offset);
    ++runs.back().frame_count;
  }
  return runs;
}

}  // namespace twinrender
