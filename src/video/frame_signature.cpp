#include "video/frame_signature.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "imaging/plane_sums.h"
#include "imaging/planes.h"

namespace twinrender {
namespace {

// A signature is the means of luma, U, V and alpha as 8.8 fixed point, little-endian, then the sections detail, chroma,
// luma and alpha.
constexpr std::size_t cell_column_count_min = 64;
constexpr std::size_t cell_row_count_min = 36;
/// In pixels. A larger cell would dilute a small defect.
constexpr std::size_t cell_size_max = 8;
constexpr std::size_t detail_column_count = 16;
constexpr std::size_t detail_row_count = 9;
constexpr std::size_t detail_offset = 8;
constexpr std::size_t chroma_offset = detail_offset + detail_column_count * detail_row_count;

/// A folded value is a signed 16-bit sum of at most 32 cells, half of them negated, so it cannot overflow.
constexpr float steps_per_level = 8;
/// A detail value is this many steps per doubling of the mean squared gradient.
constexpr float detail_steps_per_octave = 32;
/// Added to the mean squared gradient, so that invisible noise does not change the detail of a flat area.
constexpr float gradient_energy_floor = 16;
/// A few strong edges would otherwise outweigh an area's texture.
constexpr int gradient_max = 31;

struct CellGrid {
  std::size_t column_count;
  std::size_t row_count;
};

CellGrid get_cell_grid(const FrameFormat& format) {
  return {std::max(format.width / cell_size_max, cell_column_count_min),
          std::max(format.height / cell_size_max, cell_row_count_min)};
}

/// Returns the size of the luma section, which is also that of the alpha section and of the chroma section.
std::size_t get_section_size(const FrameFormat& format) {
  const CellGrid grid = get_cell_grid(format);
  const std::size_t cell_count = grid.column_count * grid.row_count;
  // The means of small cells retain more of the pixels' noise, so fewer of them share a value.
  const std::size_t cells_per_chroma_value =
      cell_count * cell_size_max * cell_size_max > format.get_luma_size() ? 16 : 32;
  return 4 * ((cell_count + cells_per_chroma_value - 1) / cells_per_chroma_value);
}

struct Range {
  std::size_t begin;
  std::size_t size;
};

/// Returns part index of count nearly equal parts. Parts overlap if length is below count.
Range divide_range(std::size_t length, std::size_t index, std::size_t count) {
  const std::size_t begin = index * length / count;
  return {begin, std::max<std::size_t>((index + 1) * length / count - begin, 1)};
}

/// Returns one mean per area of a grid. sum_band(rows, column_sums) returns the number of terms in each sum.
std::vector<float> compute_area_means(ByteView plane, std::size_t width, std::size_t column_count,
                                      std::size_t row_count, const auto& sum_band) {
  std::vector<Range> column_ranges(column_count);
  for (std::size_t column = 0; column < column_count; ++column) {
    column_ranges[column] = divide_range(width, column, column_count);
  }
  std::vector<float> means;
  means.reserve(column_count * row_count);
  std::vector<std::int32_t> column_sums(width);
  for (std::size_t row = 0; row < row_count; ++row) {
    const Range rows = divide_range(plane.size() / width, row, row_count);
    const std::size_t term_count = sum_band(plane.subspan(rows.begin * width, rows.size * width), column_sums);
    for (const auto [begin, size] : column_ranges) {
      const auto first = column_sums.begin() + begin;
      means.push_back(static_cast<float>(std::reduce(first, first + size)) / (size * term_count));
    }
  }
  return means;
}

std::vector<float> compute_cell_means(ByteView plane, std::size_t width, const CellGrid& grid) {
  return compute_area_means(plane, width, grid.column_count, grid.row_count,
                            [width](ByteView rows, std::span<std::int32_t> column_sums) {
                              sum_columns(rows, column_sums);
                              return rows.size() / width;
                            });
}

void append_word(std::uint16_t word, Bytes& signature) {
  signature.push_back(static_cast<std::uint8_t>(word));
  signature.push_back(word >> 8U);
}

std::uint16_t read_word(ByteView signature, std::size_t offset) {
  return static_cast<std::uint16_t>(signature[offset] + 256 * signature[offset + 1]);
}

/// The layout of a section. Each value sums one cell of each part. They lie far apart and half are negated, so a local
/// defect changes the value by its full amount, while a difference that is common to all cells cancels. The plane's
/// mean detects that one.
struct Folding {
  Folding(std::size_t cell_count, std::size_t section_size)
      : value_count(section_size / 2), part_count(std::bit_ceil(cell_count / value_count)) {}

  /// The rotation puts the cells of one value into different columns.
  [[nodiscard]] std::size_t get_cell_index(std::size_t value_index, std::size_t part) const {
    return part * value_count + (value_index + part * 23) % value_count;
  }
  /// The signs cycle through all Walsh functions but the constant one, so no pattern of rows cancels in every value.
  [[nodiscard]] float get_sign(std::size_t value_index, std::size_t part) const {
    return std::popcount(part & (1 + value_index % (part_count - 1))) % 2 == 0 ? 1 : -1;
  }

  std::size_t value_count;
  std::size_t part_count;
};

/// Appends section_size bytes.
void append_folded_means(std::vector<float> means, std::size_t section_size, Bytes& signature) {
  const Folding folding(means.size(), section_size);
  const double plane_mean = std::reduce(means.begin(), means.end(), 0.0) / static_cast<double>(means.size());
  means.resize(folding.part_count * folding.value_count, static_cast<float>(plane_mean));
  for (std::size_t index = 0; index < folding.value_count; ++index) {
    float sum = 0;
    for (std::size_t part = 0; part < folding.part_count; ++part) {
      sum += folding.get_sign(index, part) * means[folding.get_cell_index(index, part)];
    }
    append_word(static_cast<std::uint16_t>(std::lround(sum * steps_per_level)), signature);
  }
}

void append_details(ByteView luma, std::size_t width, Bytes& signature) {
  const auto sum_band = [width](ByteView rows, std::span<std::int32_t> column_sums) {
    sum_column_gradients(rows, gradient_max, column_sums);
    return (rows.size() / width + 1) / 2 * 2;
  };
  // The last row has no row below it.
  for (const float energy :
       compute_area_means(luma.first(luma.size() - width), width, detail_column_count, detail_row_count, sum_band)) {
    signature.push_back(std::lround(detail_steps_per_octave * std::log2(1 + energy / gradient_energy_floor)));
  }
}

void append_mean(const std::vector<float>& means, const std::vector<float>& weights, Bytes& signature) {
  const std::uint16_t mean = std::lround(256 * std::transform_reduce(means.begin(), means.end(), weights.begin(), 0.0) /
                                         std::max(std::reduce(weights.begin(), weights.end(), 0.0), 1.0));
  append_word(mean, signature);
}

/// Returns the largest absolute sum of 2x2 adjacent cells.
float find_largest_window_sum(const std::vector<float>& cells, const CellGrid& grid) {
  float sum_max = 0;
  for (std::size_t row = 0; row + 1 < grid.row_count; ++row) {
    for (std::size_t column = 0; column + 1 < grid.column_count; ++column) {
      const std::size_t top = row * grid.column_count + column;
      const std::size_t bottom = top + grid.column_count;
      sum_max = std::max(sum_max, std::abs(cells[top] + cells[top + 1] + cells[bottom] + cells[bottom + 1]));
    }
  }
  return sum_max;
}

/// source and twin are the sections of one plane.
float compare_folded_means(const FrameFormat& format, ByteView source, ByteView twin) {
  const CellGrid grid = get_cell_grid(format);
  const std::size_t cell_count = grid.column_count * grid.row_count;
  const Folding folding(cell_count, source.size());
  // Each cell's difference, if it alone has changed its value.
  std::vector<float> differences(folding.part_count * folding.value_count);
  float difference_max = 0;
  for (std::size_t index = 0; index < folding.value_count; ++index) {
    const float difference = (static_cast<std::int16_t>(read_word(source, 2 * index)) -
                              static_cast<std::int16_t>(read_word(twin, 2 * index))) /
                             steps_per_level;
    difference_max = std::max(difference_max, std::abs(difference));
    for (std::size_t part = 0; part < folding.part_count; ++part) {
      differences[folding.get_cell_index(index, part)] = folding.get_sign(index, part) * difference;
    }
  }
  // Some 2x2 cells contain all of a defect of 8x8 px. Their sum has twice the noise of one cell, so it counts half.
  const float cell_share = static_cast<float>(format.get_luma_size()) / (cell_count * cell_size_max * cell_size_max);
  return std::max(difference_max, find_largest_window_sum(differences, grid) * cell_share / 2);
}

float compare_details(ByteView source, ByteView twin) {
  int difference_max = 0;
  for (std::size_t offset = detail_offset; offset < chroma_offset; ++offset) {
    difference_max = std::max(difference_max, std::abs(source[offset] - twin[offset]));
  }
  return std::exp2(difference_max / (2 * detail_steps_per_octave));
}

}  // namespace

bool SignatureScores::meets_thresholds(const SignatureThresholds& thresholds) const {
  return mean_luma_difference <= thresholds.mean_luma_difference_max &&
         cell_luma_difference_max <= thresholds.cell_luma_difference_max &&
         cell_chroma_difference_max <= thresholds.cell_chroma_difference_max &&
         detail_ratio_max <= thresholds.detail_ratio_max;
}

std::size_t get_signature_size(const FrameFormat& format) {
  return chroma_offset + get_section_size(format) * (format.has_alpha ? 3 : 2);
}

Bytes compute_signature(const FrameFormat& format, ByteView frame) {
  const CellGrid grid = get_cell_grid(format);
  const std::size_t section_size = get_section_size(format);
  const ByteView luma = frame.first(format.get_luma_size());
  const ByteView chroma = get_chroma_planes(format, frame);
  const std::vector<float> lumas = compute_cell_means(luma, format.width, grid);
  const std::array chromas{compute_cell_means(chroma.first(chroma.size() / 2), format.width / 2, grid),
                           compute_cell_means(chroma.last(chroma.size() / 2), format.width / 2, grid)};
  const std::vector<float> uniform(lumas.size(), opaque);
  const std::vector<float> opacities =
      format.has_alpha ? compute_cell_means(get_alpha_plane(format, frame), format.width, grid) : uniform;
  Bytes signature;
  // Opacity weights the colors, so that transparent cells do not dilute their means.
  append_mean(lumas, opacities, signature);
  append_mean(chromas[0], opacities, signature);
  append_mean(chromas[1], opacities, signature);
  append_mean(opacities, uniform, signature);
  append_details(luma, format.width, signature);
  for (const std::vector<float>& means : chromas) {
    append_folded_means(means, section_size / 2, signature);
  }
  append_folded_means(lumas, section_size, signature);
  if (format.has_alpha) {
    append_folded_means(opacities, section_size, signature);
  }
  return signature;
}

SignatureScores compare_signatures(const FrameFormat& format, ByteView source, ByteView twin) {
  const std::size_t size = get_signature_size(format);
  if (source.size() != size || twin.size() != size) {
    constexpr float infinity = std::numeric_limits<float>::infinity();
    return {infinity, infinity, infinity, infinity};
  }
  const std::size_t section_size = get_section_size(format);
  const auto compare_planes = [&](std::size_t offset, std::size_t plane_size, std::size_t plane_count) {
    float difference_max = 0;
    for (; plane_count > 0; --plane_count, offset += plane_size) {
      difference_max = std::max(difference_max, compare_folded_means(format, source.subspan(offset, plane_size),
                                                                     twin.subspan(offset, plane_size)));
    }
    return difference_max;
  };
  const auto compare_means = [&](std::size_t plane_index) {
    return std::abs(read_word(source, 2 * plane_index) - read_word(twin, 2 * plane_index)) / 256.0F;
  };
  return {
      compare_means(0),
      std::max(compare_planes(chroma_offset + section_size, section_size, format.has_alpha ? 2 : 1), compare_means(3)),
      std::max({compare_planes(chroma_offset, section_size / 2, 2), compare_means(1), compare_means(2)}),
      compare_details(source, twin)};
}

}  // namespace twinrender
