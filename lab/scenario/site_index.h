#pragma once

#include <span>

#include "protocol/site.h"

namespace twinrender {

/// Finds sites by position. A query reads only those in a strip from south to north, so its cost grows with the square
/// root of the number of sites.
class SiteIndex {
 public:
  struct Nearest {
    std::size_t index = 0;  ///< In the constructor's positions.
    /// That site is the nearest of every position within this distance of the queried one.
    double valid_radius_m = 0;
  };

  /// positions must not be empty.
  explicit SiteIndex(std::span<const PlanePosition> positions);

  /// Of sites at equal distances, it returns the one with the lowest index.
  [[nodiscard]] Nearest find_nearest(PlanePosition position) const;
  /// Returns the indexes in ascending order.
  [[nodiscard]] std::vector<std::size_t> list_within(PlanePosition center, double radius_m) const;

 private:
  struct Entry {
    PlanePosition position;
    std::size_t index = 0;
  };

  [[nodiscard]] std::vector<Entry>::const_iterator find_first_east_of(double east_m) const;

  std::vector<Entry> entries_;  ///< From west to east.
};

}  // namespace twinrender
