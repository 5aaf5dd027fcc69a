#include "creatures/scaled_canvas.h"

#include <cstring>

#include "creatures/texture.h"

namespace twinrender::creatures {
namespace {

constexpr int texels_per_m = 16;
constexpr int texels_per_ground_unit = texels_per_m / ground_units_per_m;
constexpr int direction_bit_count = 15;

const std::vector<Color>& get_panorama_colors() {
  static const std::vector<Color> colors = [] {
    std::vector<Color> result(columns_per_turn * panorama_height);
    for (std::size_t index = 0; index < result.size(); ++index) {
      result[index] = shade_backdrop(index % columns_per_turn, index / columns_per_turn);
    }
    return result;
  }();
  return colors;
}

/// As compute_sine, but precise enough for single pixels. The result has direction_bit_count fraction bits.
int compute_precise_sine(int angle, int angle_per_turn) {
  const std::int64_t half_turn = angle_per_turn / 2;
  const std::int64_t parabola = angle % half_turn * (half_turn - angle % half_turn);
  const int magnitude = (16 * parabola << direction_bit_count) / (5 * half_turn * half_turn - 4 * parabola);
  return angle % angle_per_turn < half_turn ? magnitude : -magnitude;
}

}  // namespace

ScaledCanvas::ScaledCanvas(int scale, const ViewPose& pose, MutableByteView frame)
    : scale_(scale),
      width_(frame_width * scale),
      height_(frame_height * scale),
      camera_(pose),
      left_(camera_.left * scale + pose.yaw % angle_per_pixel * scale / angle_per_pixel),
      top_(pitch_row_count_max * scale -
           std::clamp(pose.pitch * scale / angle_per_pixel, -pitch_row_count_max * scale, pitch_row_count_max * scale)),
      luma_(frame.data()),
      u_(luma_ + width_ * height_),
      v_(u_ + width_ * height_ / 4) {}

void ScaledCanvas::enlarge_panorama_row(int panorama_row, std::uint8_t Color::* channel, int divisor,
                                        std::uint8_t* samples) const {
  const Color* colors = &get_panorama_colors()[panorama_row * columns_per_turn];
  int column = 0;
  for (int source = left_ / scale_; column < width_ / divisor; ++source) {
    const int end = std::min((source + 1) * scale_ - left_ + divisor - 1, width_) / divisor;
    std::fill(samples + column, samples + end, colors[source % columns_per_turn].*channel);
    column = end;
  }
}

void ScaledCanvas::draw_sky(int row_count) {
  const Texture& texture = get_texture();
  Bytes colors(width_);
  for (int row = 0; row < row_count; ++row) {
    if (row == 0 || (top_ + row) % scale_ == 0) {
      enlarge_panorama_row((top_ + row) / scale_, &Color::y, 1, colors.data());
    }
    // A local copy cannot alias the frame, so the compiler vectorizes the sum.
    std::array<std::int8_t, texture_size> texels{};
    const auto& texture_row = texture[(top_ + row) % texture_size];
    std::rotate_copy(texture_row.begin(), texture_row.begin() + left_ % texture_size, texture_row.end(),
                     texels.begin());
    for (int start = 0; start < width_; start += frame_width) {
      std::array<std::uint8_t, frame_width> samples{};
      for (int column = 0; column < frame_width; ++column) {
        samples[column] = colors[start + column] + texels[start % texture_size + column] / 2;
      }
      std::ranges::copy(samples, luma_ + row * width_ + start);
    }
  }
}

void ScaledCanvas::draw_ground(int first_row, WorldPosition eye) {
  const Panorama& panorama = get_panorama();
  const Texture& texture = get_texture();
  const int angle_per_turn = columns_per_turn * scale_;
  std::vector<std::array<std::uint32_t, 2>> directions(width_);
  for (int column = 0; column < width_; ++column) {
    directions[column] = {
        static_cast<std::uint32_t>(compute_precise_sine(left_ + column, angle_per_turn)),
        static_cast<std::uint32_t>(compute_precise_sine(left_ + column + angle_per_turn / 4, angle_per_turn))};
  }
  // Coordinates are texels with this many fraction bits. They wrap at 512 texels, as the tiles do.
  constexpr int fraction_bit_count = 23;
  constexpr int tile_code_shift = fraction_bit_count + 5;
  static_assert(texels_per_ground_unit * 256 == 1 << (32 - fraction_bit_count));
  const auto convert_to_texels = [](std::int64_t length_cm, int bit_count) -> std::uint32_t {
    return (length_cm << bit_count) * texels_per_m / 100;
  };
  const std::uint32_t eye_east = convert_to_texels(eye.east_cm, fraction_bit_count);
  const std::uint32_t eye_north = convert_to_texels(eye.north_cm, fraction_bit_count);
  for (int row = first_row; row < height_; ++row) {
    const int depth = top_ + row - horizon_row * scale_;
    const std::uint32_t distance =
        convert_to_texels(ground_scale * scale_, fraction_bit_count - direction_bit_count) / (depth + scale_);
    // The texture fades with distance, where it would alias.
    const int contrast = std::clamp(depth / scale_ - 4, 0, 16);
    const ShuffleTable tile_lumas = panorama.tile_lumas[(top_ + row) / scale_];
    std::uint8_t* sample = luma_ + row * width_;
    for (const auto [sine, cosine] : directions) {
      const std::uint32_t east = eye_east + distance * sine;
      const std::uint32_t north = eye_north + distance * cosine;
      const int tile_type =
          Panorama::east_tile_codes[east >> tile_code_shift] ^ Panorama::north_tile_codes[north >> tile_code_shift];
      const std::int8_t texel =
          texture[(north >> fraction_bit_count) % texture_size][(east >> fraction_bit_count) % texture_size];
      *sample++ = tile_lumas[tile_type] + (texel * contrast >> 4);
    }
  }
}

void ScaledCanvas::draw_backdrop_chroma() {
  const int width = width_ / 2;
  for (const auto& [channel, plane] : {std::pair{&Color::u, u_}, {&Color::v, v_}}) {
    for (int row = 0; row < height_ / 2; ++row) {
      const int panorama_row = (top_ + 2 * row) / scale_;
      if (row > 0 && panorama_row == (top_ + 2 * row - 2) / scale_) {
        std::memcpy(plane + row * width, plane + (row - 1) * width, width);
      } else {
        enlarge_panorama_row(panorama_row, channel, 2, plane + row * width);
      }
    }
  }
}

void ScaledCanvas::draw_backdrop(WorldPosition eye) {
  const int sky_row_count = std::clamp(horizon_row * scale_ - top_, 0, height_);
  draw_sky(sky_row_count);
  draw_ground(sky_row_count, eye);
  draw_backdrop_chroma();
}

void ScaledCanvas::draw_sprite(const Sprite& sprite) {
  const SpriteAtlas& atlas = get_sprite_atlas();
  const SpriteImage& image = atlas.images[static_cast<int>(sprite.shape)].back();
  const Palette& palette = atlas.palettes[sprite.palette_index];
  const int size = sprite.size * scale_;
  const int width = sprite_width_max * size / sprite_height_max;
  const int height = image.height * size / sprite_height_max;
  const int left = (camera_.left + frame_width / 2 + sprite.center_offset) * scale_ - left_ - width / 2;
  const int top = (camera_.top + sprite.bottom) * scale_ - top_ - height;
  const int column_step = (sprite_width_max << 16) / width;
  const int end_column = std::min(left + width, width_);
  for (int row = std::max(top, 0); row < std::min(top + height, height_); ++row) {
    const std::uint8_t* indices = image.luma_indices[(row - top) * image.height / height].data();
    const std::int8_t* texels = get_texture()[(row - top) % texture_size].data();
    std::uint8_t* const luma = luma_ + row * width_;
    std::uint8_t* const u = u_ + row / 2 * (width_ / 2);
    std::uint8_t* const v = v_ + row / 2 * (width_ / 2);
    for (int column = std::max(left, 0); column < end_column; ++column) {
      if (const std::uint8_t index = indices[(column - left) * column_step >> 16]; index != 0) {
        luma[column] = palette.y[index] + texels[(column - left) % texture_size] / 2;
        u[column / 2] = palette.u[index];
        v[column / 2] = palette.v[index];
      }
    }
  }
}

void ScaledCanvas::draw_sprites(std::span<const Sprite> sprites) {
  for (const Sprite& sprite : sprites) {
    draw_sprite(sprite);
  }
}

void ScaledCanvas::enlarge_overlay(ByteView overlay) {
  for (int index = 0; index < luma_size; ++index) {
    for (int row = 0; overlay[index] != 0 && row < scale_; ++row) {
      std::memset(luma_ + (index / frame_width * scale_ + row) * width_ + index % frame_width * scale_, overlay[index],
                  scale_);
    }
  }
}

}  // namespace twinrender::creatures
