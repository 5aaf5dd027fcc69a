// The statistics of a frame's areas that both kinds of signature carry.
#pragma once

#include "imaging/frame_region.h"

namespace twinrender {

/// In pixels. A larger cell would dilute a small defect.
inline constexpr std::size_t cell_size_max = 8;
/// A detail value is this many steps per doubling of the mean squared gradient.
inline constexpr float detail_steps_per_octave = 32;

/// Divides a plane into nearly equal cells, row by row. They overlap if the plane has fewer samples than cells.
struct CellGrid {
  std::size_t column_count;
  std::size_t row_count;

  [[nodiscard]] constexpr std::size_t get_cell_count() const { return column_count * row_count; }
  [[nodiscard]] FrameRegion get_cell_region(const FrameFormat& format, std::size_t cell_index) const;
};

/// The areas to which SignatureThresholds::detail_ratio_max applies.
inline constexpr CellGrid detail_grid{16, 9};

/// Returns the cell means of luma, U, V and, if the format has it, alpha.
[[nodiscard]] std::vector<std::vector<float>> compute_plane_means(const FrameFormat& format, ByteView frame,
                                                                  const CellGrid& grid);
/// Returns the logarithm of each cell's mean squared luma gradient.
[[nodiscard]] Bytes compute_details(const FrameFormat& format, ByteView frame, const CellGrid& grid);
/// Returns the region of the luma samples that compute_details() reads for a cell. It may extend one pixel past the
/// right border, where the first column takes its position.
[[nodiscard]] FrameRegion get_detail_region(const FrameFormat& format, const CellGrid& grid, std::size_t cell_index);

/// Returns the greatest absolute difference of a cell, or of 2x2 adjacent cells per 128 px.
[[nodiscard]] LocatedScore find_largest_difference(const FrameFormat& format, const CellGrid& grid,
                                                   std::span<const float> differences);

}  // namespace twinrender
