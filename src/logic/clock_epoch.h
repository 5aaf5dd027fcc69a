#pragma once

#include <cstdint>

#include "protocol/incarnation_order.h"

namespace twinrender {

/// A clock epoch orders by its generation, which is a Raft term plus ClockFloor::generation_offset. A restored log
/// repeats terms, so random bits follow. The low byte, which clients compare, is that of the generation.
/// See get_clock_epoch_number() for the bits above it.
inline constexpr unsigned clock_generation_shift = 24;
constexpr std::uint64_t make_clock_epoch(std::uint64_t generation, std::uint16_t random_bits,
                                         std::uint64_t previous_epoch) {
  const std::uint64_t number = (get_clock_epoch_number(previous_epoch) + 1) % clock_epoch_number_count;
  const std::uint64_t middle_bits = random_bits - random_bits % clock_epoch_number_count + number;
  return generation << clock_generation_shift | middle_bits << 8U | (generation & 0xFFU);
}
constexpr std::uint64_t get_clock_generation(std::uint64_t clock_epoch) {
  return clock_epoch >> clock_generation_shift;
}

}  // namespace twinrender
