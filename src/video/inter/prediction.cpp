// Highway compiles this file once per instruction set and selects one at run time.
#include "video/inter/prediction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "protocol/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "video/inter/prediction.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "imaging/sparse_blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinrender::HWY_NAMESPACE {
namespace {

constexpr hn::Repartition<std::uint64_t, decltype(bytes)> groups;
/// The searches read this many probes of vector_size_max samples, whatever the size of the plane.
constexpr std::size_t shift_probe_count = 24;
constexpr std::size_t tone_probe_count = 48;
/// A fixed number needs no branch.
constexpr std::size_t votes_per_probe = 12;
/// Makes a tone change an unsigned number of 4 bits.
constexpr std::uint8_t change_bias = 8;
/// Passes over this many samples find them in the first-level cache.
constexpr std::size_t chunk_size = 12288;
constexpr std::size_t units_per_span = 64;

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
  const std::ptrdiff_t width = size.width;
  const std::ptrdiff_t sample_count = size.get_sample_count();
  const std::ptrdiff_t band_size = hwy::RoundUpTo(chunk_size, width);
  // A row's last store may run into the next row, so the columns are written from right to left.
  for (std::ptrdiff_t band_offset = 0; band_offset < sample_count; band_offset += band_size) {
    const std::ptrdiff_t end_offset = std::min(band_offset + band_size, sample_count);
    for (int column = (size.width - 1) / lane_count * lane_count; column >= 0; column -= lane_count) {
      const int source_column = std::clamp(column + shift.right, -lane_count, size.width);
      const int edge_column = shift.right < 0 ? 0 : size.width - 1;
      const auto is_inside = hn::AndNot(hn::FirstN(bytes, std::max(-source_column, 0)),
                                        hn::FirstN(bytes, std::min(size.width - source_column, lane_count)));
      const auto load_row = [&](std::ptrdiff_t offset) HWY_ATTR {
        return hn::IfThenElse(is_inside, hn::LoadU(bytes, reference + offset + source_column),
                              hn::Set(bytes, reference[offset + edge_column]));
      };
      const std::ptrdiff_t source_distance = shift.down * width;
      std::ptrdiff_t offset = band_offset;
      for (; offset < std::min(end_offset, -source_distance); offset += width) {
        hn::StoreU(load_row(0), bytes, prediction + offset + column);
      }
      HWY_UNROLL(4)
      for (const std::ptrdiff_t end = std::min(end_offset, sample_count - source_distance); offset < end;
           offset += width) {
        hn::StoreU(load_row(offset + source_distance), bytes, prediction + offset + column);
      }
      for (; offset < end_offset; offset += width) {
        hn::StoreU(load_row(sample_count - width), bytes, prediction + offset + column);
      }
    }
  }
}

void estimate_tone_table(ByteView samples, const std::uint8_t* prediction, std::uint8_t* tone_table) {
  alignas(vector_size_max) std::array<std::array<std::uint8_t, vector_size_max>, tone_probe_count> levels;
  alignas(vector_size_max) std::array<std::array<std::uint8_t, vector_size_max>, tone_probe_count> changes;
  std::array<std::array<std::uint8_t, vector_size_max / 8>, tone_probe_count> masks;
  std::size_t probe_count = 0;
  const std::size_t stride = get_probe_stride(samples.size(), tone_probe_count);
  for (std::size_t probe = 0; probe < samples.size(); probe += stride, ++probe_count) {
    for (std::size_t index = probe; index < probe + vector_size_max; index += hn::Lanes(bytes)) {
      const auto level = hn::LoadU(bytes, prediction + index);
      const auto change = hn::Add(hn::Sub(hn::LoadU(bytes, &samples[index]), level), hn::Set(bytes, change_bias));
      // A vote comes from the start of each run in which neither the level nor its small change varies.
      const auto is_flat = hn::And(hn::Eq(level, hn::ShiftRightBytes<1>(bytes, level)),
                                   hn::Eq(change, hn::ShiftRightBytes<1>(bytes, change)));
      const auto is_small = hn::And(hn::Ne(change, hn::Zero(bytes)), hn::Lt(change, hn::Set(bytes, 2 * change_bias)));
      const auto is_start = hn::And(hn::Ne(level, hn::ShiftLeftBytes<1>(bytes, level)), hn::Ne(level, hn::Zero(bytes)));
      const auto is_vote = hn::And(hn::And(is_flat, is_small), is_start);
      hn::Store(hn::IfThenElseZero(is_vote, level), bytes, &levels[probe_count][index - probe]);
      hn::Store(hn::IfThenElseZero(is_vote, change), bytes, &changes[probe_count][index - probe]);
      hn::StoreMaskBits(bytes, is_vote, &masks[probe_count][(index - probe) / 8]);
    }
  }

  // Votes go to three tables in turn, where they overwrite each other. Unlike counting, that needs no load which waits
  // for an earlier store.
  alignas(vector_size_max) std::array<std::array<std::uint8_t, tone_table_size>, 3> tables{};
  for (std::size_t probe = 0; probe < probe_count; ++probe) {
    auto votes = std::bit_cast<std::uint64_t>(masks[probe]);
    HWY_UNROLL(12)
    for (std::size_t count = 0; count < votes_per_probe; ++count, votes &= votes - 1) {
      // The last sample is never a vote. It stands for those that the probe lacks, and changes nothing.
      const std::size_t index = std::countr_zero(votes | std::uint64_t{1} << (vector_size_max - 1));
      tables[count % tables.size()][levels[probe][index]] = changes[probe][index];
    }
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

/// Extends the sign of each low nibble. The high nibbles must be 0.
HWY_INLINE auto extend_changes(hn::Vec<decltype(bytes)> nibbles) {
  alignas(16) static constexpr std::array<std::uint8_t, 16> changes{0,   1,   2,   3,   4,   5,   6,   7,
                                                                    248, 249, 250, 251, 252, 253, 254, 255};
  return hn::TableLookupBytes(hn::LoadDup128(bytes, changes.data()), nibbles);
}

#if HWY_TARGET == HWY_AVX3_DL
/// With VBMI, a lookup in 256 bytes is two permutes. Highway 1.0 does not expose them.
void apply_tone_table(const std::uint8_t* tone_table, ByteView source, std::uint8_t* prediction) {
  std::array<hn::Vec<decltype(bytes)>, 4> quarters;
  for (std::size_t index = 0; index < quarters.size(); ++index) {
    quarters[index] = extend_changes(hn::And(hn::LoadU(bytes, tone_table + 64 * index), hn::Set(bytes, 15)));
  }
  for (std::size_t index = 0; index < source.size(); index += hn::Lanes(bytes)) {
    const auto levels = hn::LoadU(bytes, &source[index]);
    const hn::Vec512<std::uint8_t> changes{_mm512_mask_blend_epi8(
        _mm512_movepi8_mask(levels.raw), _mm512_permutex2var_epi8(quarters[0].raw, levels.raw, quarters[1].raw),
        _mm512_permutex2var_epi8(quarters[2].raw, levels.raw, quarters[3].raw))};
    hn::StoreU(hn::Add(levels, changes), bytes, prediction + index);
  }
}
#else
/// The levels that change, which are few, as a hash table. A level's low nibble selects the column, and its entry in
/// one of the rows holds its high nibble and its change. An unused entry is 0.
struct ToneRows {
  alignas(16) std::array<std::array<std::uint8_t, 16>, 16> rows{};
  std::size_t row_count = 0;
};

ToneRows collect_tone_rows(const std::uint8_t* tone_table) {
  ToneRows result;
  std::array<std::uint8_t, 16> row_counts{};
  for (std::size_t start = 0; start < tone_table_size; start += vector_size_max) {
    std::array<std::uint8_t, vector_size_max / 8> masks;
    for (std::size_t lane = 0; lane < vector_size_max; lane += hn::Lanes(bytes)) {
      const auto changes = hn::And(hn::LoadU(bytes, tone_table + start + lane), hn::Set(bytes, 15));
      hn::StoreMaskBits(bytes, hn::Ne(changes, hn::Zero(bytes)), &masks[lane / 8]);
    }
    for (auto levels = std::bit_cast<std::uint64_t>(masks); levels != 0; levels &= levels - 1) {
      const std::size_t level = start + std::countr_zero(levels);
      result.rows[row_counts[level % 16]++][level % 16] = (level & 0xF0U) | (tone_table[level] & 15U);
    }
  }
  result.row_count = std::ranges::max(row_counts);
  return result;
}

template <std::size_t RowCount>
void apply_tone_rows(const ToneRows& table, ByteView source, std::uint8_t* prediction) {
  // The constructor of std::array lacks the target attribute that a NEON vector requires.
  hn::Vec<decltype(bytes)> rows[RowCount];
  for (std::size_t index = 0; index < RowCount; ++index) {
    rows[index] = hn::LoadDup128(bytes, table.rows[index].data());
  }
  for (std::size_t index = 0; index < source.size(); index += hn::Lanes(bytes)) {
    const auto levels = hn::LoadU(bytes, &source[index]);
    const auto columns = hn::And(levels, hn::Set(bytes, 15));
    // The XOR with key leaves 0xF0 plus the change for the level's own entry, and no more than 0xF0 for any other.
    const auto key = hn::AndNot(levels, hn::Set(bytes, 0xF0));
    auto match = hn::Xor(hn::TableLookupBytes(rows[0], columns), key);
    HWY_UNROLL(16)
    for (std::size_t row = 1; row < RowCount; ++row) {
      match = hn::Max(match, hn::Xor(hn::TableLookupBytes(rows[row], columns), key));
    }
    hn::StoreU(hn::Add(levels, extend_changes(hn::SaturatedSub(match, hn::Set(bytes, 0xF0)))), bytes,
               prediction + index);
  }
}

void apply_tone_table(const std::uint8_t* tone_table, ByteView source, std::uint8_t* prediction) {
  static constexpr std::array row_counts{1U, 2U, 3U, 4U, 6U, 10U, 16U};
  static constexpr std::array functions{apply_tone_rows<1>, apply_tone_rows<2>,  apply_tone_rows<3>, apply_tone_rows<4>,
                                        apply_tone_rows<6>, apply_tone_rows<10>, apply_tone_rows<16>};
  const ToneRows table = collect_tone_rows(tone_table);
  functions[std::ranges::lower_bound(row_counts, table.row_count) - row_counts.begin()](table, source, prediction);
}
#endif

/// What a tile's residuals are the difference from.
enum class Mode : std::uint8_t {
  shifted,    ///< The prediction.
  spatial,    ///< The neighbors above and to the left, as in the tile codec.
  unshifted,  ///< The reference, for what is fixed to the screen.
  vertical,   ///< The prediction, plus its error in the sample above.
};

/// Returns how many residuals of each group of 8 are not 0, in the group's 16-bit lane of index TileMode.
template <Mode TileMode, typename Tag>
HWY_INLINE hn::Vec<Tag> count_residuals(Tag tag, hn::Vec<Tag> residuals) {
  const auto counts = hn::SumsOf8(hn::Min(residuals, hn::Set(tag, 1)));
  return hn::BitCast(tag, hn::ShiftLeft<16 * static_cast<int>(TileMode)>(counts));
}

/// Takes the counts of all modes. Returns, in every byte of each tile, the least of four times the bytes that a mode
/// and its residuals take, plus the mode.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> find_least_costs(Tag tag, hn::Vec<Tag> counts) {
  const hn::Repartition<std::uint64_t, Tag> group_tag;
  const auto group_costs = hn::BitCast(group_tag, hn::Add(counts, hn::Min(counts, hn::Set(tag, 1))));
  const auto costs = hn::Add(hn::ShiftLeft<2>(hn::Add(group_costs, hn::Shuffle01(group_costs))),
                             hn::Set(group_tag, 0x0007'0006'0005'0000));
  const auto pairs = hn::Min(hn::BitCast(tag, costs), hn::BitCast(tag, hn::ShiftRight<32>(costs)));
  return hn::Min(hn::TableLookupBytes(pairs, hn::Zero(tag)), hn::TableLookupBytes(pairs, hn::Set(tag, 2)));
}

/// Writes the cheapest residuals of the vector at index, and the result of find_least_costs().
template <typename Tag>
HWY_INLINE void select_modes(Tag tag, const PlaneBuffers& buffers, const VerticalPrediction& above,
                             const std::uint8_t* samples, std::size_t index, std::uint8_t* best_residuals,
                             std::uint8_t* least_costs) {
  const auto current = hn::LoadU(tag, samples + index);
  const auto difference = hn::Sub(current, above.load(tag, samples, index));
  const auto predicted = hn::LoadU(tag, buffers.prediction + index);
  const auto shifted = hn::Sub(current, predicted);
  const auto spatial = subtract_left_neighbors(tag, difference);
  const auto unshifted = hn::Sub(current, hn::LoadU(tag, buffers.reference + index));
  const auto vertical = hn::Sub(difference, hn::Sub(predicted, above.load(tag, buffers.prediction, index)));
  const auto costs = find_least_costs(
      tag,
      hn::Or(hn::Or(count_residuals<Mode::shifted>(tag, shifted), count_residuals<Mode::spatial>(tag, spatial)),
             hn::Or(count_residuals<Mode::unshifted>(tag, unshifted), count_residuals<Mode::vertical>(tag, vertical))));
  const auto is_odd = hn::TestBit(costs, hn::Set(tag, 1));
  hn::StoreU(hn::IfThenElse(hn::TestBit(costs, hn::Set(tag, 2)), hn::IfThenElse(is_odd, vertical, unshifted),
                            hn::IfThenElse(is_odd, spatial, shifted)),
             tag, best_residuals);
  hn::StoreU(costs, tag, least_costs);
}

/// Calls code_unit(index, size) in order for the units of UnitSize samples for which is_inexact(index), and for a
/// partial last unit. It calls finish_span() after at most units_per_span of them. Most units are predicted exactly.
/// Marking the others in a word avoids a branch that would be mispredicted.
template <std::size_t UnitSize, typename Test, typename Code, typename Finish>
HWY_INLINE void visit_inexact_units(std::size_t sample_count, const Test& is_inexact, const Code& code_unit,
                                    const Finish& finish_span) {
  const std::size_t whole_count = sample_count / UnitSize * UnitSize;
  for (std::size_t start = 0; start < whole_count; start += units_per_span * UnitSize) {
    std::uint64_t marks = 0;
#pragma GCC unroll 8
    for (std::size_t end = std::min(start + units_per_span * UnitSize, whole_count); end != start; end -= UnitSize) {
      marks = 2 * marks + (is_inexact(end - UnitSize) ? 1 : 0);
    }
    for (; marks != 0; marks &= marks - 1) {
      code_unit(start + std::countr_zero(marks) * UnitSize, std::integral_constant<std::size_t, UnitSize>());
    }
    finish_span();
  }
  if (whole_count < sample_count) {
    code_unit(whole_count, sample_count - whole_count);
    finish_span();
  }
}

/// Returns the position of the mode of the tile at index within its byte.
constexpr unsigned get_mode_shift(std::size_t index) {
  return index % vector_size_max / 16 * 2;
}

std::size_t compute_inter_residuals(const PlaneBuffers& plane, const std::uint8_t* samples, ByteView& prefetched) {
  // Stores of samples cannot alias local copies.
  const PlaneBuffers buffers = plane;
  ByteView remaining = prefetched;
  const VerticalPrediction above(buffers.size.width);
  std::size_t value_count = 0;
  const auto is_inexact = [&](std::size_t index) HWY_ATTR {
    return !hn::AllTrue(bytes, hn::Eq(hn::LoadU(bytes, samples + index), hn::LoadU(bytes, buffers.prediction + index)));
  };
  // The residuals of a span's inexact vectors, and their masks.
  alignas(vector_size_max) std::array<std::uint8_t, units_per_span * vector_size + vector_size_max> residuals;
  std::array<std::uint8_t, residuals.size() / 8> masks;
  std::size_t residual_count = 0;
  const auto code_vector = [&](std::size_t index, auto size) HWY_ATTR {
    prefetch_front<1>(remaining);
    std::uint8_t* const vector_residuals = &residuals[residual_count];
    alignas(vector_size) std::array<std::uint8_t, vector_size> costs{};
    if (size < vector_size) {
      hn::Store(hn::Zero(bytes), bytes, vector_residuals);
    }
    visit_vectors(size, [&](auto tag, std::size_t lane) HWY_ATTR {
      select_modes(tag, buffers, above, samples, index + lane, vector_residuals + lane, &costs[lane]);
    });
    const auto is_nonzero = hn::Ne(hn::Load(bytes, vector_residuals), hn::Zero(bytes));
    hn::StoreMaskBits(bytes, is_nonzero, buffers.masks + index / 8);
    hn::StoreMaskBits(bytes, is_nonzero, &masks[residual_count / 8]);
    residual_count += vector_size;
    unsigned modes = 0;
    for (std::size_t lane = 0; lane < vector_size; lane += 16) {
      modes |= (costs[lane] & 3U) << get_mode_shift(lane);
    }
    buffers.modes[index / vector_size_max] |= modes << get_mode_shift(index);
  };
  visit_inexact_units<vector_size>(buffers.size.get_sample_count(), is_inexact, code_vector, [&]() HWY_ATTR {
    std::fill_n(&masks[residual_count / 8], vector_size_max / 8, 0);
    for (std::size_t index = 0; index < residual_count; index += vector_size_max) {
      value_count += pack_block(&residuals[index], &masks[index / 8], buffers.values + value_count);
    }
    residual_count = 0;
  });
  prefetched = remaining;
  return value_count;
}

/// For each of vector_size_max samples, the low bit of its tile's mode within their mode byte.
constexpr auto low_mode_bits = [] {
  std::array<std::uint8_t, vector_size_max> bits{};
  for (std::size_t index = 0; index < bits.size(); ++index) {
    bits[index] = 1U << get_mode_shift(index);
  }
  return bits;
}();

template <typename Tag>
HWY_INLINE void restore_vector(Tag tag, const PlaneBuffers& buffers, const VerticalPrediction& above,
                               hn::Vec<Tag> residuals, std::size_t index, std::uint8_t* samples) {
  const auto modes = hn::Set(tag, buffers.modes[index / vector_size_max]);
  const auto low_bits = hn::LoadU(tag, &low_mode_bits[index % vector_size_max]);
  const auto is_odd = hn::TestBit(modes, low_bits);
  const auto shifted = hn::Add(residuals, hn::LoadU(tag, buffers.prediction + index));
  const auto spatial = sum_tile_prefixes(tag, residuals);
  const auto unshifted = hn::Add(residuals, hn::LoadU(tag, buffers.reference + index));
  const auto vertical = hn::Sub(shifted, above.load(tag, buffers.prediction, index));
  const auto partial =
      hn::IfThenElse(hn::TestBit(modes, hn::Add(low_bits, low_bits)), hn::IfThenElse(is_odd, vertical, unshifted),
                     hn::IfThenElse(is_odd, spatial, shifted));
  // Both odd modes add the sample above.
  hn::StoreU(hn::Add(partial, hn::IfThenElseZero(is_odd, above.load(tag, samples, index))), tag, samples + index);
}

std::size_t restore_inter_samples(const PlaneBuffers& plane, std::uint8_t* samples) {
  const PlaneBuffers buffers = plane;
  const VerticalPrediction above(buffers.size.width);
  std::size_t value_count = 0;
  std::memcpy(samples, buffers.prediction, buffers.size.get_sample_count());
  const auto is_inexact = [&](std::size_t index) {
    return (load_block_mask(buffers.masks + index / 8) | buffers.modes[index / vector_size_max]) != 0;
  };
  const auto restore_block = [&](std::size_t index, auto size) HWY_ATTR {
    alignas(vector_size_max) std::array<std::uint8_t, vector_size_max> residuals;
    value_count += unpack_block(buffers.masks + index / 8, buffers.values + value_count, residuals.data());
    visit_vectors(size, [&](auto tag, std::size_t lane) HWY_ATTR {
      restore_vector(tag, buffers, above, hn::Load(tag, &residuals[lane]), index + lane, samples);
    });
  };
  visit_inexact_units<vector_size_max>(buffers.size.get_sample_count(), is_inexact, restore_block, [] {});
  return value_count;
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

void apply_tone_table(const std::uint8_t* tone_table, ByteView source, std::uint8_t* prediction) {
  HWY_DYNAMIC_DISPATCH(apply_tone_table)(tone_table, source, prediction);
}

std::size_t compute_inter_residuals(const PlaneBuffers& buffers, const std::uint8_t* samples, ByteView& prefetched) {
  return HWY_DYNAMIC_DISPATCH(compute_inter_residuals)(buffers, samples, prefetched);
}

std::size_t restore_inter_samples(const PlaneBuffers& buffers, std::uint8_t* samples) {
  return HWY_DYNAMIC_DISPATCH(restore_inter_samples)(buffers, samples);
}

}  // namespace twinrender
#endif
