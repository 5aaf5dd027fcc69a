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

inline constexpr auto link_keys = std::to_array<LinkKey>({
    {"base_delay_ms", &LinkParameters::base_delay_ms, 0, scenario_limits::delay_max_ms},
    {"delay_per_km_ms", &LinkParameters::delay_per_km_ms, 0, scenario_limits::delay_max_ms},
    {"jitter_ms", &LinkParameters::jitter_ms, 0, scenario_limits::delay_max_ms},
    {"loss_percent", &LinkParameters::loss_percent, 0, 100},
    {"loss_burst_packets", &LinkParameters::loss_burst_packets, 1, 1e6},
    {"duplicate_percent", &LinkParameters::duplicate_percent, 0, 100},
    {"position_noise_m", &LinkParameters::position_noise_m, 0, 10'000},
    {"position_outlier_percent", &LinkParameters::position_outlier_percent, 0, 100},
    {"position_outlier_m", &LinkParameters::position_outlier_m, 0, 100'000},
    {"bandwidth_kbit_per_s", &LinkParameters::bandwidth_kbit_per_s, 0, 1e8},
    {"queue_packets", &LinkParameters::queue_packets, 1, 1e6},
    {"payload_bytes_max", &LinkParameters::payload_bytes_max, 1, 65'507},
    {"handover_blackout_ms", &LinkParameters::handover_blackout_ms, 0, scenario_limits::delay_max_ms},
});

}  // namespace twinrender
