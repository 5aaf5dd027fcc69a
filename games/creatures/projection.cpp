#include "creatures/projection.h"

#include <cstdlib>

#include "creatures/entities.h"
#include "creatures/integer_math.h"
#include "creatures/raster.h"

namespace twinrender::creatures {
namespace {

/// Added to every distance, so that a player at the same position is sprite_height_max tall.
constexpr int distance_offset_cm = 800;
constexpr int distance_max_cm = 30'000;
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

/// An entity with its offset from the eye, in cm.
struct Candidate {
  const Entity* entity;
  int east;
  int north;
};
using Candidates = std::array<Candidate, visible_entity_count_max>;

/// Returns the entities in a wedge slightly wider than the view. The loop has no data-dependent branch: a misprediction
/// would cost more than an entity does, and would keep the entities' cache misses from overlapping.
std::span<const Candidate> select_candidates(const Scene& scene, WorldPosition eye, Candidates& storage) {
  const std::int64_t sine = compute_sine(scene.pose.yaw);
  const std::int64_t cosine = compute_cosine(scene.pose.yaw);
  std::size_t count = 0;
  for (const Entity* entity : scene.entities.first(std::min(scene.entities.size(), storage.size()))) {
    const WorldPosition position = extrapolate_position(*entity, scene.tick);
    const int east = position.east_cm - eye.east_cm;
    const int north = position.north_cm - eye.north_cm;
    const std::int64_t ahead = east * sine + north * cosine;
    const std::int64_t aside = std::abs(east * cosine - north * sine);
    storage[count] = {entity, east, north};
    count += static_cast<int>(3 * aside <= 4 * ahead) & static_cast<int>(ahead <= distance_max_cm * unit_length) &
             static_cast<int>(entity->kind != captured_creature_kind);
  }
  return {storage.data(), count};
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
  Candidates candidates;
  EntitySprites unsorted;
  std::size_t count = 0;
  for (const Candidate& candidate : select_candidates(scene, get_eye_position(scene), candidates)) {
    const PolarPosition polar = convert_to_polar(candidate.east, candidate.north);
    const int center_offset = wrap_columns(polar.column - camera.left - frame_width / 2);
    unsorted[count] = create_sprite(*candidate.entity, scene.tick, camera, center_offset, polar.distance_cm);
    count += std::abs(center_offset) < (frame_width + sprite_width_max) / 2 ? 1 : 0;
  }
  sort_sprites({unsorted.data(), count}, storage.data());
  return {storage.data(), count};
}

}  // namespace twinrender::creatures
