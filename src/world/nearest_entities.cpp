#include "world/nearest_entities.h"

#include "world/distance_kernels.h"

namespace twinrender {
namespace {

/// Returns this thread's scratch arrays, with room for every entity of sources.
Candidates allocate_candidates(std::span<const NearestEntityQuery::Source> sources) {
  thread_local std::vector<std::int32_t> storage;
  std::size_t capacity = Cell::position_padding_count;
  for (const NearestEntityQuery::Source& source : sources) {
    capacity += source.entity_count;
  }
  if (storage.size() < 2 * capacity) {
    storage.resize(2 * capacity);
  }
  return {storage.data(), storage.data() + capacity};
}

}  // namespace

SquaredDistance NearestEntityQuery::select(SquaredDistance distance_hint, std::vector<const Entity*>& entities) const {
  if (count_max_ == 0) {
    entities.clear();
    return 0;
  }
  const SquaredDistance guess = std::min(distance_hint > 0 ? distance_hint : estimate_distance(), range_);
  Candidates candidates = allocate_candidates(get_sources());
  // The margin of a quarter lets the first pass suffice unless the density has dropped.
  for (std::int64_t limit = guess + guess / 4 + 1;; limit *= 4) {
    filter_candidates(get_sources(), center_, std::min<std::int64_t>(limit, range_), excluded_reference_, candidates);
    if (candidates.count >= count_max_ || limit >= range_) {
      break;
    }
  }

  SquaredDistance distance = range_;
  if (candidates.count >= count_max_) {
    distance = find_ranked_distance(candidates, count_max_, guess);
    const auto [nearer_count, tie_count] = partition_candidates(candidates, distance);
    sort_ties({candidates.distances, tie_count}, count_max_ - nearer_count);
    std::copy_n(candidates.distances, count_max_ - nearer_count, candidates.references + nearer_count);
    candidates.count = count_max_;
  }
  entities.resize(candidates.count);
  std::transform(candidates.references, candidates.references + candidates.count, entities.begin(),
                 [this](std::int32_t reference) { return resolve_reference(reference); });
  return distance;
}

const Entity* NearestEntityQuery::resolve_reference(std::int32_t reference) const {
  return sources_[reference >> entity_index_bit_count].entities + (reference & ((1 << entity_index_bit_count) - 1));
}

/// Returns the squared radius that holds count_max_ entities at the density of the center's cell.
SquaredDistance NearestEntityQuery::estimate_distance() const {
  const auto center = std::ranges::find(get_sources(), 0, &Source::distance_min);
  const std::size_t entity_count = center == get_sources().end() ? 0 : center->entity_count;
  const double distance = static_cast<double>(cell_area_) * static_cast<double>(count_max_) / (3.0 * entity_count + 1);
  return static_cast<SquaredDistance>(std::min<double>(distance, range_));
}

/// Moves the required_count references with the lowest entity ids to the front.
void NearestEntityQuery::sort_ties(std::span<std::int32_t> references, std::size_t required_count) const {
  // The references of one source are in id order already.
  if (references.front() >> entity_index_bit_count != references.back() >> entity_index_bit_count) {
    std::ranges::nth_element(references, references.begin() + required_count, {},
                             [this](std::int32_t reference) { return resolve_reference(reference)->id; });
  }
}

}  // namespace twinrender
