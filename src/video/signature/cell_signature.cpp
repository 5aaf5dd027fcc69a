#include "video/signature/cell_signature.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "imaging/plane_sums.h"
#include "video/signature/cell_grid.h"

namespace twinrender {
namespace {

// The layout is one byte per cell of the mask for luma, U, V and alpha, then one per cell of get_fine_detail_grid().
constexpr std::size_t alpha_plane_index = 3;
constexpr std::size_t fine_detail_cell_size = 16;

CellGrid get_cell_grid(const FrameFormat& format) {
  return {format.width / get_mask_cell_size(format), format.height / get_mask_cell_size(format)};
}

/// It is finer than detail_grid, so that a mask excludes only a part of an area.
CellGrid get_fine_detail_grid(const FrameFormat& format) {
  return {std::max(format.width / fine_detail_cell_size, detail_grid.column_count),
          std::max(format.height / fine_detail_cell_size, detail_grid.row_count)};
}

std::size_t get_plane_count(const FrameFormat& format) {
  return format.has_alpha ? 4 : 3;
}

/// The median edge detector of JPEG-LS. It reads only values before index.
std::uint8_t predict_value(ByteView values, std::size_t column_count, std::size_t index) {
  if (index < column_count) {
    return index == 0 ? 0 : values[index - 1];
  }
  const int above = values[index - column_count];
  if (index % column_count == 0) {
    return above;
  }
  const int left = values[index - 1];
  return std::clamp(left + above - values[index - column_count - 1], std::min(left, above), std::max(left, above));
}

void append_residuals(ByteView values, const CellGrid& grid, Bytes& signature) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    signature.push_back(values[index] - predict_value(values, grid.column_count, index));
  }
}

Bytes read_values(ByteView signature, std::size_t offset, const CellGrid& grid) {
  Bytes values(grid.get_cell_count());
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = signature[offset + index] + predict_value(values, grid.column_count, index);
  }
  return values;
}

struct PlaneDifference {
  float mean = 0;  ///< Source minus twin.
  LocatedScore local;
  float source_mean = 0;
};

/// As in a folded signature, the difference that is common to all cells counts only in the mean.
PlaneDifference compare_plane(const FrameFormat& format, ByteView source, ByteView twin, const CosmeticMask& mask,
                              ByteView weights) {
  const ByteView is_masked = mask.get_cells();
  std::int64_t sum = 0;
  std::int64_t source_sum = 0;
  std::int64_t weight_sum = 0;
  for (std::size_t index = 0; index < source.size(); ++index) {
    const std::int64_t weight = is_masked[index] != 0 ? 0 : weights[index];
    sum += weight * (source[index] - twin[index]);
    source_sum += weight * source[index];
    weight_sum += weight;
  }
  const auto divisor = static_cast<float>(std::max<std::int64_t>(weight_sum, 1));
  const float mean = static_cast<float>(sum) / divisor;
  std::vector<float> differences(source.size());
  for (std::size_t index = 0; index < source.size(); ++index) {
    differences[index] = is_masked[index] != 0 ? 0 : source[index] - twin[index] - mean * weights[index] / opaque;
  }
  return {mean, find_largest_difference(format, get_cell_grid(format), differences),
          static_cast<float>(source_sum) / divisor};
}

LocatedScore compare_details(const FrameFormat& format, ByteView source, ByteView twin, const CosmeticMask& mask) {
  const CellGrid grid = get_fine_detail_grid(format);
  std::array<std::pair<float, float>, detail_grid.get_cell_count()> energies{};
  for (std::size_t index = 0; index < source.size(); ++index) {
    const FrameRegion region = get_detail_region(format, grid, index);
    const bool reads_first_column = region.left + region.width > static_cast<int>(format.width);
    if (mask.intersects_region(region) ||
        (reads_first_column && mask.intersects_region({0, region.top, 1, region.height}))) {
      continue;
    }
    const std::size_t row = index / grid.column_count * detail_grid.row_count / grid.row_count;
    const std::size_t column = index % grid.column_count * detail_grid.column_count / grid.column_count;
    auto& [source_energy, twin_energy] = energies.at(row * detail_grid.column_count + column);
    source_energy += std::exp2(source[index] / detail_steps_per_octave);
    twin_energy += std::exp2(twin[index] / detail_steps_per_octave);
  }
  LocatedScore largest{1, get_frame_region(format)};
  for (std::size_t index = 0; const auto& [source_energy, twin_energy] : energies) {
    const auto [lower, higher] = std::minmax(source_energy, twin_energy);
    largest = select_greater(largest,
                             {lower > 0 ? std::sqrt(higher / lower) : 1, detail_grid.get_cell_region(format, index++)});
  }
  return largest;
}

}  // namespace

std::size_t get_cell_signature_size(const FrameFormat& format) {
  return get_plane_count(format) * get_mask_cell_count(format) + get_fine_detail_grid(format).get_cell_count();
}

void append_cell_signature(const FrameFormat& format, ByteView frame, Bytes& signature) {
  const CellGrid grid = get_cell_grid(format);
  Bytes values(grid.get_cell_count());
  for (const std::vector<float>& means : compute_plane_means(format, frame, grid)) {
    std::ranges::transform(means, values.begin(), [](float mean) { return std::lrint(mean); });
    append_residuals(values, grid, signature);
  }
  const CellGrid fine_grid = get_fine_detail_grid(format);
  append_residuals(compute_details(format, frame, fine_grid), fine_grid, signature);
}

SignatureScores compare_cell_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                        const CosmeticMask& mask) {
  const CellGrid grid = get_cell_grid(format);
  const Bytes uniform(grid.get_cell_count(), opaque);
  // Opacity weights the colors, so that transparent cells do not dilute their means.
  const Bytes opacities =
      format.has_alpha ? read_values(source, alpha_plane_index * grid.get_cell_count(), grid) : uniform;
  const auto compare_plane_at = [&](std::size_t plane_index) {
    const std::size_t offset = plane_index * grid.get_cell_count();
    return compare_plane(format, read_values(source, offset, grid), read_values(twin, offset, grid), mask,
                         plane_index == alpha_plane_index ? uniform : opacities);
  };
  const auto get_largest_difference = [&](std::size_t plane_index) {
    const PlaneDifference difference = compare_plane_at(plane_index);
    return select_greater(difference.local, {std::abs(difference.mean), get_frame_region(format)});
  };
  const PlaneDifference luma = compare_plane_at(0);
  const CellGrid fine_grid = get_fine_detail_grid(format);
  const std::size_t detail_offset = get_plane_count(format) * grid.get_cell_count();
  return create_signature_scores(
      luma.mean, luma.source_mean,
      format.has_alpha ? select_greater(luma.local, get_largest_difference(alpha_plane_index)) : luma.local,
      select_greater(get_largest_difference(1), get_largest_difference(2)),
      compare_details(format, read_values(source, detail_offset, fine_grid),
                      read_values(twin, detail_offset, fine_grid), mask));
}

}  // namespace twinrender
