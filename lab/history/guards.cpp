#include "history/guards.h"

#include <algorithm>

#include "scenario/link_keys.h"

namespace twinrender {
namespace {

constexpr double short_interruption_max_ms = 40;
constexpr std::array interruption_keys{&LinkParameters::handover_blackout_ms, &LinkParameters::handover_blackout_max_ms,
                                       &LinkParameters::blackout_ms, &LinkParameters::stall_ms};

std::vector<GuardResult> evaluate_guards(std::vector<GuardResult> guards, const FigureLookup& get_figure) {
  for (GuardResult& guard : guards) {
    guard.value = get_figure(guard.figure_name);
    guard.has_passed =
        guard.value && (guard.is_upper_limit ? *guard.value <= guard.limit : *guard.value >= guard.limit);
  }
  return guards;
}

bool is_burst_or_long_interruption(double LinkParameters::* key, double value) {
  if (key == &LinkParameters::loss_burst_packets || key == &LinkParameters::loss_burst_ms) {
    return value > LinkParameters{}.*key;
  }
  return std::ranges::count(interruption_keys, key) > 0 && value > short_interruption_max_ms;
}

bool has_bursts_or_long_interruptions(const LinkEvent& event) {
  return (event.is_stall && (event.end_s - event.start_s) * 1000 > short_interruption_max_ms) ||
         std::ranges::any_of(event.overrides, [](const auto& entry) {
           return is_burst_or_long_interruption(entry.first, entry.second);
         });
}

double get_real_conditions_tap_latency_limit_ms(const Scenario& scenario) {
  const auto is_harsh_key = [&](const LinkKey& key) {
    return is_burst_or_long_interruption(key.member, scenario.link.*key.member);
  };
  const bool is_harsh =
      std::ranges::any_of(link_keys, is_harsh_key) || std::ranges::any_of(further_link_keys, is_harsh_key) ||
      std::ranges::any_of(scenario.link_defaults, has_bursts_or_long_interruptions) ||
      std::ranges::any_of(scenario.link_events, has_bursts_or_long_interruptions) ||
      std::ranges::any_of(scenario.blackout_zones,
                          [](const BlackoutZone& zone) { return zone.blackout_ms > short_interruption_max_ms; }) ||
      std::ranges::any_of(scenario.node_stalls,
                          [](const NodeStall& stall) { return stall.duration_s > short_interruption_max_ms / 1000; });
  return is_harsh ? 200 : 150;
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
  return evaluate_guards({{"tap_latency_p99_ms", true, get_real_conditions_tap_latency_limit_ms(scenario)},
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
