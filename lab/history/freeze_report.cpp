#include "history/freeze_report.h"

#include <fmt/format.h>

#include <ranges>

namespace twinrender {
namespace {

constexpr int printed_freeze_count_max = 5;

ReportJson format_cause_counts_json(const CauseCounts& counts) {
  ReportJson json = ReportJson::object();
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) {
      json[freeze_cause_names[index]] = counts[index];
    }
  }
  return json;
}

ReportJson format_groups_json(const std::map<std::string, FreezeTotals>& groups) {
  ReportJson json = ReportJson::object();
  for (const auto& [name, counts] : groups) {
    json[name] = format_freeze_totals_json(counts);
  }
  return json;
}

}  // namespace

std::string format_cause_counts_text(const CauseCounts& counts) {
  std::multimap<std::uint64_t, std::string, std::greater<>> parts;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) {
      parts.emplace(counts[index], fmt::format("{} {}", freeze_cause_names[index], counts[index]));
    }
  }
  return parts.empty() ? "0" : fmt::format("{} ({})", sum_counts(counts), fmt::join(std::views::values(parts), ", "));
}

ReportJson format_freeze_totals_json(const FreezeTotals& counts) {
  return {{"frame_count", counts.frame_count},
          {"handover_count", counts.handover_count},
          {"missed_refreshes", format_cause_counts_json(counts.missed_refreshes)},
          {"frozen_handovers", format_cause_counts_json(counts.frozen_handovers)}};
}

std::string format_freezes_text(const FreezeBreakdown& freezes) {
  std::string text = fmt::format(
      "Missed refreshes {}\nFrozen handovers {} of {}\n", format_cause_counts_text(freezes.total.missed_refreshes),
      format_cause_counts_text(freezes.total.frozen_handovers), freezes.total.handover_count);
  std::string_view label = "Worst handovers";
  for (const HandoverFreeze& freeze : freezes.worst_freezes | std::views::take(printed_freeze_count_max)) {
    text += fmt::format("{:<17}freeze of {} ms at {} s: {} from {} to {}; {} on {}\n", std::exchange(label, ""),
                        freeze.freeze_ms, freeze.start_s, freeze.player_id, freeze.source_site_id,
                        freeze.destination_site_id, get_name(freeze.cause), freeze.serving_site_id);
  }
  return text;
}

ReportJson format_freezes_json(const FreezeBreakdown& freezes) {
  ReportJson json = format_freeze_totals_json(freezes.total);
  json["worst"] = ReportJson::array();
  for (const HandoverFreeze& freeze : freezes.worst_freezes) {
    json["worst"].push_back({{"player_id", freeze.player_id},
                             {"start_s", freeze.start_s},
                             {"freeze_ms", freeze.freeze_ms},
                             {"cause", get_name(freeze.cause)},
                             {"source_site_id", freeze.source_site_id},
                             {"destination_site_id", freeze.destination_site_id},
                             {"serving_site_id", freeze.serving_site_id},
                             {"load_generator", freeze.load_generator_name}});
  }
  json["by_server"] = format_groups_json(freezes.by_server);
  json["by_load_generator"] = format_groups_json(freezes.by_load_generator);
  return json;
}

}  // namespace twinrender
