#include "dashboard/cluster_monitor.h"

#include <future>

#include "daemon/status_json.h"
#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr Duration query_interval = 1s;

}  // namespace

ClusterMonitor::ClusterMonitor(std::filesystem::path config_path)
    : config_path_(std::move(config_path)), config_(load_cluster_config(config_path_)), admin_(config_) {
  update_snapshot();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (std::this_thread::sleep_for(query_interval); !stop.stop_requested();
         std::this_thread::sleep_for(query_interval)) {
      update_snapshot();
    }
  });
}

std::shared_ptr<const ClusterSnapshot> ClusterMonitor::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void ClusterMonitor::update_snapshot() {
  std::string config_error;
  try {
    config_ = load_cluster_config(config_path_);
  } catch (const InputError& error) {
    config_error = error.what();
  }
  std::future<LogicReplies> logic_replies =
      std::async(std::launch::async, [this] { return admin_.query_logic_nodes(); });
  const EdgeReplies edge_replies = admin_.query_edges();
  const double unix_s = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  nlohmann::json view = view_.update_view(unix_s, config_, logic_replies.get(), edge_replies);
  view["error"] = config_error;

  ClusterSnapshot snapshot{.keys_directory = config_.keys_directory, .view_json = format_json(view)};
  if (!config_.edges.empty()) {
    snapshot.origin = config_.edges.front().settings.site.position;
    snapshot.codec_name = config_.edges.front().settings.codec_name;
    snapshot.frame_scale = config_.edges.front().settings.frame_scale;
  }
  for (const auto& [status, error] : edge_replies) {
    if (status && status->is_ready()) {
      snapshot.ready_sites.push_back(status->site);
    }
  }
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::make_shared<const ClusterSnapshot>(std::move(snapshot));
}

}  // namespace twinrender
