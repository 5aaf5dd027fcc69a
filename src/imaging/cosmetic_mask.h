#pragma once

#include "imaging/frame_region.h"

namespace twinrender {

/// The gate rejects a pair whose masks together cover more than this ratio of the frame.
inline constexpr float mask_coverage_max = 0.5F;

/// Returns the side of a mask's square cells: 8 px, or 4 px in a frame below 512x288 px.
constexpr std::size_t get_mask_cell_size(const FrameFormat& format) {
  return format.width < 512 || format.height < 288 ? 4 : 8;
}

constexpr std::size_t get_mask_cell_count(const FrameFormat& format) {
  return format.get_luma_size() / (get_mask_cell_size(format) * get_mask_cell_size(format));
}

/// The cells of a frame that hold cosmetic effects, which may differ between twins. See journal/cosmetic-mask.md.
class CosmeticMask {
 public:
  /// Stands for a renderer that supplies no mask.
  CosmeticMask() = default;
  /// cells has get_mask_cell_count() bytes, row by row. A nonzero one is masked.
  CosmeticMask(const FrameFormat& format, ByteView cells);
  /// Masks each cell that has a nonzero byte in pixels, which has one byte per pixel or is empty for no mask.
  [[nodiscard]] static CosmeticMask create_from_pixels(const FrameFormat& format, ByteView pixels);

  [[nodiscard]] bool is_supplied() const { return !cells_.empty(); }
  /// Returns 0 or 1 for each cell.
  [[nodiscard]] ByteView get_cells() const { return cells_; }
  /// Returns the ratio of masked cells, and their bounding box.
  [[nodiscard]] LocatedScore get_coverage() const;
  /// Ignores any part of region that is outside the frame.
  [[nodiscard]] bool intersects_region(const FrameRegion& region) const;

  /// Forms the union with other, which has the same format.
  void add_mask(const CosmeticMask& other);
  /// Copies the masked cells of every plane.
  void copy_masked_pixels(ByteView frame, MutableByteView destination) const;
  /// Returns the opacity of each pixel of frame, or 0 where it is masked. Requires is_supplied().
  [[nodiscard]] Bytes compute_visible_opacity(ByteView frame) const;

 private:
  /// Calls visit(offset, size) for each masked part of a row, in a plane with 1 / divisor of the frame's resolution.
  void visit_masked_samples(std::size_t divisor, const auto& visit) const;

  FrameFormat format_;
  Bytes cells_;
};

}  // namespace twinrender
