// Where the missed refreshes and frozen handovers of a run occurred, and why. It covers what missed_refresh_count and
// freeze_p99_ms cover: the time from warmup_s on, without the gaps that a fault or an outage explains.
#pragma once

#include <map>
#include <numeric>

#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Indexed by FreezeCause.
using CauseCounts = std::array<std::uint64_t, freeze_cause_names.size()>;

[[nodiscard]] inline std::uint64_t sum_counts(const CauseCounts& counts) {
  return std::reduce(counts.begin(), counts.end());
}

struct FreezeTotals {
  std::uint64_t frame_count = 0;
  std::uint64_t handover_count = 0;  ///< Completed ones.
  CauseCounts missed_refreshes{};
  CauseCounts frozen_handovers{};

  void add_counts(const FreezeTotals& other);
};

/// The longest freeze in the window of a completed handover.
struct HandoverFreeze {
  std::string player_id;
  double start_s = 0;
  double freeze_ms = 0;
  std::string source_site_id;
  std::string destination_site_id;
  std::string serving_site_id;  ///< When the freeze began.
  std::string load_generator_name;
  FreezeCause cause{};
};

/// The longest gap between two frames of one player, with nothing excluded.
struct LongestGap {
  double time_s = 0;
  double length_ms = 0;
  std::string site_id;
  std::string cause;  ///< link_outage, logic_outage, edge_fault, or else a FreezeCause.
};

struct FreezeBreakdown {
  static constexpr std::size_t worst_freeze_count_max = 20;

  FreezeTotals total;
  std::vector<FreezeTotals> by_player;  ///< By index into Scenario::players.
  /// A freeze counts for the server that served when it began, and a handover without a freeze for its destination.
  std::map<std::string, FreezeTotals> by_server;
  std::map<std::string, FreezeTotals> by_load_generator;
  std::vector<HandoverFreeze> worst_freezes;  ///< The longest first.

  void add_counts(const PlayerSummary& player, const ScenarioSite& server, const FreezeTotals& counts);
  void add_freeze(HandoverFreeze freeze);
};

}  // namespace twinrender
