#pragma once

#include <span>

#include "edge/replica/feed_connection.h"
#include "protocol/environment.h"

namespace twinrender {

/// Sends an edge's commands around a feed node that delivers ticks in time, but has a slow path to the leader.
///
/// The site's registrations are the probes. Each round's first goes through the default node, and its repetitions go
/// through the others in turn. The first to commit wins the round, so a delay that all paths share changes nothing.
class CommandRouter {
 public:
  explicit CommandRouter(std::span<const std::optional<FeedConnection>> connections) : connections_(connections) {}

  /// Returns the connection for all commands except registrations.
  [[nodiscard]] ConnectionId choose_target(TimePoint now, ConnectionId default_id) const;
  /// Returns the connection for the registration with request_tick.
  [[nodiscard]] ConnectionId route_registration(TimePoint now, ConnectionId default_id, Tick request_tick);
  /// request_tick is that of the committed registration, or absent if another edge holds the lease.
  void handle_lease(std::optional<Tick> request_tick);

 private:
  struct Probe {
    Tick request_tick = 0;
    std::optional<ConnectionId> detour_id;  ///< Absent for the default node.
  };

  [[nodiscard]] bool is_usable_detour(TimePoint now, ConnectionId id, ConnectionId default_id) const;

  std::span<const std::optional<FeedConnection>> connections_;
  std::optional<ConnectionId> detour_id_;
  std::vector<Probe> probes_;  ///< Of the current round.
  /// The consecutive rounds that the current route has not won.
  int lost_round_count_ = 0;
};

}  // namespace twinrender
