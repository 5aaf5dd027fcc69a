#pragma once

#include <fmt/core.h>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Prints a warning with consequence for each node that is down, and removes its reply. Returns their number.
template <typename Status>
std::size_t skip_down_nodes(std::vector<NodeReply<Status>>& replies, std::string_view consequence) {
  return std::erase_if(replies, [&](const NodeReply<Status>& reply) {
    if (reply.is_down()) {
      fmt::print(stderr, "warning: skipped a node that is down: {}. {}\n", reply.error, consequence);
    }
    return reply.is_down();
  });
}

inline constexpr std::string_view missed_keys_consequence =
    "It reads the keys directory when it returns, so copy the files to its machine before";

}  // namespace twinrender
