// The logical state that the rules write and the renderer reads.
#pragma once

#include <algorithm>
#include <bit>

#include "twinrender/game.h"

namespace twinrender::creatures {

static_assert(std::endian::native == std::endian::little, "payloads and Entity::data are copied as little-endian");

/// Values of Entity::kind.
inline constexpr std::uint32_t player_kind = 1;
inline constexpr std::uint32_t creature_kind = 2;
/// Invisible. It occupies its lattice cell until its timer expires, which delays the next creature.
inline constexpr std::uint32_t captured_creature_kind = 3;

inline constexpr std::uint32_t recent_tap_count = 4;

/// Entity::data of a player. Tap number n, counted from 0, is at index n % recent_tap_count.
struct PlayerData {
  std::uint32_t score = 0;
  std::uint32_t tap_count = 0;
  std::array<std::uint32_t, recent_tap_count> tap_ticks{};  ///< The low 32 bits.
  std::array<std::uint8_t, recent_tap_count> tap_yaws{};    ///< In 1/256 turn.
  std::array<std::uint8_t, recent_tap_count> tap_capture_flags{};
};

inline PlayerData get_player_data(const Entity& player) {
  return std::bit_cast<PlayerData>(player.data);
}

inline void set_player_data(Entity& player, const PlayerData& data) {
  player.data = std::bit_cast<decltype(player.data)>(data);
}

/// The rules reject coordinates beyond this, so that sums and differences of positions fit in 32 bits.
inline constexpr std::int32_t coordinate_max_cm = 1'000'000'000;

/// An entity that gets no move input stops after this many ticks.
inline constexpr api::Tick extrapolation_tick_count_max = 2 * ticks_per_second;

inline int count_extrapolated_ticks(const Entity& entity, api::Tick tick) {
  return std::min(tick - std::min(tick, entity.position_tick), extrapolation_tick_count_max);
}

inline WorldPosition extrapolate_position(const Entity& entity, api::Tick tick) {
  constexpr int tick_rate = ticks_per_second;
  const int elapsed = count_extrapolated_ticks(entity, tick);
  return {entity.position.east_cm + entity.velocity.east_cm_per_s * elapsed / tick_rate,
          entity.position.north_cm + entity.velocity.north_cm_per_s * elapsed / tick_rate};
}

}  // namespace twinrender::creatures
