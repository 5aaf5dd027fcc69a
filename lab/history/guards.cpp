#include "history/guards.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr double short_interruption_max_ms = 40;

std::vector<GuardResult> evaluate_guards(std::vector<GuardResult> guards, const FigureLookup& get_figure) {
  for (GuardResult& guard : guards) {
    guard.value = get_figure(guard.figure_name);
    guard.has_passed =
        guard.value && (guard.is_upper_limit ? *guard.value <= guard.limit : *guard.value >= guard.limit);
  }
  return guards;
}

/// Returns the largest value that the key has in the [link] table or in a link event.
double get_link_maximum(const Scenario& scenario, double LinkParameters::* key) {
  double maximum = scenario.link.*key;
  for (const LinkEvent& event : scenario.link_events) {
    for (const auto& [member, value] : event.overrides) {
      maximum = member == key ? std::max(maximum, value) : maximum;
    }
  }
  return maximum;
}

bool has_bursts_or_long_interruptions(const Scenario& scenario) {
  return get_link_maximum(scenario, &LinkParameters::loss_burst_packets) > 1 ||
         get_link_maximum(scenario, &LinkParameters::handover_blackout_ms) > short_interruption_max_ms;
}

}  // namespace

std::vector<GuardResult> evaluate_reference_guards(const FigureLookup& get_figure) {
  return evaluate_guards({{"tap_latency_p99_ms", true, 120},
                          {"pose_age_p99_ms", true, 50},
                          {"view_error_p99_deg", true, 1},
                          {"bytes_per_frame", true, 1600},
                          {"predicted_frames_percent", true, 0.5},
                          {"missed_refreshes_percent", true, 0.05},
                          {"handover_completed_percent", false, 99},
                          {"overdue_percent", true, 5},
                          {"return_percent", true, 5},
                          {"flicker_p99", true, 1},
                          {"ungated_switch_count", true, 0}},
                         get_figure);
}

std::vector<GuardResult> evaluate_real_conditions_guards(const Scenario& scenario, const FigureLookup& get_figure) {
  return evaluate_guards({{"tap_latency_p99_ms", true, has_bursts_or_long_interruptions(scenario) ? 200.0 : 150.0},
                          {"view_error_p99_deg", true, 4},
                          {"bytes_per_frame", true, 3500},
                          {"missed_refreshes_percent", true, 0.05},
                          {"handover_completed_percent", false, 99},
                          {"overdue_percent", true, 5},
                          {"return_percent", true, 5},
                          {"flicker_p99", true, 1},
                          {"ungated_switch_percent", true, 0.1}},
                         get_figure);
}

std::vector<std::string_view> list_missed_guards(std::span<const GuardResult> guards) {
  std::vector<std::string_view> names;
  for (const GuardResult& guard : guards) {
    if (!guard.has_passed) {
      names.push_back(guard.figure_name);
    }
  }
  return names;
}

}  // namespace twinrender
