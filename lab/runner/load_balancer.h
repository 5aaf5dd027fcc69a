#pragma once

#include "runner/host_list.h"
#include "runner/server_forecast.h"

namespace twinrender {

/// The host index of each server and of each player.
struct HostAssignment {
  std::vector<std::size_t> server_hosts;
  std::vector<std::size_t> player_hosts;
  /// All player indexes. Those whose servers share a host are adjacent.
  std::vector<std::size_t> player_order;
};

/// Balances the expected cost of sessions, players and packets between hosts over the whole run, in proportion to the
/// hosts' weights. See journal/full-city.md.
[[nodiscard]] HostAssignment balance_load(const Scenario& scenario, const ServerForecast& forecast,
                                          std::span<const Host> hosts);

}  // namespace twinrender
