#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// A rectangle in pixels, from the top left corner of a frame.
struct FrameRegion {
  std::uint16_t left = 0;
  std::uint16_t top = 0;
  std::uint16_t width = 0;
  std::uint16_t height = 0;

  bool operator==(const FrameRegion&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.left, self.top, self.width, self.height); }
};

constexpr FrameRegion create_region(std::size_t left, std::size_t top, std::size_t width, std::size_t height) {
  return {static_cast<std::uint16_t>(left), static_cast<std::uint16_t>(top), static_cast<std::uint16_t>(width),
          static_cast<std::uint16_t>(height)};
}

constexpr FrameRegion get_frame_region(const FrameFormat& format) {
  return create_region(0, 0, format.width, format.height);
}

/// Returns square block_index, counted row by row, of a frame that is divided into squares of block_size px.
constexpr FrameRegion get_block_region(const FrameFormat& format, std::size_t block_size, std::size_t block_index) {
  const std::size_t column_count = format.width / block_size;
  return create_region(block_index % column_count * block_size, block_index / column_count * block_size, block_size,
                       block_size);
}

/// A measure of difference, and the region in which it has that value.
struct LocatedScore {
  float value = 0;
  FrameRegion region;
};

/// Returns first unless second has the greater value.
constexpr LocatedScore select_greater(const LocatedScore& first, const LocatedScore& second) {
  return second.value > first.value ? second : first;
}

}  // namespace twinrender
