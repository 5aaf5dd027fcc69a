#include "creatures/raster.h"

#include <cstring>

namespace twinrender::creatures {
namespace {

template <int Divisor>
void draw_indices(const Bytes& indices, int left, int top, int height, const ShuffleTable& palette,
                  std::uint8_t* plane) {
  constexpr int width = frame_width / Divisor;
  for (int row = std::max(top, 0); row < std::min(top + height, frame_height / Divisor); ++row) {
    for (int column = std::max(left, 0); column < std::min(left + sprite_width_max / Divisor, width); ++column) {
      const int index = indices[SpriteImage::first_row_offset + (row - top) * SpriteImage::row_stride + column - left];
      if (index != 0) {
        plane[row * width + column] = palette[index];
      }
    }
  }
}

}  // namespace

void draw_backdrop(const Camera& camera, WorldPosition eye, std::uint8_t* frame) {
  const Panorama& panorama = get_panorama();
  const std::uint8_t eye_east = std::int64_t{eye.east_cm} * ground_units_per_m / 100;
  const std::uint8_t eye_north = std::int64_t{eye.north_cm} * ground_units_per_m / 100;
  for (int row = camera.top; row < camera.top + frame_height; ++row) {
    std::uint8_t* luma = frame + (row - camera.top) * frame_width;
    if (row < horizon_row) {
      std::memcpy(luma, &panorama.luma[row][camera.left], frame_width);
      continue;
    }
    for (int column = 0; column < frame_width; ++column) {
      const std::uint8_t east = panorama.ground_east[row][camera.left + column] + eye_east;
      const std::uint8_t north = panorama.ground_north[row][camera.left + column] + eye_north;
      luma[column] =
          panorama.tile_lumas[row][Panorama::east_tile_codes[east / 16] ^ Panorama::north_tile_codes[north / 16]];
    }
  }
  for (int row = 0; row < frame_height / 2; ++row) {
    std::uint8_t* u = frame + luma_size + row * frame_width / 2;
    std::memcpy(u, &panorama.u[camera.top / 2 + row][camera.left / 2], frame_width / 2);
    std::memcpy(u + chroma_size, &panorama.v[camera.top / 2 + row][camera.left / 2], frame_width / 2);
  }
}

void draw_sprites(std::span<const Sprite> sprites, std::uint8_t* frame) {
  const SpriteAtlas& atlas = get_sprite_atlas();
  for (const Sprite& sprite : sprites) {
    const SpriteImage& image = atlas.images[static_cast<int>(sprite.shape)][sprite.size];
    const Palette& palette = atlas.palettes[sprite.palette_index];
    const int left = sprite.center_offset + (frame_width - sprite_width_max) / 2;
    const int top = sprite.bottom - image.height;
    const int chroma_height = (image.height + 1) / 2;
    draw_indices<1>(image.luma_indices, left, top, image.height, palette.y, frame);
    draw_indices<2>(image.chroma_indices, left >> 1, top >> 1, chroma_height, palette.u, frame + luma_size);
    draw_indices<2>(image.chroma_indices, left >> 1, top >> 1, chroma_height, palette.v,
                    frame + luma_size + chroma_size);
  }
}

void resolve_luma(int valid_begin, int valid_end, ToneCurve curve, std::uint8_t* history, std::uint8_t* frame) {
  for (int index = 0; index < luma_size; ++index) {
    const int column = index % frame_width;
    const int limit = column >= valid_begin && column < valid_end ? history_difference_max : 0;
    const int luma = frame[index] + std::clamp((history[index] - frame[index]) * 3 / 4, -limit, limit);
    history[index] = luma;
    const int gain = curve.gain - (curve.curvature * luma >> 8);
    frame[index] = std::min(((luma * gain >> 8) + 32) >> 6, 255);
  }
}

}  // namespace twinrender::creatures
