#pragma once

#include <mutex>
#include <thread>

#include "dashboard/cluster_view.h"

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
  void update_snapshot();

  std::filesystem::path config_path_;
  ClusterConfig config_;
  ClusterAdmin admin_;
  ClusterView view_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  std::jthread thread_;
};

}  // namespace twinrender
