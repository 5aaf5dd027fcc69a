#include "runtime/file_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "protocol/overloaded.h"
#include "protocol/time.h"
#include "protocol/wire.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

/// A large file is written and synced in chunks with pauses, so that it never fills the device's queue.
constexpr std::size_t chunk_size = std::size_t{512} << 10U;
constexpr Duration chunk_pause = 3ms;
constexpr std::size_t spare_count_max = 32;
constexpr std::string_view spare_prefix = ".spare-";
constexpr std::array<std::uint8_t, 4> origin_marker{'T', 'W', 'R', 'O'};

/// An open file or directory. Every failure throws DiskError.
class File {
 public:
  File(fs::path path, int flags) : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
    check_result(descriptor_ >= 0, "open");
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { ::close(descriptor_); }

  void write_at(std::size_t offset, ByteView data) const {
    while (!data.empty()) {
      const ssize_t size = ::pwrite(descriptor_, data.data(), data.size(), offset);
      check_result(size > 0, "write");
      offset += size;
      data = data.subspan(size);
    }
  }

  [[nodiscard]] Bytes read_all() const {
    Bytes data(fs::file_size(path_));
    for (std::size_t offset = 0; offset < data.size();) {
      const ssize_t size = ::pread(descriptor_, data.data() + offset, data.size() - offset, offset);
      check_result(size > 0, "read");
      offset += size;
    }
    return data;
  }

  /// Returns the stamp at the file's end, if it has one.
  [[nodiscard]] std::optional<Bytes> read_stored_stamp() const {
    const Bytes contents = read_all();
    const std::size_t stamp_size = origin_marker.size() + sizeof(std::uint64_t);
    if (contents.size() < stamp_size) {
      return std::nullopt;
    }
    const ByteView stamp = ByteView(contents).last(stamp_size);
    return std::ranges::equal(stamp.first(origin_marker.size()), origin_marker)
               ? std::optional(Bytes(stamp.begin(), stamp.end()))
               : std::nullopt;
  }

  /// Returns origin_marker and a number that a rename or a reboot preserves, and a copy does not.
  [[nodiscard]] Bytes read_origin_stamp() const {
    struct statx status{};
    check_result(::statx(descriptor_, "", AT_EMPTY_PATH, STATX_BTIME | STATX_INO, &status) == 0, "stat");
    const auto birth_time =
        std::chrono::seconds(status.stx_btime.tv_sec) + std::chrono::nanoseconds(status.stx_btime.tv_nsec);
    Bytes stamp;
    WireWriter{stamp}(origin_marker, (status.stx_mask & STATX_BTIME) != 0
                                         ? static_cast<std::uint64_t>(birth_time.count())
                                         : std::uint64_t{status.stx_ino});
    return stamp;
  }

  void sync_data() const { check_result(::fdatasync(descriptor_) == 0, "fdatasync"); }
  void sync_all() const { check_result(::fsync(descriptor_) == 0, "fsync"); }
  void drop_cached_pages() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }
  void acquire_lock() const {
    check_result(::flock(descriptor_, LOCK_EX | LOCK_NB) == 0, "lock (is another process using it?)");
  }

 private:
  void check_result(bool is_success, std::string_view action) const {
    if (!is_success) {
      const std::string cause = std::generic_category().message(errno);
      throw DiskError(fmt::format("cannot {} {}: {}", action, path_.string(), cause));
    }
  }

  fs::path path_;
  int descriptor_;
};

/// Returns the absolute path of directory, whose entry is then durable.
fs::path create_directory_durably(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) {
    throw DiskError(fmt::format("cannot create {}: {}", directory.string(), error.message()));
  }
  File(directory / "..", O_RDONLY).sync_all();
  return fs::absolute(directory);
}

std::vector<std::string> list_data_files(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (std::string name = entry.path().filename(); !name.starts_with('.') && !entry.is_directory()) {
      names.push_back(std::move(name));
    }
  }
  std::ranges::sort(names);
  return names;
}

void move_files(const fs::path& source, const fs::path& target, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    fs::rename(source / name, target / name);
  }
  File(target, O_RDONLY).sync_all();
  File(source, O_RDONLY).sync_all();
}

}  // namespace

/// Log files overwrite spare files whose blocks are already allocated, so that fdatasync needs no commit of the file
/// system's journal. A removed log file becomes a spare. Names that start with a dot are internal.
class FileDisk::Implementation {
 public:
  Implementation(const fs::path& directory, CompletionHandler handle_completion)
      : path_(create_directory_durably(directory)),
        directory_(path_, O_RDONLY | O_DIRECTORY),
        handle_completion_(std::move(handle_completion)) {
    directory_.acquire_lock();
    directory_.sync_all();
    load_spares();
    if (spares_.empty()) {
      create_spare(0ms);
    }
    for (const DiskQueue queue : {DiskQueue::log, DiskQueue::background}) {
      threads_.emplace_back([this, queue](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), queue == DiskQueue::log ? "disk-log" : "disk-background");
        run_queue(stop_token, queue);
      });
    }
  }

  [[nodiscard]] const fs::path& get_path() const { return path_; }

  /// The segment names start again. See load_spares().
  void remove_used_spares() {
    const std::lock_guard lock(mutex_);
    std::erase_if(spares_, [](const fs::path& spare) {
      return spare.filename().string().find(log_segment_prefix) != std::string::npos && fs::remove(spare);
    });
    get_queue(DiskQueue::background).condition.notify_one();
  }

  void submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) {
    Queue& target = get_queue(queue);
    {
      const std::lock_guard lock(mutex_);
      target.operations.push_back(std::move(operation));
      target.last_sequence = sequence;
    }
    target.condition.notify_one();
  }

 private:
  struct Queue {
    std::vector<DiskOperation> operations;
    std::uint64_t last_sequence = 0;
    std::condition_variable_any condition;
  };

  Queue& get_queue(DiskQueue queue) { return queues_[static_cast<std::size_t>(queue)]; }

  /// A record's checksum depends on its segment's name, so a spare must never get a name that it has had. The spares of
  /// a history that a cold copy has replaced can have later names than every segment.
  void load_spares() {
    std::string last_segment_name;
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
      if (const std::string name = entry.path().filename(); name.starts_with(spare_prefix)) {
        names.push_back(name.substr(spare_prefix.size()));
      } else if (name.starts_with(log_segment_prefix)) {
        last_segment_name = std::max(last_segment_name, name);
      }
    }
    for (const std::string& name : names) {
      const fs::path spare = path_ / fmt::format("{}{}", spare_prefix, name);
      if (name.starts_with(log_segment_prefix) && name >= last_segment_name) {
        fs::remove(spare);
      } else {
        spares_.push_back(spare);
      }
    }
  }

  void run_queue(const std::stop_token& stop_token, DiskQueue queue) {
    Queue& source = get_queue(queue);
    const auto has_work = [&] {
      return !source.operations.empty() || (queue == DiskQueue::background && spares_.empty());
    };
    DiskCompletion completion{queue};
    try {
      std::unique_lock lock(mutex_);
      while (source.condition.wait(lock, stop_token, has_work) && !stop_token.stop_requested()) {
        std::vector<DiskOperation> operations = std::exchange(source.operations, {});
        completion.sequence = source.last_sequence;
        lock.unlock();
        if (operations.empty()) {
          create_spare(chunk_pause);
        } else {
          execute_operations(queue, std::move(operations));
          handle_completion_(completion);
        }
        lock.lock();
      }
    } catch (const std::runtime_error& error) {
      // After a failed fsync the kernel may have dropped the dirty pages, so a retry could report a false success.
      completion.error = error.what();
      handle_completion_(completion);
    }
  }

  void execute_operations(DiskQueue queue, std::vector<DiskOperation> operations) {
    for (DiskOperation& operation : operations) {
      std::visit(Overloaded{[&](AppendToFile& append) { append_to_file(append); },
                            [&](ReplaceFile& replace) {
                              replace_file(path_ / replace.name, replace.data, replace.data.size(), queue, chunk_pause,
                                           replace.has_origin_stamp);
                            },
                            [&](RemoveFile& remove) { remove_file(remove.name); },
                            [&](TruncateFile& truncate) { truncate_file(truncate); }},
                 operation);
    }
    if (queue == DiskQueue::log) {
      sync_log_file();
    }
  }

  void append_to_file(const AppendToFile& append) {
    if (append.name != log_name_) {
      sync_log_file();
      open_log_file(append.name);
    }
    log_file_->write_at(log_size_, append.data);
    log_size_ += append.data.size();
    has_unsynced_data_ = true;
  }

  void sync_log_file() {
    if (std::exchange(has_unsynced_data_, false)) {
      log_file_->write_at(log_size_, std::array<std::uint8_t, append_padding_size>{});
      log_file_->sync_data();
    }
  }

  void open_log_file(const std::string& name) {
    take_spare(path_ / name);
    log_file_.emplace(path_ / name, O_WRONLY | O_CREAT);
    log_name_ = name;
    log_size_ = 0;
    directory_.sync_all();
  }

  /// The new file has size bytes. data holds all of them, or one chunk that is repeated.
  void replace_file(const fs::path& path, const ByteRope& data, std::size_t size, DiskQueue queue, Duration pause,
                    bool has_origin_stamp = false) {
    const fs::path temporary_path = path_ / fmt::format(".temporary-{}", static_cast<int>(queue));
    const File file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
    if (has_origin_stamp) {
      file.write_at(size, file.read_origin_stamp());
    }
    for (std::size_t offset = 0; offset < size;) {
      std::this_thread::sleep_for(offset == 0 ? 0ms : pause);
      data.visit_pieces([&](ByteView piece) { file.write_at(std::exchange(offset, offset + piece.size()), piece); },
                        offset % data.size(), std::min(chunk_size, size - offset));
      file.sync_data();
    }
    fs::rename(temporary_path, path);
    directory_.sync_all();
  }

  void truncate_file(const TruncateFile& truncate) const {
    if (const fs::path path = path_ / truncate.name; fs::file_size(path) > truncate.size) {
      fs::resize_file(path, truncate.size);
    }
  }

  void remove_file(const std::string& name) {
    sync_log_file();
    const fs::path spare = path_ / fmt::format("{}{}", spare_prefix, name);
    fs::rename(path_ / name, spare);
    if (fs::file_size(spare) < log_segment_size || !add_spare(spare)) {
      fs::remove(spare);
    }
  }

  void create_spare(Duration pause) {
    const fs::path spare = path_ / fmt::format("{}new", spare_prefix);
    replace_file(spare, Bytes(chunk_size), log_segment_size, DiskQueue::background, pause);
    add_spare(spare);
  }

  bool add_spare(const fs::path& spare) {
    const std::lock_guard lock(mutex_);
    if (spares_.size() >= spare_count_max) {
      return false;
    }
    spares_.push_back(spare);
    return true;
  }

  /// Renames a spare to path if one exists. The spare stays listed until then, so that create_spare() cannot reuse
  /// its name.
  void take_spare(const fs::path& path) {
    std::unique_lock lock(mutex_);
    if (spares_.empty()) {
      return;
    }
    const fs::path spare = spares_.back();
    lock.unlock();
    fs::rename(spare, path);
    lock.lock();
    std::erase(spares_, spare);
    get_queue(DiskQueue::background).condition.notify_one();
  }

  const fs::path path_;
  const File directory_;
  const CompletionHandler handle_completion_;

  std::mutex mutex_;  ///< Guards queues_ and spares_.
  std::array<Queue, disk_queue_count> queues_;
  std::vector<fs::path> spares_;

  // Only the log thread uses these.
  std::optional<File> log_file_;
  std::string log_name_;
  std::size_t log_size_ = 0;
  bool has_unsynced_data_ = false;

  std::vector<std::jthread> threads_;  ///< Last, so that the threads end before the other members.
};

FileDisk::FileDisk(const fs::path& directory, CompletionHandler handle_completion)
    : implementation_(std::make_unique<Implementation>(directory, std::move(handle_completion))) {}

FileDisk::~FileDisk() = default;

std::vector<std::string> FileDisk::list_files() const {
  return list_data_files(implementation_->get_path());
}

Bytes FileDisk::read_file(const std::string& name) const {
  // A killed process leaves its unsynced writes in the page cache, where they read as if they were durable.
  const File file(implementation_->get_path() / name, O_RDONLY);
  file.sync_data();
  // So do the pages of an earlier fsync that failed, which the kernel marks as clean.
  file.drop_cached_pages();
  return file.read_all();
}

bool FileDisk::is_copied_file(const std::string& name) const {
  const File file(implementation_->get_path() / name, O_RDONLY);
  const std::optional<Bytes> stored_stamp = file.read_stored_stamp();
  return stored_stamp && stored_stamp != file.read_origin_stamp();
}

bool FileDisk::has_origin_stamp(const std::string& name) const {
  return File(implementation_->get_path() / name, O_RDONLY).read_stored_stamp().has_value();
}

std::uint64_t FileDisk::generate_secret() {
  return SystemRandom().draw<std::uint64_t>();
}

void FileDisk::archive_files(const std::string& subdirectory_name, const std::string& last_name) {
  const fs::path& path = implementation_->get_path();
  const fs::path subdirectory = create_directory_durably(path / subdirectory_name);
  std::vector<std::string> names = list_files();
  std::erase(names, last_name);
  implementation_->remove_used_spares();
  move_files(path, subdirectory, names);
  move_files(path, subdirectory, list_files());
}

void FileDisk::restore_archive(const std::string& subdirectory_name, const std::string& first_name) {
  const fs::path& path = implementation_->get_path();
  const fs::path subdirectory = path / subdirectory_name;
  move_files(subdirectory, path, {first_name});
  move_files(subdirectory, path, list_data_files(subdirectory));
  fs::remove_all(subdirectory);
}

void FileDisk::submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) {
  implementation_->submit_operation(queue, sequence, std::move(operation));
}

}  // namespace twinrender
