#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "logic/consensus/position_record.h"

namespace twinrender {

/// One small file for each cluster, node and data directory, in a directory on tmpfs that only this user can access.
class SharedMemoryPositionRecord final : public PositionRecord {
 public:
  /// Removes the records of data directories that no longer exist. If the private directory under parent_directory is
  /// unusable, it calls log_warning and records nothing.
  SharedMemoryPositionRecord(const std::filesystem::path& data_directory,
                             std::function<void(const std::string&)> log_warning,
                             const std::filesystem::path& parent_directory = "/dev/shm");
  SharedMemoryPositionRecord(const SharedMemoryPositionRecord&) = delete;
  SharedMemoryPositionRecord& operator=(const SharedMemoryPositionRecord&) = delete;
  ~SharedMemoryPositionRecord() override;

  [[nodiscard]] std::optional<LogPosition> load_position(const RecordedPosition& loaded) override;
  void store_position(const RecordedPosition& recorded) override;

 private:
  void remove_orphaned_records() const;
  void remove_superseded_records(const RecordedPosition& recorded) const;

  std::function<void(const std::string&)> log_warning_;
  std::filesystem::path record_directory_;
  /// The boot id and the data directory's path, which follow the RecordedPosition in the file.
  std::string origin_;
  int directory_descriptor_ = -1;
  int file_descriptor_ = -1;
};

}  // namespace twinrender
