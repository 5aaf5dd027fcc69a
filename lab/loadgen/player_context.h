#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "history/records.h"
#include "loadgen/delay_queue.h"
#include "loadgen/emulated_link.h"
#include "protocol/stream_messages.h"
#include "twinrender/game.h"

namespace twinrender {

struct PlayerCounters {
  std::uint64_t active_player_count = 0;
  std::uint64_t frame_count = 0;
  /// Refreshes without a new frame, after a player's first frame.
  std::uint64_t missed_refresh_count = 0;
  std::uint64_t expired_session_count = 0;
  std::uint64_t completed_handover_count = 0;
  /// Datagrams to or from an address that is no site's, those that found a DelayQueue full, and those that an
  /// overloaded host was too late for.
  std::uint64_t discarded_datagram_count = 0;
  /// Inputs that were not created because a player's backlog was full.
  std::uint64_t skipped_input_count = 0;
};

/// Throws InputError if scenario has stereo players and game has no stereo.
void check_stereo_support(const Scenario& scenario, const Game& game);
[[nodiscard]] FrameFormat get_frame_format(const Scenario& scenario, const Game& game, std::size_t player_index);

/// What the simulated players of one thread share. The constructor's arguments must outlive it.
struct PlayerContext {
  /// cluster_sites are the sites that players can reach. They correspond to the scenario's sites by id.
  PlayerContext(const Scenario& played_scenario, const Game& played_game, std::shared_ptr<const SiteList> cluster_sites,
                HistorySink& history_sink);

  /// Makes sites reachable that a client has learned of from its edge.
  void add_sites(const SiteList& added_sites);
  /// The same, and if one of them is new, applies update to the directory from which later logins select.
  void update_sites(const SiteUpdate& update);
  /// Returns null if address is no site's.
  [[nodiscard]] const LinkSite* find_site(const Address& address) const;

  [[nodiscard]] StreamCodec& get_codec(std::size_t player_index) const {
    return scenario.is_stereo_player(player_index) ? *stereo_codec : *codec;
  }

  const Scenario& scenario;
  const Game& game;
  std::shared_ptr<const SiteList> sites;  ///< The directory. A player gets only a login's part of it.
  HistorySink& history;
  Projection projection;
  std::unique_ptr<StreamCodec> codec;
  std::unique_ptr<StreamCodec> stereo_codec;  ///< Null without stereo players.
  AlignedBytes pixels;                        ///< Has room for any player's frame.
  BufferPool buffers;
  PlayerCounters counters;
  /// Times each decode. It is empty in virtual time, where a host is never late.
  std::function<TimePoint()> read_wall_clock;

 private:
  struct AddressHash {
    std::size_t operator()(const Address& address) const { return absl::HashOf(address.ip, address.port); }
  };

  absl::flat_hash_map<Address, LinkSite, AddressHash> sites_by_address_;
};

}  // namespace twinrender
