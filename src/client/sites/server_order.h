#pragma once

#include <string_view>

#include "protocol/identifiers.h"
#include "protocol/text_random.h"

namespace twinrender {

/// Weighted rendezvous hashing. Of one site's servers, a session probes those with the lowest ranks, and takes the one
/// with the lowest ratio of rank to weight. Ranks are distributed exponentially, so each server's share of the
/// sessions is proportional to its weight.
[[nodiscard]] inline double compute_server_rank(SessionId session_id, std::string_view server_id) {
  return create_text_random(session_id.get_value(), server_id).draw_exponential(1);
}

}  // namespace twinrender
