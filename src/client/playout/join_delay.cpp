#include "client/playout/join_delay.h"

namespace twinrender {
namespace {

/// A rider covers this in a minute or two.
constexpr double reach_m = 1000;

}  // namespace

Duration get_required_delay(const LinkEstimate& link, const Candidate& destination) {
  return get_required_delay(link, get_state_transit_time(*destination.status, destination.round_trip));
}

Duration get_reach_margin(const LinkEstimate& link, const Candidate& destination,
                          std::span<const Candidate* const> candidates, Duration latency_budget) {
  const Projection projection(destination.site.position);
  Duration margin_max{};
  for (const Candidate* candidate : candidates) {
    const Duration margin = get_required_delay(link, *candidate) - get_required_delay(link, destination);
    if (!candidate->status->unavailability && candidate->status->feed_delay <= slow_feed_delay &&
        margin <= latency_budget && get_distance_m(projection.project(candidate->site.position), {}) <= reach_m) {
      margin_max = std::max(margin_max, margin);
    }
  }
  return margin_max;
}

}  // namespace twinrender
