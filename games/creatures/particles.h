#pragma once

#include "creatures/entities.h"
#include "creatures/sprite_atlas.h"
#include "twinrender/renderer.h"

namespace twinrender::creatures {

/// The bursts of sparks that the player's taps leave. They are local state: the avatar names only its
/// recent_tap_count latest taps, so a new renderer lacks the older bursts until they expire.
class Particles {
 public:
  static constexpr std::uint32_t lifetime_tick_count = 30;
  static constexpr std::size_t burst_count_max = 8;
  static constexpr std::size_t sparks_per_burst = 5;
  using Sprites = std::array<Sprite, burst_count_max * sparks_per_burst>;

  /// Starts a burst for each tap that player names for the first time.
  void add_taps(const PlayerData& player);
  /// Omits the bursts after scene.state_tick, which the first renderings of later ticks have added.
  [[nodiscard]] std::span<const Sprite> project(const Scene& scene, const Camera& camera, Sprites& storage) const;

 private:
  struct Burst {
    std::uint32_t start_tick = 0;
    std::uint8_t yaw = 0;
    bool has_captured = false;
    bool is_started = false;
  };

  std::array<Burst, burst_count_max> bursts_{};  ///< Indexed by tap number modulo the size.
};

}  // namespace twinrender::creatures
