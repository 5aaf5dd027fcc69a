#pragma once

#include <filesystem>
#include <functional>

#include "protocol/token.h"
#include "scenario/scenario.h"
#include "twinrender/game.h"

namespace twinrender {

struct LoadGeneratorSettings {
  /// The cluster's sites. Not empty.
  SiteList sites;
  TokenKey token_key;
  std::vector<std::size_t> player_indexes;
  /// A session's id is this plus its player's index. Absent means random, since a cluster never reopens a closed
  /// session.
  std::optional<api::SessionId> first_session_id;
  /// Receives summaries/NAME.bin, and the files under history/ if is_history_enabled. Earlier files of that
  /// name move to previous-N/.
  std::filesystem::path output_directory;
  std::string name;
  bool is_history_enabled = false;
  /// 0 chooses it from the number of players and the available cores.
  std::size_t thread_count = 0;
  /// This host's DatagramRelay. With it, traffic to other hosts takes about a twentieth of the packets. It is off
  /// because it adds up to 2 ms each way; turn it on if the network limits the packet rate. See journal/full-city.md.
  std::optional<Address> local_relay;
  /// The relays of hosts without edges, whose heartbeats reveal this host's stalls. See IngressStallMeter.
  std::vector<Address> reference_relays;
  /// Empty for no picture.
  std::filesystem::path picture_path;
  /// Receives the encoded streams of the first of player_indexes, unless it is empty. See create_capturing_codec().
  std::filesystem::path capture_directory;
  /// Scenario time 0, which load generators on several machines share. Absent means at once.
  std::optional<std::chrono::system_clock::time_point> start_time;
  /// Receives one line of JSON per second.
  std::function<void(const std::string&)> report_progress;
  /// Polled ten times a second. Once it returns true, every player leaves.
  std::function<bool()> should_stop;
};

/// Plays the scenario against a running cluster, and writes the output. Returns the count of displayed frames.
std::uint64_t run_load_generator(const Scenario& scenario, const Game& game, const LoadGeneratorSettings& settings);

/// Returns each thread's players. Each thread has its own bundles, so with a relay, adjacent players share a thread.
/// Otherwise they alternate, which spreads a tram's work.
[[nodiscard]] std::vector<std::vector<std::size_t>> divide_players(std::span<const std::size_t> player_indexes,
                                                                   std::size_t thread_count, bool has_relay);

/// Reads one index into Scenario::players per line. Throws InputError with the line and cause.
[[nodiscard]] std::vector<std::size_t> read_player_indexes(const std::filesystem::path& path, std::size_t player_count);

}  // namespace twinrender
