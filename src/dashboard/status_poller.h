#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <future>
#include <map>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Queries nodes in turn, with a fixed number of threads and at a bounded rate. Nodes whose last query failed have
/// their own threads, since they hold one until the timeout.
template <typename Status>
class StatusPoller {
 public:
  static constexpr std::size_t thread_count = 16;
  /// Each of the two pools then starts at most 256 queries per second.
  static constexpr Duration query_interval_min = Duration(1s) * thread_count / 256;

  /// Queues query, unless the previous one of node_key has not ended. query may throw std::runtime_error.
  void start_query(const std::string& node_key, std::function<Status()> query) {
    Node& node = nodes_[node_key];
    node.is_used = true;
    if (node.pending_reply.valid()) {
      return;
    }
    // The error crosses threads as text, since ThreadSanitizer cannot see libstdc++'s references to an exception.
    std::packaged_task<NodeReply<Status>()> task([query = std::move(query)]() -> NodeReply<Status> {
      try {
        return {.status = query()};
      } catch (const std::runtime_error& error) {
        return {.error = error.what()};
      }
    });
    node.pending_reply = task.get_future();
    asio::post(node.has_failed ? failed_node_threads_ : other_node_threads_, [task = std::move(task)]() mutable {
      const TimePoint end_time = std::chrono::steady_clock::now() + query_interval_min;
      task();
      std::this_thread::sleep_until(end_time);
    });
  }

  /// Returns the reply of the node's last query that ends by deadline. It is valid until the next call for that node.
  [[nodiscard]] const NodeReply<Status>& get_reply(const std::string& node_key, TimePoint deadline) {
    Node& node = nodes_.at(node_key);
    if (node.pending_reply.valid() && node.pending_reply.wait_until(deadline) == std::future_status::ready) {
      node.reply = node.pending_reply.get();
      node.has_failed = !node.reply.status;
    }
    return node.reply;
  }

  /// Forgets the nodes that start_query() has not named since the last call.
  void remove_unused_nodes() {
    std::erase_if(nodes_, [](const auto& entry) { return !entry.second.is_used; });
    for (auto& [node_key, node] : nodes_) {
      node.is_used = false;
    }
  }

 private:
  struct Node {
    std::future<NodeReply<Status>> pending_reply;
    NodeReply<Status> reply{.error = "no reply yet"};
    bool has_failed = false;
    bool is_used = false;
  };

  std::map<std::string, Node> nodes_;
  asio::thread_pool failed_node_threads_{thread_count};
  asio::thread_pool other_node_threads_{thread_count};
};

}  // namespace twinrender
