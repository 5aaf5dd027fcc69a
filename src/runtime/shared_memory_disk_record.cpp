#include "runtime/shared_memory_disk_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <fstream>
#include <utility>

#include "logic/consensus/disk.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t boot_id_size = 36;
constexpr std::size_t path_offset = sizeof(DiskState) + boot_id_size;

std::string format_record_name(const DiskState& state) {
  return fmt::format("{:016x}-{}", state.cluster_id, state.node_id);
}

/// Returns an empty string if the file cannot be read. The path in a record ends with a zero byte.
std::string read_record(int directory_descriptor, const std::string& name) {
  std::string contents(path_offset + PATH_MAX, '\0');
  const int descriptor = ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC);
  contents.resize(std::max<ssize_t>(::read(descriptor, contents.data(), contents.size()), 0));
  ::close(descriptor);
  return contents;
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
    : log_warning_(std::move(log_warning)) {
  std::ifstream("/proc/sys/kernel/random/boot_id") >> origin_;
  const fs::path record_directory = parent_directory / fmt::format("twinrender-{}", ::geteuid());
  if (origin_.size() == boot_id_size) {
    directory_descriptor_ = open_private_directory(record_directory);
  }
  if (directory_descriptor_ < 0) {
    log_warning_(fmt::format(
        "the boot id is unreadable, or {} is not a directory of this user with mode 0700; every start of this "
        "node takes the full rejoin gate",
        record_directory.string()));
    return;
  }
  origin_ += fs::absolute(data_directory).lexically_normal().string() + '\0';
  remove_orphaned_records(record_directory);
}

SharedMemoryDiskRecord::~SharedMemoryDiskRecord() {
  ::close(file_descriptor_);
  ::close(directory_descriptor_);
}

bool SharedMemoryDiskRecord::confirm_state(const DiskState& loaded) {
  const std::string contents = read_record(directory_descriptor_, format_record_name(loaded));
  DiskState recorded;
  if (contents.size() < sizeof recorded || !std::string_view(contents).substr(sizeof recorded).starts_with(origin_)) {
    return false;
  }
  std::memcpy(&recorded, contents.data(), sizeof recorded);
  return loaded.covers_state(recorded);
}

void SharedMemoryDiskRecord::store_state(const DiskState& state) {
  if (directory_descriptor_ < 0) {
    return;
  }
  if (file_descriptor_ < 0) {
    file_descriptor_ = ::openat(directory_descriptor_, format_record_name(state).c_str(),
                                O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  }
  std::string contents(sizeof state, '\0');
  std::memcpy(contents.data(), &state, sizeof state);
  contents += origin_;
  // The state lies within one page, so a killed process leaves either the previous or the new one.
  if (::pwrite(file_descriptor_, contents.data(), contents.size(), 0) != std::ssize(contents)) {
    log_warning_(fmt::format("cannot write the intact-disk record {}; the next start takes the full rejoin gate",
                             format_record_name(state)));
    erase_state(state);
    ::close(std::exchange(directory_descriptor_, -1));
  }
}

void SharedMemoryDiskRecord::erase_state(const DiskState& loaded) {
  ::close(std::exchange(file_descriptor_, -1));
  const std::string name = format_record_name(loaded);
  if (directory_descriptor_ >= 0 && ::unlinkat(directory_descriptor_, name.c_str(), 0) != 0 && errno != ENOENT) {
    const std::string cause = std::generic_category().message(errno);
    throw DiskError(fmt::format("cannot remove the intact-disk record {}: {}", name, cause));
  }
}

void SharedMemoryDiskRecord::remove_orphaned_records(const fs::path& record_directory) const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(record_directory, error)) {
    const std::string contents = read_record(directory_descriptor_, entry.path().filename());
    if (contents.size() > path_offset && !fs::exists(&contents[path_offset], error) && !error) {
      ::unlinkat(directory_descriptor_, entry.path().filename().c_str(), 0);
    }
  }
}

}  // namespace twinrender
