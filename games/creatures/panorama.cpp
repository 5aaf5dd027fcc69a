#include "creatures/panorama.h"

#include <cstdlib>
#include <memory>

#include "creatures/integer_math.h"

namespace twinrender::creatures {
namespace {

constexpr int sun_column = 320;
constexpr int sun_altitude = 24;
constexpr int building_width = 16;

/// Returns 0 opposite the sun and 64 towards it. This is why exposure depends on the view direction.
int get_daylight(int column) {
  return 32 + 32 * compute_cosine((column - sun_column) * angle_per_pixel) / unit_length;
}

bool is_cloud(int column, int altitude) {
  constexpr int spacing = 64;
  const std::uint32_t random = hash_integer(column / spacing + 40);
  const int east = column % spacing - 16 - static_cast<int>(random % 32);
  const int up = altitude - 22 - static_cast<int>(random / 32 % 8);
  return up >= 0 && (east * east + 14 * up * up < 170 || (east - 2) * (east - 2) + 2 * up * up < 50);
}

Color shade_sky(int column, int altitude) {
  const int sun_offset = wrap_columns(column - sun_column);
  if (sun_offset * sun_offset + (altitude - sun_altitude) * (altitude - sun_altitude) < 30) {
    return {215, 84, 140};
  }
  const int daylight = get_daylight(column);
  if (is_cloud(column, altitude)) {
    return {static_cast<std::uint8_t>(140 + daylight / 16 * 12), 132, 126};
  }
  const int band = std::min((altitude + (64 - daylight) / 2) / 8, 9);
  return {static_cast<std::uint8_t>(168 - 11 * band), static_cast<std::uint8_t>(144 + band / 2 * 8), 104};
}

Color shade_skyline(int column, int altitude) {
  constexpr std::array<Color, 4> walls{{{44, 136, 124}, {58, 120, 142}, {70, 122, 132}, {52, 138, 118}}};
  const std::uint32_t random = hash_integer(column / building_width + 7);
  const int height = 6 + 2 * static_cast<int>(random % 10);
  const int wall_column = column % building_width;
  const int wall_width = building_width - 2 * static_cast<int>(random / 16 % 3);
  if (altitude >= height || wall_column >= wall_width) {
    return altitude < 4 ? Color{46, 118, 114} : shade_sky(column, altitude);
  }
  Color color = walls[random / 64 % walls.size()];
  color.y += get_daylight(column - wall_column) / 2;
  const bool is_window = wall_column % 4 >= 2 && wall_column < wall_width - 2 && altitude % 4 >= 2 &&
                         altitude < height - 2 && hash_integer(column / 4 * 64 + altitude / 4) % 3 != 0;
  color.y += is_window ? 56 : 0;
  return color;
}

/// depth is the number of rows below the horizon.
Color shade_ground(int depth) {
  const int band = std::min(depth / 6, 3);
  return {static_cast<std::uint8_t>(104 - 6 * band), static_cast<std::uint8_t>(116 - 4 * band), 112};
}

void fill_ground_row(Panorama& panorama, int row) {
  constexpr std::array<int, 16> tile_shades{0, 1, 0, -1, 1, 0, -1, 0, 0, -1, 1, 0, -1, 1, 0, 1};
  const int depth = row - horizon_row;
  const int contrast = depth < 8 ? 0 : std::min(2 * (depth / 6), 6);
  for (std::size_t type = 0; type < tile_shades.size(); ++type) {
    panorama.tile_lumas[row][type] = shade_ground(depth).y + contrast * tile_shades[type];
  }
  const int distance = ground_scale * ground_units_per_m / (depth + 1);
  for (int column = 0; column < Panorama::width; ++column) {
    panorama.ground_east[row][column] = distance * compute_sine(column * angle_per_pixel) / unit_length / 100;
  }
}

std::unique_ptr<Panorama> build_panorama() {
  auto panorama = std::make_unique<Panorama>();
  for (int row = 0; row < panorama_height; ++row) {
    for (int column = 0; column < Panorama::width; ++column) {
      const Color color = shade_backdrop(column, row);
      panorama->luma[row][column] = color.y;
      panorama->u[row / 2][column / 2] = color.u;
      panorama->v[row / 2][column / 2] = color.v;
    }
    if (row >= horizon_row) {
      fill_ground_row(*panorama, row);
    }
  }
  return panorama;
}

}  // namespace

Color shade_backdrop(int column, int row) {
  return row < horizon_row ? shade_skyline(column % columns_per_turn, horizon_row - 1 - row)
                           : shade_ground(row - horizon_row);
}

const Panorama& get_panorama() {
  static const std::unique_ptr<const Panorama> panorama = build_panorama();
  return *panorama;
}

}  // namespace twinrender::creatures
