#pragma once

#include <future>
#include <map>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Queries nodes in parallel, so that a node that does not answer delays no other node's reply.
template <typename Status>
class StatusPoller {
 public:
  /// Starts query, unless the previous one of node_key is still running. query may throw std::runtime_error.
  void start_query(const std::string& node_key, std::function<Status()> query) {
    if (Node& node = nodes_[node_key]; !node.pending_status.valid()) {
      node.pending_status = std::async(std::launch::async, std::move(query));
    }
  }

  /// Returns the reply of the node's last query that ends by deadline. It awaits a node's first query in any case.
  [[nodiscard]] NodeReply<Status> get_reply(const std::string& node_key, TimePoint deadline) {
    Node& node = nodes_.at(node_key);
    if (node.pending_status.valid() &&
        (!node.reply || node.pending_status.wait_until(deadline) == std::future_status::ready)) {
      try {
        node.reply = {.status = node.pending_status.get()};
      } catch (const std::runtime_error& error) {
        node.reply = {.error = error.what()};
      }
    }
    return node.reply.value_or(NodeReply<Status>{});
  }

 private:
  struct Node {
    std::future<Status> pending_status;
    std::optional<NodeReply<Status>> reply;
  };

  std::map<std::string, Node> nodes_;
};

}  // namespace twinrender
