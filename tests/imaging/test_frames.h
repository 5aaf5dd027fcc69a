#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "twinrender/types.h"

namespace twinrender {

inline constexpr FrameFormat opaque_format{128, 72};
inline constexpr FrameFormat alpha_format{128, 72, true};
inline constexpr std::array test_formats{opaque_format,       alpha_format,
                                         FrameFormat{8, 8},   FrameFormat{24, 8, true},
                                         FrameFormat{40, 24}, FrameFormat{200, 56, true}};

/// Returns a frame of random samples from minimum to maximum.
inline Bytes create_noise_frame(const FrameFormat& format, std::uint32_t seed, int minimum = 0, int maximum = 255) {
  std::mt19937 random(seed);
  Bytes frame(format.get_frame_size());
  std::ranges::generate(frame, [&] { return minimum + random() % (maximum - minimum + 1); });
  return frame;
}

/// Returns frame with its luma multiplied by gain, plus offset.
inline Bytes adjust_luma(const FrameFormat& format, Bytes frame, double gain, double offset) {
  for (std::uint8_t& luma : std::span(frame).first(format.get_luma_size())) {
    luma = std::clamp(std::lround(luma * gain + offset), 0L, 255L);
  }
  return frame;
}

/// Returns a transparent frame in alpha_format whose top left 8x8 pixels are opaque and have the given luma.
inline Bytes create_overlay_frame(std::uint8_t luma) {
  Bytes frame(alpha_format.get_frame_size());
  for (std::size_t row = 0; row < 8; ++row) {
    std::fill_n(&frame[row * alpha_format.width], 8, luma);
    std::fill_n(&frame[alpha_format.get_luma_size() * 3 / 2 + row * alpha_format.width], 8, 255);
  }
  return frame;
}

}  // namespace twinrender
