#include "creatures/sprite_atlas.h"

#include <string_view>

namespace twinrender::creatures {
namespace {

constexpr int art_width = 8;
constexpr int art_height_max = 12;
/// The position of a character is its palette index: transparent, body, shade, dark, white, skin.
constexpr std::string_view art_characters = ".#+xos";

// clang-format off
constexpr std::array<std::string_view, shape_count> shape_art{
    "..xxxx.."
    "..ssss.."
    "..ssss.."
    ".######."
    "+######+"
    "+######+"
    "s######s"
    ".######."
    ".xxxxxx."
    ".xx..xx."
    ".xx..xx."
    ".xx..xx.",

    "...##..."
    "..####.."
    ".######."
    "#oo##oo#"
    "#ox##xo#"
    "########"
    "###xx###"
    ".++++++.",

    ".#....#."
    ".######."
    ".ox##xo."
    "+##ss##+"
    "+######+"
    "+#oooo#+"
    ".#oooo#."
    "..####.."
    "..s..s..",

    "..oooo.."
    ".oooooo."
    "ooxooxoo"
    "ooxooxoo"
    "oooooooo"
    "o##oo##o"
    "oooooooo"
    "oooooooo"
    "oo.oo.oo"
    "o..o...o",

    "...##..."
    "...##..."
    "..#oo#.."
    "##oooo##"
    "##oooo##"
    "..#oo#.."
    "...##..."
    "...##..."};
// clang-format on

constexpr std::array<Color, palette_count> body_colors{{{170, 50, 150},
                                                        {150, 160, 70},
                                                        {70, 104, 200},
                                                        {64, 196, 112},
                                                        {128, 72, 184},
                                                        {60, 176, 168},
                                                        {132, 140, 184},
                                                        {140, 130, 60}}};

/// Resamples art to width by height texels, centered in their rows.
template <int Divisor>
SpriteImage::Indices<Divisor> resample_art(std::string_view art, int width, int height) {
  SpriteImage::Indices<Divisor> indices{};
  const int start = (sprite_width_max / Divisor - width) / 2;
  const int art_height = art.size() / art_width;
  for (int row = 0; row < height; ++row) {
    const int art_row = (2 * row + 1) * art_height / (2 * height);
    for (int column = 0; column < width; ++column) {
      const int art_column = (2 * column + 1) * art_width / (2 * width);
      indices[row][start + column] = art_characters.find(art[art_row * art_width + art_column]);
    }
  }
  return indices;
}

SpriteImage build_image(std::string_view art, int size) {
  const auto scale = [size](int length) { return (length * size + art_height_max - 1) / art_height_max; };
  const int width = scale(art_width);
  const int height = scale(art.size() / art_width);
  return {height, resample_art<2>(art, (width + 1) / 2, (height + 1) / 2), resample_art<1>(art, width, height)};
}

Palette build_palette(Color body) {
  const Color shade{static_cast<std::uint8_t>(body.y * 3 / 4), body.u, body.v};
  const std::array<Color, art_characters.size()> colors{{{}, body, shade, {28}, {190}, {144, 108, 152}}};
  Palette palette{};
  for (std::size_t index = 0; index < colors.size(); ++index) {
    palette.y[index] = colors[index].y;
    palette.u[index] = colors[index].u;
    palette.v[index] = colors[index].v;
  }
  return palette;
}

SpriteAtlas build_atlas() {
  SpriteAtlas atlas;
  for (int shape = 0; shape < shape_count; ++shape) {
    for (int size = 0; size <= sprite_height_max; ++size) {
      atlas.images[shape][size] = build_image(shape_art[shape], size);
    }
  }
  std::ranges::transform(body_colors, atlas.palettes.begin(), build_palette);
  return atlas;
}

}  // namespace

const SpriteAtlas& get_sprite_atlas() {
  static const SpriteAtlas atlas = build_atlas();
  return atlas;
}

}  // namespace twinrender::creatures
