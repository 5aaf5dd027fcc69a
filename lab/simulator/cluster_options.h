#pragma once

#include <ostream>

#include "edge/edge_settings.h"
#include "loadgen/simulated_player.h"
#include "logic/logic_node.h"
#include "simulator/planted_bugs.h"

namespace twinrender {

/// What a Scenario does not say about a SimulatedCluster.
struct ClusterOptions {
  PlantedBug planted_bug = PlantedBug::none;
  /// Each clock's drift is drawn from this range around 0.
  double clock_drift_ppm_max = 20;
  Tick first_tick = 1;
  std::uint64_t snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count;
  std::uint32_t entry_size_limit_min = LogicSettings{}.entry_size_limit_min;
  /// The invariants of the logic tier are checked at multiples of this. Each check reads the whole state.
  TickCount state_check_interval = 1;
  /// Lets tests take memory snapshots of logic nodes, at the cost of keeping every message.
  bool records_logic_events = false;
  /// Returns the one-way delay between two logic nodes.
  std::function<Duration(NodeId, NodeId)> get_peer_delay = [](NodeId /*source*/, NodeId /*destination*/) {
    return 200us;
  };
  /// Called once for each site and each player, with its index in the scenario.
  std::function<void(std::size_t, EdgeSettings&)> configure_edge;
  std::function<void(std::size_t, PlayerOptions&)> configure_player;
  /// Receives the history, in addition to the checkers.
  HistorySink* history = nullptr;
  /// Receives one line for each fault, election, attempt and gap.
  std::ostream* log_stream = nullptr;
  /// Bounds the calls of SimulatedCluster::restart_player().
  std::size_t player_restart_count_max = 0;
  /// Each token names the account with its session's id.
  bool has_accounts = false;
};

}  // namespace twinrender
