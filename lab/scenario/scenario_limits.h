// The size limits of a scenario, as stated in docs/scenarios.md.
#pragma once

#include <cstdint>

namespace twinrender::scenario_limits {

inline constexpr std::size_t site_count_max = 4096;
inline constexpr std::size_t player_count_max = 1'000'000;
inline constexpr std::size_t logic_voter_count_max = 9;
/// For scenario files and presets. The fewest voters that tolerate a rollback.
inline constexpr std::size_t default_logic_voter_count = 4;
inline constexpr std::size_t logic_learner_count_max = 16;
inline constexpr std::uintmax_t table_size_max = 1U << 30U;
inline constexpr double time_max_s = 86'400;
inline constexpr std::uint32_t session_count_max = 1'000'000;
inline constexpr std::uint32_t render_extra_cost_max = 1'000'000;
inline constexpr double delay_max_ms = 10'000;
inline constexpr double taps_per_s_max = 10'000;

}  // namespace twinrender::scenario_limits
