#pragma once

#include "protocol/seeded_random.h"
#include "protocol/site.h"

namespace twinrender {

inline constexpr GeoPosition uneven_city_origin{-37.8, 145};

/// Returns the sites of a city: a dense center at the origin, further districts of any density, rows along arterial
/// roads and sparse suburbs. A river runs north at 600 to 1,400 m east, and a bay lies to the southwest.
inline std::vector<PlanePosition> create_uneven_city(std::size_t site_count, std::uint64_t seed) {
  SeededRandom random(seed);
  std::vector<std::pair<PlanePosition, double>> districts{{{}, 300}};
  for (int index = 0; index < 5; ++index) {
    districts.emplace_back(PlanePosition{random.draw_normal(3000), random.draw_normal(3000)},
                           random.draw_uniform(15, 500));
  }
  std::vector<PlanePosition> positions;
  while (positions.size() < site_count) {
    const double kind = random.draw_uniform();
    PlanePosition position{random.draw_normal(3500), random.draw_normal(3500)};
    if (kind < 0.65) {
      const auto& [center, deviation_m] = districts[kind < 0.3 ? 0 : random() % districts.size()];
      position = center + PlanePosition{random.draw_normal(deviation_m), random.draw_normal(deviation_m)};
    } else if (kind < 0.8) {
      const auto angle = static_cast<double>(random() % 3);
      position = PlanePosition{std::cos(angle), std::sin(angle)} * random.draw_uniform(0, 8000);
    }
    if ((position.east_m < 600 || position.east_m > 1400) && get_distance_m(position, {-3000, -3500}) > 3500) {
      positions.push_back(position);
    }
  }
  return positions;
}

}  // namespace twinrender
