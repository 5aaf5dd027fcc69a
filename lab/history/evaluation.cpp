#include "history/evaluation.h"

#include <utility>

#include "history/definitions.h"
#include "history/player_evaluator.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr double freeze_limit_ms = 15;

constexpr std::array<GuardResult, 9> guard_limits{{{"tap_latency_p99_ms", true, 120},
                                                   {"pose_age_p99_ms", true, 50},
                                                   {"predicted_frames_percent", true, 0.5},
                                                   {"missed_refreshes_percent", true, 0.05},
                                                   {"handover_completed_percent", false, 99},
                                                   {"overdue_percent", true, 5},
                                                   {"return_percent", true, 5},
                                                   {"flicker_p99", true, 1},
                                                   {"ungated_switch_count", true, 0}}};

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
             player.runs, [&](const FrameRun& run) { return run.site_index < site_count; }) &&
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
  PlayerEvaluator evaluator(scenario, faults, violations);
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
  if (fault_count < scenario.faults.size()) {
    violations.add(Promise::history, "{} of the scenario's {} faults were injected", fault_count,
                   scenario.faults.size());
  }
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

/// Counts the players that displayed each tick from each site, which does not rely on what the edges report.
void check_served_counts(const Scenario& scenario, const HistorySummary& summary, Violations& violations) {
  std::vector<std::map<Tick, std::int64_t>> count_changes(scenario.sites.size());
  for (const PlayerSummary& player : summary.players) {
    for (const FrameRun& run : player.runs) {
      ++count_changes[run.site_index][run.first_tick];
      --count_changes[run.site_index][run.first_tick + run.frame_count];
    }
  }
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    const ScenarioSite& site = scenario.sites[site_index];
    std::int64_t served_count = 0;
    for (const auto& [tick, change] : count_changes[site_index]) {
      served_count += change;
      if (served_count > site.max_sessions) {
        violations.add(Promise::capacity, "{} served {} sessions at tick={}, above max_sessions={}", site.id,
                       served_count, tick, site.max_sessions);
      }
    }
  }
}

void evaluate_site_loads(const Scenario& scenario, std::span<const SiteLoadRecord> site_loads, Evaluation& evaluation) {
  std::map<std::string_view, std::uint32_t> capacities;
  for (const ScenarioSite& site : scenario.sites) {
    capacities[site.id] = site.max_sessions;
  }
  std::vector<double> utilizations;
  std::vector<double>& timeline = evaluation.timelines["site_utilization_max"];
  timeline.resize(count_seconds(scenario));
  for (const SiteLoadRecord& load : site_loads) {
    const std::uint32_t max_sessions = capacities[load.site_id];
    if (load.peak_instance_count > max_sessions || load.utilization > 1) {
      evaluation.violations.add(Promise::capacity,
                                "{} has peak_instance_count={} max_sessions={} utilization={} at time_us={}",
                                load.site_id, load.peak_instance_count, max_sessions, load.utilization, load.time_us);
    }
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

std::vector<Figure> compute_figures(const Scenario& scenario, const HistorySummary& summary,
                                    const PlayerTotals& totals) {
  const std::uint64_t measured_count = summary.pose_age_ms.get_total_count();
  const std::uint64_t completed_count = totals.completed_freezes_ms.size();
  const std::uint64_t cancelled_count = totals.cancelled_freezes_ms.size();
  const double measured_us = scenario.duration_s * second_us - scenario.warmup_s * second_us;
  const std::optional<double> flicker_thousandths = summary.flicker_thousandths.get_percentile(99);
  return {
      {"freeze_p99_ms", get_percentile(totals.completed_freezes_ms, 99)},
      {"freeze_p999_ms", get_percentile(totals.completed_freezes_ms, 99.9)},
      {"freeze_max_ms", get_percentile(totals.completed_freezes_ms, 100)},
      {"cancelled_freeze_p99_ms", get_percentile(totals.cancelled_freezes_ms, 99)},
      {"pooled_freeze_p99_ms", get_pooled_freeze_p99_ms(totals)},
      {"freeze_with_faults_and_outages_p99_ms", get_percentile(totals.unfiltered_completed_freezes_ms, 99)},
      {"freeze_nothing_excluded_p99_ms", get_percentile(totals.unfiltered_attempt_freezes_ms, 99)},
      {"handover_count", completed_count},
      {"handovers_per_s", round_decimal(static_cast<double>(completed_count * second_us) / measured_us, 2)},
      {"handover_completed_percent", get_percent(completed_count, completed_count + cancelled_count)},
      {"handover_cancelled_count", cancelled_count},
      {"handover_refused_count", totals.refused_count},
      {"ungated_switch_count", totals.ungated_switch_count},
      {"overlap_p50_ms", get_percentile(totals.overlaps_ms, 50)},
      {"overlap_p99_ms", get_percentile(totals.overlaps_ms, 99)},
      {"extra_frames_p50", summary.extra_frames.get_percentile(50)},
      {"extra_frames_p99", summary.extra_frames.get_percentile(99)},
      {"flicker_p99", flicker_thousandths ? std::optional(*flicker_thousandths / 1000) : std::nullopt},
      {"return_percent", get_percent(totals.return_count, completed_count)},
      {"overdue_percent", get_percent(totals.overdue_count, totals.overdue_count + completed_count)},
      {"player_handovers_in_30_s_max", totals.handover_burst_max},
      {"player_attempts_in_30_s_max", totals.attempt_burst_max},
      {"frames_displayed", summary.frame_count},
      {"frames_measured", measured_count},
      {"skipped_tick_count", totals.skipped_tick_count},
      {"predicted_frames_percent", get_percent(summary.measured_predicted_frame_count, measured_count)},
      {"missed_refreshes_percent",
       get_percent(totals.missed_refresh_count, totals.missed_refresh_count + measured_count)},
      {"pose_age_p50_ms", summary.pose_age_ms.get_percentile(50)},
      {"pose_age_p99_ms", summary.pose_age_ms.get_percentile(99)},
      {"tap_count", summary.tap_count},
      {"tap_latency_p50_ms", summary.tap_latency_ms.get_percentile(50)},
      {"tap_latency_p99_ms", summary.tap_latency_ms.get_percentile(99)},
      {"ack_latency_p99_ms", summary.ack_latency_ms.get_percentile(99)},
      {"join_time_p99_ms", get_percentile(totals.join_times_ms, 99)},
      {"join_refusal_count", summary.join_refusal_count},
      {"recovery_count", totals.recovery_times_ms.size()},
      {"recovery_p99_ms", get_percentile(totals.recovery_times_ms, 99)},
      {"recovery_max_ms", get_percentile(totals.recovery_times_ms, 100)},
      {"outage_gap_count", totals.outage_gaps_ms.size()},
      {"outage_gap_max_ms", get_percentile(totals.outage_gaps_ms, 100)},
  };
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

bool Evaluation::have_guards_passed() const {
  return std::ranges::all_of(guards, &GuardResult::has_passed);
}

Evaluation evaluate_history(const Scenario& scenario, const HistorySummary& summary,
                            std::span<const FaultRecord> faults, std::span<const SiteLoadRecord> site_loads) {
  Evaluation evaluation{.violations = summary.violations, .reason_counts = summary.reason_counts};
  check_workload(scenario, summary, faults.size(), evaluation.violations);
  PlayerTotals totals = evaluate_players(scenario, summary, faults, evaluation.violations);
  check_served_counts(scenario, summary, evaluation.violations);
  evaluation.figures = compute_figures(scenario, summary, totals);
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
                              {"extra_frames", {summary.extra_frames}},
                              {"flicker", {summary.flicker_thousandths, 0.001}}};

  for (const std::string_view name : {"freeze_p99_ms", "pooled_freeze_p99_ms"}) {
    if (const double freeze_ms = evaluation.get_figure(name).value_or(0); freeze_ms > freeze_limit_ms) {
      evaluation.violations.add(Promise::freeze, "{}={}, expected at most {}", name, freeze_ms, freeze_limit_ms);
    }
  }
  for (GuardResult guard : guard_limits) {
    guard.value = evaluation.get_figure(guard.figure_name);
    guard.has_passed =
        guard.value && (guard.is_upper_limit ? *guard.value <= guard.limit : *guard.value >= guard.limit);
    evaluation.guards.push_back(guard);
  }
  return evaluation;
}

}  // namespace twinrender
