#include "history/summary_file/summary_coder.h"

#include "history/definitions.h"
#include "history/summary_file/refresh_row.h"

namespace twinrender {
namespace {

class PlayerCoder {
 public:
  PlayerCoder(NumberColumns& columns, BitCoder& bits) : columns_(columns), bits_(bits) {}

  void code_player(PlayerSummary& player) {
    columns_.code_number("player_index", player.player_index);
    // 0 stands for no count.
    std::uint64_t byte_count = player.received_byte_count ? *player.received_byte_count + 1 : 0;
    columns_.code_number("byte_count", byte_count);
    player.received_byte_count = byte_count > 0 ? std::optional(byte_count - 1) : std::nullopt;
    columns_.code_elements("input_count", player.unacknowledged_created_us,
                           [&](std::int64_t& created_us, std::int64_t previous_us) {
                             columns_.code_number("input_time", created_us, previous_us);
                           });
    code_runs(player.runs);
    code_attempts(player.attempts);
    code_late_decode_gaps(player.late_decode_gaps);
    columns_.code_elements("blackout_count", player.blackouts,
                           [&](SummaryInterval& blackout, const SummaryInterval& previous) {
                             columns_.code_number("blackout_start", blackout.start_us, previous.start_us);
                             columns_.code_number("blackout_end", blackout.end_us, blackout.start_us);
                           });
  }

 private:
  /// Codes runs as a row, and returns what that row implies. A reader passes no runs.
  std::vector<FrameRun> code_row(RowCoder& row_coder, std::span<const FrameRun> runs, int end_offset) {
    RefreshRow row = convert_to_row(runs);
    std::int64_t refresh_count = std::ssize(row.symbols);
    columns_.code_number("row_size", refresh_count);
    columns_.code_number("row_phase", row.phase_ns);
    columns_.code_number("row_tick_offset", row.tick_offset);
    row.symbols.resize(std::clamp<std::int64_t>(refresh_count, 0, get_refresh_count_max()));
    row.symbols = row_coder.code_row(std::move(row.symbols));
    if (!bits_.is_valid()) {
      columns_.set_invalid();
    }
    return convert_to_runs(row, end_offset);
  }

  /// Returns the first of runs and removes it, or returns an empty run.
  static FrameRun take_run(std::span<const FrameRun>& runs) {
    return runs.empty() ? FrameRun{} : std::exchange(runs, runs.subspan(1)).front();
  }

  void code_runs(std::vector<FrameRun>& runs) {
    const std::vector<FrameRun> implied_runs = code_row(run_rows_, runs, 0);
    std::span<const FrameRun> remaining_runs = implied_runs;
    columns_.code_elements("run_count", runs, [&](FrameRun& run, const FrameRun& previous) {
      FrameRun expected = take_run(remaining_runs);
      expected.site_index = previous.site_index;
      if (code_match("run_match", run, expected)) {
        return;
      }
      columns_.code_number("run_site", run.site_index);
      columns_.code_number("run_error", run.starts_epoch);
      columns_.code_number("run_error", run.first_display_us, expected.first_display_us);
      columns_.code_number("run_error", run.last_display_us, expected.last_display_us);
      columns_.code_number("run_error", run.first_tick, expected.first_tick);
      columns_.code_number("run_error", run.frame_count, expected.frame_count);
      columns_.code_number("run_error", run.gap_cause, expected.gap_cause);
    });
  }

  void code_late_decode_gaps(std::vector<LateDecodeGap>& gaps) {
    // A gap's run starts with the gap and ends one refresh before it, so that adjacent gaps share no refresh.
    std::vector<FrameRun> runs;
    for (const auto& [interval, site_index] : gaps) {
      const auto count_refreshes_since = [](std::int64_t start_us, std::int64_t end_us) {
        return static_cast<std::uint32_t>(count_refreshes(std::max(static_cast<double>(end_us - start_us), 0.0)));
      };
      runs.push_back({.first_display_us = interval.start_us,
                      .first_tick = count_refreshes_since(gaps.front().interval.start_us, interval.start_us),
                      .frame_count = count_refreshes_since(interval.start_us, interval.end_us)});
    }
    const std::vector<FrameRun> implied_runs = code_row(late_decode_rows_, runs, 1);
    std::span<const FrameRun> remaining_runs = implied_runs;
    columns_.code_elements("late_count", gaps, [&](LateDecodeGap& gap, const LateDecodeGap& previous) {
      const FrameRun run = take_run(remaining_runs);
      if (!code_match("late_match", gap, {{run.first_display_us, run.last_display_us}, previous.site_index})) {
        columns_.code_number("run_site", gap.site_index);
        columns_.code_number("late_error", gap.interval.start_us, run.first_display_us);
        columns_.code_number("late_error", gap.interval.end_us, run.last_display_us);
      }
    });
  }

  /// Codes whether value equals expected_value, and returns that.
  template <typename Value>
  bool code_match(std::string_view column_name, Value& value, const Value& expected_value) {
    bool is_equal = value == expected_value;
    columns_.code_number(column_name, is_equal);
    value = is_equal ? expected_value : value;
    return is_equal;
  }

  void code_attempts(std::vector<AttemptEntry>& attempts) {
    columns_.code_elements("attempt_count", attempts, [&](AttemptEntry& attempt, const AttemptEntry& previous) {
      columns_.code_number("attempt_type", attempt.kind);
      columns_.code_number("attempt_type", attempt.outcome);
      columns_.code_number(
          "attempt_type", attempt.source_site_index,
          previous.outcome == AttemptOutcome::completed ? previous.destination_site_index : previous.source_site_index);
      columns_.code_number("attempt_destination", attempt.destination_site_index);
      columns_.code_number("attempt_start", attempt.start_us, previous.end_us);
      columns_.code_number("attempt_end", attempt.end_us, attempt.start_us);
    });
  }

  NumberColumns& columns_;
  BitCoder& bits_;
  RowCoder run_rows_{bits_};
  RowCoder late_decode_rows_{bits_};
};

void code_histogram(Histogram& histogram, NumberColumns& columns) {
  std::vector<Histogram::Bin> bins = std::exchange(histogram, {}).get_bins();
  columns.code_elements("bin_count", bins, [&](Histogram::Bin& bin, const Histogram::Bin& previous) {
    columns.code_number("bin_value", bin.value, previous.value);
    columns.code_number("bin_size", bin.count);
    histogram.add(bin.value, bin.count);
  });
}

}  // namespace

void code_summary(HistorySummary& summary, NumberColumns& columns, BitCoder& bits) {
  // Players with similar phases miss the same refreshes in a stall.
  std::multimap<std::int64_t, PlayerSummary> players_by_phase;
  for (PlayerSummary& player : summary.players) {
    players_by_phase.emplace(estimate_phase_ns(player.runs), std::move(player));
  }
  std::ranges::move(std::views::values(players_by_phase), summary.players.begin());
  PlayerCoder coder(columns, bits);
  columns.code_elements("player_count", summary.players,
                        [&](PlayerSummary& player, const PlayerSummary&) { coder.code_player(player); });
  for (Histogram* histogram : summary.get_histograms()) {
    code_histogram(*histogram, columns);
  }
}

}  // namespace twinrender
