#pragma once

#include <absl/cleanup/cleanup.h>

#include <future>
#include <map>
#include <semaphore>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Queries nodes in parallel, so that a node that does not answer delays no other node's reply.
template <typename Status>
class StatusPoller {
 public:
  /// Starts query, unless the previous one of node_key is still running. query may throw std::runtime_error.
  void start_query(const std::string& node_key, std::function<Status()> query) {
    Node& node = nodes_[node_key];
    if (node.pending_status.valid()) {
      return;
    }
    std::counting_semaphore<>& slots = node.reply && !node.reply->status ? failed_node_slots_ : other_node_slots_;
    try {
      node.pending_status = std::async(std::launch::async, [&slots, query = std::move(query)] {
        slots.acquire();
        const absl::Cleanup release_slot = [&] { slots.release(); };
        return query();
      });
    } catch (const std::system_error& error) {
      node.reply = {.error = std::string("the dashboard cannot start a thread: ") + error.what()};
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

  /// They limit the descriptors. Nodes whose last query failed have their own, since they hold one until the timeout.
  std::counting_semaphore<> failed_node_slots_{parallel_query_count_max};
  std::counting_semaphore<> other_node_slots_{parallel_query_count_max};
  std::map<std::string, Node> nodes_;
};

}  // namespace twinrender
