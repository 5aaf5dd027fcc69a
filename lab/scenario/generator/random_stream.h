#pragma once

#include <random>

#include "protocol/site.h"

namespace twinrender {

/// Returns the vector of length_m at angle radians counterclockwise from east.
inline PlanePosition make_polar_offset(double length_m, double angle) {
  return {length_m * std::cos(angle), length_m * std::sin(angle)};
}

/// Seeded random values. Callers draw at most one per expression, since the order of evaluation is unspecified.
class RandomStream {
 public:
  explicit RandomStream(std::uint64_t seed) : engine_(seed) {}

  template <typename Distribution>
  auto draw(Distribution&& distribution) {
    return std::forward<Distribution>(distribution)(engine_);
  }
  double draw_uniform(double minimum, double maximum) { return draw(std::uniform_real_distribution(minimum, maximum)); }
  std::size_t draw_index(std::size_t count) { return draw(std::uniform_int_distribution<std::size_t>(0, count - 1)); }
  bool draw_chance(double probability) { return draw(std::bernoulli_distribution(probability)); }
  double draw_angle() { return draw_uniform(0, 2 * std::numbers::pi); }
  /// Returns a point that is uniformly distributed over a disc around the origin.
  PlanePosition draw_offset(double radius_m) {
    const double length_m = radius_m * std::sqrt(draw_uniform(0, 1));
    return make_polar_offset(length_m, draw_angle());
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace twinrender
