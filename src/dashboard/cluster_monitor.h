#pragma once

#include <mutex>
#include <thread>

#include "dashboard/cluster_view.h"
#include "dashboard/status_poller.h"

namespace twinrender {

struct ClusterSnapshot {
  std::shared_ptr<const ClusterConfig> config;
  GeoPosition origin;  ///< Of the game's coordinates: the first edge, as in a scenario.
  std::string codec_name;
  std::uint32_t frame_scale = 1;
  SiteList ready_sites;
  std::string view_json;
};

/// Follows the configuration file and queries every logic node, once per second, on a thread of its own. It queries an
/// edge only while that sends no heartbeats. Thread-safe.
class ClusterMonitor {
 public:
  /// Returns after the first query. Throws InputError if the configuration or the admin secret is unusable; later, the
  /// view shows that error and the last usable configuration applies.
  explicit ClusterMonitor(std::filesystem::path config_path);

  [[nodiscard]] std::shared_ptr<const ClusterSnapshot> get_snapshot() const;

 private:
  /// A running query shares it, since it may outlast a reload.
  struct LoadedCluster {
    explicit LoadedCluster(const std::filesystem::path& config_path) : config(load_cluster_config(config_path)) {}

    ClusterConfig config;
    ClusterAdmin admin{config};
  };

  struct LogicTelemetry {
    LogicStatus status;
    HeartbeatReply heartbeats;
    TimelineReply tail;
  };

  /// Returns the error if the files have changed and are unusable.
  [[nodiscard]] std::string reload_cluster();
  /// Also updates heartbeats_ and directory_.
  [[nodiscard]] std::pair<LogicReplies, EventBatch> query_logic_nodes(TimePoint deadline);
  [[nodiscard]] EdgeReplies query_edges(const ClusterConfig& config, TimePoint deadline);
  void update_snapshot(Duration reply_timeout);

  std::filesystem::path config_path_;
  /// Of the configuration and the admin secret, just before they were last read.
  std::array<std::filesystem::file_time_type, 2> write_times_{};
  std::shared_ptr<const LoadedCluster> cluster_;
  /// These two outlast an outage of the logic tier, so that the edges without a table stay known.
  Heartbeats heartbeats_;
  SiteList directory_;
  EventTail event_tail_;
  StatusPoller<LogicTelemetry> logic_poller_;
  StatusPoller<EdgeStatus> edge_poller_;
  ClusterView view_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  std::jthread thread_;
};

}  // namespace twinrender
