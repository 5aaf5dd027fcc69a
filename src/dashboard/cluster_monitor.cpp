#include "dashboard/cluster_monitor.h"

#include <fmt/core.h>

#include "daemon/fleet_conditions.h"
#include "daemon/keys.h"
#include "daemon/status_json.h"
#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration query_interval = 1s;
/// For the logic nodes, and then for the edges. A later reply enters the next sample.
constexpr Duration sample_reply_timeout = 2 * query_interval / 5;
/// Outlasts the timeout of a query.
constexpr Duration first_reply_timeout = 2500ms;

std::string get_node_key(const LogicConfig& node) {
  return fmt::format("{} {}", node.admin_address, node.id);
}

std::string get_node_key(const EdgeConfig& edge) {
  return fmt::format("{} {}", edge.admin_address, edge.settings.site.id);
}

}  // namespace

ClusterMonitor::ClusterMonitor(std::filesystem::path config_path)
    : config_path_(std::move(config_path)),
      cluster_(std::make_shared<const LoadedCluster>(config_path_)),
      event_tail_(std::chrono::system_clock::now().time_since_epoch()) {
  update_snapshot(first_reply_timeout);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (std::this_thread::sleep_for(query_interval); !stop.stop_requested();) {
      const TimePoint next_query_time = Clock::now() + query_interval;
      update_snapshot(sample_reply_timeout);
      std::this_thread::sleep_until(next_query_time);
    }
  });
}

std::shared_ptr<const ClusterSnapshot> ClusterMonitor::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

std::string ClusterMonitor::reload_cluster() {
  std::error_code ignored;
  const std::array write_times{
      std::filesystem::last_write_time(config_path_, ignored),
      std::filesystem::last_write_time(get_admin_secret_path(cluster_->config.keys_directory), ignored)};
  try {
    if (write_times != write_times_) {
      cluster_ = std::make_shared<const LoadedCluster>(config_path_);
      write_times_ = write_times;
    }
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
}

std::pair<LogicReplies, EventBatch> ClusterMonitor::query_logic_nodes(TimePoint deadline) {
  for (const LogicConfig& node : cluster_->config.logic_nodes) {
    logic_poller_.start_query(
        get_node_key(node), [cluster = cluster_, &node, start = event_tail_.get_position(node.id)] {
          try {
            LogicStatus status = cluster->admin.query_logic_node(node, /*is_brief=*/true);
            const AdminClient client = cluster->admin.create_client(node);
            return LogicTelemetry{std::move(status), client.get_heartbeats(), client.read_timeline_tail(start)};
          } catch (const NodeUnavailableError& error) {
            throw AdminError(error.describe_with_remedy());
          }
        });
  }
  logic_poller_.remove_unused_nodes();
  for (auto& [site_id, stored] : heartbeats_) {
    stored.age = Duration::max();
  }
  LogicReplies replies;
  std::map<NodeId, const TimelineReply*> tails;
  for (const LogicConfig& node : cluster_->config.logic_nodes) {
    const auto& [telemetry, error, failure] = logic_poller_.get_reply(get_node_key(node), deadline);
    replies.push_back({telemetry ? std::optional(telemetry->status) : std::nullopt, error, failure});
    if (telemetry) {
      merge_heartbeats(telemetry->heartbeats, heartbeats_);
      tails[node.id] = &telemetry->tail;
    }
  }
  if (std::optional<LogicStatus> leader = find_leader(replies)) {
    directory_ = std::move(leader->sites);
  }
  std::erase_if(heartbeats_, [&](const auto& entry) {
    return entry.second.age == Duration::max() && !is_discoverable(entry.second, directory_);
  });
  return {std::move(replies), event_tail_.merge_replies(tails)};
}

EdgeReplies ClusterMonitor::query_edges(const ClusterConfig& config, TimePoint deadline) {
  EdgeReplies replies(config.edges.size());
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const EdgeConfig& edge = config.edges[index];
    if (const auto entry = heartbeats_.find(edge.settings.site.id);
        entry != heartbeats_.end() && entry->second.age < heartbeat_timeout && !edge.has_drained) {
      replies[index].status = convert_to_status(entry->second.heartbeat);
    } else {
      edge_poller_.start_query(get_node_key(edge),
                               [cluster = cluster_, edge] { return cluster->admin.query_edge(edge); });
    }
  }
  edge_poller_.remove_unused_nodes();
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].status) {
      replies[index] = edge_poller_.get_reply(get_node_key(config.edges[index]), deadline);
    }
  }
  return replies;
}

void ClusterMonitor::update_snapshot(Duration reply_timeout) {
  const std::string config_error = reload_cluster();
  auto [logic_replies, events] = query_logic_nodes(Clock::now() + reply_timeout);
  ClusterConfig config = cluster_->config;
  add_discovered_edges(heartbeats_, directory_, config);
  EdgeReplies edge_replies = query_edges(config, Clock::now() + reply_timeout);
  add_fleet_conditions(try_load_token_keys(config.keys_directory), edge_replies);
  add_issuer_conditions(edge_replies, logic_replies);

  ClusterSnapshot snapshot{.config = {cluster_, &cluster_->config}};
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
  const double unix_s = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  nlohmann::json view =
      view_.update_view(unix_s, std::move(config), std::move(logic_replies), std::move(edge_replies), events);
  view["error"] = config_error;
  snapshot.view_json = format_json(view);
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::make_shared<const ClusterSnapshot>(std::move(snapshot));
}

}  // namespace twinrender
