#include "daemon/telemetry/timeline_archive.h"

#include <fmt/format.h>

#include <functional>
#include <ranges>

#include "config/input_file.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr Duration append_interval = 1s;
/// Only whole files expire, so each holds a small part of the retention and of the size limit.
constexpr int file_count_min = 16;
constexpr std::uintmax_t free_space_divisor = 4;

/// A file holds pairs of a block's encoding (bytes) and its hash (u64).
std::vector<TimelineBlock> decode_blocks(ByteView contents) {
  std::vector<TimelineBlock> blocks;
  for (WireReader reader(contents); !reader.get_remainder().empty();) {
    ByteView encoding;
    std::uint64_t hash = 0;
    reader(encoding, hash);
    std::optional<TimelineBlock> block =
        reader.is_valid() && hash == hash_bytes(encoding) ? decode_message<TimelineBlock>(encoding) : std::nullopt;
    if (!block) {
      break;
    }
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

void ignore_disk_errors(const auto& action) {
  try {
    action();
  } catch (const std::runtime_error&) {
    return;
  }
}

}  // namespace

TimelineArchive::TimelineArchive(fs::path directory, TimelineStore& store)
    : directory_(std::move(directory)), store_(store), thread_(std::bind_front(&TimelineArchive::run_thread, this)) {}

void TimelineArchive::run_thread(const std::stop_token& stop_token) {
  ignore_disk_errors([&] { load_files(stop_token); });
  std::mutex mutex;
  std::condition_variable_any condition;
  for (bool is_stopping = false; !is_stopping;) {
    std::unique_lock lock(mutex);
    is_stopping = condition.wait_for(lock, stop_token, append_interval, [&] { return stop_token.stop_requested(); });
    ignore_disk_errors([this] { append_new_events(); });
    ignore_disk_errors([this] { remove_old_files(); });
  }
}

void TimelineArchive::load_files(const std::stop_token& stop_token) {
  for (const fs::path& path : list_files()) {
    const std::string contents = read_input_file(path, std::numeric_limits<std::uintmax_t>::max());
    const std::vector blocks = decode_blocks({reinterpret_cast<const std::uint8_t*>(contents.data()), contents.size()});
    for (const TimelineBlock& block : blocks | std::views::reverse) {
      if (stop_token.stop_requested() || !store_.prepend_block(get_unix_time(), block)) {
        return;
      }
    }
  }
}

void TimelineArchive::append_new_events() {
  TimelineReply tail = store_.read_tail(position_);
  position_ = {tail.process_id, tail.end_position};
  if (tail.events.empty()) {
    return;
  }
  const Duration now = get_unix_time();
  const TimelineLimits& limits = store_.get_limits();
  if (!file_.is_open() || !file_ || now - file_start_time_ > limits.retention / file_count_min ||
      std::cmp_greater(std::streamoff(file_.tellp()), (limits.memory_mib << 20U) / file_count_min)) {
    fs::create_directory(directory_);
    fs::permissions(directory_, fs::perms::owner_all);
    file_path_ = directory_ / fmt::format("{:020}", now.count());
    file_ = std::ofstream(file_path_, std::ios::binary);
    file_start_time_ = now;
  }
  const Duration start_time = std::max(std::exchange(block_end_time_, now), tail.start_time);
  const Bytes encoding = encode_message(TimelineBlock{start_time, now, std::move(tail.events)});
  Bytes record;
  WireWriter{record}(encoding, hash_bytes(encoding));
  file_.write(reinterpret_cast<const char*>(record.data()), std::ssize(record)).flush();
}

void TimelineArchive::remove_old_files() {
  const TimelineLimits& limits = store_.get_limits();
  const std::uintmax_t size_max =
      std::min(limits.memory_mib << 20U, fs::space(directory_).available / free_space_divisor);
  std::uintmax_t size = 0;
  for (const fs::path& path : list_files()) {
    size += fs::file_size(path);
    if (size > size_max || fs::file_time_type::clock::now() - fs::last_write_time(path) > limits.retention) {
      fs::remove(path);
      if (path == file_path_) {
        file_.close();  // An open file would keep its space, and grow unseen.
      }
    }
  }
}

std::vector<fs::path> TimelineArchive::list_files() const {
  std::vector<fs::path> paths(fs::directory_iterator(directory_), {});
  std::ranges::sort(paths, std::greater());
  return paths;
}

}  // namespace twinrender
