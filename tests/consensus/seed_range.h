#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>

namespace twinrender {

inline std::uint64_t read_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no test modifies the environment.
  return text == nullptr ? default_value : std::stoull(text);
}

/// Returns the seeds 1 to default_count, unless TWINRENDER_FIRST_SEED or TWINRENDER_SEED_COUNT select others.
inline auto get_seed_range(std::uint64_t default_count) {
  const std::uint64_t first_seed = read_variable("TWINRENDER_FIRST_SEED", 1);
  return std::views::iota(first_seed, first_seed + read_variable("TWINRENDER_SEED_COUNT", default_count));
}

}  // namespace twinrender
