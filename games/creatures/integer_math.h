// Integer replacements for <cmath>, whose results differ between compilers and libraries.
#pragma once

#include <cstdint>

namespace twinrender::creatures {

inline constexpr int unit_length = 1024;

/// Returns unit_length * sin(angle), with angle in 1/65536 turn, by Bhaskara's approximation (error below 0.3%).
constexpr int compute_sine(std::uint16_t angle) {
  const int half_turn_angle = angle % 32768 / 32;
  const int parabola = half_turn_angle * (1024 - half_turn_angle);
  const int magnitude = 4 * unit_length * parabola / (5 * 1024 * 1024 / 4 - parabola);
  return angle < 32768 ? magnitude : -magnitude;
}

constexpr int compute_cosine(std::uint16_t angle) {
  return compute_sine(angle + 16384);
}

/// The SplitMix64 finalizer, reduced to 32 bits.
constexpr std::uint32_t hash_integer(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebU;
  return value >> 32U;
}

}  // namespace twinrender::creatures
