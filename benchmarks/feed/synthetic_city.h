#pragma once

#include <random>

#include "protocol/commands.h"
#include "twinrender/game.h"

namespace twinrender {

/// Generates the commands of a city whose sites lie on a square lattice. A site's BootId is its index.
///
/// Every player sends 2 moves and 1 tap per second. A fifth ride trams in groups of 40 that share one position; the
/// rest walk. Players change to the nearest site as they move. A crowd stands within 150 m of the city's center, taps 8
/// times per second and is spread over the 4 sites around it.
class SyntheticCity {
 public:
  SyntheticCity(const Game& game, std::size_t player_count, std::size_t site_count, std::size_t crowd_player_count);

  /// Returns the Command records of the next tick. All players join in the first.
  [[nodiscard]] Bytes generate_commands();
  /// Returns the site at the city's center.
  [[nodiscard]] BootId get_central_site() const { return find_site({}); }

 private:
  struct Player {
    WorldPosition position;
    WorldVelocity velocity;
    bool is_in_crowd = false;
    std::uint32_t phase = 0;
    BootId site = 0;
    StreamEpoch epoch = 0;
    InputSequence sequence = 0;
  };

  [[nodiscard]] BootId find_site(WorldPosition position) const;
  void add_commands(SessionId session_id, Player& player, Bytes& records);

  const Game& game_;
  std::int32_t sites_per_row_;
  std::mt19937 random_{1};
  std::vector<Player> players_;
  Tick tick_ = 0;
};

}  // namespace twinrender
