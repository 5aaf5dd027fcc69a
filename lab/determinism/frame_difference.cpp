#include "determinism/frame_difference.h"

#include <algorithm>

#include "client/gate/failed_limit.h"

namespace twinrender {
namespace {

constexpr int panel_width_min = 512;
constexpr int margin = 8;
constexpr int outline_width = 2;
constexpr RgbColor background_color{32, 32, 32};
constexpr RgbColor mask_color{40, 110, 255};
constexpr RgbColor difference_color{255, 40, 40};
constexpr RgbColor outline_color{255, 230, 0};

/// Returns the greatest absolute difference of a pixel in any plane.
int get_pixel_difference(const FrameDifference& difference, std::size_t column, std::size_t row) {
  const FrameFormat& format = difference.format;
  const auto get_difference = [&](std::size_t index) {
    return std::abs(difference.source[index] - difference.twin[index]);
  };
  const std::size_t luma_index = row * format.width + column;
  const std::size_t chroma_index = format.get_luma_size() + row / 2 * format.width / 2 + column / 2;
  return std::max({get_difference(luma_index), get_difference(chroma_index),
                   get_difference(chroma_index + format.get_luma_size() / 4),
                   format.has_alpha ? get_difference(format.get_luma_size() * 3 / 2 + luma_index) : 0});
}

void draw_outline(RgbImage& image, int left, int top, int width, int height) {
  for (const int edge : {top - outline_width, top + height}) {
    image.fill_rectangle(left - outline_width, edge, width + 2 * outline_width, outline_width, outline_color);
  }
  for (const int edge : {left - outline_width, left + width}) {
    image.fill_rectangle(edge, top, outline_width, height, outline_color);
  }
}

}  // namespace

std::optional<FrameDifference> find_frame_difference(const FrameFormat& format, const MaskedFrame& source,
                                                     const MaskedFrame& twin) {
  CosmeticMask mask = CosmeticMask::create_from_pixels(format, source.cosmetic_mask);
  mask.add_mask(CosmeticMask::create_from_pixels(format, twin.cosmetic_mask));
  std::optional<GateFailure> failure = find_failed_limit(mask);
  if (!failure) {
    Bytes patched_source = source.pixels;
    mask.copy_masked_pixels(twin.pixels, patched_source);
    if (patched_source == twin.pixels) {
      return std::nullopt;
    }
    failure =
        find_failed_limit(format, compare_frames(format, source.pixels, twin.pixels, mask), SimilarityThresholds{});
  }
  return FrameDifference{format, source.pixels, twin.pixels, std::move(mask), failure};
}

RgbImage draw_frame_difference(const FrameDifference& difference) {
  const FrameFormat& format = difference.format;
  const int scale = static_cast<int>((panel_width_min + format.width - 1) / format.width);
  const int width = scale * static_cast<int>(format.width);
  const int height = scale * static_cast<int>(format.height);
  RgbImage image(3 * width + 4 * margin, height + 2 * margin, background_color);
  image.draw_frame(margin, margin, format, difference.source, scale);
  image.draw_frame(width + 2 * margin, margin, format, difference.twin, scale);
  const int map_left = 2 * width + 3 * margin;
  image.draw_frame(map_left, margin, format, difference.source, scale);
  image.fill_rectangle(map_left, margin, width, height, {}, 170);
  for (std::size_t row = 0; row < format.height; ++row) {
    for (std::size_t column = 0; column < format.width; ++column) {
      const bool is_masked = difference.mask.intersects_region(create_region(column, row, 1, 1));
      const int level_count = get_pixel_difference(difference, column, row);
      // A difference of one level is still visible.
      const int opacity = is_masked ? 128 : level_count == 0 ? 0 : std::min(96 + 8 * level_count, 255);
      image.fill_rectangle(map_left + scale * static_cast<int>(column), margin + scale * static_cast<int>(row), scale,
                           scale, is_masked ? mask_color : difference_color, opacity);
    }
  }
  if (difference.gate_failure) {
    const FrameRegion& region = difference.gate_failure->region;
    draw_outline(image, map_left + scale * region.left, margin + scale * region.top, scale * region.width,
                 scale * region.height);
  }
  return image;
}

}  // namespace twinrender
