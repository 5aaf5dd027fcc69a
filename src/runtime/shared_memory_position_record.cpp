#include "runtime/shared_memory_position_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <map>
#include <utility>

#include "protocol/wire.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t boot_id_size = 36;
constexpr std::size_t path_offset = sizeof(RecordedPosition) + boot_id_size;
/// One page, so that a killed process leaves either the previous contents or the new ones.
constexpr std::size_t position_file_size_max = 4096;

/// A copy of a data directory has the same ids, and may run on the same machine.
std::string format_record_name(const RecordedPosition& node, const std::string& origin) {
  return fmt::format("{:016x}-{:016x}-{}", node.cluster_id, hash_bytes(Bytes(origin.begin(), origin.end())),
                     node.node_id);
}

/// Returns an empty string if the file cannot be read. The path in a record ends with a zero byte.
std::string read_record(int directory_descriptor, const std::string& name) {
  std::string contents(position_file_size_max, '\0');
  const int descriptor = ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC);
  contents.resize(std::max<ssize_t>(::read(descriptor, contents.data(), contents.size()), 0));
  ::close(descriptor);
  return contents;
}

/// Returns the records with the cluster id and node id of node, by name. A running node locks its record.
std::map<fs::path, RecordedPosition> list_unlocked_records(const fs::path& directory, int directory_descriptor,
                                                           const RecordedPosition& node) {
  std::map<fs::path, RecordedPosition> records;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const fs::path name = entry.path().filename();
    const int descriptor = ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC);
    RecordedPosition recorded;
    if (::read(descriptor, &recorded, sizeof recorded) == sizeof recorded && recorded.cluster_id == node.cluster_id &&
        recorded.node_id == node.node_id && ::flock(descriptor, LOCK_EX | LOCK_NB) == 0) {
      records[name] = recorded;
    }
    ::close(descriptor);
  }
  return records;
}

/// Returns -1 unless directory belongs to this user and no other can access it.
int open_private_directory(const fs::path& directory) {
  ::mkdir(directory.c_str(), S_IRWXU);
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  struct stat status{};
  if (::fstat(descriptor, &status) == 0 && status.st_uid == ::geteuid() && (status.st_mode & ACCESSPERMS) == S_IRWXU) {
    return descriptor;
  }
  ::close(descriptor);
  return -1;
}

}  // namespace

SharedMemoryPositionRecord::SharedMemoryPositionRecord(const fs::path& data_directory,
                                                       std::function<void(const std::string&)> log_warning,
                                                       const fs::path& parent_directory)
    : log_warning_(std::move(log_warning)),
      record_directory_(parent_directory / fmt::format("twinrender-positions-{}", ::geteuid())) {
  std::ifstream("/proc/sys/kernel/random/boot_id") >> origin_;
  if (origin_.size() == boot_id_size) {
    directory_descriptor_ = open_private_directory(record_directory_);
  }
  if (directory_descriptor_ < 0) {
    log_warning_(fmt::format(
        "the boot id is unreadable, or {} is not a directory of this user with mode 0700; as the only voter, this "
        "node would not notice an old image of its data directory",
        record_directory_.string()));
    return;
  }
  origin_ += fs::absolute(data_directory).lexically_normal().string() + '\0';
  remove_orphaned_records();
}

SharedMemoryPositionRecord::~SharedMemoryPositionRecord() {
  ::close(file_descriptor_);
  ::close(directory_descriptor_);
}

std::optional<LogPosition> SharedMemoryPositionRecord::load_position(const RecordedPosition& loaded) {
  const std::string file = read_record(directory_descriptor_, format_record_name(loaded, origin_));
  RecordedPosition recorded;
  if (file.size() >= sizeof recorded && std::string_view(file).substr(sizeof recorded) == origin_) {
    std::memcpy(&recorded, file.data(), sizeof recorded);
    return recorded.position;
  }
  // The record of another directory can prove that this one is old.
  for (const auto& [name, other] : list_unlocked_records(record_directory_, directory_descriptor_, loaded)) {
    if (other.position > loaded.position) {
      return other.position;
    }
  }
  return std::nullopt;
}

void SharedMemoryPositionRecord::store_position(const RecordedPosition& recorded) {
  if (directory_descriptor_ < 0) {
    return;
  }
  if (file_descriptor_ < 0) {
    file_descriptor_ = ::openat(directory_descriptor_, format_record_name(recorded, origin_).c_str(),
                                O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    ::flock(file_descriptor_, LOCK_SH);
    remove_superseded_records(recorded);
  }
  Bytes file;
  WireWriter writer(file);
  writer.write_raw(&recorded, sizeof recorded);
  writer.write_raw(origin_.data(), origin_.size());
  if (file.size() > position_file_size_max ||
      ::pwrite(file_descriptor_, file.data(), file.size(), 0) != std::ssize(file)) {
    const std::string name = format_record_name(recorded, origin_);
    log_warning_(fmt::format("cannot write the position record {}; the next start would not notice an old log", name));
    ::unlinkat(directory_descriptor_, name.c_str(), 0);
    ::close(std::exchange(directory_descriptor_, -1));
  }
}

/// A stopped node may have moved to this directory, which makes its earlier one old.
void SharedMemoryPositionRecord::remove_superseded_records(const RecordedPosition& recorded) const {
  for (const auto& [name, other] : list_unlocked_records(record_directory_, directory_descriptor_, recorded)) {
    ::unlinkat(directory_descriptor_, name.c_str(), 0);
  }
}

void SharedMemoryPositionRecord::remove_orphaned_records() const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(record_directory_, error)) {
    const std::string contents = read_record(directory_descriptor_, entry.path().filename());
    if (contents.size() > path_offset && !fs::exists(&contents[path_offset], error) && !error) {
      ::unlinkat(directory_descriptor_, entry.path().filename().c_str(), 0);
    }
  }
}

}  // namespace twinrender
