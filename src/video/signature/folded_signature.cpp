#include "video/signature/folded_signature.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>

#include "imaging/plane_sums.h"
#include "video/signature/cell_grid.h"

namespace twinrender {
namespace {

// A signature is the means of luma, U, V and alpha as 8.8 fixed point, little-endian, then the sections detail, chroma,
// luma and alpha.
constexpr std::size_t cell_column_count_min = 64;
constexpr std::size_t cell_row_count_min = 36;
constexpr std::size_t detail_offset = 8;
constexpr std::size_t chroma_offset = detail_offset + detail_grid.get_cell_count();

/// A folded value is a signed 16-bit sum of at most 32 cells, half of them negated, so it cannot overflow.
constexpr float steps_per_level = 8;

CellGrid get_cell_grid(const FrameFormat& format) {
  return {std::max(format.width / cell_size_max, cell_column_count_min),
          std::max(format.height / cell_size_max, cell_row_count_min)};
}

/// Returns the size of the luma section, which is also that of the alpha section and of the chroma section.
std::size_t get_section_size(const FrameFormat& format) {
  const std::size_t cell_count = get_cell_grid(format).get_cell_count();
  // The means of small cells retain more of the pixels' noise, so fewer of them share a value.
  const std::size_t cells_per_chroma_value =
      cell_count * cell_size_max * cell_size_max > format.get_luma_size() ? 16 : 32;
  return 4 * ((cell_count + cells_per_chroma_value - 1) / cells_per_chroma_value);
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
  /// The rotations put the cells of one value into different columns. Opposite changes of two such cells cancel, as
  /// when an object is misplaced, so each seed has other rotations.
  Folding(std::size_t cell_count, std::size_t section_size, std::optional<std::uint8_t> seed)
      : value_count(section_size / 2), part_count(std::bit_ceil(cell_count / value_count)), rotations(part_count) {
    std::minstd_rand random(seed.value_or(0) + 1);
    for (std::size_t part = 0; part < part_count; ++part) {
      rotations[part] = seed ? random() % value_count : part * 23;
    }
  }

  [[nodiscard]] std::size_t get_cell_index(std::size_t value_index, std::size_t part) const {
    return part * value_count + (value_index + rotations[part]) % value_count;
  }
  /// The signs cycle through all Walsh functions but the constant one, so no pattern of rows cancels in every value.
  [[nodiscard]] float get_sign(std::size_t value_index, std::size_t part) const {
    return std::popcount(part & (1 + value_index % (part_count - 1))) % 2 == 0 ? 1 : -1;
  }

  std::size_t value_count;
  std::size_t part_count;
  std::vector<std::size_t> rotations;
};

/// Appends section_size bytes.
void append_folded_means(std::vector<float> means, std::size_t section_size, std::optional<std::uint8_t> seed,
                         Bytes& signature) {
  const Folding folding(means.size(), section_size, seed);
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

void append_mean(const std::vector<float>& means, const std::vector<float>& weights, Bytes& signature) {
  const std::uint16_t mean = std::lround(256 * std::transform_reduce(means.begin(), means.end(), weights.begin(), 0.0) /
                                         std::max(std::reduce(weights.begin(), weights.end(), 0.0), 1.0));
  append_word(mean, signature);
}

/// source and twin are the sections of one plane. The means are those of the decoded pictures, and may be empty.
LocatedScore compare_folded_means(const FrameFormat& format, ByteView source, ByteView twin,
                                  std::optional<std::uint8_t> seed, std::span<const float> source_means,
                                  std::span<const float> twin_means) {
  const CellGrid grid = get_cell_grid(format);
  const Folding folding(grid.get_cell_count(), source.size(), seed);
  // Each cell's difference, if it alone has changed its value.
  std::vector<float> differences(folding.part_count * folding.value_count);
  for (std::size_t index = 0; index < folding.value_count; ++index) {
    const float difference = (static_cast<std::int16_t>(read_word(source, 2 * index)) -
                              static_cast<std::int16_t>(read_word(twin, 2 * index))) /
                             steps_per_level;
    for (std::size_t part = 0; part < folding.part_count; ++part) {
      differences[folding.get_cell_index(index, part)] = folding.get_sign(index, part) * difference;
    }
  }
  const float difference_max = find_largest_difference(format, grid, differences).value;
  if (source_means.empty()) {
    return {difference_max, get_frame_region(format)};
  }
  // The pictures have coding errors, so they only choose among the cells that share a value.
  for (std::size_t index = 0; index < source_means.size(); ++index) {
    differences[index] = std::clamp(source_means[index] - twin_means[index], std::min(differences[index], 0.0F),
                                    std::max(differences[index], 0.0F));
  }
  return {difference_max, find_largest_difference(format, grid, differences).region};
}

LocatedScore compare_details(const FrameFormat& format, ByteView source, ByteView twin) {
  LocatedScore largest{0, get_frame_region(format)};
  for (std::size_t index = 0; index < detail_grid.get_cell_count(); ++index) {
    const auto step_count = static_cast<float>(std::abs(source[detail_offset + index] - twin[detail_offset + index]));
    largest = select_greater(largest, {step_count, detail_grid.get_cell_region(format, index)});
  }
  return {std::exp2(largest.value / (2 * detail_steps_per_octave)), largest.region};
}

}  // namespace

std::size_t get_folded_signature_size(const FrameFormat& format) {
  return chroma_offset + get_section_size(format) * (format.has_alpha ? 3 : 2);
}

void append_folded_signature(const FrameFormat& format, ByteView frame, std::optional<std::uint8_t> seed,
                             Bytes& signature) {
  const std::size_t section_size = get_section_size(format);
  const std::vector<std::vector<float>> planes = compute_plane_means(format, frame, get_cell_grid(format));
  const std::vector<float> uniform(planes[0].size(), opaque);
  const std::vector<float>& opacities = format.has_alpha ? planes[3] : uniform;
  // Opacity weights the colors, so that transparent cells do not dilute their means.
  append_mean(planes[0], opacities, signature);
  append_mean(planes[1], opacities, signature);
  append_mean(planes[2], opacities, signature);
  append_mean(opacities, uniform, signature);
  std::ranges::copy(compute_details(format, frame, detail_grid), std::back_inserter(signature));
  append_folded_means(planes[1], section_size / 2, seed, signature);
  append_folded_means(planes[2], section_size / 2, seed, signature);
  append_folded_means(planes[0], section_size, seed, signature);
  if (format.has_alpha) {
    append_folded_means(opacities, section_size, seed, signature);
  }
}

SignatureScores compare_folded_signatures(const FrameFormat& format, ByteView source, ByteView twin,
                                          std::optional<std::uint8_t> seed, const DecodedPair& pictures) {
  const auto compute_picture_means = [&](ByteView picture) {
    return picture.empty() ? std::vector<std::vector<float>>(4)
                           : compute_plane_means(format, picture, get_cell_grid(format));
  };
  const auto source_means = compute_picture_means(pictures.source);
  const auto twin_means = compute_picture_means(pictures.twin);
  const auto compare_cells = [&](std::size_t plane_index, std::size_t offset, std::size_t size) {
    return compare_folded_means(format, source.subspan(offset, size), twin.subspan(offset, size), seed,
                                source_means[plane_index], twin_means[plane_index]);
  };
  const auto subtract_means = [&](std::size_t plane_index) {
    return (read_word(source, 2 * plane_index) - read_word(twin, 2 * plane_index)) / 256.0F;
  };
  const auto compare_plane = [&](std::size_t plane_index, std::size_t offset, std::size_t size) {
    return select_greater(compare_cells(plane_index, offset, size),
                          {std::abs(subtract_means(plane_index)), get_frame_region(format)});
  };
  const std::size_t size = get_section_size(format);
  const LocatedScore luma = compare_cells(0, chroma_offset + size, size);
  return create_signature_scores(
      subtract_means(0), read_word(source, 0) / 256.0F,
      format.has_alpha ? select_greater(luma, compare_plane(3, chroma_offset + 2 * size, size)) : luma,
      select_greater(compare_plane(1, chroma_offset, size / 2), compare_plane(2, chroma_offset + size / 2, size / 2)),
      compare_details(format, source, twin));
}

}  // namespace twinrender
