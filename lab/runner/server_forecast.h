#pragma once

#include "scenario/scenario.h"
#include "scenario/site_index.h"

namespace twinrender {

/// In `run`, a player's session id is this plus its index in the scenario.
inline constexpr std::uint64_t run_first_session_id = 1;

/// Predicts the server of each player of `run`: its first candidate at the nearest site.
class ServerForecast {
 public:
  /// scenario must outlive this object.
  explicit ServerForecast(const Scenario& scenario);

  /// Returns an index into Scenario::sites, or nothing if the player is not playing at time_s.
  [[nodiscard]] std::optional<std::size_t> find_server_index(std::size_t player_index, double time_s) const;

 private:
  const Scenario& scenario_;
  std::vector<std::vector<std::size_t>> server_indexes_;  ///< By the indexes of site_index_.
  SiteIndex site_index_;
};

}  // namespace twinrender
