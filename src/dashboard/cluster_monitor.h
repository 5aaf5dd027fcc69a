#pragma once

#include <mutex>
#include <thread>

#include "dashboard/cluster_view.h"
#include "dashboard/status_poller.h"

namespace twinrender {

struct ClusterSnapshot {
  std::filesystem::path keys_directory;
  GeoPosition origin;  ///< Of the game's coordinates: the first [[edge]] table, as in a scenario.
  std::string codec_name;
  std::uint32_t frame_scale = 1;
  SiteList ready_sites;
  std::string view_json;
};

/// Reads the configuration file and queries every node, once per second, on a thread of its own. Thread-safe.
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

  [[nodiscard]] std::pair<LogicReplies, EdgeReplies> query_nodes();
  void update_snapshot();

  std::filesystem::path config_path_;
  std::shared_ptr<const LoadedCluster> cluster_;
  StatusPoller<LogicStatus> logic_poller_;
  StatusPoller<EdgeStatus> edge_poller_;
  ClusterView view_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  std::jthread thread_;
};

}  // namespace twinrender
