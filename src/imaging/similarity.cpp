#include "imaging/similarity.h"

#include <algorithm>
#include <cmath>

#include "imaging/planes.h"

namespace twinrender {
namespace {

struct BlockSums {
  std::int32_t source = 0;
  std::int32_t twin = 0;
  std::int32_t squares = 0;
  std::int32_t products = 0;

  BlockSums operator+(const BlockSums& other) const {
    return {source + other.source, twin + other.twin, squares + other.squares, products + other.products};
  }
};

std::vector<BlockSums> sum_blocks(ByteView source, ByteView twin, std::size_t width, std::size_t block_size) {
  std::vector<BlockSums> blocks(source.size() / (block_size * block_size));
  for (std::size_t row = 0; row < source.size() / width; ++row) {
    for (std::size_t column = 0; column < width; ++column) {
      const int first = source[row * width + column];
      const int second = twin[row * width + column];
      BlockSums& block = blocks[row / block_size * (width / block_size) + column / block_size];
      block = block + BlockSums{first, second, first * first + second * second, first * second};
    }
  }
  return blocks;
}

float find_difference_max(const std::vector<BlockSums>& blocks, float sample_count) {
  int result = 0;
  for (const BlockSums& block : blocks) {
    result = std::max(result, std::abs(block.source - block.twin));
  }
  return result / sample_count;
}

float compute_window_ssim(const BlockSums& window) {
  constexpr float c1 = 2.55F * 2.55F * 64 * 64;
  constexpr float c2 = 7.65F * 7.65F * 64 * 64;
  const std::int32_t product = window.source * window.twin;
  const std::int32_t squares = window.source * window.source + window.twin * window.twin;
  return (2 * product + c1) * (2 * (64 * window.products - product) + c2) /
         ((squares + c1) * (64 * window.squares - squares + c2));
}

/// Weights each pixel by its opacity, so that transparent pixels do not dilute the mean.
float compute_mean_difference(const FrameFormat& format, ByteView source, ByteView twin) {
  const ByteView alpha = get_alpha_plane(format, source);
  std::int64_t difference = 0;
  std::int64_t weight_sum = 0;
  for (std::size_t index = 0; index < format.get_luma_size(); ++index) {
    const int weight = alpha.empty() ? 1 : alpha[index];
    difference += weight * (source[index] - twin[index]);
    weight_sum += weight;
  }
  return static_cast<float>(std::abs(difference)) / std::max<std::int64_t>(weight_sum, 1);
}

}  // namespace

bool SimilarityScores::meets(const SimilarityThresholds& thresholds) const {
  return mean_luma_difference <= thresholds.mean_luma_difference_max &&
         block_luma_difference_max <= thresholds.block_luma_difference_max &&
         block_chroma_difference_max <= thresholds.block_chroma_difference_max &&
         window_ssim_min >= thresholds.window_ssim_min;
}

SimilarityScores compare_frames(const FrameFormat& format, ByteView source, ByteView twin) {
  const std::size_t luma_size = format.get_luma_size();
  const auto luma = sum_blocks(source.first(luma_size), twin.first(luma_size), format.width, 4);
  const auto alpha = sum_blocks(get_alpha_plane(format, source), get_alpha_plane(format, twin), format.width, 4);
  const auto chroma =
      sum_blocks(get_chroma_planes(format, source), get_chroma_planes(format, twin), format.width / 2, 2);
  SimilarityScores scores{compute_mean_difference(format, source, twin),
                          std::max(find_difference_max(luma, 16), find_difference_max(alpha, 16)),
                          find_difference_max(chroma, 4)};
  const std::size_t stride = format.width / 4;
  for (std::size_t index = 0; index + stride < luma.size(); ++index) {
    if ((index + 1) % stride != 0) {
      const BlockSums window = luma[index] + luma[index + 1] + luma[index + stride] + luma[index + stride + 1];
      scores.window_ssim_min = std::min(scores.window_ssim_min, compute_window_ssim(window));
    }
  }
  return scores;
}

}  // namespace twinrender
