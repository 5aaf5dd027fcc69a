#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numbers>

#include "protocol/environment.h"

namespace twinrender {

/// SplitMix64, for emulation and tests. It is predictable, so it must not produce a real secret.
class SeededRandom final : public RandomSource {
 public:
  using result_type = std::uint64_t;

  /// Generators with one seed and different values of stream_index are independent.
  explicit SeededRandom(std::uint64_t seed, std::uint64_t stream_index = 0)
      : state_(mix_bits(mix_bits(seed) + stream_index)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return mix_bits(state_ += 0x9E3779B97F4A7C15U); }

  void fill(MutableByteView output) override {
    for (std::size_t offset = 0; offset < output.size(); offset += sizeof(result_type)) {
      const result_type bits = (*this)();
      std::memcpy(&output[offset], &bits, std::min(sizeof bits, output.size() - offset));
    }
  }

  /// Returns a value in [low, high).
  double draw_uniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>((*this)() >> 11U) * 0x1p-53;
  }
  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }
  double draw_exponential(double mean) { return -mean * std::log(1 - draw_uniform()); }
  double draw_normal(double standard_deviation) {
    const double radius = std::sqrt(draw_exponential(2));
    return standard_deviation * radius * std::cos(draw_uniform(0, 2 * std::numbers::pi));
  }

 private:
  static constexpr std::uint64_t mix_bits(std::uint64_t value) {
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
    return value ^ (value >> 31U);
  }

  std::uint64_t state_;
};

}  // namespace twinrender
