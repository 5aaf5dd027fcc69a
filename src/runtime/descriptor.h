#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace twinrender {

/// An open file or directory. Every function throws std::system_error, naming the path.
class Descriptor {
 public:
  Descriptor(std::filesystem::path path, int flags, mode_t mode = 0)
      : path_(std::move(path)), value_(open(path_.c_str(), flags | O_CLOEXEC, mode)) {
    check_result(value_ >= 0, (flags & O_CREAT) != 0 ? "create" : "open");
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(value_); }

  [[nodiscard]] struct stat get_metadata() const {
    struct stat metadata{};
    check_result(fstat(value_, &metadata) == 0, "read the metadata of");
    return metadata;
  }
  void set_owner_and_mode(const struct stat& metadata) const {
    check_result(fchown(value_, metadata.st_uid, metadata.st_gid) == 0 && fchmod(value_, metadata.st_mode) == 0,
                 fmt::format("set uid={}, gid={} and the mode of", metadata.st_uid, metadata.st_gid));
  }
  void write_contents(std::string_view contents) const {
    while (!contents.empty()) {
      const ssize_t size = write(value_, contents.data(), contents.size());
      check_result(size > 0, "write");
      contents.remove_prefix(size);
    }
    sync_to_disk();
  }
  /// For a directory, makes its new names durable, which an fsync of the files does not.
  void sync_to_disk() const { check_result(fsync(value_) == 0, "sync"); }
  /// Blocks until no other process holds the lock. The destructor releases it.
  void acquire_lock() const { check_result(flock(value_, LOCK_EX) == 0, "lock"); }

 private:
  void check_result(bool has_succeeded, std::string_view operation) const {
    if (!has_succeeded) {
      throw std::system_error(errno, std::generic_category(), fmt::format("cannot {} {}", operation, path_.string()));
    }
  }

  std::filesystem::path path_;
  int value_;
};

}  // namespace twinrender
