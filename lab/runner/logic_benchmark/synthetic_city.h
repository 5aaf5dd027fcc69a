#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "protocol/feed_messages.h"
#include "protocol/seeded_random.h"
#include "twinrender/game.h"

namespace twinrender {

struct CitySize {
  std::size_t player_count = 0;
  std::size_t site_count = 0;
  std::size_t crowd_player_count = 0;
  /// Each edge serves a run of consecutive sites. At most site_count.
  std::size_t edge_count = site_count;
  /// If not 0, it replaces edge_count: each site gets the nearest number of edges for its initial players.
  std::size_t players_per_server = 0;
  /// Beside the players, this many sessions join per second. Each sends no input, and closes after 1 s.
  std::size_t joins_per_second = 0;
};

struct CommandCounts {
  std::uint64_t input_count = 0;
  std::uint64_t handover_count = 0;
  std::uint64_t join_count = 0;

  void add(const CommandCounts& other) {
    input_count += other.input_count;
    handover_count += other.handover_count;
    join_count += other.join_count;
  }
};

/// Generates the commands of a city whose sites lie on a square lattice. An edge's BootId is its index.
///
/// Every player sends 2 moves and 1 tap per second. A fifth ride trams in groups of 40 that share one position; the
/// rest walk. Players hand over to the nearest site as they move, about once in 100 s. A crowd stands within 150 m of
/// the city's center, taps 8 times per second and is spread over the 4 sites around it.
///
/// Reported positions have an error of 5 m along each axis.
///
/// Like a client and its edge, a player holds a bounded number of inputs, defers them on request, and repeats them
/// until the feed shows them. It passes to another edge through the feed alone, so calls for different edges may run
/// concurrently, or on different hosts.
class SyntheticCity {
 public:
  /// Any this many consecutive ticks of append_joins() cover all players.
  static constexpr TickCount join_tick_count = 2 * ticks_per_second;

  /// If is_lossless, every command counts as committed at once.
  SyntheticCity(const Game& game, const CitySize& size, bool is_lossless = true);

  /// These append Command records. A repeated join has no effect. Players start to move at tick 0 of append_commands().
  void append_lease_renewal(std::uint64_t edge_index, Tick tick, Bytes& records) const;
  void append_joins(std::uint64_t edge_index, Tick tick, Bytes& records) const;
  CommandCounts append_commands(std::uint64_t edge_index, Tick tick, Bytes& records, DeferredShare deferred_share = 0);
  void handle_update(std::uint64_t edge_index, const FeedUpdate& update);

  [[nodiscard]] std::size_t get_edge_count() const { return edges_.size(); }
  /// The players stay within this distance of the origin along each axis.
  [[nodiscard]] std::int32_t get_extent_cm() const { return extent_cm_; }
  [[nodiscard]] GeoPosition get_site_position(std::uint64_t edge_index) const;
  [[nodiscard]] BootId get_central_edge() const { return get_edge({.site_index = find_site({})}); }

 private:
  struct Player {
    SessionId session_id = 0;
    WorldPosition position;
    WorldVelocity velocity;
    bool is_in_crowd = false;
    bool has_source_instance = false;
    /// The player has requested an instance of epoch on its next edge.
    bool is_leaving = false;
    std::uint8_t move_phase = 0;
    std::uint32_t site_index = 0;
    StreamEpoch epoch = 1;
    std::uint32_t player_index = 0;
    InputSequence sequence = 0;
    InputSequence forwarded_sequence = 0;
    InputSequence committed_sequence = 0;
    InputSequence fed_sequence = 0;  ///< What the feed has shown.
    Tick progress_tick = 0;
    std::uint8_t retry_count = 0;
    /// Which pending inputs are moves, by sequence modulo its size. A repeated move has the current position.
    std::bitset<pending_input_count_max> move_flags;
  };

  struct Edge {
    std::vector<Player> players;
    absl::flat_hash_map<SessionId, std::size_t> indexes;
  };

  void handle_session(Edge& edge, const SessionSnapshot& session) const;
  [[nodiscard]] std::uint32_t find_site(WorldPosition position) const;
  [[nodiscard]] BootId get_edge(const Player& player) const;
  /// Appends the edge's part of CitySize::joins_per_second, and returns the number of its joins.
  std::size_t append_short_sessions(std::uint64_t edge_index, Tick tick, Bytes& records) const;
  /// Returns true if the player starts a handover.
  bool advance_player(Player& player, std::uint64_t edge_index, Tick tick, Bytes& records) const;
  void forward_inputs(Player& player, Tick tick, SeededRandom& random, Bytes& records) const;

  const Game& game_;
  bool is_lossless_;
  std::size_t joins_per_second_;
  std::int32_t sites_per_row_;
  std::int32_t extent_cm_;
  /// The index of each site's first edge, and lastly the number of edges.
  std::vector<std::size_t> first_edge_indexes_{0};
  std::vector<Player> initial_players_;
  absl::flat_hash_map<SessionId, std::uint32_t> player_indexes_;
  std::vector<Edge> edges_;
};

}  // namespace twinrender
