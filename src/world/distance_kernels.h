// The vectorized loops of NearestEntityQuery. They select the instruction set at run time.
#pragma once

#include "world/nearest_entities.h"

namespace twinrender {

/// Parallel arrays, each with Cell::position_padding_count elements of padding after its capacity.
struct Candidates {
  SquaredDistance* distances = nullptr;
  std::int32_t* references = nullptr;
  std::size_t count = 0;
};

/// Replaces candidates with the entities within distance_max of center, in ascending order of reference.
void filter_candidates(std::span<const NearestEntityQuery::Source> sources, PackedPosition center,
                       SquaredDistance distance_max, std::int32_t excluded_reference, Candidates& candidates);

/// Returns the distance of the rank-th nearest candidate, searching from guess. Requires 1 <= rank <= candidates.count.
SquaredDistance find_ranked_distance(const Candidates& candidates, std::size_t rank, SquaredDistance guess);

struct PartitionCounts {
  std::size_t nearer_count = 0;
  std::size_t tie_count = 0;
};

/// Overwrites candidates.references with the references that are nearer than distance, and candidates.distances with
/// the references that are exactly at it. Both keep their order.
PartitionCounts partition_candidates(const Candidates& candidates, SquaredDistance distance);

}  // namespace twinrender
