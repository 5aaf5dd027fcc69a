#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "logic/consensus/intact_disk_record.h"

namespace twinrender {

/// One small file for each cluster, node and data directory, in a directory on tmpfs that only this user can access.
class SharedMemoryDiskRecord final : public IntactDiskRecord {
 public:
  /// Removes the records of data directories that no longer exist. If the private directory under parent_directory is
  /// unusable, it calls log_warning and confirms nothing.
  SharedMemoryDiskRecord(const std::filesystem::path& data_directory,
                         std::function<void(const std::string&)> log_warning,
                         const std::filesystem::path& parent_directory = "/dev/shm");
  SharedMemoryDiskRecord(const SharedMemoryDiskRecord&) = delete;
  SharedMemoryDiskRecord& operator=(const SharedMemoryDiskRecord&) = delete;
  ~SharedMemoryDiskRecord() override;

  [[nodiscard]] std::optional<RecordContents> load_contents(const DiskState& loaded) override;
  void store_contents(const RecordContents& contents) override;
  void erase_contents(const DiskState& loaded) override;

 private:
  void remove_orphaned_records() const;
  void remove_superseded_records(const DiskState& state) const;

  std::function<void(const std::string&)> log_warning_;
  std::filesystem::path record_directory_;
  /// The boot id and the data directory's path, which lie between the DiskState and the RecordFreshness in the file.
  std::string origin_;
  int directory_descriptor_ = -1;
  int file_descriptor_ = -1;
};

}  // namespace twinrender
