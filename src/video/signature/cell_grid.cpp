#include "video/signature/cell_grid.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "imaging/plane_sums.h"
#include "imaging/planes.h"

namespace twinrender {
namespace {

/// Added to the mean squared gradient, so that invisible noise does not change the detail of a flat area.
constexpr float gradient_energy_floor = 16;
/// A few strong edges would otherwise outweigh an area's texture.
constexpr int gradient_max = 31;

struct Range {
  std::size_t begin;
  std::size_t size;
};

/// Returns part index of count nearly equal parts. Parts overlap if length is below count.
Range divide_range(std::size_t length, std::size_t index, std::size_t count) {
  const std::size_t begin = index * length / count;
  return {begin, std::max<std::size_t>((index + 1) * length / count - begin, 1)};
}

/// Returns one mean per cell. sum_band(rows, column_sums) returns the number of terms in each sum.
std::vector<float> compute_area_means(ByteView plane, std::size_t width, const CellGrid& grid, const auto& sum_band) {
  std::vector<Range> column_ranges(grid.column_count);
  for (std::size_t column = 0; column < grid.column_count; ++column) {
    column_ranges[column] = divide_range(width, column, grid.column_count);
  }
  std::vector<float> means;
  means.reserve(grid.get_cell_count());
  std::vector<std::int32_t> column_sums(width);
  for (std::size_t row = 0; row < grid.row_count; ++row) {
    const Range rows = divide_range(plane.size() / width, row, grid.row_count);
    const std::size_t term_count = sum_band(plane.subspan(rows.begin * width, rows.size * width), column_sums);
    for (const auto [begin, size] : column_ranges) {
      const auto first = column_sums.begin() + begin;
      means.push_back(static_cast<float>(std::reduce(first, first + size)) / (size * term_count));
    }
  }
  return means;
}

std::vector<float> compute_cell_means(ByteView plane, std::size_t width, const CellGrid& grid) {
  return compute_area_means(plane, width, grid, [width](ByteView rows, std::span<std::int32_t> column_sums) {
    sum_columns(rows, column_sums);
    return rows.size() / width;
  });
}

}  // namespace

FrameRegion CellGrid::get_cell_region(const FrameFormat& format, std::size_t cell_index) const {
  const Range columns = divide_range(format.width, cell_index % column_count, column_count);
  const Range rows = divide_range(format.height, cell_index / column_count, row_count);
  return create_region(columns.begin, rows.begin, columns.size, rows.size);
}

std::vector<std::vector<float>> compute_plane_means(const FrameFormat& format, ByteView frame, const CellGrid& grid) {
  const ByteView chroma = get_chroma_planes(format, frame);
  std::vector<std::vector<float>> planes;
  planes.push_back(compute_cell_means(frame.first(format.get_luma_size()), format.width, grid));
  planes.push_back(compute_cell_means(chroma.first(chroma.size() / 2), format.width / 2, grid));
  planes.push_back(compute_cell_means(chroma.last(chroma.size() / 2), format.width / 2, grid));
  if (format.has_alpha) {
    planes.push_back(compute_cell_means(get_alpha_plane(format, frame), format.width, grid));
  }
  return planes;
}

Bytes compute_details(const FrameFormat& format, ByteView frame, const CellGrid& grid) {
  const auto sum_band = [&](ByteView rows, std::span<std::int32_t> column_sums) {
    sum_column_gradients(rows, gradient_max, column_sums);
    return (rows.size() / format.width + 1) / 2 * 2;
  };
  Bytes details;
  // The last row has no row below it.
  for (const float energy :
       compute_area_means(frame.first(format.get_luma_size() - format.width), format.width, grid, sum_band)) {
    details.push_back(std::lround(detail_steps_per_octave * std::log2(1 + energy / gradient_energy_floor)));
  }
  return details;
}

FrameRegion get_detail_region(const FrameFormat& format, const CellGrid& grid, std::size_t cell_index) {
  FrameRegion region = grid.get_cell_region({format.width, format.height - 1}, cell_index);
  ++region.width;
  ++region.height;
  return region;
}

LocatedScore find_largest_difference(const FrameFormat& format, const CellGrid& grid,
                                     std::span<const float> differences) {
  // Some 2x2 cells contain all of a defect of 8x8 px. Their sum has twice the noise of one cell, so it counts half.
  const float window_weight =
      static_cast<float>(format.get_luma_size()) / (grid.get_cell_count() * cell_size_max * cell_size_max) / 2;
  LocatedScore largest{0, grid.get_cell_region(format, 0)};
  for (std::size_t row = 0; row < grid.row_count; ++row) {
    for (std::size_t column = 0; column < grid.column_count; ++column) {
      const std::size_t top = row * grid.column_count + column;
      if (std::abs(differences[top]) > largest.value) {
        largest = {std::abs(differences[top]), grid.get_cell_region(format, top)};
      }
      if (row + 1 == grid.row_count || column + 1 == grid.column_count) {
        continue;
      }
      const std::size_t bottom = top + grid.column_count;
      const float sum = differences[top] + differences[top + 1] + differences[bottom] + differences[bottom + 1];
      if (std::abs(sum) * window_weight > largest.value) {
        const FrameRegion first = grid.get_cell_region(format, top);
        const FrameRegion last = grid.get_cell_region(format, bottom + 1);
        largest = {std::abs(sum) * window_weight,
                   create_region(first.left, first.top, last.left + last.width - first.left,
                                 last.top + last.height - first.top)};
      }
    }
  }
  return largest;
}

}  // namespace twinrender
