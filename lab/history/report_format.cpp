#include "history/report_format.h"

#include <fmt/format.h>

#include <numeric>

#include "history/definitions.h"
#include "history/freeze_report.h"

namespace twinrender {
namespace {

ReportJson format_distribution(const Distribution& distribution) {
  ReportJson bins = ReportJson::array();
  for (const Histogram::Bin& bin : distribution.histogram.get_bins()) {
    bins.push_back(
        {format_json_number(round_decimal(static_cast<double>(bin.value) * distribution.scale, 3)), bin.count});
  }
  return bins;
}

std::string format_text_number(std::optional<double> value) {
  return value ? fmt::format("{}", *value) : "-";
}

ReportJson format_guards_json(std::span<const GuardResult> guards) {
  ReportJson json;
  for (const GuardResult& guard : guards) {
    json[guard.figure_name] = {{"value", format_json_number(guard.value)},
                               {guard.is_upper_limit ? "max" : "min", format_json_number(guard.limit)},
                               {"has_passed", guard.has_passed}};
  }
  return json;
}

std::string format_guard_cell(std::span<const GuardResult> guards, std::string_view figure_name) {
  const auto guard = std::ranges::find(guards, figure_name, &GuardResult::figure_name);
  if (guard == guards.end()) {
    return "reported";
  }
  const std::string_view result = guard->has_passed ? "pass" : (guard->value ? "FAIL" : "not measured");
  return fmt::format("{} {:<6}{}", guard->is_upper_limit ? "<=" : ">=", guard->limit, result);
}

std::string format_guards_text(const Evaluation& evaluation) {
  std::vector<std::string_view> names;
  for (const std::vector<GuardResult>* guards : {&evaluation.guards, &evaluation.real_conditions_guards}) {
    for (const GuardResult& guard : *guards) {
      if (std::ranges::count(names, guard.figure_name) == 0) {
        names.push_back(guard.figure_name);
      }
    }
  }
  std::string text =
      fmt::format("{:<41}{:<23}{}\n", "Guards, without faults or overload", "Reference link", "Real conditions");
  for (const std::string_view name : names) {
    text += fmt::format("  {:<28}{:>9}  {:<23}{}\n", name, format_text_number(evaluation.get_figure(name)),
                        format_guard_cell(evaluation.guards, name),
                        format_guard_cell(evaluation.real_conditions_guards, name));
  }
  return text;
}

std::uint64_t count_completed_recoveries(const Evaluation& evaluation) {
  std::uint64_t count = 0;
  for (const ReasonCount& entry : evaluation.reason_counts) {
    count += entry.kind == AttemptKind::recovery && entry.outcome == AttemptOutcome::completed ? entry.count : 0;
  }
  return count;
}

/// The other figures exclude the warm-up, and the gaps of faults and outages.
std::string format_all_gaps_text(const Evaluation& evaluation) {
  const LongestGap& gap = evaluation.longest_gap;
  if (gap.length_ms == 0) {
    return "";
  }
  const std::vector<double>& missed_counts = evaluation.timelines.at("missed_refreshes");
  return fmt::format("{:<17}{:.0f} ms at {} s on {}; {}. {:.0f} missed refreshes in all\n", "Longest gap",
                     gap.length_ms, gap.time_s, gap.site_id, gap.cause,
                     std::reduce(missed_counts.begin(), missed_counts.end()));
}

std::string serialize_value(const ReportJson& value, std::size_t indent_size) {
  const bool has_objects = value.is_array() && !value.empty() && value.front().is_object();
  if (value.empty() || (!value.is_object() && !has_objects)) {
    return value.dump(-1, ' ', false, ReportJson::error_handler_t::replace);
  }
  std::vector<std::string> lines;
  for (const auto& item : value.items()) {
    const std::string prefix = has_objects ? "" : serialize_value(item.key(), 0) + ": ";
    lines.push_back(std::string(indent_size + 2, ' ') + prefix + serialize_value(item.value(), indent_size + 2));
  }
  return fmt::format("{}\n{}\n{}{}", has_objects ? '[' : '{', fmt::join(lines, ",\n"), std::string(indent_size, ' '),
                     has_objects ? ']' : '}');
}

}  // namespace

ReportJson format_json_number(std::optional<double> value) {
  if (!value) {
    return nullptr;
  }
  const std::int64_t integer = std::llrint(*value);
  return static_cast<double>(integer) == *value ? ReportJson(integer) : ReportJson(*value);
}

ReportJson format_evaluation_json(const Evaluation& evaluation) {
  ReportJson report{
      {"have_promises_held", evaluation.violations.is_empty()},
      {"have_guards_passed", list_missed_guards(evaluation.guards).empty()},
      {"have_real_conditions_guards_passed", list_missed_guards(evaluation.real_conditions_guards).empty()}};
  for (const Figure& figure : evaluation.figures) {
    report[figure.name] = format_json_number(figure.value);
  }
  report["violations"] = ReportJson::object();
  for (const Promise promise : evaluation.violations.get_violated_promises()) {
    const Violations::Entry& entry = evaluation.violations.get_entry(promise);
    report["violations"][get_enum_name(promise_names, promise)] = {{"count", entry.count},
                                                                   {"examples", entry.examples}};
  }
  report["guards"] = format_guards_json(evaluation.guards);
  report["real_conditions_guards"] = format_guards_json(evaluation.real_conditions_guards);
  report["freezes"] = format_freezes_json(evaluation.freezes);
  const LongestGap& gap = evaluation.longest_gap;
  report["longest_gap"] =
      gap.length_ms == 0
          ? ReportJson()
          : ReportJson{
                {"time_s", gap.time_s}, {"length_ms", gap.length_ms}, {"site_id", gap.site_id}, {"cause", gap.cause}};
  report["attempts"] = ReportJson::object();
  for (const ReasonCount& entry : evaluation.reason_counts) {
    report["attempts"][get_name(entry.kind)][get_name(entry.outcome)][entry.reason] = entry.count;
  }
  report["gate_failures"] = ReportJson::object();
  for (const GateFailureCount& entry : evaluation.gate_failure_counts) {
    report["gate_failures"][entry.limit] = {{"count", entry.count}, {"most_frequent_region", entry.region}};
  }
  for (const auto& [name, distribution] : evaluation.distributions) {
    report["distributions"][name] = format_distribution(distribution);
  }
  for (const auto& [name, values] : evaluation.timelines) {
    for (const double value : values) {
      report["timelines"][name].push_back(format_json_number(round_decimal(value, 3)));
    }
  }
  return report;
}

std::string serialize_report(const ReportJson& report) {
  return serialize_value(report, 0) + '\n';
}

std::string format_figures_text(const Evaluation& evaluation) {
  const auto format_line = [&](std::string_view label, std::string_view pattern, const auto&... names) {
    return fmt::format("{:<17}{}\n", label,
                       fmt::format(fmt::runtime(pattern), format_text_number(evaluation.get_figure(names))...));
  };
  std::string text = format_line("Handover freeze", "p99 {} ms, p99.9 {} ms, p99 with nothing excluded {} ms",
                                 "freeze_p99_ms", "freeze_p999_ms", "freeze_nothing_excluded_p99_ms");
  text += format_line("", "p99 with late decodes {} ms ({}% of frames)", "freeze_with_late_decodes_p99_ms",
                      "late_decodes_percent");
  text += format_line("", "p99 with the stalls of players' hosts {} ms ({}% frozen, {}% of refreshes missed)",
                      "freeze_with_host_stalls_p99_ms", "frozen_handovers_with_host_stalls_percent",
                      "missed_refreshes_with_host_stalls_percent");
  text += fmt::format("{:<17}Devices ask for a frame {} ms before the refresh, and never stall themselves.\n", "",
                      device_latch_time / 1ms);
  text += format_freezes_text(evaluation.freezes);
  if (evaluation.get_figure("blackout_count") > 0) {
    text += format_line("Blackouts", "{}, of which {}% cost no refresh", "blackout_count", "blackouts_bridged_percent");
  }
  text += format_line("Handovers", "{} completed ({}/s), {} cancelled, {} refused", "handover_count", "handovers_per_s",
                      "handover_cancelled_count", "handover_refused_count");
  text += format_line("Site changes", "{} of the nearest site, with {} handovers each; {} sibling handovers",
                      "nearest_site_change_count", "handovers_per_site_change", "sibling_handover_count");
  text += format_line("Overlap", "p50 {} ms, p99 {} ms; extra frames p50 {}, p99 {}", "overlap_p50_ms",
                      "overlap_p99_ms", "extra_frames_p50", "extra_frames_p99");
  text += format_line("Flicker", "p99 {}, and {} with the masked effects", "flicker_p99", "frame_flicker_p99");
  text += fmt::format("{:<17}{} ungated switches\n", "Recoveries", count_completed_recoveries(evaluation));
  text += format_line("Edge faults", "{} gaps, p99 {} ms, max {} ms; {} gaps in outages", "recovery_count",
                      "recovery_p99_ms", "recovery_max_ms", "outage_gap_count");
  text += format_all_gaps_text(evaluation);
  text += format_line("Players", "{} frames, {} taps, join p99 {} ms, {} join refusals", "frames_displayed",
                      "tap_count", "join_time_p99_ms", "join_refusal_count");
  for (const ReasonCount& entry : evaluation.reason_counts) {
    text += fmt::format("{:<17}{} {} {}: {}\n", &entry == evaluation.reason_counts.data() ? "Attempts" : "",
                        get_name(entry.kind), get_name(entry.outcome), entry.reason, entry.count);
  }
  for (const GateFailureCount& entry : evaluation.gate_failure_counts) {
    text += fmt::format("{:<17}{}: {}, most often in region {}\n",
                        &entry == evaluation.gate_failure_counts.data() ? "Gate failures" : "", entry.limit,
                        entry.count, entry.region);
  }
  return text + format_guards_text(evaluation);
}

std::string format_verdict_text(const Violations& violations) {
  std::string text = violations.is_empty() ? "All promises held.\n" : "";
  for (const Promise promise : violations.get_violated_promises()) {
    const Violations::Entry& entry = violations.get_entry(promise);
    text += fmt::format("VIOLATED: {} (count {})\n  {}\n", get_enum_name(promise_names, promise), entry.count,
                        fmt::join(entry.examples, "\n  "));
  }
  return text;
}

}  // namespace twinrender
