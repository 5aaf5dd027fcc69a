#include "history/fault_schedule.h"

#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "history/definitions.h"
#include "history/fault_records.h"
#include "history/logic_outages.h"
#include "scenario/link_schedule.h"

namespace twinrender {
namespace {

constexpr double recovery_limit_us = 2 * second_us;
constexpr double logic_restart_limit_us = 5 * second_us;
/// Delayed inputs must be acknowledged this long after the deadline for frames.
constexpr double acknowledgement_delay_max_us = second_us;

/// Returns whether a fault of the serving edge can have caused a gap. A limit may be harmless, so it needs evidence.
bool can_cause_gap(std::string_view action, FreezeCause observed_cause) {
  if (action == get_enum_name(fault_action_names, FaultAction::throttle_feed)) {
    // An edge without a current feed sends old state, and then no frames.
    return observed_cause == FreezeCause::feed || observed_cause == FreezeCause::edge_failed ||
           observed_cause == FreezeCause::unknown;
  }
  return action != get_enum_name(fault_action_names, FaultAction::limit_cpu) ||
         (observed_cause != FreezeCause::radio && observed_cause != FreezeCause::client_late);
}

/// Returns the start and end of each maximal interval in which predicate holds. It changes only at boundaries.
std::vector<std::pair<double, double>> list_intervals(const std::set<double>& boundaries, const auto& predicate) {
  std::vector<std::pair<double, double>> intervals;
  for (auto first = std::ranges::find_if(boundaries, predicate); first != boundaries.end();) {
    const auto last = std::find_if_not(first, boundaries.end(), predicate);
    intervals.emplace_back(*first, last != boundaries.end() ? *last : *boundaries.rbegin());
    first = std::find_if(last, boundaries.end(), predicate);
  }
  return intervals;
}

}  // namespace

FaultSchedule::FaultSchedule(const Scenario& scenario, std::span<const FaultRecord> faults,
                             std::span<const PlayerSummary> players)
    : scenario_(scenario),
      edge_faults_(scenario.sites.size()),
      quorum_losses_(list_logic_outages(faults, scenario.logic_voters, players)) {
  for (const FaultRecord& fault : faults) {
    // An edge that gets SIGTERM drains, which no player may notice.
    if (fault.target.starts_with(edge_target_prefix) && !has_action(fault, FaultAction::drain) &&
        !has_action(fault, FaultAction::restart)) {
      const auto site =
          std::ranges::find(scenario.sites, fault.target.substr(edge_target_prefix.size()), &ScenarioSite::id);
      if (site != scenario.sites.end()) {
        const TimeInterval interval = get_fault_interval(fault);
        edge_faults_[site - scenario.sites.begin()].push_back(
            {{interval.start_us, interval.end_us + in_flight_us}, fault.action});
      }
    }
  }
}

std::vector<FaultSchedule::Outage> FaultSchedule::list_outages(const PlayerSummary& player,
                                                               std::optional<std::size_t> site_index) const {
  LinkSchedule link(scenario_, player.player_index);
  const auto site_indexes =
      std::views::iota(site_index.value_or(0), site_index ? *site_index + 1 : scenario_.sites.size());
  const auto drops_everything = [&](double time_s) {
    return std::ranges::all_of(site_indexes, [&](std::size_t index) {
      return std::ranges::any_of(std::array{LinkDirection::uplink, LinkDirection::downlink},
                                 [&](LinkDirection direction) {
                                   return link.get_settings(time_s, direction, index).values.loss_percent >= 100;
                                 });
    });
  };
  std::vector<Outage> outages;
  for (const TimeInterval& loss : quorum_losses_) {
    const double deadline_us = loss.end_us + logic_restart_limit_us;
    const double resume_time_us = find_resume_time_us(player, loss, deadline_us);
    outages.push_back({{loss.start_us, resume_time_us},
                       deadline_us,
                       std::min(resume_time_us + recovery_limit_us, deadline_us + acknowledgement_delay_max_us),
                       "logic_outage"});
  }
  for (const auto& [start_s, end_s] :
       list_intervals(link.list_change_times_s(&LinkParameters::loss_percent), drops_everything)) {
    const double end_us = end_s * second_us;
    const double deadline_us = end_us + recovery_limit_us;
    outages.push_back({{start_s * second_us, end_us + in_flight_us},
                       deadline_us,
                       deadline_us + acknowledgement_delay_max_us,
                       "link_outage"});
  }
  return outages;
}

GapExplanation FaultSchedule::explain_gap(const PlayerSummary& player, std::optional<std::size_t> site_index,
                                          const TimeInterval& gap, FreezeCause observed_cause) const {
  GapExplanation explanation{.resume_deadline_us = gap.start_us + recovery_limit_us};
  if (site_index && std::ranges::any_of(edge_faults_[*site_index], [&](const EdgeFault& fault) {
        return fault.interval.overlaps(gap) && can_cause_gap(fault.action, observed_cause);
      })) {
    explanation.cause = GapCause::edge_fault;
    explanation.name = "edge_fault";
  }
  std::vector<Outage> outages = list_outages(player, site_index);
  std::ranges::sort(outages, {}, [](const Outage& outage) { return outage.interval.start_us; });
  for (const Outage& outage : outages) {
    // An outage cannot extend a deadline that has passed.
    if (outage.interval.overlaps(gap) && outage.interval.start_us <= explanation.resume_deadline_us) {
      explanation = {GapCause::outage, std::max(explanation.resume_deadline_us, outage.resume_deadline_us),
                     outage.name};
    }
  }
  return explanation;
}

double FaultSchedule::get_acknowledgement_cutoff_us(const PlayerSummary& player, double leave_us) const {
  // The end of each site's service, for the sites that served within the acknowledgement limit of the leave.
  std::map<std::optional<std::size_t>, double> serving_ends_us;
  double serving_end_us = leave_us;
  for (auto run = player.runs.rbegin(); serving_end_us > leave_us - recovery_limit_us; ++run) {
    if (run == player.runs.rend()) {
      serving_ends_us.emplace(std::nullopt, serving_end_us);
      break;
    }
    serving_ends_us.emplace(run->site_index, serving_end_us);
    serving_end_us = static_cast<double>(run->first_display_us);
  }
  double service_end_us = leave_us;
  for (const auto& [site_index, end_us] : serving_ends_us) {
    for (const Outage& outage : list_outages(player, site_index)) {
      if (outage.acknowledgement_deadline_us > leave_us && outage.interval.start_us < end_us) {
        service_end_us = std::min(service_end_us, outage.interval.start_us);
      }
    }
  }
  return service_end_us - recovery_limit_us;
}

void check_fault_count(const Scenario& scenario, std::size_t fault_count, Violations& violations) {
  if (fault_count < scenario.faults.size()) {
    violations.add(Promise::history, "{} of the scenario's {} faults were injected", fault_count,
                   scenario.faults.size());
  }
}

void check_node_returns(const Scenario& scenario, std::span<const FaultRecord> faults, Violations& violations) {
  std::set<const Fault*> used_origins;
  for (const FaultRecord& record : faults) {
    if (record.end_us || record.target.starts_with(edge_target_prefix)) {
      continue;
    }
    // A fault that can have made the record. Of several, the last to start is taken, and then a permanent one.
    const Fault* origin = nullptr;
    for (const Fault& fault : scenario.faults) {
      const bool has_target =
          fault.target == FaultTarget::logic_node
              ? record.target.ends_with(fmt::format(":{}", fault.target_index + 1))
              : std::ranges::count(fault_role_names, std::pair(std::string_view(record.target), fault.target)) > 0;
      if (has_target && has_action(record, fault.action) &&
          fault.at_s * second_us <= static_cast<double>(record.start_us + 1) &&
          (fault.target == FaultTarget::logic_all || !used_origins.contains(&fault)) &&
          (origin == nullptr || fault.at_s > origin->at_s ||
           (fault.at_s == origin->at_s && !get_fault_duration_s(fault)))) {
        origin = &fault;
      }
    }
    used_origins.insert(origin);
    const std::optional<double> duration_s = origin != nullptr ? get_fault_duration_s(*origin) : std::nullopt;
    if (duration_s && static_cast<double>(record.start_us) + *duration_s * second_us + logic_restart_limit_us <
                          scenario.duration_s * second_us) {
      violations.add(Promise::recovery, "{} never returned from {} at start_us={}", record.target, record.action,
                     record.start_us);
    }
  }
}

}  // namespace twinrender
