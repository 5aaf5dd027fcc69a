// The per-sample loops of the blend and of frame signatures. An empty alpha stands for an opaque frame.
#pragma once

#include <array>

#include "twinrender/types.h"

namespace twinrender {

inline constexpr int opaque = 255;
inline constexpr int scale_fraction_bit_count = 16;

/// Returns the sum of luma * alpha in each 8x8 px block, row by row.
[[nodiscard]] std::vector<std::uint32_t> sum_weighted_blocks(ByteView luma, ByteView alpha, std::size_t width);

/// Sums over all samples, each weighted by alpha. A residual is source minus twin.
struct Moments {
  std::int64_t weight_sum = 0;
  std::int64_t twin_sum = 0;
  std::int64_t residual_sum = 0;
  std::int64_t square_sum = 0;   ///< Of twin.
  std::int64_t product_sum = 0;  ///< Of twin and residual.
};

/// source.size() is a multiple of 64.
[[nodiscard]] Moments sum_moments(ByteView source, ByteView twin, ByteView alpha);

/// Replaces each sample with sample * scales[column] + biases[column] + dither[column % 4] in fixed point, rounded down
/// and saturated. row.size() is a multiple of 4.
void scale_samples(const std::int32_t* scales, const std::int32_t* biases, const std::array<std::int32_t, 4>& dither,
                   MutableByteView row);

/// Sets each of column_sums to the sum of its column in rows, whose width is column_sums.size(), a multiple of 4.
void sum_columns(ByteView rows, std::span<std::int32_t> column_sums);
/// As sum_columns, but sums the squared differences from the sample to the right and from the sample below, each
/// limited to difference_max, in every other row. It reads one row past rows, and counts the last column's right
/// neighbor from the next row.
void sum_column_gradients(ByteView rows, int difference_max, std::span<std::int32_t> column_sums);

}  // namespace twinrender
