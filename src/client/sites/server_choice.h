#pragma once

#include <span>

#include "client/sites/probe_scheduler.h"

namespace twinrender {

/// See SiteStatus::delay_sum_ms.
[[nodiscard]] Duration get_delay_sum(const SiteStatus& status);
[[nodiscard]] std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind);

/// Chooses among the probed servers of one site, in proportion to their spare capacity, discounted by their lateness.
/// It takes a full server only if all are full, and a far later one, or one whose round trip is a tick longer than a
/// sibling's, only for lack of another.
/// servers is not empty, and each has a status.
[[nodiscard]] const Candidate& choose_server(std::span<const Candidate* const> servers, SessionId session_id,
                                             AttemptKind kind);

}  // namespace twinrender
