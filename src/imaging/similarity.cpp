#include "imaging/similarity.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "imaging/planes.h"

namespace twinrender {
namespace {

constexpr std::size_t luma_block_size = 4;
constexpr std::size_t chroma_block_size = 2;

/// Returns the sum of term(source sample, twin sample) in each square block of a plane, row by row.
/// Summing down the columns first lets the compiler vectorize both loops.
template <std::size_t BlockSize, typename Sum, typename Term>
std::vector<std::int32_t> sum_blocks(ByteView source, ByteView twin, std::size_t width, Term term) {
  std::vector<std::int32_t> block_sums(source.size() / (BlockSize * BlockSize));
  std::vector<Sum> column_sums(width);
  auto block_sum = block_sums.begin();
  for (std::size_t start = 0; start < source.size(); start += BlockSize * width) {
    for (std::size_t column = 0; column < width; ++column) {
      Sum sum = 0;
      for (std::size_t row = 0; row < BlockSize; ++row) {
        sum += term(source[start + row * width + column], twin[start + row * width + column]);
      }
      column_sums[column] = sum;
    }
    for (std::size_t block = 0; block < width / BlockSize; ++block) {
      const auto first = column_sums.begin() + block * BlockSize;
      *block_sum++ = std::accumulate(first, first + BlockSize, 0);
    }
  }
  return block_sums;
}

/// Returns the largest absolute difference of block means, or 0 for empty planes. A block covers 4x4 px in each plane.
template <std::size_t BlockSize>
LocatedScore find_difference_max(const FrameFormat& format, const std::vector<std::int32_t>& difference_sums) {
  std::int32_t result = 0;
  for (const std::int32_t sum : difference_sums) {
    result = std::max(result, std::abs(sum));
  }
  const std::size_t index = std::ranges::find(difference_sums, result, [](std::int32_t sum) { return std::abs(sum); }) -
                            difference_sums.begin();
  const std::size_t block_count = format.get_luma_size() / (luma_block_size * luma_block_size);
  return {static_cast<float>(result) / (BlockSize * BlockSize),
          get_block_region(format, luma_block_size, index % block_count)};
}

template <std::size_t BlockSize>
std::vector<std::int32_t> sum_differences(ByteView source, ByteView twin, std::size_t width) {
  return sum_blocks<BlockSize, std::int16_t>(source, twin, width, std::minus<std::int16_t>{});
}

/// Returns the lowest SSIM of the windows of 2x2 blocks. All sums are exact in 32 bits.
LocatedScore find_ssim_min(ByteView source, ByteView twin, std::size_t width,
                           const std::vector<std::int32_t>& differences) {
  constexpr int count = 4 * luma_block_size * luma_block_size;
  constexpr float c1 = 2.55F * 2.55F * count * count;
  constexpr float c2 = 7.65F * 7.65F * count * count;
  const auto multiply = [](std::uint8_t first, std::uint8_t second) -> std::uint16_t { return first * second; };
  const auto totals = sum_blocks<luma_block_size, std::int16_t>(source, twin, width, std::plus<std::int16_t>{});
  const auto products = sum_blocks<luma_block_size, std::int32_t>(source, twin, width, multiply);
  const auto squared_errors = sum_blocks<luma_block_size, std::int32_t>(
      source, twin, width,
      [](std::int16_t first, std::int16_t second) -> std::uint16_t { return (first - second) * (first - second); });

  const std::size_t stride = width / luma_block_size;
  std::vector<float> ssims(totals.size() - stride, 1);
  for (std::size_t start = 0; start + stride < totals.size(); start += stride) {
    for (std::size_t column = 0; column < stride - 1; ++column) {
      const std::size_t index = start + column;
      const auto sum_window = [index, stride](const std::vector<std::int32_t>& sums) {
        return sums[index] + sums[index + 1] + sums[index + stride] + sums[index + stride + 1];
      };
      const std::int32_t total = sum_window(totals);
      const std::int32_t difference = sum_window(differences);
      // Each value below is count squared times the statistic that it names.
      const std::int32_t squared_bias = difference * difference;
      const std::int32_t mean_product = (total * total - squared_bias) / 4;
      const std::int32_t covariance = count * sum_window(products) - mean_product;
      const std::int32_t error_variance = count * sum_window(squared_errors) - squared_bias;
      const float luminance = 2 * mean_product + c1;
      const float structure = 2 * covariance + c2;
      ssims[index] = luminance * structure / ((luminance + squared_bias) * (structure + error_variance));
    }
  }
  const std::size_t index = std::ranges::min_element(ssims) - ssims.begin();
  return {ssims[index], create_region(index % stride * luma_block_size, index / stride * luma_block_size,
                                      2 * luma_block_size, 2 * luma_block_size)};
}

/// Weights each pixel by its opacity, so that transparent pixels do not dilute the mean.
float compute_visible_mean(ByteView luma, ByteView alpha) {
  if (alpha.empty()) {
    return static_cast<float>(std::accumulate(luma.begin(), luma.end(), std::uint64_t{0})) / luma.size();
  }
  const auto sum = std::inner_product(alpha.begin(), alpha.end(), luma.begin(), std::int64_t{0});
  return static_cast<float>(sum) /
         std::max(std::accumulate(alpha.begin(), alpha.end(), std::int64_t{0}), std::int64_t{1});
}

float compute_visible_mean_difference(ByteView source, ByteView twin, ByteView alpha) {
  std::int64_t difference = 0;
  std::int64_t weight_sum = 0;
  for (std::size_t index = 0; index < alpha.size(); ++index) {
    difference += alpha[index] * (source[index] - twin[index]);
    weight_sum += alpha[index];
  }
  return static_cast<float>(difference) / std::max<std::int64_t>(weight_sum, 1);
}

}  // namespace

bool SimilarityScores::meets_thresholds(const SimilarityThresholds& thresholds) const {
  return mean_luma_difference <= scale_luma_limit(thresholds.mean_luma_difference_max, mean_luma) &&
         block_luma_difference_max <= thresholds.block_luma_difference_max &&
         block_chroma_difference_max <= thresholds.block_chroma_difference_max &&
         window_ssim_min >= thresholds.window_ssim_min;
}

SimilarityScores compare_frames(const FrameFormat& format, ByteView source, ByteView twin, const CosmeticMask& mask) {
  // With the twin's pixels in the masked cells, a window that overlaps the mask still compares its other pixels.
  Bytes patched_source;
  Bytes visible_opacity;
  if (mask.is_supplied()) {
    patched_source.assign(source.begin(), source.end());
    mask.copy_masked_pixels(twin, patched_source);
    source = patched_source;
    visible_opacity = mask.compute_visible_opacity(source);
  }
  const ByteView source_luma = source.first(format.get_luma_size());
  const ByteView source_alpha = get_alpha_plane(format, source);
  const auto luma = sum_differences<luma_block_size>(source_luma, twin, format.width);
  const auto alpha = sum_differences<luma_block_size>(source_alpha, get_alpha_plane(format, twin), format.width);
  const auto chroma = sum_differences<chroma_block_size>(get_chroma_planes(format, source),
                                                         get_chroma_planes(format, twin), format.width / 2);
  const ByteView weights = mask.is_supplied() ? visible_opacity : source_alpha;
  const float mean_difference =
      !weights.empty()
          ? compute_visible_mean_difference(source, twin, weights)
          : static_cast<float>(std::accumulate(luma.begin(), luma.end(), std::int64_t{0})) / source_luma.size();
  const LocatedScore worst_luma = select_greater(find_difference_max<luma_block_size>(format, luma),
                                                 find_difference_max<luma_block_size>(format, alpha));
  const LocatedScore worst_chroma = find_difference_max<chroma_block_size>(format, chroma);
  const LocatedScore worst_ssim = find_ssim_min(source_luma, twin, format.width, luma);
  return {std::abs(mean_difference),
          worst_luma.value,
          worst_chroma.value,
          worst_ssim.value,
          std::nullopt,
          {worst_luma.region, worst_chroma.region, worst_ssim.region},
          compute_visible_mean(source_luma, weights)};
}

}  // namespace twinrender
