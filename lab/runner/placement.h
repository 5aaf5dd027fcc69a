#pragma once

#include <map>

#include "runner/host_list.h"
#include "scenario/scenario.h"

namespace twinrender {

/// The host index of everything in a scenario.
struct Placement {
  std::vector<std::size_t> logic_hosts;  ///< Voters, then learners.
  std::vector<std::size_t> site_hosts;
  std::vector<std::size_t> player_hosts;
  std::vector<std::size_t> player_order;  ///< See HostAssignment.
  /// By index into Scenario::faults, the host that looks for the overlap that a fault waits for.
  std::map<std::size_t, std::size_t> overlap_fault_hosts;
};

/// The result depends on the arguments only, so that every host computes the same. hosts must be able to run
/// servers and players, as load_hosts() ensures.
[[nodiscard]] Placement compute_placement(const Scenario& scenario, std::span<const Host> hosts);

/// Returns the players of host_index in Placement::player_order.
[[nodiscard]] std::vector<std::size_t> select_ordered_players(const Placement& placement, std::size_t host_index);

/// Returns the indexes of the elements of assigned_hosts that equal host_index.
[[nodiscard]] std::vector<std::size_t> select_share(std::span<const std::size_t> assigned_hosts,
                                                    std::size_t host_index);

}  // namespace twinrender
