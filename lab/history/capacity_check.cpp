#include "history/capacity_check.h"

#include <map>
#include <set>

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr double saturated_utilization = 0.98;
/// An edge takes several samples per second.
constexpr std::int64_t sample_interval_max_us = 5 * second_us;

/// What the players observed of one site, which does not rely on what its edge reports.
struct SiteUsage {
  std::map<Tick, std::int64_t> served_count_changes;
  std::set<std::int64_t> admitted_request_times_us;  ///< Of the completed handovers to the site.
};

std::vector<SiteUsage> collect_site_usages(const Scenario& scenario, const HistorySummary& summary) {
  std::vector<SiteUsage> usages(scenario.sites.size());
  for (const PlayerSummary& player : summary.players) {
    for (const FrameRun& run : player.runs) {
      ++usages[run.site_index].served_count_changes[run.first_tick];
      --usages[run.site_index].served_count_changes[run.first_tick + run.frame_count];
    }
    for (const AttemptEntry& attempt : player.attempts) {
      if (attempt.kind == AttemptKind::handover && attempt.outcome == AttemptOutcome::completed) {
        usages[attempt.destination_site_index].admitted_request_times_us.insert(attempt.start_us);
      }
    }
  }
  return usages;
}

void check_served_counts(const ScenarioSite& site, const SiteUsage& usage, Violations& violations) {
  std::int64_t served_count = 0;
  for (const auto& [tick, change] : usage.served_count_changes) {
    served_count += change;
    if (served_count > site.max_sessions) {
      violations.add(Promise::capacity, "{} served {} sessions at tick={}, above max_sessions={}", site.id,
                     served_count, tick, site.max_sessions);
    }
  }
}

void check_site_loads(const ScenarioSite& site, const SiteUsage& usage, std::vector<const SiteLoadRecord*> loads,
                      Violations& violations) {
  std::ranges::stable_sort(loads, {}, &SiteLoadRecord::time_us);
  const SiteLoadRecord* first_saturated_load = nullptr;
  for (const SiteLoadRecord* load : loads) {
    if (load->peak_instance_count > site.max_sessions) {
      violations.add(Promise::capacity, "{} has peak_instance_count={} at time_us={}, above max_sessions={}", site.id,
                     load->peak_instance_count, load->time_us, site.max_sessions);
    }
    if (load->utilization < saturated_utilization) {
      first_saturated_load = nullptr;
      continue;
    }
    first_saturated_load = first_saturated_load != nullptr ? first_saturated_load : load;
    const auto request_time_us = usage.admitted_request_times_us.upper_bound(first_saturated_load->time_us + second_us);
    if (request_time_us != usage.admitted_request_times_us.end() && *request_time_us <= load->time_us) {
      violations.add(Promise::capacity,
                     "{} admitted a handover at start_us={}, with a utilization of at least {} since time_us={}",
                     site.id, *request_time_us, saturated_utilization, first_saturated_load->time_us);
    }
  }
}

}  // namespace

void check_capacity(const Scenario& scenario, const HistorySummary& summary, std::span<const SiteLoadRecord> site_loads,
                    Violations& violations) {
  const std::vector<SiteUsage> usages = collect_site_usages(scenario, summary);
  std::map<std::string_view, std::vector<const SiteLoadRecord*>> loads_by_site_id;
  for (const SiteLoadRecord& load : site_loads) {
    loads_by_site_id[load.site_id].push_back(&load);
  }
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    const ScenarioSite& site = scenario.sites[site_index];
    check_served_counts(site, usages[site_index], violations);
    check_site_loads(site, usages[site_index], std::move(loads_by_site_id[site.id]), violations);
    loads_by_site_id.erase(site.id);
  }
  for (const auto& [site_id, loads] : loads_by_site_id) {
    violations.add(Promise::history, "site_id=\"{}\" of site_load is not in the scenario", site_id);
  }
}

void check_load_samples(const Scenario& scenario, const HistorySummary& summary,
                        std::span<const SiteLoadRecord> site_loads, Violations& violations) {
  std::map<std::string_view, std::set<std::int64_t>> sample_times_us;
  for (const SiteLoadRecord& load : site_loads) {
    sample_times_us[load.site_id].insert(load.time_us);
  }
  std::map<std::string_view, std::int64_t> unsampled_times_us;
  for (const PlayerSummary& player : summary.players) {
    std::int64_t time_us = 0;
    const FrameRun* previous = nullptr;
    for (const FrameRun& run : player.runs) {
      const std::string_view site_id = scenario.sites[run.site_index].id;
      const std::set<std::int64_t>& times_us = sample_times_us[site_id];
      // An edge may have been stopped during a long gap.
      if (previous == nullptr || previous->site_index != run.site_index ||
          run.first_display_us - previous->last_display_us > second_us) {
        time_us = run.first_display_us;
      }
      previous = &run;
      for (auto next = times_us.upper_bound(time_us);
           next != times_us.end() && *next <= std::min(run.last_display_us, time_us + sample_interval_max_us); ++next) {
        time_us = *next;
      }
      if (run.last_display_us - time_us > sample_interval_max_us) {
        unsampled_times_us.emplace(site_id, time_us);
      }
    }
  }
  for (const auto& [site_id, time_us] : unsampled_times_us) {
    violations.add(Promise::history, "{} served without a site_load row for over {} s from time_us={}", site_id,
                   sample_interval_max_us / second_us, time_us);
  }
}

}  // namespace twinrender
