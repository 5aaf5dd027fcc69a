#include "runner/report_page.h"

#include <fmt/format.h>

#include "history/definitions.h"
#include "scenario/link_keys.h"
#include "web/page.h"

namespace twinrender {
namespace {

constexpr std::size_t load_interval_count_max = 90;

struct SiteLoad {
  std::uint32_t max_sessions = 0;
  std::uint32_t peak_instance_count = 0;
  /// The peak in each of equal intervals of the run. Absent where the site wrote no record.
  std::vector<std::optional<double>> ratios;
};

std::map<std::string_view, SiteLoad> summarize_site_loads(const Scenario& scenario,
                                                          std::span<const SiteLoadRecord> records) {
  std::map<std::string_view, SiteLoad> loads;
  const std::size_t interval_count = std::min(count_seconds(scenario), load_interval_count_max);
  for (const ScenarioSite& site : scenario.sites) {
    loads[site.id] = {site.max_sessions, 0, std::vector<std::optional<double>>(interval_count)};
  }
  for (const SiteLoadRecord& record : records) {
    const double progress = static_cast<double>(record.time_us) / second_us / scenario.duration_s;
    const auto entry = loads.find(record.site_id);
    if (entry == loads.end() || progress < 0 || progress >= 1) {
      continue;
    }
    SiteLoad& load = entry->second;
    load.peak_instance_count = std::max(load.peak_instance_count, record.peak_instance_count);
    std::optional<double>& ratio = load.ratios.at(progress * static_cast<double>(interval_count));
    const double instance_ratio = static_cast<double>(record.peak_instance_count) / std::max(load.max_sessions, 1U);
    ratio = std::max({ratio.value_or(0), round_decimal(record.utilization, 2), round_decimal(instance_ratio, 2)});
  }
  return loads;
}

ReportJson describe_sites(const Scenario& scenario, std::span<const SiteLoadRecord> records) {
  const std::map<std::string_view, SiteLoad> loads = summarize_site_loads(scenario, records);
  ReportJson sites = ReportJson::array();
  for (const ScenarioSite& site : scenario.sites) {
    const SiteLoad& load = loads.at(site.id);
    ReportJson ratios = ReportJson::array();
    std::ranges::transform(load.ratios, std::back_inserter(ratios), format_json_number);
    sites.push_back({{"id", site.id},
                     {"latitude", site.position.latitude},
                     {"longitude", site.position.longitude},
                     {"max_sessions", site.max_sessions},
                     {"peak_instance_count", load.peak_instance_count},
                     {"loads", std::move(ratios)}});
  }
  return sites;
}

ReportJson describe_flows(const Scenario& scenario, const HistorySummary& summary) {
  std::map<std::pair<std::size_t, std::size_t>, std::uint64_t> counts;
  for (const PlayerSummary& player : summary.players) {
    for (const AttemptEntry& attempt : player.attempts) {
      if (attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed &&
          std::max(attempt.source_site_index, attempt.destination_site_index) < scenario.sites.size()) {
        ++counts[{attempt.source_site_index, attempt.destination_site_index}];
      }
    }
  }
  ReportJson flows = ReportJson::array();
  for (const auto& [site_indexes, count] : counts) {
    flows.push_back({{"source_site_id", scenario.sites[site_indexes.first].id},
                     {"destination_site_id", scenario.sites[site_indexes.second].id},
                     {"count", count}});
  }
  return flows;
}

std::string describe_link_change(const LinkEvent& event) {
  std::vector<std::string> changes;
  for (const std::span<const LinkKey> keys : {std::span<const LinkKey>(link_keys), {further_link_keys}}) {
    for (const auto& [member, value] : event.overrides) {
      if (const auto key = std::ranges::find(keys, member, &LinkKey::member); key != keys.end()) {
        const bool is_outage = member == &LinkParameters::loss_percent && value >= 100;
        changes.push_back(is_outage ? "outage" : fmt::format("{}={}", key->name, value));
      }
    }
  }
  for (const auto& [is_set, name] : {std::pair{event.is_stall, "stall"},
                                     {event.round_trip_trace || event.delivery_trace, "trace"},
                                     {event.reported_position.has_value(), "reported position"}}) {
    if (is_set) {
      changes.emplace_back(name);
    }
  }
  return fmt::format("link {}", fmt::join(changes, ", "));
}

ReportJson describe_link_events(const Scenario& scenario) {
  const auto format_count = [](const std::optional<std::vector<std::size_t>>& indexes) {
    return indexes ? std::to_string(indexes->size()) : "all";
  };
  ReportJson events = ReportJson::array();
  for (const LinkEvent& event : scenario.link_events) {
    events.push_back({{"action", describe_link_change(event)},
                      {"target", fmt::format("{} players at {} servers", format_count(event.player_indexes),
                                             format_count(event.site_indexes))},
                      {"start_s", event.start_s},
                      {"end_s", event.end_s}});
  }
  return events;
}

}  // namespace

std::string build_report_page(const ReportJson& report, const Scenario& scenario, const HistorySummary& summary,
                              std::span<const SiteLoadRecord> site_loads) {
  return build_page("report", {{"report", report},
                               {"sites", describe_sites(scenario, site_loads)},
                               {"flows", describe_flows(scenario, summary)},
                               {"link_events", describe_link_events(scenario)}});
}

}  // namespace twinrender
