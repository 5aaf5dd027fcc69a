#include "edge/replica/command_router.h"

namespace twinrender {
namespace {

/// One round may be lost to a failover of the leader.
constexpr int detour_round_count = 2;
constexpr int return_round_count = 4;
/// Bounds a round while no registration commits.
constexpr std::size_t probe_count_max = 64;
/// A node that has applied no tick for this long, while the default node has, may not reach the leader. It exceeds the
/// ping interval of a standby.
constexpr Duration progress_lag_max = 350ms;

}  // namespace

bool CommandRouter::is_usable_detour(TimePoint now, ConnectionId id, ConnectionId default_id) const {
  const std::optional<FeedConnection>& connection = connections_[id];
  return id != default_id && connection && connection->is_responsive(now) &&
         connection->get_progress_time() + progress_lag_max >= connections_[default_id]->get_progress_time();
}

ConnectionId CommandRouter::choose_target(TimePoint now, ConnectionId default_id) const {
  return detour_id_ && is_usable_detour(now, *detour_id_, default_id) ? *detour_id_ : default_id;
}

ConnectionId CommandRouter::route_registration(TimePoint now, ConnectionId default_id, Tick request_tick) {
  // A lease could not tell two probes with one request_tick apart.
  if (!probes_.empty() && probes_.back().request_tick == request_tick) {
    return choose_target(now, default_id);
  }
  if (probes_.size() == probe_count_max) {
    probes_.clear();
  }
  std::vector<std::optional<ConnectionId>> routes{std::nullopt};
  for (std::size_t step = 0; step < connections_.size(); ++step) {
    const ConnectionId id = (detour_id_.value_or(default_id) + step) % connections_.size();
    if (is_usable_detour(now, id, default_id)) {
      routes.emplace_back(id);
    }
  }
  probes_.push_back({request_tick, routes[probes_.size() % routes.size()]});
  return probes_.back().detour_id.value_or(default_id);
}

void CommandRouter::handle_lease(std::optional<Tick> request_tick) {
  if (!request_tick) {
    probes_.clear();
    return;
  }
  const auto winner = std::ranges::find(probes_, *request_tick, &Probe::request_tick);
  if (winner == probes_.end()) {
    return;
  }
  lost_round_count_ = winner->detour_id == detour_id_ ? 0 : lost_round_count_ + 1;
  if (lost_round_count_ >= (winner->detour_id ? detour_round_count : return_round_count)) {
    detour_id_ = winner->detour_id;
    lost_round_count_ = 0;
  }
  probes_.clear();
}

}  // namespace twinrender
