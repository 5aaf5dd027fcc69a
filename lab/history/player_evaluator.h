#pragma once

#include <map>

#include "history/fault_schedule.h"
#include "history/freeze_breakdown.h"
#include "history/overdue_counter.h"
#include "history/summary.h"

namespace twinrender {

/// What all players' gaps and attempts add up to. Attempts count from the scenario's warmup_s.
struct PlayerTotals {
  std::vector<double> join_times_ms;
  std::vector<double> recovery_times_ms;
  std::vector<double> outage_gaps_ms;
  std::vector<double> overlaps_ms;
  /// Without the gaps that a fault or an outage explains.
  std::vector<double> completed_freezes_ms;
  std::vector<double> cancelled_freezes_ms;
  std::vector<double> unexplained_recovery_freezes_ms;
  std::vector<double> completed_freezes_with_late_decodes_ms;
  std::vector<double> completed_freezes_with_host_stalls_ms;
  /// With every gap.
  std::vector<double> unfiltered_completed_freezes_ms;
  std::vector<double> unfiltered_attempt_freezes_ms;  ///< Completed and cancelled handovers, and recoveries.

  std::uint64_t missed_refresh_count = 0;
  std::uint64_t skipped_tick_count = 0;
  std::uint64_t late_input_player_count = 0;  ///< Those that left with an overdue acknowledgement.
  std::uint64_t refused_count = 0;
  std::uint64_t ungated_switch_count = 0;
  std::uint64_t sibling_handover_count = 0;
  std::uint64_t nearest_site_change_count = 0;
  std::uint64_t return_count = 0;
  std::uint64_t overdue_count = 0;
  std::uint64_t blackout_count = 0;
  std::uint64_t bridged_blackout_count = 0;  ///< Those that cost no refresh.
  /// The most of one player within 30 s.
  std::size_t handover_burst_max = 0;
  std::size_t attempt_burst_max = 0;
  std::map<std::string, std::vector<double>> timelines;
  FreezeBreakdown freezes;
  LongestGap longest_gap;
};

/// Checks one player after another against the promises that depend on faults, and accumulates PlayerTotals.
class PlayerEvaluator {
 public:
  /// scenario and violations must outlive the evaluator.
  PlayerEvaluator(const Scenario& scenario, FaultSchedule schedule, Violations& violations);

  /// The indexes in player must be valid in the scenario.
  void evaluate_player(const PlayerSummary& player);
  [[nodiscard]] PlayerTotals& get_totals() { return totals_; }

 private:
  struct Gap {
    TimeInterval interval;
    GapCause cause{};
    const FrameRun* preceding_run = nullptr;  ///< Null for late decodes.
  };

  void evaluate_gaps(const PlayerSummary& player);
  GapExplanation check_gap(const PlayerSummary& player, std::optional<std::size_t> site_index, const TimeInterval& gap,
                           FreezeCause observed_cause);
  void add_gap(const PlayerSummary& player, const FrameRun& preceding_run, double end_us);
  [[nodiscard]] std::vector<Gap> explain_gaps(const PlayerSummary& player, std::span<const LateDecodeGap> gaps) const;
  void evaluate_blackouts(const PlayerSummary& player);
  void check_acknowledgements(const PlayerSummary& player);
  void check_attempt_records(const PlayerSummary& player);
  void evaluate_attempts(const PlayerSummary& player);
  void evaluate_handover(const AttemptEntry& attempt);
  void evaluate_recovery(const AttemptEntry& attempt);
  void attribute_freezes(const PlayerSummary& player);
  [[nodiscard]] static const Gap* find_longest_gap(std::span<const Gap> gaps, const TimeInterval& window,
                                                   bool includes_explained_gaps);
  [[nodiscard]] static double get_longest_freeze_ms(std::span<const Gap> gaps, const TimeInterval& window,
                                                    bool includes_explained_gaps);
  [[nodiscard]] const ScenarioPlayer& get_route(const PlayerSummary& player) const {
    return scenario_.players[player.player_index];
  }

  const Scenario& scenario_;
  double warmup_us_;
  FaultSchedule schedule_;
  OverdueCounter overdue_counter_;
  Violations& violations_;
  PlayerTotals totals_;
  // Of the current player.
  std::vector<Gap> gaps_;
  std::vector<Gap> late_decode_gaps_;
  std::vector<Gap> host_stall_gaps_;
};

}  // namespace twinrender
