#pragma once

#include "creatures/sprite_atlas.h"
#include "twinrender/game.h"

namespace twinrender::creatures {

/// Draws one frame of get_scaled_format(scale). The camera moves by single pixels, the ground is projected per pixel,
/// and every surface has a texture of one texel per pixel.
class ScaledCanvas {
 public:
  ScaledCanvas(int scale, const ViewPose& pose, MutableByteView frame);

  /// Writes every sample.
  void draw_backdrop(WorldPosition eye);
  /// The sprites are projected for Camera(pose).
  void draw_sprites(std::span<const Sprite> sprites);
  /// overlay is an unscaled luma plane in which 0 is transparent.
  void enlarge_overlay(ByteView overlay);

 private:
  /// Writes channel of the panorama's colors to a row that has 1 / divisor of the luma resolution.
  void enlarge_panorama_row(int panorama_row, std::uint8_t Color::* channel, int divisor, std::uint8_t* samples) const;
  void draw_sky(int row_count);
  void draw_ground(int first_row, WorldPosition eye);
  void draw_backdrop_chroma();
  void draw_sprite(const Sprite& sprite);

  int scale_;
  int width_;
  int height_;
  Camera camera_;
  /// The coordinates of the frame's top left pixel in the panorama, enlarged by scale_.
  int left_;
  int top_;
  std::uint8_t* luma_;
  std::uint8_t* u_;
  std::uint8_t* v_;
};

}  // namespace twinrender::creatures
