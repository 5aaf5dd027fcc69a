#pragma once

#include "simulator/input_ledger.h"
#include "simulator/planted_bugs.h"
#include "simulator/server_network.h"
#include "simulator/trace.h"
#include "twinrender/game.h"

namespace twinrender {

/// What all processes of one simulation share.
struct SimulationContext {
  SimulationContext(const Game& played_game, std::uint64_t seed, std::size_t endpoint_count, std::ostream* log_stream)
      : game(played_game),
        // Players use the low stream indexes of the same seed.
        random(seed, std::numeric_limits<std::uint64_t>::max()),
        network(endpoint_count, random()),
        trace(scheduler, log_stream) {}

  const Game& game;
  SeededRandom random;
  Scheduler scheduler;
  ServerNetwork network;
  Trace trace;
  InputLedger ledger;
  /// As of the last sample of the OutageMonitor.
  bool is_quorum_present = true;
  /// A restore stops the whole logic tier, so no peer message outlasts it.
  std::size_t restore_count = 0;
  /// These three are copies from ClusterOptions.
  bool records_logic_events = false;
  std::function<Duration(NodeId, NodeId)> get_peer_delay;
  PlantedBug planted_bug = PlantedBug::none;
};

}  // namespace twinrender
