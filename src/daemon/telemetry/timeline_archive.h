#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <thread>

#include "daemon/telemetry/timeline_store.h"

namespace twinrender {

/// Carries a TimelineStore across restarts. Its thread loads the files of earlier processes, and then appends the new
/// events each second. It never syncs, so it delays no commit, and a failure of the disk only loses events.
///
/// The files obey the store's limits, and take at most a quarter of the space that their file system has left.
class TimelineArchive {
 public:
  /// store must outlive this object. directory is created with the first event.
  TimelineArchive(std::filesystem::path directory, TimelineStore& store);

 private:
  void run_thread(const std::stop_token& stop_token);
  void load_files(const std::stop_token& stop_token);
  void append_new_events();
  void remove_old_files();
  /// Returns the newest first.
  [[nodiscard]] std::vector<std::filesystem::path> list_files() const;

  const std::filesystem::path directory_;
  TimelineStore& store_;
  TimelinePosition position_;
  std::filesystem::path file_path_;
  std::ofstream file_;
  Duration file_start_time_{};
  Duration block_end_time_{};
  std::jthread thread_;
};

}  // namespace twinrender
