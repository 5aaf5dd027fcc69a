#include "history/fault_schedule.h"

#include <limits>

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr double recovery_limit_us = 2 * second_us;
constexpr double logic_restart_limit_us = 5 * second_us;

bool drops_everything(const LinkEvent& event) {
  return std::ranges::count(event.overrides, std::pair(&LinkParameters::loss_percent, 100.0)) > 0;
}

}  // namespace

FaultSchedule::FaultSchedule(const Scenario& scenario, std::span<const FaultRecord> faults)
    : edge_faults_(scenario.sites.size()) {
  std::vector<TimeInterval> voter_faults;
  for (const FaultRecord& fault : faults) {
    const TimeInterval interval{static_cast<double>(fault.start_us), fault.end_us
                                                                         ? static_cast<double>(*fault.end_us)
                                                                         : std::numeric_limits<double>::infinity()};
    if (fault.target.starts_with(logic_target_prefix)) {
      voter_faults.insert(voter_faults.end(), fault.target == all_logic_target ? scenario.logic_voters : 1, interval);
    } else if (fault.target.starts_with(edge_target_prefix) &&
               fault.action != get_enum_name(fault_action_names, FaultAction::drain)) {
      const auto site =
          std::ranges::find(scenario.sites, fault.target.substr(edge_target_prefix.size()), &ScenarioSite::id);
      if (site != scenario.sites.end()) {
        edge_faults_[site - scenario.sites.begin()].push_back({interval.start_us, interval.end_us + in_flight_us});
      }
    }
  }
  add_quorum_losses(voter_faults, scenario.logic_voters);
  for (const LinkEvent& event : scenario.link_events) {
    if (drops_everything(event)) {
      const double end_us = event.end_s * second_us;
      outages_.push_back({{event.start_s * second_us, end_us + in_flight_us}, end_us + recovery_limit_us, &event});
    }
  }
}

void FaultSchedule::add_quorum_losses(std::span<const TimeInterval> voter_faults, std::size_t voter_count) {
  for (const TimeInterval& onset : voter_faults) {
    std::size_t failed_count = 0;
    double end_us = onset.start_us;
    for (const TimeInterval& fault : voter_faults) {
      if (fault.start_us <= onset.start_us && onset.start_us < fault.end_us) {
        ++failed_count;
        end_us = std::max(end_us, fault.end_us);
      }
    }
    if (failed_count > voter_count / 2) {
      const double deadline_us = end_us + logic_restart_limit_us;
      outages_.push_back({{onset.start_us, deadline_us}, deadline_us});
    }
  }
}

bool FaultSchedule::Outage::affects_player(std::size_t player_index) const {
  return link_event == nullptr || !link_event->player_indexes ||
         std::ranges::binary_search(*link_event->player_indexes, player_index);
}

bool FaultSchedule::Outage::affects_site(std::optional<std::size_t> site_index) const {
  return link_event == nullptr || !link_event->site_indexes ||
         (site_index && std::ranges::binary_search(*link_event->site_indexes, *site_index));
}

GapExplanation FaultSchedule::explain_gap(std::size_t player_index, std::optional<std::size_t> site_index,
                                          const TimeInterval& gap) const {
  GapExplanation explanation{.resume_deadline_us = gap.start_us + recovery_limit_us};
  if (site_index &&
      std::ranges::any_of(edge_faults_[*site_index], [&](const TimeInterval& fault) { return fault.overlaps(gap); })) {
    explanation.cause = GapCause::edge_fault;
  }
  for (const Outage& outage : outages_) {
    if (outage.interval.overlaps(gap) && outage.affects_player(player_index) && outage.affects_site(site_index)) {
      explanation = {GapCause::outage, std::max(explanation.resume_deadline_us, outage.resume_deadline_us)};
    }
  }
  return explanation;
}

double FaultSchedule::get_acknowledgement_cutoff_us(std::size_t player_index, double leave_us) const {
  double service_end_us = leave_us;
  for (const Outage& outage : outages_) {
    if (outage.resume_deadline_us > leave_us - second_us && outage.affects_player(player_index)) {
      service_end_us = std::min(service_end_us, outage.interval.start_us);
    }
  }
  return service_end_us - recovery_limit_us;
}

}  // namespace twinrender
