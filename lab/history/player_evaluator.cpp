#include "history/player_evaluator.h"

#include <set>

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr std::int64_t return_interval_us = 10 * second_us;
constexpr std::int64_t burst_window_us = 30 * second_us;
/// A player's last frame may precede its leave by this much.
constexpr double leave_tolerance_us = 3 * refresh_interval_us;

/// Covers the frames that were in flight at a blackout's end, or whose requests it dropped, at the longest lead.
constexpr double blackout_effect_us = 500'000;

double get_freeze_us(const TimeInterval& gap) {
  return gap.get_length_us() - refresh_interval_us;
}

/// Returns the most entries of times_us, which is sorted, in any burst_window_us.
std::size_t count_largest_burst(const std::vector<std::int64_t>& times_us) {
  std::ptrdiff_t largest_count = 0;
  for (auto first = times_us.begin(); first != times_us.end(); ++first) {
    largest_count = std::max(largest_count, std::lower_bound(first, times_us.end(), *first + burst_window_us) - first);
  }
  return largest_count;
}

}  // namespace

PlayerEvaluator::PlayerEvaluator(const Scenario& scenario, FaultSchedule schedule, Violations& violations)
    : scenario_(scenario),
      warmup_us_(scenario.warmup_s * second_us),
      schedule_(std::move(schedule)),
      overdue_counter_(scenario),
      violations_(violations) {
  for (const char* name : {"missed_refreshes", "gap_max_ms", "handover_completed", "handover_cancelled",
                           "handover_refused", "recovery_completed"}) {
    totals_.timelines[name].resize(count_seconds(scenario));
  }
  totals_.freezes.by_player.resize(scenario.players.size());
}

void PlayerEvaluator::evaluate_player(const PlayerSummary& player) {
  evaluate_gaps(player);
  late_decode_gaps_ = explain_gaps(player, player.late_decode_gaps);
  host_stall_gaps_ = explain_gaps(player, player.host_stall_gaps);
  evaluate_blackouts(player);
  check_acknowledgements(player);
  check_attempt_records(player);
  evaluate_attempts(player);
  attribute_freezes(player);
  totals_.overdue_count += overdue_counter_.count_overdue_handovers(player);
  totals_.nearest_site_change_count += overdue_counter_.count_nearest_site_changes(get_route(player));
}

void PlayerEvaluator::evaluate_gaps(const PlayerSummary& player) {
  const std::vector<FrameRun>& runs = player.runs;
  const double leave_us = get_leave_us(scenario_, get_route(player));
  const TimeInterval join{get_join_us(get_route(player)),
                          runs.empty() ? leave_us : static_cast<double>(runs.front().first_display_us)};
  if (join.start_us < leave_us) {
    totals_.join_times_ms.push_back(join.get_length_us() / 1000);
  }
  check_gap(player, std::nullopt, join, FreezeCause::unknown);

  gaps_.clear();
  for (std::size_t index = 1; index < runs.size(); ++index) {
    const FrameRun& previous = runs[index - 1];
    const FrameRun& run = runs[index];
    const Tick expected_tick = previous.first_tick + previous.frame_count;
    if (count_refreshes(static_cast<double>(run.first_display_us - previous.last_display_us)) > 1) {
      add_gap(player, previous, static_cast<double>(run.first_display_us));
    } else if (run.first_tick > expected_tick) {
      totals_.skipped_tick_count += run.first_tick - expected_tick;
    }
  }
  if (!runs.empty() && leave_us - static_cast<double>(runs.back().last_display_us) > leave_tolerance_us) {
    add_gap(player, runs.back(), leave_us);
  }
}

GapExplanation PlayerEvaluator::check_gap(const PlayerSummary& player, std::optional<std::size_t> site_index,
                                          const TimeInterval& gap, FreezeCause observed_cause) {
  const GapExplanation explanation = schedule_.explain_gap(player, site_index, gap, observed_cause);
  if (gap.end_us > explanation.resume_deadline_us) {
    violations_.add(Promise::recovery, "{}: no frame from {:.0f} us ({}) to {:.0f} us, expected one by {:.0f} us",
                    get_route(player).id, gap.start_us, site_index ? scenario_.sites[*site_index].id : "join",
                    gap.end_us, explanation.resume_deadline_us);
  }
  return explanation;
}

void PlayerEvaluator::add_gap(const PlayerSummary& player, const FrameRun& preceding_run, double end_us) {
  const std::int64_t start_us = preceding_run.last_display_us;
  const TimeInterval interval{static_cast<double>(start_us), end_us};
  const GapExplanation explanation = check_gap(player, preceding_run.site_index, interval, preceding_run.gap_cause);
  const GapCause cause = explanation.cause;
  const double length_ms = interval.get_length_us() / 1000;
  const std::int64_t missed_count = count_refreshes(get_freeze_us(interval));
  gaps_.push_back({interval, cause, &preceding_run});
  if (length_ms > totals_.longest_gap.length_ms) {
    totals_.longest_gap = {round_decimal(interval.start_us / second_us, 3), length_ms,
                           scenario_.sites[preceding_run.site_index].id,
                           std::string(cause == GapCause::none ? get_name(preceding_run.gap_cause) : explanation.name)};
  }
  if (cause == GapCause::outage) {
    totals_.outage_gaps_ms.push_back(length_ms);
  } else if (cause == GapCause::edge_fault) {
    totals_.recovery_times_ms.push_back(length_ms);
  } else if (interval.start_us >= warmup_us_) {
    totals_.missed_refresh_count += missed_count;
    FreezeTotals counts;
    counts.missed_refreshes[static_cast<std::size_t>(preceding_run.gap_cause)] = missed_count;
    totals_.freezes.add_counts(player, scenario_.sites[preceding_run.site_index], counts);
  }
  get_timeline_entry(totals_.timelines["missed_refreshes"], start_us) += static_cast<double>(missed_count);
  double& gap_max_ms = get_timeline_entry(totals_.timelines["gap_max_ms"], start_us);
  gap_max_ms = std::max(gap_max_ms, length_ms);
}

std::vector<PlayerEvaluator::Gap> PlayerEvaluator::explain_gaps(const PlayerSummary& player,
                                                                std::span<const LateDecodeGap> gaps) const {
  std::vector<Gap> explained_gaps;
  for (const LateDecodeGap& gap : gaps) {
    const TimeInterval interval = to_time_interval(gap.interval);
    explained_gaps.push_back(
        {interval, schedule_.explain_gap(player, gap.site_index, interval, FreezeCause::unknown).cause});
  }
  return explained_gaps;
}

void PlayerEvaluator::evaluate_blackouts(const PlayerSummary& player) {
  for (const SummaryInterval& blackout : player.blackouts) {
    TimeInterval window = to_time_interval(blackout);
    if (window.start_us >= warmup_us_ && !player.runs.empty() &&
        blackout.start_us >= player.runs.front().first_display_us) {
      window.end_us += blackout_effect_us;
      ++totals_.blackout_count;
      totals_.bridged_blackout_count += get_longest_freeze_ms(gaps_, window, true) == 0 ? 1 : 0;
    }
  }
}

void PlayerEvaluator::check_acknowledgements(const PlayerSummary& player) {
  const double cutoff_us = schedule_.get_acknowledgement_cutoff_us(player, get_leave_us(scenario_, get_route(player)));
  for (const std::int64_t created_us : player.unacknowledged_created_us) {
    if (static_cast<double>(created_us) < cutoff_us) {
      ++totals_.late_input_player_count;
      violations_.add(Promise::inputs, "late input of {}: the input with created_us={} was never acknowledged, and {}",
                      get_route(player).id, created_us,
                      player.runs.empty()
                          ? "the player never displayed a frame"
                          : fmt::format("the last frame has display_us={}", player.runs.back().last_display_us));
    }
  }
}

void PlayerEvaluator::check_attempt_records(const PlayerSummary& player) {
  const ScenarioPlayer& route = get_route(player);
  std::set<std::pair<std::int64_t, std::uint32_t>> recorded_switches;
  for (const AttemptEntry& attempt : player.attempts) {
    if (attempt.outcome == AttemptOutcome::completed) {
      recorded_switches.emplace(attempt.end_us, attempt.destination_site_index);
    } else if (attempt.outcome == AttemptOutcome::abandoned &&
               static_cast<double>(attempt.end_us) < get_leave_us(scenario_, route) - in_flight_us) {
      violations_.add(Promise::history, "{}: an attempt was abandoned at end_us={}, before the player left", route.id,
                      attempt.end_us);
    }
  }
  for (std::size_t index = 1; index < player.runs.size(); ++index) {
    const FrameRun& run = player.runs[index];
    if (run.starts_epoch && recorded_switches.erase({run.first_display_us, run.site_index}) == 0) {
      violations_.add(Promise::history, "{}: the switch to {} at display_us={} has no completed attempt", route.id,
                      scenario_.sites[run.site_index].id, run.first_display_us);
    }
  }
  for (const auto& [switch_us, site_index] : recorded_switches) {
    violations_.add(Promise::history, "{}: no frame starts an epoch from {} at switch_us={}", route.id,
                    scenario_.sites[site_index].id, switch_us);
  }
}

void PlayerEvaluator::evaluate_attempts(const PlayerSummary& player) {
  std::vector<std::int64_t> request_times_us;
  std::vector<std::int64_t> switch_times_us;
  std::map<std::pair<double, double>, std::int64_t> departures_us;
  const auto get_site_key = [&](std::uint32_t server_index) {
    const GeoPosition position = scenario_.sites[server_index].position;
    return std::pair(position.latitude, position.longitude);
  };
  for (const AttemptEntry& attempt : player.attempts) {
    const auto timeline =
        totals_.timelines.find(fmt::format("{}_{}", get_name(attempt.kind), get_name(attempt.outcome)));
    if (timeline != totals_.timelines.end()) {
      ++get_timeline_entry(timeline->second, attempt.end_us);
    }
    if (static_cast<double>(attempt.start_us) < warmup_us_) {
      continue;
    }
    if (attempt.kind != AttemptKind::handover) {
      evaluate_recovery(attempt);
      continue;
    }
    evaluate_handover(attempt);
    request_times_us.push_back(attempt.start_us);
    if (attempt.outcome != AttemptOutcome::completed) {
      continue;
    }
    switch_times_us.push_back(attempt.end_us);
    const auto source = get_site_key(attempt.source_site_index);
    const auto destination = get_site_key(attempt.destination_site_index);
    if (source == destination) {
      ++totals_.sibling_handover_count;
      continue;
    }
    const auto departure = departures_us.find(destination);
    if (departure != departures_us.end() && attempt.end_us - departure->second < return_interval_us) {
      ++totals_.return_count;
    }
    departures_us[source] = attempt.end_us;
  }
  std::ranges::sort(switch_times_us);
  totals_.handover_burst_max = std::max(totals_.handover_burst_max, count_largest_burst(switch_times_us));
  totals_.attempt_burst_max = std::max(totals_.attempt_burst_max, count_largest_burst(request_times_us));
}

void PlayerEvaluator::evaluate_handover(const AttemptEntry& attempt) {
  const TimeInterval window = get_freeze_window(attempt);
  if (attempt.outcome == AttemptOutcome::completed) {
    totals_.overlaps_ms.push_back(static_cast<double>(attempt.end_us - attempt.start_us) / 1000);
    const double freeze_ms = get_longest_freeze_ms(gaps_, window, false);
    totals_.completed_freezes_ms.push_back(freeze_ms);
    totals_.completed_freezes_with_late_decodes_ms.push_back(
        std::max(freeze_ms, get_longest_freeze_ms(late_decode_gaps_, window, false)));
    totals_.completed_freezes_with_host_stalls_ms.push_back(
        std::max(freeze_ms, get_longest_freeze_ms(host_stall_gaps_, window, false)));
    totals_.unfiltered_completed_freezes_ms.push_back(get_longest_freeze_ms(gaps_, window, true));
  } else if (attempt.outcome == AttemptOutcome::cancelled) {
    totals_.cancelled_freezes_ms.push_back(get_longest_freeze_ms(gaps_, window, false));
  } else {
    totals_.refused_count += attempt.outcome == AttemptOutcome::refused ? 1 : 0;
    return;
  }
  totals_.unfiltered_attempt_freezes_ms.push_back(get_longest_freeze_ms(gaps_, window, true));
}

void PlayerEvaluator::evaluate_recovery(const AttemptEntry& attempt) {
  if (attempt.kind != AttemptKind::recovery || attempt.outcome != AttemptOutcome::completed) {
    return;
  }
  ++totals_.ungated_switch_count;
  const auto switch_us = static_cast<double>(attempt.end_us);
  totals_.unfiltered_attempt_freezes_ms.push_back(get_longest_freeze_ms(gaps_, get_freeze_window(attempt), true));
  for (const Gap& gap : gaps_) {
    if (gap.cause == GapCause::none && gap.interval.end_us == switch_us) {
      totals_.unexplained_recovery_freezes_ms.push_back(get_freeze_us(gap.interval) / 1000);
    }
  }
}

void PlayerEvaluator::attribute_freezes(const PlayerSummary& player) {
  const std::vector<ScenarioSite>& sites = scenario_.sites;
  for (const FrameRun& run : player.runs) {
    // Display times are rounded down.
    const double measured_count = (static_cast<double>(run.last_display_us + 1) - warmup_us_) / refresh_interval_us + 1;
    totals_.freezes.add_counts(player, sites[run.site_index],
                               {static_cast<std::uint64_t>(std::clamp<double>(measured_count, 0, run.frame_count))});
  }
  for (const AttemptEntry& attempt : player.attempts) {
    if (attempt.kind != AttemptKind::handover || attempt.outcome != AttemptOutcome::completed ||
        static_cast<double>(attempt.start_us) < warmup_us_) {
      continue;
    }
    const Gap* gap = find_longest_gap(gaps_, get_freeze_window(attempt), false);
    const ScenarioSite& server =
        sites[gap != nullptr ? gap->preceding_run->site_index : attempt.destination_site_index];
    FreezeTotals counts{.handover_count = 1};
    if (gap != nullptr) {
      const FreezeCause cause = gap->preceding_run->gap_cause;
      counts.frozen_handovers[static_cast<std::size_t>(cause)] = 1;
      totals_.freezes.add_freeze({get_route(player).id, round_decimal(gap->interval.start_us / second_us, 3),
                                  round_decimal(get_freeze_us(gap->interval) / 1000, 1),
                                  sites[attempt.source_site_index].id, sites[attempt.destination_site_index].id,
                                  server.id, player.load_generator_name, cause});
    }
    totals_.freezes.add_counts(player, server, counts);
  }
}

const PlayerEvaluator::Gap* PlayerEvaluator::find_longest_gap(std::span<const Gap> gaps, const TimeInterval& window,
                                                              bool includes_explained_gaps) {
  const Gap* longest = nullptr;
  for (const Gap& gap : gaps) {
    if (gap.interval.overlaps(window) && (includes_explained_gaps || gap.cause == GapCause::none) &&
        (longest == nullptr || gap.interval.get_length_us() > longest->interval.get_length_us())) {
      longest = &gap;
    }
  }
  return longest;
}

double PlayerEvaluator::get_longest_freeze_ms(std::span<const Gap> gaps, const TimeInterval& window,
                                              bool includes_explained_gaps) {
  const Gap* gap = find_longest_gap(gaps, window, includes_explained_gaps);
  return gap != nullptr ? get_freeze_us(gap->interval) / 1000 : 0;
}

}  // namespace twinrender
