#pragma once

#include <cstdint>

namespace twinrender {

/// A clock epoch orders by its generation, which is a Raft term plus ClockFloor::generation_offset. A restored log
/// repeats terms, so random bits follow. The low byte, which clients compare, is that of the generation.
inline constexpr unsigned clock_generation_shift = 24;
constexpr std::uint64_t make_clock_epoch(std::uint64_t generation, std::uint16_t random_bits) {
  return generation << clock_generation_shift | std::uint64_t{random_bits} << 8U | (generation & 0xFFU);
}
constexpr std::uint64_t get_clock_generation(std::uint64_t clock_epoch) {
  return clock_epoch >> clock_generation_shift;
}

}  // namespace twinrender
