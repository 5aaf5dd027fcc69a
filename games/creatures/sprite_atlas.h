#pragma once

#include "creatures/panorama.h"

namespace twinrender::creatures {

inline constexpr int sprite_width_max = 16;
inline constexpr int sprite_height_max = 24;

enum class Shape : std::uint8_t { player, slime, bird, ghost, spark };
inline constexpr int shape_count = 5;
inline constexpr int palette_count = 8;

/// One shape at one size, centered in rows of sprite_width_max palette indices. Index 0 is transparent.
struct alignas(64) SpriteImage {
  template <int Divisor>
  using Indices = std::array<std::array<std::uint8_t, sprite_width_max / Divisor>, sprite_height_max / Divisor>;

  int height = 0;
  Indices<2> chroma_indices{};
  alignas(sprite_width_max) Indices<1> luma_indices{};
};

struct Palette {
  ShuffleTable y;
  ShuffleTable u;
  ShuffleTable v;
};

struct SpriteAtlas {
  /// Indexed by shape and by size, which is the height of a player at the same distance.
  std::array<std::array<SpriteImage, sprite_height_max + 1>, shape_count> images;
  std::array<Palette, palette_count> palettes;
};

[[nodiscard]] const SpriteAtlas& get_sprite_atlas();

/// One image to draw. It has no default member initializers, so that declaring an array of sprites costs nothing.
struct Sprite {
  std::uint16_t nearness;
  std::int16_t bottom;        ///< The frame row below the image.
  std::int8_t center_offset;  ///< Columns right of the frame's center.
  std::uint8_t size;
  Shape shape;
  std::uint8_t palette_index;
};

/// Returns 56 bits that increase from far to near. Entity sprites with equal keys look the same, since size follows
/// from nearness.
constexpr std::int64_t get_sort_key(const Sprite& sprite) {
  return std::int64_t{sprite.nearness} << 40U | std::int64_t{static_cast<std::uint16_t>(sprite.bottom)} << 24U |
         static_cast<std::uint8_t>(sprite.center_offset) << 16U | static_cast<int>(sprite.shape) << 8U |
         sprite.palette_index;
}

}  // namespace twinrender::creatures
