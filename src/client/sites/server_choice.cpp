#include "client/sites/server_choice.h"

#include "client/sites/server_order.h"

namespace twinrender {

std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind) {
  return kind == AttemptKind::recovery ? status.recovery_spare_count : status.join_spare_count;
}

const Candidate& choose_server(std::span<const Candidate* const> servers, SessionId session_id, AttemptKind kind) {
  const Duration round_trip_min = std::ranges::min(servers, {}, &Candidate::round_trip)->round_trip;
  return *std::ranges::min(servers, {}, [&](const Candidate* server) {
    const std::uint32_t spare_count = get_reported_spare_count(*server->status, kind);
    return std::tuple(spare_count == 0, server->status->is_slow, server->round_trip > round_trip_min + tick_period,
                      compute_server_rank(session_id, server->site.id) / std::max(spare_count, 1U));
  });
}

}  // namespace twinrender
