#include "client/sites/server_choice.h"

#include "client/sites/lateness_penalty.h"
#include "client/sites/server_order.h"

namespace twinrender {
namespace {

/// This lateness halves a server's weight beside a healthy sibling. The hosts above it froze over ten times as many
/// handovers as the others. See journal/slow-servers.md.
constexpr double half_share_lateness_ms = 10;

int get_lateness_ms(const Candidate* server) {
  return server->status->lateness_ms;
}

}  // namespace

std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind) {
  return kind == AttemptKind::recovery ? status.recovery_spare_count : status.join_spare_count;
}

const Candidate& choose_server(std::span<const Candidate* const> servers, SessionId session_id, AttemptKind kind) {
  const Duration round_trip_min = std::ranges::min(servers, {}, &Candidate::round_trip)->round_trip;
  const int lateness_min_ms = get_lateness_ms(std::ranges::min(servers, {}, get_lateness_ms));
  return *std::ranges::min(servers, {}, [&](const Candidate* server) {
    const std::uint32_t spare_count = get_reported_spare_count(*server->status, kind);
    // The noise of the lateness grows with it, and must not send all arrivals to one of several late servers.
    const double excess_ratio =
        (get_lateness_ms(server) - lateness_min_ms) / (half_share_lateness_ms + lateness_min_ms);
    const double weight = std::max(spare_count, 1U) / (1 + excess_ratio * excess_ratio * excess_ratio);
    return std::tuple(spare_count == 0, get_lateness_penalty_m(get_lateness_ms(server), lateness_min_ms) > 0,
                      server->round_trip > round_trip_min + tick_period,
                      compute_server_rank(session_id, server->site.id) / weight);
  });
}

}  // namespace twinrender
