#pragma once

#include "loadgen/head_motion.h"
#include "protocol/backend_commands.h"
#include "scenario/scenario.h"
#include "twinrender/game.h"

namespace twinrender {

/// Returns players who join, walk, tap and leave within view of each other.
[[nodiscard]] Scenario create_plaza_scenario(std::uint64_t seed, std::size_t player_count, double duration_s);

struct TickInput {
  Tick tick = 0;
  Bytes commands;
  std::optional<CommandBatch> backend_batch;
  /// The pose of session i + 1 is at index i.
  std::vector<ViewPose> poses;
};

/// The log entries that a scenario's players cause on a perfect network. Player i has session i + 1, and three of
/// four have an account. The game states no payloads of its backend, so a batch per second has those of a player.
class InputStream {
 public:
  /// scenario and game must outlive this object. The first pose_count players have a pose in every tick.
  InputStream(const Scenario& scenario, const Game& game, std::size_t pose_count);

  /// Returns nothing after the scenario's duration. Throws InputError if one of the game's payloads is too large.
  [[nodiscard]] std::optional<TickInput> generate_tick();

 private:
  struct Player {
    HeadMotion head;
    SeededRandom random;
    bool has_joined = false;
    bool has_left = false;
    InputSequence sequence = 0;
    double tap_time_s = 0;
  };

  void append_commands(std::size_t player_index, Bytes& commands);
  [[nodiscard]] double get_time_s() const { return static_cast<double>(tick_) / ticks_per_second; }
  [[nodiscard]] ViewPose get_pose(Player& player) const;

  const Scenario& scenario_;
  const Game& game_;
  std::size_t pose_count_;
  std::vector<Player> players_;
  Tick tick_ = 0;
};

}  // namespace twinrender
