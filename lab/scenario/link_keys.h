#pragma once

#include "scenario/scenario.h"
#include "scenario/scenario_limits.h"

namespace twinrender {

/// A key of the [link] table, and its inclusive range.
struct LinkKey {
  std::string_view name;
  double LinkParameters::* member;
  double minimum;
  double maximum;
};

/// The keys that a generated scenario lists.
inline constexpr auto link_keys = std::to_array<LinkKey>({
    {"base_delay_ms", &LinkParameters::base_delay_ms, 0, scenario_limits::delay_max_ms},
    {"delay_per_km_ms", &LinkParameters::delay_per_km_ms, 0, scenario_limits::delay_max_ms},
    {"jitter_ms", &LinkParameters::jitter_ms, 0, scenario_limits::delay_max_ms},
    {"loss_percent", &LinkParameters::loss_percent, 0, 100},
    {"loss_burst_packets", &LinkParameters::loss_burst_packets, 1, 1e6},
    {"duplicate_percent", &LinkParameters::duplicate_percent, 0, 100},
    {"position_noise_m", &LinkParameters::position_noise_m, 0, 10'000},
    {"position_correlation_s", &LinkParameters::position_correlation_s, 0, scenario_limits::time_max_s},
    {"position_outlier_percent", &LinkParameters::position_outlier_percent, 0, 100},
    {"position_outlier_m", &LinkParameters::position_outlier_m, 0, 100'000},
    {"bandwidth_kbit_per_s", &LinkParameters::bandwidth_kbit_per_s, 0, 1e8},
    {"queue_packets", &LinkParameters::queue_packets, 1, 1e6},
    {"payload_bytes_max", &LinkParameters::payload_bytes_max, 1, 65'507},
    {"handover_blackout_ms", &LinkParameters::handover_blackout_ms, 0, scenario_limits::delay_max_ms},
});

inline constexpr auto further_link_keys = std::to_array<LinkKey>({
    {"handover_blackout_max_ms", &LinkParameters::handover_blackout_max_ms, 0, scenario_limits::delay_max_ms},
    {"loss_burst_ms", &LinkParameters::loss_burst_ms, 0, scenario_limits::delay_max_ms},
    {"blackout_ms", &LinkParameters::blackout_ms, 0, scenario_limits::delay_max_ms},
    {"blackout_period_s", &LinkParameters::blackout_period_s, 0.001, scenario_limits::time_max_s},
    {"stall_ms", &LinkParameters::stall_ms, 0, scenario_limits::delay_max_ms},
    {"stall_period_s", &LinkParameters::stall_period_s, 0.001, scenario_limits::time_max_s},
    {"trace_offset_s", &LinkParameters::trace_offset_s, 0, scenario_limits::time_max_s},
    {"trace_stagger_s", &LinkParameters::trace_stagger_s, 0, 1000},
    {"position_delay_s", &LinkParameters::position_delay_s, 0, scenario_limits::time_max_s},
    {"position_stale_percent", &LinkParameters::position_stale_percent, 0, 100},
    {"position_missing_percent", &LinkParameters::position_missing_percent, 0, 100},
});

}  // namespace twinrender
