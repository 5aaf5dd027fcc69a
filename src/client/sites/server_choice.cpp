#include "client/sites/server_choice.h"

#include "client/sites/lateness_penalty.h"
#include "client/sites/server_order.h"

namespace twinrender {
namespace {

/// This sum halves a server's weight beside a healthy sibling. The hosts above it froze over ten times as many
/// handovers as the others. See journal/slow-servers.md.
constexpr Duration half_share_delay_sum = 10ms;

int get_lateness_ms(const Candidate* server) {
  return server->status->lateness_ms;
}

}  // namespace

Duration get_delay_sum(const SiteStatus& status) {
  // Earlier releases state only the lateness.
  return std::max<std::uint32_t>(status.delay_sum_ms, std::min(status.lateness_ms, site_lateness_tolerance_ms)) * 1ms;
}

std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind) {
  return kind == AttemptKind::recovery ? status.recovery_spare_count : status.join_spare_count;
}

const Candidate& choose_server(std::span<const Candidate* const> servers, SessionId session_id, AttemptKind kind) {
  const Duration round_trip_min = std::ranges::min(servers, {}, &Candidate::round_trip)->round_trip;
  const int lateness_min_ms = get_lateness_ms(std::ranges::min(servers, {}, get_lateness_ms));
  const auto get_server_delay_sum = [](const Candidate* server) { return get_delay_sum(*server->status); };
  const Duration delay_sum_min = get_server_delay_sum(std::ranges::min(servers, {}, get_server_delay_sum));
  return *std::ranges::min(servers, {}, [&](const Candidate* server) {
    const std::uint32_t spare_count = get_reported_spare_count(*server->status, kind);
    const Duration delay_sum = get_server_delay_sum(server);
    // The noise of the sum grows with it, and must not send all arrivals to one of several late servers.
    const double excess_ratio =
        to_seconds(delay_sum - delay_sum_min) / to_seconds(half_share_delay_sum + delay_sum_min);
    const double weight = std::max(spare_count, 1U) / (1 + excess_ratio * excess_ratio * excess_ratio);
    return std::tuple(spare_count == 0, is_starved(delay_sum, delay_sum_min),
                      get_lateness_penalty_m(get_lateness_ms(server), lateness_min_ms) > 0,
                      server->round_trip > round_trip_min + tick_period,
                      compute_server_rank(session_id, server->site.id) / weight);
  });
}

}  // namespace twinrender
