#include "scenario/site_index.h"

#include <algorithm>
#include <limits>

namespace twinrender {

SiteIndex::SiteIndex(std::span<const PlanePosition> positions) {
  for (const PlanePosition position : positions) {
    entries_.push_back({position, entries_.size()});
  }
  std::ranges::sort(entries_, {}, [](const Entry& entry) { return entry.position.east_m; });
}

std::vector<SiteIndex::Entry>::const_iterator SiteIndex::find_first_east_of(double east_m) const {
  return std::ranges::lower_bound(entries_, east_m, {}, [](const Entry& entry) { return entry.position.east_m; });
}

SiteIndex::Nearest SiteIndex::find_nearest(PlanePosition position) const {
  // Each is a squared distance and an index.
  std::pair<double, std::size_t> first{std::numeric_limits<double>::infinity(), 0};
  auto second = first;
  // Returns false if neither entry nor any beyond it can be one of the two nearest.
  const auto visit_entry = [&](const Entry& entry) {
    const PlanePosition offset = entry.position - position;
    second = std::min(second, {get_squared_length(offset), entry.index});
    if (second < first) {
      std::swap(first, second);
    }
    return offset.east_m * offset.east_m <= second.first;
  };
  auto east = find_first_east_of(position.east_m);
  auto west = std::reverse_iterator(east);
  while (east != entries_.end() || west != entries_.rend()) {
    east = east != entries_.end() && visit_entry(*east) ? east + 1 : entries_.end();
    west = west != entries_.rend() && visit_entry(*west) ? west + 1 : entries_.rend();
  }
  return {first.second, (std::sqrt(second.first) - std::sqrt(first.first)) / 2};
}

std::vector<std::size_t> SiteIndex::list_within(PlanePosition center, double radius_m) const {
  std::vector<std::size_t> indexes;
  for (const Entry& entry :
       std::span(find_first_east_of(center.east_m - radius_m), find_first_east_of(center.east_m + radius_m))) {
    if (get_squared_length(entry.position - center) < radius_m * radius_m) {
      indexes.push_back(entry.index);
    }
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace twinrender
