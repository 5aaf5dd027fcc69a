#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "logic/consensus/disk.h"

namespace twinrender {

/// A data directory of real files, with one thread for each DiskQueue.
class FileDisk : public Disk {
 public:
  /// Runs on a disk thread. It must post the completion to the thread that owns the node.
  using CompletionHandler = std::function<void(DiskCompletion)>;

  /// Creates and locks directory. Throws DiskError if that fails or another FileDisk holds the lock.
  FileDisk(const std::filesystem::path& directory, CompletionHandler handle_completion);
  /// Waits for the running operations and drops the others.
  ~FileDisk() override;

  [[nodiscard]] std::vector<std::string> list_files() const override;
  [[nodiscard]] Bytes read_file(const std::string& name) const override;
  [[nodiscard]] bool is_copied_file(const std::string& name) const override;
  /// See ReplaceFile::has_origin_stamp.
  [[nodiscard]] bool has_origin_stamp(const std::string& name) const;
  [[nodiscard]] std::uint64_t generate_secret() override;
  void archive_files(const std::string& subdirectory_name, const std::string& last_name) override;
  /// Undoes archive_files() in a directory without files. If that is interrupted, first_name has returned unless no
  /// other file has.
  void restore_archive(const std::string& subdirectory_name, const std::string& first_name);
  void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
