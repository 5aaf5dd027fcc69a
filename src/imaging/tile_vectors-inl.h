// Spatial prediction in tiles of 16 samples. Highway includes this file once per instruction set, and toggles
// HWY_TARGET_TOGGLE in between.
#if defined(TWINRENDER_TILE_VECTORS_TOGGLE) == defined(HWY_TARGET_TOGGLE)
#ifdef TWINRENDER_TILE_VECTORS_TOGGLE
#undef TWINRENDER_TILE_VECTORS_TOGGLE
#else
#define TWINRENDER_TILE_VECTORS_TOGGLE
#endif

#include <hwy/highway.h>

#include "imaging/sparse_bytes.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
inline constexpr hn::CappedTag<std::uint8_t, vector_size_max> bytes;
inline constexpr std::size_t vector_size = hn::MaxLanes(bytes);
/// Horizontal prediction restarts in every tile, because byte shifts do not cross 128-bit blocks.
inline constexpr hn::Full128<std::uint8_t> tile;

/// Samples from first_index on are predicted from the sample that is distance earlier, which lies above them.
/// Neither value depends on the vector size, so every target writes the same bytes.
struct VerticalPrediction {
  std::size_t distance;
  std::size_t first_index;

  explicit VerticalPrediction(std::size_t width)
      : distance(hwy::RoundUpTo(vector_size_max, width)), first_index(hwy::RoundUpTo(distance, vector_size_max)) {}

  template <typename Tag>
  [[nodiscard]] HWY_INLINE hn::Vec<Tag> load(Tag tag, const std::uint8_t* samples, std::size_t index) const {
    return index < first_index ? hn::Zero(tag) : hn::LoadU(tag, samples + index - distance);
  }
};

/// Calls visit(tag, index) for consecutive vectors. size is a multiple of the tile size.
template <typename Visit>
HWY_INLINE void visit_vectors(std::size_t size, const Visit& visit) {
  std::size_t index = 0;
  for (; index + hn::Lanes(bytes) <= size; index += hn::Lanes(bytes)) {
    visit(bytes, index);
  }
  for (; index < size; index += hn::Lanes(tile)) {
    visit(tile, index);
  }
}

template <typename Tag>
HWY_INLINE hn::Vec<Tag> subtract_left_neighbors(Tag tag, hn::Vec<Tag> values) {
  return hn::Sub(values, hn::ShiftLeftBytes<1>(tag, values));
}

/// The inverse of subtract_left_neighbors.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> sum_tile_prefixes(Tag tag, hn::Vec<Tag> sums) {
  sums = hn::Add(sums, hn::ShiftLeftBytes<1>(tag, sums));
  sums = hn::Add(sums, hn::ShiftLeftBytes<2>(tag, sums));
  sums = hn::Add(sums, hn::ShiftLeftBytes<4>(tag, sums));
  return hn::Add(sums, hn::ShiftLeftBytes<8>(tag, sums));
}

}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
