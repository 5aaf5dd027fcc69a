#include "runner/run_breakdown.h"

#include "faults/fault_targets.h"
#include "history/definitions.h"
#include "history/fault_schedule.h"
#include "history/freeze_report.h"
#include "runner/fault_impact.h"

namespace twinrender {
namespace {

constexpr std::size_t worst_host_count_max = 5;
/// With more, the players' ids do not name groups.
constexpr std::size_t player_group_count_max = 16;

struct HostFreezes {
  const HostResult* host = nullptr;
  FreezeTotals players;
  FreezeTotals servers;

  [[nodiscard]] std::uint64_t count_missed_refreshes() const {
    return sum_counts(players.missed_refreshes) + sum_counts(servers.missed_refreshes);
  }
};

FreezeTotals get_totals(const std::map<std::string, FreezeTotals>& totals, const std::string& name) {
  return totals.contains(name) ? totals.at(name) : FreezeTotals{};
}

HostFreezes sum_host_freezes(const HostResult& host, const FreezeBreakdown& freezes) {
  HostFreezes sums{&host, get_totals(freezes.by_load_generator, host.name)};
  for (const std::string& target : host.node_targets) {
    if (target.starts_with(edge_target_prefix)) {
      sums.servers.add_counts(get_totals(freezes.by_server, target.substr(edge_target_prefix.size())));
    }
  }
  return sums;
}

/// Returns the shares of the handovers after the warm-up that changed the host, and of all frames that crossed hosts.
ReportJson format_host_crossings(const Scenario& scenario, std::span<const HostResult> hosts,
                                 const HistorySummary& summary) {
  std::map<std::string, std::string> names_by_target;
  for (const HostResult& host : hosts) {
    for (const std::string& target : host.node_targets) {
      names_by_target[target] = host.name;
    }
  }
  std::vector<std::string> host_names(scenario.sites.size());
  for (std::size_t site_index = 0; site_index < host_names.size(); ++site_index) {
    host_names[site_index] = names_by_target[format_edge_target(scenario, site_index)];
  }
  // Each has the count within a host, and then the count between hosts.
  std::array<double, 2> handover_counts{};
  std::array<double, 2> frame_counts{};
  for (const PlayerSummary& player : summary.players) {
    for (const AttemptEntry& attempt : player.attempts) {
      if (attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed &&
          static_cast<double>(attempt.start_us) >= scenario.warmup_s * second_us) {
        ++handover_counts[host_names[attempt.source_site_index] == host_names[attempt.destination_site_index] ? 0 : 1];
      }
    }
    for (const FrameRun& run : player.runs) {
      frame_counts[host_names[run.site_index] == player.load_generator_name ? 0 : 1] += run.frame_count;
    }
  }
  const auto format_percent = [](const std::array<double, 2>& counts) {
    return round_decimal(100 * counts[1] / std::max(1.0, counts[0] + counts[1]), 2);
  };
  return {{"handovers_between_hosts_percent", format_percent(handover_counts)},
          {"frames_between_hosts_percent", format_percent(frame_counts)}};
}

/// A group's name is a player's id without its trailing number.
ReportJson format_player_groups(const Scenario& scenario, const FreezeBreakdown& freezes) {
  std::map<std::string, FreezeTotals> groups;
  for (std::size_t player_index = 0; player_index < freezes.by_player.size(); ++player_index) {
    const std::string& id = scenario.players[player_index].id;
    groups[id.substr(0, id.find_last_not_of("0123456789-") + 1)].add_counts(freezes.by_player[player_index]);
  }
  ReportJson json = ReportJson::object();
  if (groups.size() <= player_group_count_max) {
    for (const auto& [name, totals] : groups) {
      json[name] = format_freeze_totals_json(totals);
    }
  }
  return json;
}

ReportJson format_fault(const Scenario& scenario, const HistorySummary& summary, const FaultRecord& fault) {
  ReportJson json = format_fault_json(fault);
  if (const std::optional<FaultImpact> impact = measure_fault_impact(scenario, summary, fault)) {
    json["impact"] = {{"player_count", impact->player_count},
                      {"overlap_count", impact->overlap_count},
                      {"freeze_max_ms", impact->freeze_max_ms},
                      {"missed_refresh_count", impact->missed_refresh_count},
                      {"settled_refresh_count", impact->settled_refresh_count},
                      {"settled_missed_refresh_count", impact->settled_missed_refresh_count}};
  }
  return json;
}

}  // namespace

ReportJson format_breakdown_json(const Scenario& scenario, std::span<const HostResult> hosts,
                                 const HistorySummary& summary, const FreezeBreakdown& freezes,
                                 std::span<const FaultRecord> faults) {
  ReportJson report = format_host_crossings(scenario, hosts, summary);
  report["player_groups"] = format_player_groups(scenario, freezes);
  report["faults"] = ReportJson::array();
  for (const HostResult& host : hosts) {
    const HostFreezes sums = sum_host_freezes(host, freezes);
    report["hosts"].push_back({{"name", host.name},
                               {"hardware", host.hardware},
                               {"weight", host.weight},
                               {"node_count", host.node_targets.size()},
                               {"nodes", host.node_targets},
                               {"cpu_seconds", host.cpu_seconds},
                               {"usage", host.usage},
                               {"players", format_freeze_totals_json(sums.players)},
                               {"servers", format_freeze_totals_json(sums.servers)},
                               {"is_finished", host.is_finished}});
  }
  for (const FaultRecord& fault : faults) {
    report["faults"].push_back(format_fault(scenario, summary, fault));
  }
  return report;
}

std::string format_worst_hosts_text(std::span<const HostResult> hosts, const FreezeBreakdown& freezes) {
  std::vector<HostFreezes> rows;
  for (const HostResult& host : hosts) {
    if (const HostFreezes row = sum_host_freezes(host, freezes); hosts.size() > 1 && row.count_missed_refreshes() > 0) {
      rows.push_back(row);
    }
  }
  std::ranges::stable_sort(rows, std::greater{}, &HostFreezes::count_missed_refreshes);
  rows.resize(std::min(rows.size(), worst_host_count_max));
  std::string text;
  for (const HostFreezes& row : rows) {
    std::map<std::string, double> usage = row.host->usage;
    text += fmt::format("{:17}{}: {}% busy, {}% stolen, {:.0f} Mbit/s; its players missed {}, and its servers' {}\n",
                        text.empty() ? "Worst hosts" : "", row.host->name, usage["busy_percent"],
                        usage["stolen_percent"], usage["sent_mbit_per_s"] + usage["received_mbit_per_s"],
                        format_cause_counts_text(row.players.missed_refreshes),
                        format_cause_counts_text(row.servers.missed_refreshes));
  }
  return text;
}

}  // namespace twinrender
