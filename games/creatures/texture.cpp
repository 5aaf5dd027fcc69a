#include "creatures/texture.h"

#include "creatures/integer_math.h"

namespace twinrender::creatures {
namespace {

/// Returns -128 to 127, interpolated between random values that are spacing texels apart.
int sample_noise(int column, int row, int spacing) {
  int sum = 0;
  for (const int down : {0, 1}) {
    for (const int right : {0, 1}) {
      const int corner_column = (column / spacing + right) * spacing % texture_size;
      const int corner_row = (row / spacing + down) * spacing % texture_size;
      const int value = hash_integer((spacing * texture_size + corner_row) * texture_size + corner_column) % 256;
      sum += value * (right == 1 ? column % spacing : spacing - column % spacing) *
             (down == 1 ? row % spacing : spacing - row % spacing);
    }
  }
  return sum / (spacing * spacing) - 128;
}

Texture build_texture() {
  Texture texture;
  for (int row = 0; row < texture_size; ++row) {
    for (int column = 0; column < texture_size; ++column) {
      const int sum =
          sample_noise(column, row, 1) + 2 * sample_noise(column, row, 4) + 2 * sample_noise(column, row, 16);
      texture[row][column] = sum * texel_magnitude_max / (5 * 128);
    }
  }
  return texture;
}

}  // namespace

const Texture& get_texture() {
  static const Texture texture = build_texture();
  return texture;
}

}  // namespace twinrender::creatures
