#include "history/evaluation.h"

#include <utility>

#include "history/capacity_check.h"
#include "history/definitions.h"
#include "history/player_evaluator.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr double freeze_limit_ms = 15;

/// Returns the nearest-rank percentile, rounded to three decimals.
std::optional<double> get_percentile(std::vector<double> values, double percent) {
  if (values.empty()) {
    return std::nullopt;
  }
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(static_cast<double>(values.size()) * percent / 100));
  std::ranges::nth_element(values, values.begin() + rank - 1);
  return round_decimal(values[rank - 1], 3);
}

std::optional<double> get_percent(std::uint64_t part, std::uint64_t total) {
  return total == 0 ? std::nullopt
                    : std::optional(round_decimal(static_cast<double>(100 * part) / static_cast<double>(total), 4));
}

Distribution create_distribution(const std::vector<double>& values) {
  Distribution distribution;
  for (const double value : values) {
    distribution.histogram.add(std::llround(value));
  }
  return distribution;
}

bool has_valid_indexes(const Scenario& scenario, const PlayerSummary& player) {
  const std::size_t site_count = scenario.sites.size();
  return player.player_index < scenario.players.size() &&
         std::ranges::all_of(
             player.runs,
             [&](const FrameRun& run) {
               return run.site_index < site_count &&
                      static_cast<std::size_t>(run.gap_cause) < freeze_cause_names.size();
             }) &&
         std::ranges::all_of(
             player.late_decode_gaps, [&](const LateDecodeGap& gap) { return gap.site_index < site_count; }) &&
         std::ranges::all_of(
             player.host_stall_gaps, [&](const LateDecodeGap& gap) { return gap.site_index < site_count; }) &&
         std::ranges::all_of(
             player.attempts,
             [&](const AttemptEntry& attempt) {
               return std::max(attempt.source_site_index, attempt.destination_site_index) < site_count;
             });
}

/// Evaluates every player of the scenario. One that is missing from summary displayed no frame.
PlayerTotals evaluate_players(const Scenario& scenario, const HistorySummary& summary,
                              std::span<const FaultRecord> faults, Violations& violations) {
  std::vector<const PlayerSummary*> players(scenario.players.size());
  for (const PlayerSummary& player : summary.players) {
    if (!has_valid_indexes(scenario, player)) {
      throw InputError(fmt::format("the summary of player_index={} belongs to another scenario", player.player_index));
    }
    if (std::exchange(players[player.player_index], &player) != nullptr) {
      violations.add(Promise::history, "{} was recorded twice", scenario.players[player.player_index].id);
    }
  }
  PlayerEvaluator evaluator(scenario, {scenario, faults, summary.players}, violations);
  for (std::uint32_t player_index = 0; player_index < players.size(); ++player_index) {
    const ScenarioPlayer& route = scenario.players[player_index];
    const PlayerSummary* player = players[player_index];
    if (player == nullptr && get_leave_us(scenario, route) - get_join_us(route) > in_flight_us) {
      violations.add(Promise::history, "{} is missing from the history", route.id);
    }
    const PlayerSummary missing_player{.player_index = player_index};
    evaluator.evaluate_player(player != nullptr ? *player : missing_player);
  }
  return std::move(evaluator.get_totals());
}

/// A history with too few taps or faults would pass the other checks without exercising them.
void check_workload(const Scenario& scenario, const HistorySummary& summary, std::size_t fault_count,
                    Violations& violations) {
  check_fault_count(scenario, fault_count, violations);
  double expected_count = 0;
  for (const ScenarioPlayer& player : scenario.players) {
    for (const TapInterval& taps : player.taps) {
      const double duration_s = std::min(taps.end_s, get_leave_us(scenario, player) / second_us) -
                                std::max(taps.start_s, get_join_us(player) / second_us);
      expected_count += std::max(duration_s, 0.0) * taps.taps_per_s;
    }
  }
  // 2% for taps before a first frame, and six standard deviations of the Poisson count.
  if (static_cast<double>(summary.tap_count) < 0.98 * expected_count - 6 * std::sqrt(expected_count)) {
    violations.add(Promise::history, "tap_count={}, expected about {:.0f}", summary.tap_count, expected_count);
  }
}

std::uint64_t count_resumptions(const HistorySummary& summary, AttemptOutcome outcome) {
  const auto entry = std::ranges::find_if(summary.reason_counts, [&](const ReasonCount& candidate) {
    return candidate.outcome == outcome && candidate.reason == resumption_reason;
  });
  return entry == summary.reason_counts.end() ? 0 : entry->count;
}

std::uint64_t count_rollbacks(const HistorySummary& summary) {
  return count_resumptions(summary, AttemptOutcome::completed) + count_resumptions(summary, AttemptOutcome::abandoned);
}

void check_rollbacks(const HistorySummary& summary, std::span<const FaultRecord> faults, Violations& violations) {
  if (count_rollbacks(summary) == 0) {
    return;
  }
  const bool are_all_disks_old = std::ranges::any_of(faults, [](const FaultRecord& fault) {
    return fault.action == "restart_old_disk" && fault.target == "logic:all";
  });
  violations.add(
      Promise::inputs, "acknowledged inputs were rolled back{}: {} sessions ended, and {} of them resumed",
      are_all_disks_old ? " by a fault beyond the stated limits (every logic node restarted on an old disk)" : "",
      count_rollbacks(summary), count_resumptions(summary, AttemptOutcome::completed));
}

void evaluate_site_loads(const Scenario& scenario, std::span<const SiteLoadRecord> site_loads, Evaluation& evaluation) {
  std::vector<double> utilizations;
  std::vector<double>& timeline = evaluation.timelines["site_utilization_max"];
  timeline.resize(count_seconds(scenario));
  for (const SiteLoadRecord& load : site_loads) {
    utilizations.push_back(load.utilization);
    double& utilization_max = get_timeline_entry(timeline, load.time_us);
    utilization_max = std::max(utilization_max, load.utilization);
  }
  evaluation.figures.push_back({"site_utilization_max", get_percentile(utilizations, 100)});
}

/// Returns the p99 freeze of completed and cancelled handovers and of recoveries that no fault explains.
std::optional<double> get_pooled_freeze_p99_ms(const PlayerTotals& totals) {
  std::vector<double> freezes_ms = totals.completed_freezes_ms;
  std::ranges::copy(totals.cancelled_freezes_ms, std::back_inserter(freezes_ms));
  std::ranges::copy(totals.unexplained_recovery_freezes_ms, std::back_inserter(freezes_ms));
  return get_percentile(freezes_ms, 99);
}

std::optional<double> get_scaled_percentile(const Histogram& histogram, double percent, double divisor) {
  const std::optional<double> value = histogram.get_percentile(percent);
  return value ? std::optional(*value / divisor) : std::nullopt;
}

/// Returns nothing if a player displayed frames and has no byte count.
std::optional<double> get_bytes_per_frame(const HistorySummary& summary) {
  std::uint64_t byte_count = 0;
  for (const PlayerSummary& player : summary.players) {
    if (!player.runs.empty() && !player.received_byte_count) {
      return std::nullopt;
    }
    byte_count += player.received_byte_count.value_or(0);
  }
  return summary.frame_count == 0 ? std::nullopt
                                  : std::optional(round_decimal(
                                        static_cast<double>(byte_count) / static_cast<double>(summary.frame_count), 1));
}

std::vector<Figure> compute_figures(const Scenario& scenario, const HistorySummary& summary,
                                    const PlayerTotals& totals) {
  const std::uint64_t measured_count = summary.pose_age_ms.get_total_count();
  const std::uint64_t completed_count = totals.completed_freezes_ms.size();
  const std::uint64_t cancelled_count = totals.cancelled_freezes_ms.size();
  const std::uint64_t frozen_count = sum_counts(totals.freezes.total.frozen_handovers);
  const double measured_us = scenario.duration_s * second_us - scenario.warmup_s * second_us;
  const bool has_decode_times = summary.measured_decode_count == measured_count;
  return {
      {"freeze_p99_ms", get_percentile(totals.completed_freezes_ms, 99)},
      {"freeze_p999_ms", get_percentile(totals.completed_freezes_ms, 99.9)},
      {"freeze_max_ms", get_percentile(totals.completed_freezes_ms, 100)},
      {"frozen_handover_count", frozen_count},
      {"frozen_handovers_percent", get_percent(frozen_count, totals.freezes.total.handover_count)},
      {"cancelled_freeze_p99_ms", get_percentile(totals.cancelled_freezes_ms, 99)},
      {"pooled_freeze_p99_ms", get_pooled_freeze_p99_ms(totals)},
      {"freeze_with_faults_and_outages_p99_ms", get_percentile(totals.unfiltered_completed_freezes_ms, 99)},
      {"freeze_nothing_excluded_p99_ms", get_percentile(totals.unfiltered_attempt_freezes_ms, 99)},
      {"freeze_with_late_decodes_p99_ms",
       has_decode_times ? get_percentile(totals.completed_freezes_with_late_decodes_ms, 99) : std::nullopt},
      {"late_decodes_percent", get_percent(summary.measured_late_decode_count, summary.measured_decode_count)},
      {"freeze_with_host_stalls_p99_ms", get_percentile(totals.completed_freezes_with_host_stalls_ms, 99)},
      {"frozen_handovers_with_host_stalls_percent",
       get_percent(std::ranges::count_if(totals.completed_freezes_with_host_stalls_ms,
                                         [](double freeze_ms) { return freeze_ms > 0; }),
                   completed_count)},
      {"missed_refreshes_with_host_stalls_percent",
       get_percent(totals.missed_refresh_count + summary.measured_host_stall_frame_count,
                   totals.missed_refresh_count + measured_count)},
      {"handover_count", completed_count},
      {"handovers_per_s",
       round_decimal(static_cast<double>((completed_count - totals.sibling_handover_count) * second_us) / measured_us,
                     2)},
      {"sibling_handover_count", totals.sibling_handover_count},
      {"nearest_site_change_count", totals.nearest_site_change_count},
      {"handovers_per_site_change",
       totals.nearest_site_change_count == 0
           ? std::nullopt
           : std::optional(round_decimal(
                 static_cast<double>(completed_count) / static_cast<double>(totals.nearest_site_change_count), 3))},
      {"handover_completed_percent", get_percent(completed_count, completed_count + cancelled_count)},
      {"handover_cancelled_count", cancelled_count},
      {"handover_refused_count", totals.refused_count},
      {"ungated_switch_count", totals.ungated_switch_count},
      {"ungated_switch_percent",
       totals.ungated_switch_count == 0 ? 0 : get_percent(totals.ungated_switch_count, completed_count)},
      {"overlap_p50_ms", get_percentile(totals.overlaps_ms, 50)},
      {"overlap_p99_ms", get_percentile(totals.overlaps_ms, 99)},
      {"extra_frames_p50", summary.extra_frames.get_percentile(50)},
      {"extra_frames_p99", summary.extra_frames.get_percentile(99)},
      {"flicker_p99", get_scaled_percentile(summary.flicker_thousandths, 99, 1000)},
      {"frame_flicker_p99", get_scaled_percentile(summary.frame_flicker_thousandths, 99, 1000)},
      {"return_percent", get_percent(totals.return_count, completed_count)},
      {"overdue_percent", get_percent(totals.overdue_count, totals.overdue_count + completed_count)},
      {"player_handovers_in_30_s_max", totals.handover_burst_max},
      {"player_attempts_in_30_s_max", totals.attempt_burst_max},
      {"frames_displayed", summary.frame_count},
      {"frames_verified", summary.verified_frame_count},
      {"frames_measured", measured_count},
      {"skipped_tick_count", totals.skipped_tick_count},
      {"predicted_frames_percent", get_percent(summary.measured_predicted_frame_count, measured_count)},
      {"missed_refreshes_percent",
       get_percent(totals.missed_refresh_count, totals.missed_refresh_count + measured_count)},
      {"missed_refresh_count", totals.missed_refresh_count},
      {"blackout_count", totals.blackout_count},
      {"blackouts_bridged_percent", get_percent(totals.bridged_blackout_count, totals.blackout_count)},
      {"bytes_per_frame", get_bytes_per_frame(summary)},
      {"view_error_p50_deg", get_scaled_percentile(summary.view_error_hundredths, 50, 100)},
      {"view_error_p99_deg", get_scaled_percentile(summary.view_error_hundredths, 99, 100)},
      {"displayed_view_error_p99_deg", get_scaled_percentile(summary.displayed_view_error_hundredths, 99, 100)},
      {"uncovered_frames_percent",
       get_percent(summary.uncovered_frame_count, summary.displayed_view_error_hundredths.get_total_count())},
      {"pose_age_p50_ms", summary.pose_age_ms.get_percentile(50)},
      {"pose_age_p99_ms", summary.pose_age_ms.get_percentile(99)},
      {"handover_pose_age_p99_ms", summary.handover_pose_age_ms.get_percentile(99)},
      {"tap_count", summary.tap_count},
      {"tap_latency_p50_ms", summary.tap_latency_ms.get_percentile(50)},
      {"tap_latency_p99_ms", summary.tap_latency_ms.get_percentile(99)},
      {"ack_latency_p99_ms", summary.ack_latency_ms.get_percentile(99)},
      {"input_contradiction_count", summary.violations.get_entry(Promise::inputs).count},
      {"late_input_player_count", totals.late_input_player_count},
      {"join_time_p99_ms", get_percentile(totals.join_times_ms, 99)},
      {"join_refusal_count", summary.join_refusal_count},
      {"recovery_count", totals.recovery_times_ms.size()},
      {"recovery_p99_ms", get_percentile(totals.recovery_times_ms, 99)},
      {"recovery_max_ms", get_percentile(totals.recovery_times_ms, 100)},
      {"rolled_back_session_count", count_rollbacks(summary)},
      {"resumed_session_count", count_resumptions(summary, AttemptOutcome::completed)},
      {"outage_gap_count", totals.outage_gaps_ms.size()},
      {"outage_gap_max_ms", get_percentile(totals.outage_gaps_ms, 100)},
  };
}

std::vector<GateFailureCount> count_failures_by_limit(const HistorySummary& summary) {
  std::vector<GateFailureCount> entries = summary.gate_failure_counts;
  std::ranges::stable_sort(entries, std::greater{}, &GateFailureCount::count);
  std::vector<GateFailureCount> totals;
  for (const GateFailureCount& entry : entries) {
    if (const auto total = std::ranges::find(totals, entry.limit, &GateFailureCount::limit); total != totals.end()) {
      total->count += entry.count;
    } else {
      totals.push_back(entry);
    }
  }
  return totals;
}

void add_frame_timelines(const HistorySummary& summary, std::map<std::string, std::vector<double>>& timelines) {
  const auto get_mean_ms = [](std::int64_t sum_us, std::uint64_t count) {
    return count == 0 ? 0 : round_decimal(static_cast<double>(sum_us) / static_cast<double>(count) / 1000, 1);
  };
  for (const SecondTotals& totals : summary.seconds) {
    timelines["frames"].push_back(static_cast<double>(totals.frame_count));
    timelines["predicted_frames"].push_back(static_cast<double>(totals.predicted_frame_count));
    timelines["pose_age_mean_ms"].push_back(get_mean_ms(totals.pose_age_sum_us, totals.frame_count));
    timelines["tap_latency_mean_ms"].push_back(get_mean_ms(totals.tap_latency_sum_us, totals.displayed_tap_count));
  }
}

}  // namespace

std::optional<double> Evaluation::get_figure(std::string_view name) const {
  const auto figure = std::ranges::find(figures, name, &Figure::name);
  check_invariant(figure != figures.end(), "no figure has name={}", name);
  return figure->value;
}

Evaluation evaluate_history(const Scenario& scenario, const HistorySummary& summary,
                            std::span<const FaultRecord> faults, std::span<const SiteLoadRecord> site_loads) {
  Evaluation evaluation{.reason_counts = summary.reason_counts,
                        .gate_failure_counts = count_failures_by_limit(summary)};
  // A rollback comes first, since it explains the other violations.
  check_rollbacks(summary, faults, evaluation.violations);
  evaluation.violations.merge(summary.violations);
  check_workload(scenario, summary, faults.size(), evaluation.violations);
  check_node_returns(scenario, faults, evaluation.violations);
  PlayerTotals totals = evaluate_players(scenario, summary, faults, evaluation.violations);
  check_capacity(scenario, summary, site_loads, evaluation.violations);
  evaluation.figures = compute_figures(scenario, summary, totals);
  evaluation.freezes = std::move(totals.freezes);
  evaluation.longest_gap = std::move(totals.longest_gap);
  evaluation.timelines = std::move(totals.timelines);
  add_frame_timelines(summary, evaluation.timelines);
  evaluate_site_loads(scenario, site_loads, evaluation);
  evaluation.distributions = {{"freeze_ms", create_distribution(totals.completed_freezes_ms)},
                              {"overlap_ms", create_distribution(totals.overlaps_ms)},
                              {"recovery_ms", create_distribution(totals.recovery_times_ms)},
                              {"join_time_ms", create_distribution(totals.join_times_ms)},
                              {"pose_age_ms", {summary.pose_age_ms}},
                              {"tap_latency_ms", {summary.tap_latency_ms}},
                              {"ack_latency_ms", {summary.ack_latency_ms}},
                              {"view_error_deg", {summary.view_error_hundredths, 0.01}},
                              {"extra_frames", {summary.extra_frames}},
                              {"flicker", {summary.flicker_thousandths, 0.001}}};

  for (const std::string_view name : {"freeze_p99_ms", "pooled_freeze_p99_ms"}) {
    if (const double freeze_ms = evaluation.get_figure(name).value_or(0); freeze_ms > freeze_limit_ms) {
      evaluation.violations.add(Promise::freeze, "{}={}, expected at most {}", name, freeze_ms, freeze_limit_ms);
    }
  }
  const auto get_figure = [&](std::string_view name) { return evaluation.get_figure(name); };
  evaluation.guards = evaluate_reference_guards(get_figure);
  evaluation.real_conditions_guards = evaluate_real_conditions_guards(scenario, get_figure);
  return evaluation;
}

}  // namespace twinrender
