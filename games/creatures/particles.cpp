#include "creatures/particles.h"

#include <cstdlib>

namespace twinrender::creatures {
namespace {

/// In 1/16 px per tick, right and down.
constexpr std::array<std::array<int, 2>, Particles::sparks_per_burst> spark_velocities{
    {{0, -20}, {11, -14}, {-11, -14}, {8, -4}, {-8, -4}}};
constexpr int burst_row = horizon_row + 10;
constexpr int spark_size_min = 3;

}  // namespace

void Particles::add_taps(const PlayerData& player) {
  for (std::uint32_t number = player.tap_count - std::min(player.tap_count, recent_tap_count);
       number != player.tap_count; ++number) {
    const std::size_t index = number % recent_tap_count;
    bursts_[number % burst_count_max] = {player.tap_ticks[index], player.tap_yaws[index],
                                         player.tap_capture_flags[index] != 0, true};
  }
}

std::span<const Sprite> Particles::project(const Scene& scene, const Camera& camera, Sprites& storage) const {
  std::size_t count = 0;
  for (const Burst& burst : bursts_) {
    const std::uint32_t unsigned_age = static_cast<std::uint32_t>(scene.tick) - burst.start_tick;
    if (!burst.is_started || unsigned_age >= lifetime_tick_count || unsigned_age < scene.tick - scene.state_tick) {
      continue;
    }
    const int age = unsigned_age;
    const int origin = wrap_columns(burst.yaw * 256 / angle_per_pixel - camera.left - frame_width / 2);
    const int size = spark_size_min + (lifetime_tick_count - age) / (burst.has_captured ? 4 : 8);
    for (const auto [right, down] : spark_velocities) {
      const int center_offset = origin + right * age / 16;
      if (std::abs(center_offset) < (frame_width + sprite_width_max) / 2) {
        storage[count++] = {.nearness = 0,
                            .bottom = static_cast<std::int16_t>(burst_row - camera.top + (down + age / 3) * age / 16),
                            .center_offset = static_cast<std::int8_t>(center_offset),
                            .size = static_cast<std::uint8_t>(size),
                            .shape = Shape::spark,
                            .palette_index = static_cast<std::uint8_t>(burst.has_captured ? 0 : 1)};
      }
    }
  }
  return {storage.data(), count};
}

}  // namespace twinrender::creatures
