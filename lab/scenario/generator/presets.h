// One function per preset. options has a player_count and a duration_s.
#pragma once

#include "scenario/generator/generator.h"

namespace twinrender {

/// The players of arrival-burst at its full size.
inline constexpr std::size_t arrival_burst_player_count = 170 + 50 + 210;

/// Of crowd-event. Throws InputError if it exceeds the player count.
[[nodiscard]] std::size_t get_event_player_count(const GeneratorOptions& options);
[[nodiscard]] std::size_t get_event_site_count(std::size_t event_player_count);

[[nodiscard]] Scenario generate_rush_hour(const GeneratorOptions& options);
[[nodiscard]] Scenario generate_crowd_event(const GeneratorOptions& options);
[[nodiscard]] Scenario generate_faults(const GeneratorOptions& options);
[[nodiscard]] Scenario generate_arrival_burst(const GeneratorOptions& options);
[[nodiscard]] Scenario generate_boundary(const GeneratorOptions& options);

}  // namespace twinrender
