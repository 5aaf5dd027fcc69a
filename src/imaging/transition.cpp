#include "imaging/transition.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "imaging/plane_sums.h"
#include "imaging/planes.h"

namespace twinrender {
namespace {

constexpr Tick blend_tick_count = 16;
constexpr std::size_t block_size = 8;
/// The smallest visible changes, in luma levels.
constexpr float block_flicker_limit = 3;
constexpr float frame_flicker_limit = 1;
/// A block offset decays by at most this many levels per tick, which is half of the visible rate.
constexpr float block_offset_step_max = 0.5F;
/// A block that turns white or black loses its offset at once. An offset above block_flicker_limit therefore takes at
/// most headroom_share of the headroom within motion_radius blocks.
constexpr float headroom_share = 0.4F;
constexpr float white = 255;

/// Returns the mean of luma * opacity in each block. alpha is empty for an opaque frame.
std::vector<float> compute_block_means(const FrameFormat& format, ByteView luma, ByteView alpha) {
  const std::vector<std::uint32_t> sums = sum_weighted_blocks(luma.first(format.get_luma_size()), alpha, format.width);
  std::vector<float> means(sums.size());
  std::ranges::transform(sums, means.begin(),
                         [](std::int32_t sum) { return sum / float{opaque * block_size * block_size}; });
  return means;
}

std::vector<float> subtract_means(std::vector<float> minuend, const std::vector<float>& subtrahend) {
  std::ranges::transform(minuend, subtrahend, minuend.begin(), std::minus{});
  return minuend;
}

/// Returns no values unless mask is supplied.
std::vector<bool> find_masked_blocks(const FrameFormat& format, const CosmeticMask& mask) {
  std::vector<bool> is_masked(mask.is_supplied() ? format.get_luma_size() / (block_size * block_size) : 0);
  for (std::size_t index = 0; index < is_masked.size(); ++index) {
    is_masked[index] = mask.intersects_region(get_block_region(format, block_size, index));
  }
  return is_masked;
}

bool is_block_masked(const std::vector<bool>& is_masked, std::size_t block_index) {
  return !is_masked.empty() && is_masked[block_index];
}

Bytes clear_masked_blocks(const FrameFormat& format, const std::vector<bool>& is_masked, Bytes plane) {
  for (std::size_t index = 0; index < is_masked.size(); ++index) {
    const FrameRegion block = get_block_region(format, block_size, index);
    for (std::size_t row = block.top; is_masked[index] && row < block.top + block_size; ++row) {
      std::fill_n(&plane[row * format.width + block.left], block_size, 0);
    }
  }
  return plane;
}

/// Returns the mean opacity from 0 to 1, but never 0.
float compute_coverage(ByteView alpha) {
  const std::uint64_t sum = std::accumulate(alpha.begin(), alpha.end(), std::uint64_t{1});
  return alpha.empty() ? 1 : static_cast<float>(sum) / static_cast<float>(opaque * alpha.size());
}

/// Returns how far the means within radius blocks of block_index can all rise, or else fall.
float get_headroom(const std::vector<float>& means, std::size_t column_count, std::size_t block_index,
                   std::size_t radius, bool should_rise) {
  const std::size_t row = block_index / column_count;
  const std::size_t column = block_index % column_count;
  float headroom = white;
  for (std::size_t y = row - std::min(row, radius); y <= row + radius && y < means.size() / column_count; ++y) {
    for (std::size_t x = column - std::min(column, radius); x <= column + radius && x < column_count; ++x) {
      const float mean = means[y * column_count + x];
      headroom = std::min(headroom, should_rise ? white - mean : mean);
    }
  }
  return headroom;
}

}  // namespace

Transition::Transition(const FrameFormat& format, ByteView source, ByteView twin, bool should_blend,
                       float block_offset_max, std::span<const LaterFrame> later_frames, std::size_t motion_radius,
                       const CosmeticMask& mask)
    : format_(format), blend_tick_count_(should_blend ? blend_tick_count : 0) {
  const ByteView alpha = get_alpha_plane(format, twin);
  const BlockMeans twin_means = compute_block_means(format, twin, alpha);
  pair_residual_ = {subtract_means(compute_block_means(format, source, alpha), twin_means),
                    find_masked_blocks(format, mask)};
  if (mask.is_supplied()) {
    fit_correction(source, twin,
                   clear_masked_blocks(format, pair_residual_.is_masked, mask.compute_visible_opacity(twin)));
    frame_coverage_ = compute_coverage(alpha);
  } else {
    fit_correction(source, twin, alpha);
    frame_coverage_ = coverage_;
  }
  residuals_.fill(pair_residual_);

  if (block_offset_max > 0) {
    choose_block_offsets(twin, later_frames, block_offset_max, motion_radius);
  }
  Bytes corrected(twin.begin(), twin.begin() + format.get_luma_size());
  blend(0, corrected);
  pair_correction_ = subtract_means(compute_block_means(format, corrected, alpha), twin_means);
}

Transition::Transition(const FrameFormat& format, float luma_offset)
    : format_(format),
      blend_tick_count_(blend_tick_count),
      offset_(luma_offset),
      pair_residual_{BlockMeans(format.get_luma_size() / (block_size * block_size), luma_offset)},
      pair_correction_(pair_residual_.means) {
  residuals_.fill(pair_residual_);
}

void Transition::choose_block_offsets(ByteView twin, std::span<const LaterFrame> later_frames, float block_offset_max,
                                      std::size_t motion_radius) {
  // The offsets replace the fit, whose gain would flicker in the blocks that a bright object enters.
  gain_ = offset_ = 0;
  block_offsets_ = pair_residual_.means;
  BlockMeans minima(block_offsets_.size(), white);
  BlockMeans maxima(block_offsets_.size(), 0);
  // An effect that enters a block hides the loss of its offset, so it needs no headroom.
  const auto add_frame = [&](ByteView frame, const std::vector<bool>& is_masked) {
    const BlockMeans means = compute_block_means(format_, frame, {});
    for (std::size_t index = 0; index < means.size(); ++index) {
      if (!is_block_masked(is_masked, index)) {
        minima[index] = std::min(minima[index], means[index]);
        maxima[index] = std::max(maxima[index], means[index]);
      }
    }
  };
  add_frame(twin, pair_residual_.is_masked);
  for (const LaterFrame& frame : later_frames) {
    add_frame(frame.pixels, find_masked_blocks(format_, frame.mask));
  }
  for (std::size_t index = 0; index < block_offsets_.size(); ++index) {
    float& offset = block_offsets_[index];
    offset = is_block_masked(pair_residual_.is_masked, index) ? 0 : offset;
    const auto get_headroom_within = [&](std::size_t radius) {
      return get_headroom(offset > 0 ? maxima : minima, format_.width / block_size, index, radius, offset > 0);
    };
    const float headroom = std::abs(offset) > block_flicker_limit ? get_headroom_within(motion_radius) : 0;
    const float limit =
        std::min({std::max(headroom_share * headroom, block_flicker_limit), get_headroom_within(0), block_offset_max});
    offset = std::clamp(offset, -limit, limit);
    tail_tick_count_ = std::max<Tick>(tail_tick_count_, static_cast<int>(std::abs(offset) / block_offset_step_max));
  }
}

/// Fits source - twin = gain_ * twin + offset_ by least squares. Empty weights are uniform.
void Transition::fit_correction(ByteView source, ByteView twin, ByteView weights) {
  const auto [weight_sum, twin_sum, residual_sum, square_sum, product_sum] =
      sum_moments(source.first(format_.get_luma_size()), twin, weights);
  const double count = std::max<std::int64_t>(weight_sum, 1);
  const double twin_mean = twin_sum / count;
  const double residual_mean = residual_sum / count;
  const double variance = square_sum / count - twin_mean * twin_mean;
  // A flat frame determines no gain. The clamp keeps blend() within 32 bits for unrelated frames.
  gain_ = variance < 1 ? 0 : std::clamp((product_sum / count - twin_mean * residual_mean) / variance, -1.0, 1.0);
  offset_ = residual_mean - gain_ * twin_mean;
  coverage_ = count / (opaque * format_.get_luma_size());
}

/// Without the ordered dither, every pixel would step by one level on the same tick.
void Transition::blend(Tick ticks_after, MutableByteView frame) const {
  constexpr int one = 1 << scale_fraction_bit_count;
  constexpr auto dither = [] {
    std::array<std::array<std::int32_t, 4>, 4> matrix{{{0, 8, 2, 10}, {12, 4, 14, 6}, {3, 11, 1, 9}, {15, 7, 13, 5}}};
    for (auto& row : matrix) {
      std::ranges::for_each(row, [](std::int32_t& rank) { rank = (2 * rank + 1) * (one / 32); });
    }
    return matrix;
  }();
  const LumaCorrection correction = get_luma_correction(ticks_after);
  std::vector<std::int32_t> scales(format_.width, static_cast<int>(std::lround(correction.gain * one)));
  std::vector<std::int32_t> biases(format_.width, static_cast<int>(correction.offset * one));
  const BlockMeans means = block_offsets_.empty() ? BlockMeans{} : compute_block_means(format_, frame, {});
  std::size_t block_index = 0;
  for (std::size_t row = 0; row < format_.height; ++row) {
    for (std::size_t column = 0; row % block_size == 0 && !means.empty() && column < format_.width;
         column += block_size, ++block_index) {
      // The block is mixed with white or black, since adding the offset would clip its brightest or darkest samples.
      const float offset = block_offsets_[block_index] * get_weight(ticks_after, block_offsets_[block_index]);
      const float target = offset > 0 ? white : 0;
      const float share = std::min(std::abs(offset) / std::max(std::abs(target - means[block_index]), 1.0F), 1.0F);
      std::fill_n(&scales[column], block_size, static_cast<int>((1 - share) * one));
      std::fill_n(&biases[column], block_size, static_cast<int>(share * target * one));
    }
    scale_samples(scales.data(), biases.data(), dither[row % dither.size()],
                  frame.subspan(row * format_.width, format_.width));
  }
}

float Transition::get_weight(Tick ticks_after, float block_offset) const {
  const float tick_count =
      std::max(static_cast<float>(blend_tick_count_ + 1), std::abs(block_offset) / block_offset_step_max);
  return std::max(0.0F, 1 - static_cast<float>(ticks_after) / tick_count);
}

LumaCorrection Transition::get_luma_correction(Tick ticks_after) const {
  const float weight = get_weight(ticks_after);
  return {1 + weight * gain_, weight * offset_};
}

LocatedScore Transition::measure_flicker(const Residual& earlier, const Residual& later, bool is_whole_frame) const {
  float change_max = 0;
  std::size_t worst_index = 0;
  float change_sum = 0;
  for (std::size_t index = 0; index < later.means.size(); ++index) {
    const bool is_masked = is_block_masked(earlier.is_masked, index) || is_block_masked(later.is_masked, index);
    const float change = is_masked && !is_whole_frame ? 0 : later.means[index] - earlier.means[index];
    if (std::abs(change) > change_max) {
      change_max = std::abs(change);
      worst_index = index;
    }
    change_sum += change;
  }
  return select_greater({change_max / block_flicker_limit, get_block_region(format_, block_size, worst_index)},
                        {std::abs(change_sum) / (later.means.size() * (is_whole_frame ? frame_coverage_ : coverage_)) /
                             frame_flicker_limit,
                         get_frame_region(format_)});
}

LocatedScore Transition::locate_predicted_flicker() const {
  const auto predict_residual = [this](Tick ticks_after) {
    BlockMeans residual = pair_correction_;
    for (std::size_t index = 0; index < residual.size(); ++index) {
      residual[index] *= get_weight(ticks_after, block_offsets_.empty() ? 0 : block_offsets_[index]);
    }
    return Residual{std::move(residual), pair_residual_.is_masked};
  };
  // The decay is linear, so the maximum lies in the first or last window that spans the switch, or in any later one.
  return std::ranges::max({measure_flicker(pair_residual_, predict_residual(1)),
                           measure_flicker(pair_residual_, predict_residual(flicker_window_tick_count)),
                           measure_flicker(predict_residual(1), predict_residual(1 + flicker_window_tick_count))},
                          {}, &LocatedScore::value);
}

void Transition::apply(Tick ticks_after, MutableByteView frame, const CosmeticMask& mask) {
  const ByteView alpha = get_alpha_plane(format_, frame);
  const BlockMeans twin_means = compute_block_means(format_, frame, alpha);
  blend(ticks_after, frame);
  Residual residual{subtract_means(compute_block_means(format_, frame, alpha), twin_means),
                    find_masked_blocks(format_, mask)};

  // The previous frame stayed on the display during skipped ticks.
  const Tick last_skipped_tick = std::min(ticks_after - 1, last_ticks_after_ + flicker_window_tick_count);
  for (Tick tick = last_ticks_after_ + 1; tick <= last_skipped_tick; ++tick) {
    residuals_[tick % residuals_.size()] = residuals_[(tick - 1) % residuals_.size()];
  }
  Residual& oldest = residuals_[ticks_after % residuals_.size()];
  flicker_ = std::max(flicker_, measure_flicker(oldest, residual).value);
  frame_flicker_ = std::max(frame_flicker_, measure_flicker(oldest, residual, true).value);
  oldest = std::move(residual);
  last_ticks_after_ = ticks_after;
  is_finished_ = is_final_tick(ticks_after);
}

}  // namespace twinrender
