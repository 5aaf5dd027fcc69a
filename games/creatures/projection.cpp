#include "creatures/projection.h"

#include <bit>
#include <cstdlib>

#include "creatures/entities.h"
#include "creatures/integer_math.h"
#include "creatures/raster.h"
#include "creatures/view_wedge.h"

namespace twinrender::creatures {
namespace {

/// Added to every distance, so that a player at the same position is sprite_height_max tall.
constexpr int distance_offset_cm = 800;
constexpr int sprite_size_min = 3;
constexpr int slope_step_count = 256;

/// For the direction with slope index / slope_step_count in the first octant.
struct OctantEntry {
  std::uint16_t column_count = 0;
  std::uint16_t secant = 0;  ///< In 1 / unit_length.
};

constexpr auto octant_table = [] {
  std::array<OctantEntry, slope_step_count + 1> table{};
  int column_count = 0;
  for (int slope = 0; slope <= slope_step_count; ++slope) {
    const int boundary = column_count * angle_per_pixel + angle_per_pixel / 2;
    column_count += slope * compute_cosine(boundary) > slope_step_count * compute_sine(boundary) ? 1 : 0;
    table[slope].column_count = column_count;
    table[slope].secant = unit_length * unit_length / compute_cosine(column_count * angle_per_pixel);
  }
  return table;
}();

struct PolarPosition {
  int column = 0;
  int distance_cm = 0;
};

PolarPosition convert_to_polar(int east, int north) {
  const int major = std::max({std::abs(east), std::abs(north), 1});
  const OctantEntry entry = octant_table[std::min(std::abs(east), std::abs(north)) * slope_step_count / major];
  const auto reflect_if = [](bool condition, int axis, int column) { return column + condition * 2 * (axis - column); };
  const int quadrant_column = reflect_if(std::abs(east) > std::abs(north), columns_per_turn / 8, entry.column_count);
  return {reflect_if(east < 0, 0, reflect_if(north < 0, columns_per_turn / 4, quadrant_column)),
          major * entry.secant / unit_length};
}

Sprite create_sprite(const Entity& entity, Tick tick, const Camera& camera, int center_offset, int distance_cm) {
  const std::uint32_t random = hash_integer(entity.id);
  const int depth = ground_scale / (distance_cm + distance_offset_cm);
  const int size = std::max(depth * sprite_height_max / (ground_scale / distance_offset_cm), sprite_size_min);
  const bool is_creature = entity.kind == creature_kind;
  const int hop_phase = (tick + (random >> 8U)) % 32;
  const int hop_height = is_creature ? size * hop_phase * (32 - hop_phase) / 768 : 0;
  return {.nearness = static_cast<std::uint16_t>(2 * distance_max_cm - distance_cm),
          .bottom = static_cast<std::int16_t>(horizon_row - camera.top + depth - hop_height),
          .center_offset = static_cast<std::int8_t>(center_offset),
          .size = static_cast<std::uint8_t>(size),
          .shape = is_creature ? static_cast<Shape>(1 + (random >> 16U) % 3) : Shape::player,
          .palette_index = static_cast<std::uint8_t>(random % palette_count)};
}

}  // namespace

WorldPosition get_eye_position(const Scene& scene) {
  const WorldPosition position = extrapolate_position(*scene.avatar, scene.tick);
  return {position.east_cm + scene.pose.east_mm / 10, position.north_cm + scene.pose.north_mm / 10};
}

std::span<const Sprite> project_entities(const Scene& scene, EntitySprites& storage) {
  const Camera camera(scene.pose);
  ViewWedge wedge;
  select_view_wedge(scene, get_eye_position(scene), wedge);
  EntitySprites unsorted;
  std::size_t count = 0;
  for (std::uint64_t mask = wedge.entity_mask; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    const PolarPosition polar = convert_to_polar(wedge.east_cm[index], wedge.north_cm[index]);
    const int center_offset = wrap_columns(polar.column - camera.left - frame_width / 2);
    unsorted[count] = create_sprite(*scene.entities[index], scene.tick, camera, center_offset, polar.distance_cm);
    count += std::abs(center_offset) < (frame_width + sprite_width_max) / 2 ? 1 : 0;
  }
  sort_sprites({unsorted.data(), count}, storage.data());
  return {storage.data(), count};
}

}  // namespace twinrender::creatures
