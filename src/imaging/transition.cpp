#include "imaging/transition.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "imaging/planes.h"

namespace twinrender {
namespace {

constexpr Tick blend_tick_count = 16;
constexpr std::size_t block_size = 8;
/// The smallest visible changes, in luma levels.
constexpr float block_flicker_limit = 3;
constexpr float frame_flicker_limit = 1;
constexpr int opaque = 255;

/// Returns the mean of luma * opacity in each block. alpha is empty for an opaque frame.
std::vector<float> compute_block_means(const FrameFormat& format, ByteView luma, ByteView alpha) {
  std::vector<float> means;
  means.reserve(format.get_luma_size() / (block_size * block_size));
  std::vector<std::int32_t> column_sums(format.width);
  const std::size_t width = format.width;
  for (std::size_t top = 0; top < format.height; top += block_size) {
    std::ranges::fill(column_sums, 0);
    for (std::size_t start = top * width; start < (top + block_size) * width; start += width) {
      for (std::size_t column = 0; column < width; ++column) {
        column_sums[column] += luma[start + column] * (alpha.empty() ? opaque : alpha[start + column]);
      }
    }
    for (auto block = column_sums.begin(); block != column_sums.end(); block += block_size) {
      means.push_back(std::accumulate(block, block + block_size, 0) / float{opaque * block_size * block_size});
    }
  }
  return means;
}

std::vector<float> subtract_means(std::vector<float> minuend, const std::vector<float>& subtrahend) {
  std::ranges::transform(minuend, subtrahend, minuend.begin(), std::minus{});
  return minuend;
}

/// Adds gain * luma + offset. Without the ordered dither, every pixel would step by one level on the same tick.
void add_correction(const FrameFormat& format, float gain, float offset, MutableByteView frame) {
  constexpr std::array<std::array<int, 4>, 4> bayer_matrix{
      {{0, 8, 2, 10}, {12, 4, 14, 6}, {3, 11, 1, 9}, {15, 7, 13, 5}}};
  constexpr int fraction_bit_count = 16;
  constexpr int one = 1 << fraction_bit_count;
  const std::size_t width = format.width;
  const int scale = std::lround((1 + gain) * one);
  std::vector<int> biases(width);
  for (std::size_t phase = 0; phase < bayer_matrix.size(); ++phase) {
    for (std::size_t column = 0; column < width; ++column) {
      biases[column] = static_cast<int>(offset * one) + (2 * bayer_matrix[phase][column % 4] + 1) * (one / 32);
    }
    for (std::size_t row = phase; row < format.height; row += bayer_matrix.size()) {
      const MutableByteView luma = frame.subspan(row * width, width);
      std::ranges::transform(luma, biases, luma.begin(), [scale](int value, int bias) {
        return std::clamp((value * scale + bias) >> fraction_bit_count, 0, 255);
      });
    }
  }
}

}  // namespace

Transition::Transition(const FrameFormat& format, ByteView source, ByteView twin, bool should_blend)
    : format_(format), blend_tick_count_(should_blend ? blend_tick_count : 0) {
  fit_correction(source, twin);
  const ByteView alpha = get_alpha_plane(format, twin);
  const BlockMeans twin_means = compute_block_means(format, twin, alpha);
  pair_residual_ = subtract_means(compute_block_means(format, source, alpha), twin_means);
  residuals_.fill(pair_residual_);

  Bytes corrected(twin.begin(), twin.begin() + format.get_luma_size());
  add_correction(format, gain_, offset_, corrected);
  pair_correction_ = subtract_means(compute_block_means(format, corrected, alpha), twin_means);
}

/// Fits source - twin = gain_ * twin + offset_ by least squares, weighted by opacity.
void Transition::fit_correction(ByteView source, ByteView twin) {
  const ByteView alpha = get_alpha_plane(format_, twin);
  std::int64_t weight_sum = 0;
  std::int64_t twin_sum = 0;
  std::int64_t residual_sum = 0;
  std::int64_t square_sum = 0;
  std::int64_t product_sum = 0;
  for (std::size_t index = 0; index < format_.get_luma_size(); ++index) {
    const int weight = alpha.empty() ? opaque : alpha[index];
    const int residual = source[index] - twin[index];
    weight_sum += weight;
    twin_sum += weight * twin[index];
    residual_sum += weight * residual;
    square_sum += weight * twin[index] * twin[index];
    product_sum += weight * twin[index] * residual;
  }
  const double count = std::max<std::int64_t>(weight_sum, 1);
  const double twin_mean = twin_sum / count;
  const double residual_mean = residual_sum / count;
  const double variance = square_sum / count - twin_mean * twin_mean;
  // A flat frame determines no gain. The clamp keeps add_correction within 32 bits for unrelated frames.
  gain_ = variance < 1 ? 0 : std::clamp((product_sum / count - twin_mean * residual_mean) / variance, -1.0, 1.0);
  offset_ = residual_mean - gain_ * twin_mean;
  coverage_ = count / (opaque * format_.get_luma_size());
}

float Transition::get_weight(Tick ticks_after) const {
  return std::max(0.0F, 1 - static_cast<float>(ticks_after) / (blend_tick_count_ + 1));
}

float Transition::measure_flicker(const BlockMeans& earlier, const BlockMeans& later) const {
  float change_max = 0;
  float change_sum = 0;
  for (std::size_t index = 0; index < later.size(); ++index) {
    change_max = std::max(change_max, std::abs(later[index] - earlier[index]));
    change_sum += later[index] - earlier[index];
  }
  return std::max(change_max / block_flicker_limit,
                  std::abs(change_sum) / (later.size() * coverage_) / frame_flicker_limit);
}

float Transition::predict_flicker() const {
  const auto predict_residual = [this](Tick ticks_after) {
    BlockMeans residual = pair_correction_;
    std::ranges::for_each(residual, [weight = get_weight(ticks_after)](float& mean) { mean *= weight; });
    return residual;
  };
  // The decay is linear, so the maximum lies in the first or last window that spans the switch, or in any later one.
  return std::max({measure_flicker(pair_residual_, predict_residual(1)),
                   measure_flicker(pair_residual_, predict_residual(flicker_window_tick_count)),
                   measure_flicker(predict_residual(1), predict_residual(1 + flicker_window_tick_count))});
}

void Transition::apply(Tick ticks_after, MutableByteView frame) {
  const ByteView alpha = get_alpha_plane(format_, frame);
  const BlockMeans twin_means = compute_block_means(format_, frame, alpha);
  const float weight = get_weight(ticks_after);
  add_correction(format_, weight * gain_, weight * offset_, frame);
  BlockMeans residual = subtract_means(compute_block_means(format_, frame, alpha), twin_means);

  // The previous frame stayed on the display during skipped ticks.
  const Tick last_skipped_tick = std::min(ticks_after - 1, last_ticks_after_ + flicker_window_tick_count);
  for (Tick tick = last_ticks_after_ + 1; tick <= last_skipped_tick; ++tick) {
    residuals_[tick % residuals_.size()] = residuals_[(tick - 1) % residuals_.size()];
  }
  BlockMeans& oldest = residuals_[ticks_after % residuals_.size()];
  flicker_ = std::max(flicker_, measure_flicker(oldest, residual));
  oldest = std::move(residual);
  last_ticks_after_ = ticks_after;
  is_finished_ = ticks_after > blend_tick_count_;
}

}  // namespace twinrender
