#include "runtime/shared_memory_disk_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <map>
#include <utility>

#include "logic/consensus/disk.h"
#include "protocol/wire.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t boot_id_size = 36;
constexpr std::size_t path_offset = sizeof(DiskState) + boot_id_size;
/// One page, so that a killed process leaves either the previous contents or the new ones.
constexpr std::size_t record_size_max = 4096;

/// A copy of a data directory has the same ids, and may run on the same machine.
std::string format_record_name(const DiskState& state, const std::string& origin) {
  return fmt::format("{:016x}-{:016x}-{}", state.cluster_id, hash_bytes(Bytes(origin.begin(), origin.end())),
                     state.node_id);
}

/// Returns an empty string if the file cannot be read. The path in a record ends with a zero byte.
std::string read_record(int directory_descriptor, const std::string& name) {
  std::string contents(record_size_max, '\0');
  const int descriptor = ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC);
  contents.resize(std::max<ssize_t>(::read(descriptor, contents.data(), contents.size()), 0));
  ::close(descriptor);
  return contents;
}

/// Returns the records with the cluster id and node id of state, by name. A running node locks its record.
std::map<fs::path, DiskState> list_unlocked_records(const fs::path& directory, int directory_descriptor,
                                                    const DiskState& state) {
  std::map<fs::path, DiskState> records;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const fs::path name = entry.path().filename();
    const int descriptor = ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC);
    DiskState recorded;
    if (::read(descriptor, &recorded, sizeof recorded) == sizeof recorded && recorded.cluster_id == state.cluster_id &&
        recorded.node_id == state.node_id && ::flock(descriptor, LOCK_EX | LOCK_NB) == 0) {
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

SharedMemoryDiskRecord::SharedMemoryDiskRecord(const fs::path& data_directory,
                                               std::function<void(const std::string&)> log_warning,
                                               const fs::path& parent_directory)
    : log_warning_(std::move(log_warning)),
      record_directory_(parent_directory / fmt::format("twinrender-{}", ::geteuid())) {
  std::ifstream("/proc/sys/kernel/random/boot_id") >> origin_;
  if (origin_.size() == boot_id_size) {
    directory_descriptor_ = open_private_directory(record_directory_);
  }
  if (directory_descriptor_ < 0) {
    log_warning_(fmt::format(
        "the boot id is unreadable, or {} is not a directory of this user with mode 0700; every start of this "
        "node takes the full rejoin gate",
        record_directory_.string()));
    return;
  }
  origin_ += fs::absolute(data_directory).lexically_normal().string() + '\0';
  remove_orphaned_records();
}

SharedMemoryDiskRecord::~SharedMemoryDiskRecord() {
  ::close(file_descriptor_);
  ::close(directory_descriptor_);
}

std::optional<RecordContents> SharedMemoryDiskRecord::load_contents(const DiskState& loaded) {
  const std::string file = read_record(directory_descriptor_, format_record_name(loaded, origin_));
  DiskState recorded;
  if (file.size() < sizeof recorded || !std::string_view(file).substr(sizeof recorded).starts_with(origin_)) {
    // The record of another directory confirms nothing, but can prove that this one is old.
    for (const auto& [name, other] : list_unlocked_records(record_directory_, directory_descriptor_, loaded)) {
      if (std::pair(other.last_entry_term, other.last_entry_index) >
          std::pair(loaded.last_entry_term, loaded.last_entry_index)) {
        return RecordContents{other, {}};
      }
    }
    return std::nullopt;
  }
  std::memcpy(&recorded, file.data(), sizeof recorded);
  const Bytes remainder(file.begin() + sizeof recorded + std::ssize(origin_), file.end());
  WireReader reader(remainder);
  std::uint8_t version = 0;
  RecordFreshness freshness;
  reader(version, freshness);
  return reader.is_valid() && version == intact_disk_record_version
             ? std::optional(RecordContents{recorded, std::move(freshness)})
             : std::nullopt;
}

void SharedMemoryDiskRecord::store_contents(const RecordContents& contents) {
  const DiskState& state = contents.disk_state;
  if (directory_descriptor_ < 0) {
    return;
  }
  if (file_descriptor_ < 0) {
    file_descriptor_ = ::openat(directory_descriptor_, format_record_name(state, origin_).c_str(),
                                O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    ::flock(file_descriptor_, LOCK_SH);
    remove_superseded_records(state);
  }
  Bytes file;
  WireWriter writer(file);
  writer.write_raw(&state, sizeof state);
  writer.write_raw(origin_.data(), origin_.size());
  writer(intact_disk_record_version, contents.freshness);
  if (file.size() > record_size_max || ::pwrite(file_descriptor_, file.data(), file.size(), 0) != std::ssize(file)) {
    log_warning_(fmt::format("cannot write the intact-disk record {}; the next start takes the full rejoin gate",
                             format_record_name(state, origin_)));
    erase_contents(state);
    ::close(std::exchange(directory_descriptor_, -1));
  }
}

void SharedMemoryDiskRecord::erase_contents(const DiskState& loaded) {
  ::close(std::exchange(file_descriptor_, -1));
  const std::string name = format_record_name(loaded, origin_);
  if (directory_descriptor_ >= 0 && ::unlinkat(directory_descriptor_, name.c_str(), 0) != 0 && errno != ENOENT) {
    const std::string cause = std::generic_category().message(errno);
    throw DiskError(fmt::format("cannot remove the intact-disk record {}: {}", name, cause));
  }
}

/// A stopped node may have moved to this directory, which makes its earlier one old.
void SharedMemoryDiskRecord::remove_superseded_records(const DiskState& state) const {
  for (const auto& [name, recorded] : list_unlocked_records(record_directory_, directory_descriptor_, state)) {
    ::unlinkat(directory_descriptor_, name.c_str(), 0);
  }
}

void SharedMemoryDiskRecord::remove_orphaned_records() const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(record_directory_, error)) {
    const std::string contents = read_record(directory_descriptor_, entry.path().filename());
    if (contents.size() > path_offset && !fs::exists(&contents[path_offset], error) && !error) {
      ::unlinkat(directory_descriptor_, entry.path().filename().c_str(), 0);
    }
  }
}

}  // namespace twinrender
