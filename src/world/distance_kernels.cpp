#include "world/distance_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/distance_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::int32_t, Cell::position_padding_count>;
using Vector = hn::Vec<Tag>;
constexpr Tag tag;
constexpr SquaredDistance infinite_distance = std::numeric_limits<SquaredDistance>::max();

HWY_INLINE Vector compute_distances(const PackedPosition* positions, PackedPosition center) {
  const hn::RebindToUnsigned<Tag> packed_tag;
  const hn::Repartition<std::int16_t, Tag> coordinate_tag;
  const auto offsets = hn::Sub(hn::BitCast(coordinate_tag, hn::LoadU(packed_tag, positions)),
                               hn::BitCast(coordinate_tag, hn::Set(packed_tag, center)));
  Vector other_squares = hn::Zero(tag);
  const Vector squares = hn::ReorderWidenMulAccumulate(tag, offsets, offsets, hn::Zero(tag), other_squares);
  return hn::RearrangeToOddPlusEven(squares, other_squares);
}

#if HWY_TARGET == HWY_AVX2
/// For each mask, the indexes of its set bits, in 4 bits each.
constexpr auto selected_lanes = [] {
  std::array<std::int32_t, 256> table{};
  for (std::size_t mask = 0; mask < table.size(); ++mask) {
    for (int lane = 7; lane >= 0; --lane) {
      table[mask] = (mask >> lane & 1U) != 0 ? 16 * table[mask] + lane : table[mask];
    }
  }
  return table;
}();

/// GCC copies the table of Highway 1.0's Compress to the stack in every call.
HWY_INLINE void store_selected(Vector values, hn::Mask<Tag> is_selected, std::int32_t* output) {
  std::array<std::uint8_t, 8> mask{};
  hn::StoreMaskBits(tag, is_selected, mask.data());
  const Vector lanes = hn::Shr(hn::Set(tag, selected_lanes[mask[0]]), hn::ShiftLeft<2>(hn::Iota(tag, 0)));
  hn::StoreU(hn::TableLookupLanes(values, hn::IndicesFromVec(tag, hn::And(lanes, hn::Set(tag, 7)))), tag, output);
}
#else
/// CompressStore would be shorter, but its AVX-512 instruction is microcoded on some processors.
HWY_INLINE void store_selected(Vector values, hn::Mask<Tag> is_selected, std::int32_t* output) {
  hn::StoreU(hn::Compress(values, is_selected), tag, output);
}
#endif

void filter(std::span<const NearestEntityQuery::Source> sources, PackedPosition center, SquaredDistance distance_max,
            std::int32_t excluded_reference, Candidates& candidates) {
  const auto lane_count = static_cast<std::int32_t>(hn::Lanes(tag));
  const Vector limit = hn::Set(tag, distance_max + 1);
  const Vector lane_indexes = hn::Iota(tag, 0);
  SquaredDistance* const distances = candidates.distances;
  std::int32_t* const references = candidates.references;
  std::size_t count = 0;
  for (std::size_t source_index = 0; source_index < sources.size(); ++source_index) {
    const NearestEntityQuery::Source source = sources[source_index];
    if (source.distance_min > distance_max) {
      continue;
    }
    const auto first = static_cast<std::int32_t>(source_index << NearestEntityQuery::entity_index_bit_count);
    const Vector end = hn::Set(tag, first + source.entity_count);
    Vector reference = hn::Add(lane_indexes, hn::Set(tag, first));
    for (std::int32_t index = 0; index < source.entity_count; index += lane_count) {
      const Vector distance = compute_distances(source.positions + index, center);
      const auto is_selected = hn::AndNot(hn::Eq(reference, hn::Set(tag, excluded_reference)),
                                          hn::And(hn::Lt(distance, limit), hn::Lt(reference, end)));
      store_selected(distance, is_selected, distances + count);
      store_selected(reference, is_selected, references + count);
      count += hn::CountTrue(tag, is_selected);
      reference = hn::Add(reference, hn::Set(tag, lane_count));
    }
  }
  // The other kernels read whole vectors.
  hn::StoreU(hn::Set(tag, infinite_distance), tag, distances + count);
  candidates.count = count;
}

/// Each pass counts the distances up to a pivot and moves one bound to the nearest distance that occurs, so that ties
/// cost no passes. The first pivots assume an even density; bisection then bounds the worst case.
SquaredDistance find_rank(const Candidates& candidates, std::size_t rank, SquaredDistance guess) {
  constexpr int interpolation_count_max = 4;
  std::int64_t low = 0;
  std::int64_t high = infinite_distance;
  std::int64_t pivot = guess;
  for (int pass = 0; low < high; ++pass) {
    const Vector limit = hn::Set(tag, static_cast<SquaredDistance>(pivot));
    Vector below = hn::Zero(tag);
    Vector above = hn::Set(tag, infinite_distance);
    std::size_t count = 0;
    for (std::size_t index = 0; index < candidates.count; index += hn::Lanes(tag)) {
      const Vector distance = hn::LoadU(tag, candidates.distances + index);
      const auto is_above = hn::Gt(distance, limit);
      below = hn::Max(below, hn::IfThenZeroElse(is_above, distance));
      above = hn::IfThenElse(is_above, hn::Min(above, distance), above);
      count += hn::Lanes(tag) - hn::CountTrue(tag, is_above);
    }
    if (count >= rank) {
      high = hn::GetLane(hn::MaxOfLanes(tag, below));
      low = count == rank ? high : low;
    } else {
      low = hn::GetLane(hn::MinOfLanes(tag, above));
      high = count + 1 == rank ? low : high;
    }
    const auto next =
        pass < interpolation_count_max ? pivot * rank / std::max<std::size_t>(count, 1) : (low + high) / 2;
    pivot = std::max(low, std::min(static_cast<std::int64_t>(next), high - 1));
  }
  return static_cast<SquaredDistance>(low);
}

PartitionCounts partition(const Candidates& candidates, SquaredDistance distance) {
  const Candidates input = candidates;
  const Vector limit = hn::Set(tag, distance);
  PartitionCounts counts;
  for (std::size_t index = 0; index < input.count; index += hn::Lanes(tag)) {
    const Vector distances = hn::LoadU(tag, input.distances + index);
    const Vector references = hn::LoadU(tag, input.references + index);
    store_selected(references, hn::Lt(distances, limit), input.references + counts.nearer_count);
    store_selected(references, hn::Eq(distances, limit), input.distances + counts.tie_count);
    counts.nearer_count += hn::CountTrue(tag, hn::Lt(distances, limit));
    counts.tie_count += hn::CountTrue(tag, hn::Eq(distances, limit));
  }
  return counts;
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(filter);
HWY_EXPORT(find_rank);
HWY_EXPORT(partition);

void filter_candidates(std::span<const NearestEntityQuery::Source> sources, PackedPosition center,
                       SquaredDistance distance_max, std::int32_t excluded_reference, Candidates& candidates) {
  HWY_DYNAMIC_DISPATCH(filter)(sources, center, distance_max, excluded_reference, candidates);
}

SquaredDistance find_ranked_distance(const Candidates& candidates, std::size_t rank, SquaredDistance guess) {
  return HWY_DYNAMIC_DISPATCH(find_rank)(candidates, rank, guess);
}

PartitionCounts partition_candidates(const Candidates& candidates, SquaredDistance distance) {
  return HWY_DYNAMIC_DISPATCH(partition)(candidates, distance);
}

}  // namespace twinrender
#endif
