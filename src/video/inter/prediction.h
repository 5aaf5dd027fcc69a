// The per-sample loops of the inter-frame codec. All arithmetic is modulo 256.
#pragma once

#include "imaging/sparse_bytes.h"

namespace twinrender {

/// The prediction of sample (x, y) is sample (x + right, y + down) of the reference, clamped to the plane.
struct Shift {
  std::int16_t right = 0;
  std::int16_t down = 0;
};

struct PlaneSize {
  int width = 0;
  int height = 0;

  [[nodiscard]] std::size_t get_sample_count() const { return static_cast<std::size_t>(width) * height; }
};

/// One byte per luma level. Its low 4 bits are a signed change of the prediction, which cancels a change of exposure.
inline constexpr std::size_t tone_table_size = 256;

/// Returns the shift, among those that round (right, down) up or down, under which reference best matches samples.
[[nodiscard]] Shift find_shift(PlaneSize size, const std::uint8_t* samples, const std::uint8_t* reference, float right,
                               float down);
/// Accesses up to vector_size_max bytes past the end of both planes, and as many before reference.
void shift_plane(PlaneSize size, const std::uint8_t* reference, Shift shift, std::uint8_t* prediction);

/// Sets each level of tone_table to a typical change from prediction to samples in flat areas of that level.
void estimate_tone_table(ByteView samples, const std::uint8_t* prediction, std::uint8_t* tone_table);
/// prediction may equal source. Accesses up to vector_size_max bytes past the end of both.
void apply_tone_table(const std::uint8_t* tone_table, ByteView source, std::uint8_t* prediction);

/// The buffers of consecutive planes of one width.
struct PlaneBuffers {
  PlaneSize size;
  const std::uint8_t* reference;
  const std::uint8_t* prediction;
  std::uint8_t* masks;  ///< The residuals, as pack_nonzero() writes them.
  std::uint8_t* values;
  std::uint8_t* modes;  ///< Two bits per tile of 16 samples, least significant first.
};

/// Chooses for each tile the mode that leaves the fewest nonzero residuals, and returns their number. The masks and
/// modes must be zero. Meanwhile it consumes prefetched with prefetch_front().
std::size_t compute_inter_residuals(const PlaneBuffers& buffers, const std::uint8_t* samples, ByteView& prefetched);
/// Returns the number of values that it consumed.
std::size_t restore_inter_samples(const PlaneBuffers& buffers, std::uint8_t* samples);

}  // namespace twinrender
