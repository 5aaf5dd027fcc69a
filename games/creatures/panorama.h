#pragma once

#include <array>

#include "creatures/camera.h"

namespace twinrender::creatures {

/// A 16-entry table, which is one byte shuffle in SIMD code.
using ShuffleTable = std::array<std::uint8_t, 16>;

/// Ground coordinates wrap at 256 units, which are 8 tiles.
inline constexpr int ground_units_per_m = 8;

/// The backdrop in every direction, shared by all renderers. Each row repeats its start, so a frame never wraps.
struct alignas(64) Panorama {
  static constexpr int width = columns_per_turn + frame_width;
  template <int Divisor>
  using Plane = std::array<std::array<std::uint8_t, width / Divisor>, panorama_height / Divisor>;

  /// Without the ground texture. Below the horizon every row is constant, so readers use only its start.
  Plane<1> luma;
  Plane<2> u;
  Plane<2> v;
  /// Below the horizon, how far east of the camera the ground at each pixel lies, in ground units. A quarter turn
  /// further right, it is how far north.
  Plane<1> ground_east;
  /// Below the horizon, the luma of each tile type. Its contrast fades with distance, and type 0 has the plain luma.
  std::array<ShuffleTable, panorama_height> tile_lumas;
  /// The type of a tile is east_tile_codes[east / 16] ^ north_tile_codes[north / 16].
  static constexpr ShuffleTable east_tile_codes{0, 0, 5, 5, 10, 10, 3, 3, 12, 12, 6, 6, 9, 9, 15, 15};
  static constexpr ShuffleTable north_tile_codes{0, 0, 7, 7, 2, 2, 13, 13, 4, 4, 11, 11, 1, 1, 14, 14};
};

[[nodiscard]] const Panorama& get_panorama();
/// Returns the color of one pixel of the panorama, without the ground texture.
[[nodiscard]] Color shade_backdrop(int column, int row);

}  // namespace twinrender::creatures
