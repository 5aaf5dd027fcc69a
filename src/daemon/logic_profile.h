// The reply to admin_paths::profile, which shows where a logic node's time goes.
#pragma once

#include <nlohmann/json.hpp>

#include "logic/stage_profile.h"
#include "runtime/file_disk.h"

namespace twinrender {

/// Records Stage::log_write. Only the event loop calls it.
class ProfiledDisk final : public FileDisk {
 public:
  ProfiledDisk(const std::filesystem::path& directory, StageProfile& profile, CompletionHandler handle_completion)
      : FileDisk(directory, std::move(handle_completion)), profile_(profile) {}

  void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) override;
  void record_completion(const DiskCompletion& completion);

 private:
  StageProfile& profile_;
  /// The sequence and the submission time of each pending operation on the log.
  std::deque<std::pair<std::uint64_t, TimePoint>> pending_operations_;
};

/// Summarizes each stage of entries, and adds the CPU times of this process's threads by their names. All values are
/// seconds.
[[nodiscard]] nlohmann::json format_logic_profile(const std::deque<StageProfile::EntryTimes>& entries);

}  // namespace twinrender
