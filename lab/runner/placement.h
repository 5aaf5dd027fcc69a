#pragma once

#include "runner/host_list.h"
#include "scenario/scenario.h"

namespace twinrender {

/// The host index of everything in a scenario.
struct Placement {
  std::vector<std::size_t> logic_hosts;  ///< Voters, then learners.
  std::vector<std::size_t> site_hosts;
  std::vector<std::size_t> player_hosts;
};

/// Splits the sites into compact districts with expected loads in proportion to the hosts' weights, and puts each
/// player in the district where it spends most time. The result depends on the arguments only, so that every host
/// computes the same. hosts includes a district host.
[[nodiscard]] Placement compute_placement(const Scenario& scenario, std::span<const Host> hosts);

/// Returns the indexes of the elements of assigned_hosts that equal host_index.
[[nodiscard]] std::vector<std::size_t> select_share(std::span<const std::size_t> assigned_hosts,
                                                    std::size_t host_index);
[[nodiscard]] std::vector<std::size_t> select_hosts(std::span<const Host> hosts, HostRole role);

}  // namespace twinrender
