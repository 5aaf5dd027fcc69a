// Highway compiles this file once per instruction set and selects one at run time.
#include "video/inter/prediction.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "video/inter/prediction.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/tile_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

constexpr hn::Repartition<std::uint64_t, decltype(bytes)> groups;
/// The searches read this many probes of vector_size_max samples, whatever the size of the plane.
constexpr std::size_t shift_probe_count = 24;
constexpr std::size_t tone_probe_count = 48;

/// Returns the distance between probes. It is an odd number of vectors, so that probes fall into different columns.
std::size_t get_probe_stride(std::size_t sample_count, std::size_t probe_count) {
  return (hwy::DivCeil(sample_count, probe_count * vector_size_max) | 1U) * vector_size_max;
}

Shift find_shift(PlaneSize size, const std::uint8_t* samples, const std::uint8_t* reference, float right, float down) {
  // Larger differences count no more, so that moving objects do not outweigh the background.
  constexpr std::uint8_t difference_max = 12;
  right = std::clamp<float>(right, 1 - size.width, size.width - 1);
  down = std::clamp<float>(down, 1 - size.height, size.height - 1);
  const int right_min = std::floor(right);
  const int right_max = std::ceil(right);
  const int down_min = std::floor(down);
  const int down_max = std::ceil(down);
  const std::ptrdiff_t begin = std::max(0, -down_min * size.width - right_min);
  const std::ptrdiff_t end = size.width * size.height - std::max(0, down_max * size.width + right_max);
  const std::ptrdiff_t stride = get_probe_stride(size.get_sample_count(), shift_probe_count);
  Shift best_shift;
  std::uint64_t best_cost = std::numeric_limits<std::uint64_t>::max();
  for (int row_count = down_min; row_count <= down_max; ++row_count) {
    for (int column_count = right_min; column_count <= right_max; ++column_count) {
      auto costs = hn::Zero(groups);
      for (std::ptrdiff_t probe = begin; probe + std::ptrdiff_t{vector_size_max} <= end; probe += stride) {
        for (std::size_t lane = 0; lane < vector_size_max; lane += hn::Lanes(bytes)) {
          const auto current = hn::LoadU(bytes, samples + probe + lane);
          const auto shifted = hn::LoadU(bytes, reference + (probe + row_count * size.width + column_count) + lane);
          const auto difference = hn::Sub(hn::Max(current, shifted), hn::Min(current, shifted));
          costs = hn::Add(costs, hn::SumsOf8(hn::Min(difference, hn::Set(bytes, difference_max))));
        }
      }
      if (const std::uint64_t cost = hn::GetLane(hn::SumOfLanes(groups, costs)); cost < best_cost) {
        best_cost = cost;
        best_shift = {static_cast<std::int16_t>(column_count), static_cast<std::int16_t>(row_count)};
      }
    }
  }
  return best_shift;
}

void shift_plane(PlaneSize size, const std::uint8_t* reference, Shift shift, std::uint8_t* prediction) {
  const int lane_count = hn::Lanes(bytes);
  const int right = std::clamp<int>(shift.right, 1 - size.width, size.width - 1);
  const int begin = std::max(0, -right);
  const int end = size.width - std::max(0, right);
  // Each store may run into the next part, which is written later.
  for (int row = 0; row < size.height; ++row, prediction += size.width) {
    const std::uint8_t* source = reference + std::clamp(row + shift.down, 0, size.height - 1) * size.width;
    for (int column = 0; column < begin; column += lane_count) {
      hn::StoreU(hn::Set(bytes, source[0]), bytes, prediction + column);
    }
    for (int column = begin; column < end; column += lane_count) {
      hn::StoreU(hn::LoadU(bytes, source + (column + right)), bytes, prediction + column);
    }
    for (int column = end; column < size.width; column += lane_count) {
      hn::StoreU(hn::Set(bytes, source[size.width - 1]), bytes, prediction + column);
    }
  }
}

void estimate_tone_table(ByteView samples, const std::uint8_t* prediction, std::uint8_t* tone_table) {
  constexpr std::uint8_t change_bias = 16;
  constexpr std::size_t capacity = tone_probe_count * vector_size_max;
  alignas(vector_size_max) std::array<std::uint8_t, capacity + vector_size_max> levels;
  alignas(vector_size_max) std::array<std::uint8_t, capacity + vector_size_max> changes;
  std::array<std::uint8_t, capacity / 8> masks;
  std::size_t size = 0;
  const std::size_t stride = get_probe_stride(samples.size(), tone_probe_count);
  for (std::size_t probe = 0; probe < samples.size(); probe += stride) {
    for (std::size_t index = probe; index < probe + vector_size_max; index += hn::Lanes(bytes)) {
      const auto level = hn::LoadU(bytes, prediction + index);
      const auto change = hn::Add(hn::Sub(hn::LoadU(bytes, &samples[index]), level), hn::Set(bytes, change_bias));
      // A vote comes from the start of each run in which neither the level nor its small change varies.
      const auto is_flat = hn::And(hn::Eq(level, hn::ShiftRightBytes<1>(bytes, level)),
                                   hn::Eq(change, hn::ShiftRightBytes<1>(bytes, change)));
      const auto is_small = hn::And(hn::Ne(change, hn::Zero(bytes)), hn::Lt(change, hn::Set(bytes, 2 * change_bias)));
      const auto is_start = hn::And(hn::Ne(level, hn::ShiftLeftBytes<1>(bytes, level)), hn::Ne(level, hn::Zero(bytes)));
      const auto is_vote = hn::And(hn::And(is_flat, is_small), is_start);
      hn::Store(hn::IfThenElseZero(is_vote, level), bytes, &levels[size]);
      hn::Store(hn::IfThenElseZero(is_vote, change), bytes, &changes[size]);
      size += hn::Lanes(bytes);
    }
  }
  const std::size_t vote_count = twinrender::pack_nonzero({levels.data(), size}, masks.data(), levels.data());
  twinrender::pack_nonzero({changes.data(), size}, masks.data(), changes.data());

  // Votes go to three tables in turn, where they overwrite each other. Unlike counting, that needs no load which waits
  // for an earlier store.
  alignas(vector_size_max) std::array<std::array<std::uint8_t, tone_table_size>, 3> tables{};
  for (std::size_t index = 0; index + tables.size() <= vote_count; index += tables.size()) {
    tables[0][levels[index]] = changes[index];
    tables[1][levels[index + 1]] = changes[index + 1];
    tables[2][levels[index + 2]] = changes[index + 2];
  }
  for (std::size_t level = 0; level < tone_table_size; level += hn::Lanes(bytes)) {
    const auto first = hn::Load(bytes, &tables[0][level]);
    const auto second = hn::Load(bytes, &tables[1][level]);
    const auto third = hn::Load(bytes, &tables[2][level]);
    const auto median = hn::Max(hn::Min(first, second), hn::Min(hn::Max(first, second), third));
    const auto change = hn::IfThenElse(hn::Eq(median, hn::Zero(bytes)), hn::Max(hn::Max(first, second), third), median);
    hn::StoreU(hn::IfThenZeroElse(hn::Eq(change, hn::Zero(bytes)), hn::Sub(change, hn::Set(bytes, change_bias))), bytes,
               tone_table + level);
  }
}

#if HWY_TARGET == HWY_AVX3_DL
/// With VBMI, a lookup in 256 bytes is two permutes. Highway 1.0 does not expose them.
void apply_tone_table(const std::uint8_t* tone_table, MutableByteView prediction) {
  const std::array quarters{hn::LoadU(bytes, tone_table), hn::LoadU(bytes, tone_table + 64),
                            hn::LoadU(bytes, tone_table + 128), hn::LoadU(bytes, tone_table + 192)};
  for (std::size_t index = 0; index < prediction.size(); index += hn::Lanes(bytes)) {
    const auto levels = hn::LoadU(bytes, &prediction[index]);
    const hn::Vec512<std::uint8_t> changes{_mm512_mask_blend_epi8(
        _mm512_movepi8_mask(levels.raw), _mm512_permutex2var_epi8(quarters[0].raw, levels.raw, quarters[1].raw),
        _mm512_permutex2var_epi8(quarters[2].raw, levels.raw, quarters[3].raw))};
    hn::StoreU(hn::Add(levels, changes), bytes, &prediction[index]);
  }
}
#else
void apply_tone_table(const std::uint8_t* tone_table, MutableByteView prediction) {
  for (std::size_t index = 0; index < prediction.size(); index += hn::Lanes(bytes)) {
    const auto levels = hn::LoadU(bytes, &prediction[index]);
    const auto low_bits = hn::And(levels, hn::Set(bytes, 15));
    const auto high_bits = hn::Xor(levels, low_bits);
    auto mapped = levels;
    HWY_UNROLL(16)
    for (std::size_t first_level = 0; first_level < tone_table_size; first_level += 16) {
      const auto changes = hn::TableLookupBytes(hn::LoadDup128(bytes, tone_table + first_level), low_bits);
      mapped = hn::Add(mapped, hn::IfThenElseZero(hn::Eq(high_bits, hn::Set(bytes, first_level)), changes));
    }
    hn::StoreU(mapped, bytes, &prediction[index]);
  }
}
#endif

/// What a tile's residuals are the difference from.
enum class Mode : std::uint8_t {
  shifted,    ///< The prediction.
  spatial,    ///< The neighbors above and to the left, as in the tile codec.
  unshifted,  ///< The reference, for what is fixed to the screen.
  vertical,   ///< The prediction, plus its error in the sample above.
};

/// Returns, in both 64-bit lanes of each tile, four times the bytes that its residuals and mode take, plus the mode.
template <Mode TileMode, typename Tag>
HWY_INLINE auto estimate_costs(Tag tag, hn::Vec<Tag> residuals) {
  const hn::Repartition<std::uint64_t, Tag> group_tag;
  const auto counts = hn::BitCast(tag, hn::SumsOf8(hn::Min(residuals, hn::Set(tag, 1))));
  const auto group_costs = hn::BitCast(group_tag, hn::Add(counts, hn::Min(counts, hn::Set(tag, 1))));
  const auto costs = hn::ShiftLeft<2>(hn::Add(group_costs, hn::Shuffle01(group_costs)));
  return TileMode == Mode::shifted ? costs : hn::Add(costs, hn::Set(group_tag, 4 + static_cast<int>(TileMode)));
}

template <Mode TileMode, typename Tag, typename Costs>
HWY_INLINE void try_mode(Tag tag, hn::Vec<Tag> residuals, hn::Vec<Tag>& best_residuals, Costs& best_costs) {
  const hn::Repartition<std::uint64_t, Tag> group_tag;
  const hn::RebindToSigned<decltype(group_tag)> signed_tag;
  const auto costs = estimate_costs<TileMode>(tag, residuals);
  const auto is_better = hn::Lt(hn::BitCast(signed_tag, costs), hn::BitCast(signed_tag, best_costs));
  best_residuals = hn::BitCast(
      tag, hn::IfThenElse(is_better, hn::BitCast(signed_tag, residuals), hn::BitCast(signed_tag, best_residuals)));
  best_costs = hn::BitCast(group_tag, hn::Min(hn::BitCast(tag, costs), hn::BitCast(tag, best_costs)));
}

/// Packs the low two bits of every other byte of costs. count is padded with zeros to a whole vector.
HWY_INLINE void pack_modes(const std::uint8_t* costs, std::size_t count, std::uint8_t* modes) {
  const hn::Rebind<std::uint8_t, decltype(groups)> mode_tag;
  for (std::size_t index = 0; index < count; index += hn::Lanes(bytes)) {
    auto bits = hn::And(hn::BitCast(groups, hn::Load(bytes, costs + index)), hn::Set(groups, 0x0003'0003'0003'0003));
    bits = hn::Or(bits, hn::ShiftRight<14>(bits));
    bits = hn::Or(bits, hn::ShiftRight<28>(bits));
    hn::StoreU(hn::TruncateTo(mode_tag, bits), mode_tag, modes + index / 8);
  }
}

/// Writes the cheapest residuals of the vector at index, and their costs.
template <typename Tag>
HWY_INLINE void select_modes(Tag tag, const PlaneBuffers& buffers, const VerticalPrediction& above,
                             const std::uint8_t* samples, std::size_t index, std::uint8_t* group_costs) {
  const hn::Rebind<std::uint8_t, hn::Repartition<std::uint64_t, Tag>> cost_tag;
  const auto current = hn::LoadU(tag, samples + index);
  const auto predicted = hn::LoadU(tag, buffers.prediction + index);
  const auto vertical = hn::Sub(current, above.load(tag, samples, index));
  auto residuals = hn::Sub(current, predicted);
  auto costs = estimate_costs<Mode::shifted>(tag, residuals);
  try_mode<Mode::spatial>(tag, subtract_left_neighbors(tag, vertical), residuals, costs);
  try_mode<Mode::unshifted>(tag, hn::Sub(current, hn::LoadU(tag, buffers.reference + index)), residuals, costs);
  try_mode<Mode::vertical>(tag, hn::Sub(vertical, hn::Sub(predicted, above.load(tag, buffers.prediction, index))),
                           residuals, costs);
  hn::StoreU(residuals, tag, buffers.residuals + index);
  hn::StoreU(hn::TruncateTo(cost_tag, costs), cost_tag, group_costs);
}

void compute_inter_residuals(const PlaneBuffers& plane, const std::uint8_t* samples) {
  constexpr std::size_t chunk_size = 16384;
  const PlaneBuffers buffers = plane;  // Stores of samples cannot alias a local copy.
  const VerticalPrediction above(buffers.size.width);
  const std::size_t sample_count = buffers.size.get_sample_count();
  alignas(vector_size_max) std::array<std::uint8_t, chunk_size / 8 + vector_size_max> costs;
  std::array<std::uint16_t, chunk_size / 16> inexact_offsets;
  for (std::size_t start = 0; start < sample_count; start += chunk_size) {
    const std::size_t size = std::min(chunk_size, sample_count - start);
    std::fill_n(costs.begin(), size / 8 + vector_size_max, 0);
    // Most vectors are predicted exactly. Listing the others avoids a branch that would be mispredicted.
    std::size_t inexact_count = 0;
    std::size_t offset = 0;
    for (; offset + hn::Lanes(bytes) <= size; offset += hn::Lanes(bytes)) {
      const std::size_t index = start + offset;
      const auto is_exact = hn::Eq(hn::LoadU(bytes, samples + index), hn::LoadU(bytes, buffers.prediction + index));
      hn::StoreU(hn::Zero(bytes), bytes, buffers.residuals + index);
      inexact_offsets[inexact_count] = offset;
      inexact_count += hn::AllTrue(bytes, is_exact) ? 0 : 1;
    }
    for (const std::size_t inexact_offset : std::span(inexact_offsets).first(inexact_count)) {
      select_modes(bytes, buffers, above, samples, start + inexact_offset, &costs[inexact_offset / 8]);
    }
    for (; offset < size; offset += hn::Lanes(tile)) {
      select_modes(tile, buffers, above, samples, start + offset, &costs[offset / 8]);
    }
    visit_vectors(size, [=](auto tag, std::size_t index) HWY_ATTR {
      hn::StoreU(hn::LoadU(tag, samples + start + index), tag, buffers.retained + start + index);
    });
    pack_modes(costs.data(), size / 8, buffers.modes + start / vector_size_max);
  }
}

/// For each of vector_size_max samples, the low bit of its tile's mode within their mode byte.
constexpr auto low_mode_bits = [] {
  std::array<std::uint8_t, vector_size_max> bits{};
  for (std::size_t index = 0; index < bits.size(); ++index) {
    bits[index] = 1U << (index / 16 * 2);
  }
  return bits;
}();

void restore_inter_samples(const PlaneBuffers& buffers, std::uint8_t* samples) {
  visit_vectors(buffers.size.get_sample_count(),
                [=, above = VerticalPrediction(buffers.size.width)](auto tag, std::size_t index) HWY_ATTR {
                  const auto modes = hn::Set(tag, buffers.modes[index / vector_size_max]);
                  const auto low_bits = hn::LoadU(tag, &low_mode_bits[index % vector_size_max]);
                  const auto is_odd = hn::TestBit(modes, low_bits);
                  const auto residuals = hn::LoadU(tag, buffers.residuals + index);
                  const auto shifted = hn::Add(residuals, hn::LoadU(tag, buffers.prediction + index));
                  const auto spatial = sum_tile_prefixes(tag, residuals);
                  const auto unshifted = hn::Add(residuals, hn::LoadU(tag, buffers.reference + index));
                  const auto vertical = hn::Sub(shifted, above.load(tag, buffers.prediction, index));
                  const auto partial = hn::IfThenElse(hn::TestBit(modes, hn::Add(low_bits, low_bits)),
                                                      hn::IfThenElse(is_odd, vertical, unshifted),
                                                      hn::IfThenElse(is_odd, spatial, shifted));
                  // Both odd modes add the sample above.
                  const auto current = hn::Add(partial, hn::IfThenElseZero(is_odd, above.load(tag, samples, index)));
                  hn::StoreU(current, tag, samples + index);
                  hn::StoreU(current, tag, buffers.retained + index);
                });
}

}  // namespace
}  // namespace twinrender::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinrender {

HWY_EXPORT(find_shift);
HWY_EXPORT(shift_plane);
HWY_EXPORT(estimate_tone_table);
HWY_EXPORT(apply_tone_table);
HWY_EXPORT(compute_inter_residuals);
HWY_EXPORT(restore_inter_samples);

Shift find_shift(PlaneSize size, const std::uint8_t* samples, const std::uint8_t* reference, float right, float down) {
  return HWY_DYNAMIC_DISPATCH(find_shift)(size, samples, reference, right, down);
}

void shift_plane(PlaneSize size, const std::uint8_t* reference, Shift shift, std::uint8_t* prediction) {
  HWY_DYNAMIC_DISPATCH(shift_plane)(size, reference, shift, prediction);
}

void estimate_tone_table(ByteView samples, const std::uint8_t* prediction, std::uint8_t* tone_table) {
  HWY_DYNAMIC_DISPATCH(estimate_tone_table)(samples, prediction, tone_table);
}

void apply_tone_table(const std::uint8_t* tone_table, MutableByteView prediction) {
  HWY_DYNAMIC_DISPATCH(apply_tone_table)(tone_table, prediction);
}

void compute_inter_residuals(const PlaneBuffers& buffers, const std::uint8_t* samples) {
  HWY_DYNAMIC_DISPATCH(compute_inter_residuals)(buffers, samples);
}

void restore_inter_samples(const PlaneBuffers& buffers, std::uint8_t* samples) {
  HWY_DYNAMIC_DISPATCH(restore_inter_samples)(buffers, samples);
}

}  // namespace twinrender
#endif
