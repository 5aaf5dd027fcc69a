#pragma once

#include "runner/host_run.h"
#include "runner/scenario_cluster.h"

namespace twinrender {

/// The directories that a host's processes write while they run.
///
/// On one machine they lie in the output directory, and the destructor removes all but the logs. On several machines
/// they lie outside it, so that it stays small, and remain for a resumed invocation until finish() is called.
class RunWorkspace {
 public:
  /// Generates keys for a run on one machine. Throws InputError if a new run would find the data of an earlier one.
  RunWorkspace(const RunSettings& settings, const OutputLayout& output);
  RunWorkspace(const RunWorkspace&) = delete;
  RunWorkspace& operator=(const RunWorkspace&) = delete;
  ~RunWorkspace();

  /// Copies the logs that lie outside the output directory into it, only their last lines unless should_copy_all.
  void finish(bool should_copy_all);

  [[nodiscard]] const ClusterDirectories& get_cluster_directories() const { return cluster_directories_; }
  [[nodiscard]] const std::filesystem::path& get_log_directory() const { return log_directory_; }
  [[nodiscard]] std::filesystem::path get_config_path() const { return root_ / "cluster.toml"; }
  [[nodiscard]] std::filesystem::path get_players_path() const { return root_ / "players.txt"; }

 private:
  std::filesystem::path root_;
  std::filesystem::path log_directory_;
  std::filesystem::path output_log_directory_;
  ClusterDirectories cluster_directories_;
  bool should_remove_ = false;
};

}  // namespace twinrender
