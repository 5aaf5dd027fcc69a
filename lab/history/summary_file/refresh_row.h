// A player's runs as one symbol per refresh. Players who suffer from the same stall then have similar rows.
#pragma once

#include "history/summary.h"

namespace twinrender {

struct RefreshRow {
  std::int64_t phase_ns = 0;     ///< The time of refresh 0.
  std::int64_t tick_offset = 0;  ///< The longest run's ticks minus their refresh indexes.
  Bytes symbols;
};

/// A row ends after the refreshes of the longest scenario.
[[nodiscard]] std::int64_t get_refresh_count_max();

/// Returns the phase of the 60 Hz grid on which the runs start.
[[nodiscard]] std::int64_t estimate_phase_ns(std::span<const FrameRun> runs);
[[nodiscard]] RefreshRow convert_to_row(std::span<const FrameRun> runs);
/// Inverts convert_to_row() for runs on that grid, except for site_index, starts_epoch and large steps of the tick.
/// Each last_display_us lies end_offset refreshes after the run's last one.
[[nodiscard]] std::vector<FrameRun> convert_to_runs(const RefreshRow& row, int end_offset);

}  // namespace twinrender
