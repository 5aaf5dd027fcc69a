#pragma once

#include "creatures/entities.h"
#include "twinrender/cue.h"

namespace twinrender::creatures {

/// The first byte of a catch's cue. The second is the direction of the tap, in 1/256 turn.
inline constexpr std::uint8_t catch_cue_type = 1;

/// Derives a cue for each recent catch from the avatar alone, so that every renderer of the session emits the same ids,
/// also one that a recovery has started after the catch.
class CatchCues {
 public:
  void update_cues(const Scene& scene) {
    const PlayerData player = get_player_data(*scene.avatar);
    cue_count_ = 0;
    for (std::uint32_t number = player.tap_count - std::min(player.tap_count, recent_tap_count);
         number != player.tap_count; ++number) {
      const std::uint32_t index = number % recent_tap_count;
      if (player.tap_capture_flags[index] != 0 &&
          static_cast<std::uint32_t>(scene.state_tick) - player.tap_ticks[index] < lifetime_tick_count) {
        data_[cue_count_] = {catch_cue_type, player.tap_yaws[index]};
        cues_[cue_count_] = {.id = number, .data = data_[cue_count_]};
        ++cue_count_;
      }
    }
  }
  [[nodiscard]] std::span<const Cue> get_cues() const { return std::span(cues_).first(cue_count_); }

 private:
  /// Outlasts a recovery.
  static constexpr std::uint32_t lifetime_tick_count = 3 * ticks_per_second;

  std::size_t cue_count_ = 0;
  std::array<std::array<std::uint8_t, 2>, recent_tap_count> data_{};
  std::array<Cue, recent_tap_count> cues_{};
};

}  // namespace twinrender::creatures
