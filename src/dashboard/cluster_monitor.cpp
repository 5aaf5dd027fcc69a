#include "dashboard/cluster_monitor.h"

#include <fmt/core.h>

#include "daemon/fleet_conditions.h"
#include "daemon/status_json.h"
#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr Duration query_interval = 1s;
/// A later reply enters the next sample.
constexpr Duration reply_timeout = query_interval / 2;

std::string get_node_key(const LogicConfig& node) {
  return fmt::format("{} {}", node.admin_address, node.id);
}

std::string get_node_key(const EdgeConfig& edge) {
  return fmt::format("{} {}", edge.admin_address, edge.settings.site.id);
}

}  // namespace

ClusterMonitor::ClusterMonitor(std::filesystem::path config_path)
    : config_path_(std::move(config_path)), cluster_(std::make_shared<const LoadedCluster>(config_path_)) {
  update_snapshot();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (std::this_thread::sleep_for(query_interval); !stop.stop_requested();) {
      const TimePoint next_query_time = std::chrono::steady_clock::now() + query_interval;
      update_snapshot();
      std::this_thread::sleep_until(next_query_time);
    }
  });
}

std::shared_ptr<const ClusterSnapshot> ClusterMonitor::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

std::pair<LogicReplies, EdgeReplies> ClusterMonitor::query_nodes() {
  const ClusterConfig& config = cluster_->config;
  for (const LogicConfig& node : config.logic_nodes) {
    logic_poller_.start_query(get_node_key(node),
                              [cluster = cluster_, &node] { return cluster->admin.query_logic_node(node); });
  }
  for (const EdgeConfig& edge : config.edges) {
    edge_poller_.start_query(get_node_key(edge),
                             [cluster = cluster_, &edge] { return cluster->admin.query_edge(edge); });
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + reply_timeout;
  std::pair<LogicReplies, EdgeReplies> replies;
  for (const LogicConfig& node : config.logic_nodes) {
    replies.first.push_back(logic_poller_.get_reply(get_node_key(node), deadline));
  }
  for (const EdgeConfig& edge : config.edges) {
    replies.second.push_back(edge_poller_.get_reply(get_node_key(edge), deadline));
  }
  return replies;
}

void ClusterMonitor::update_snapshot() {
  std::string config_error;
  try {
    cluster_ = std::make_shared<const LoadedCluster>(config_path_);
  } catch (const InputError& error) {
    config_error = error.what();
  }
  const ClusterConfig& config = cluster_->config;
  auto [logic_replies, edge_replies] = query_nodes();
  add_fleet_conditions(try_load_token_keys(config.keys_directory), edge_replies);
  const double unix_s = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  nlohmann::json view = view_.update_view(unix_s, config, logic_replies, edge_replies);
  view["error"] = config_error;

  ClusterSnapshot snapshot{.keys_directory = config.keys_directory, .view_json = format_json(view)};
  if (!config.edges.empty()) {
    snapshot.origin = config.edges.front().settings.site.position;
    snapshot.codec_name = config.edges.front().settings.codec_name;
    snapshot.frame_scale = config.edges.front().settings.frame_scale;
  }
  for (const auto& [status, error, failure] : edge_replies) {
    if (status && status->is_ready()) {
      snapshot.ready_sites.push_back(status->site);
    }
  }
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::make_shared<const ClusterSnapshot>(std::move(snapshot));
}

}  // namespace twinrender
