#include "engine_process/child_process_meter.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>

#include "runtime/cpu_clock.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using Duration = ChildProcessMeter::Duration;

constexpr Duration shared_memory_interval = std::chrono::seconds(10);

/// Returns no further entries once the directory has vanished.
std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

void append_children(const fs::path& task_directory, std::vector<pid_t>& process_ids) {
  std::ifstream file(task_directory / "children");
  process_ids.insert(process_ids.end(), std::istream_iterator<pid_t>(file), {});
}

/// Omits the pages of files, which processes of one program share.
std::uint64_t read_private_bytes(pid_t process_id) {
  std::uint64_t page_count = 0;
  std::uint64_t resident_count = 0;
  std::uint64_t shared_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> page_count >> resident_count >> shared_count;
  return (resident_count - std::min(resident_count, shared_count)) * static_cast<std::uint64_t>(getpagesize());
}

/// Returns the anonymous memory of a process beyond its proportional share, or 0 if the kernel refuses the read.
std::uint64_t read_shared_bytes(pid_t process_id) {
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", process_id));
  std::uint64_t anonymous_kib = 0;
  std::uint64_t proportional_kib = UINT64_MAX;
  for (std::string word; file >> word;) {
    if (word == "Anonymous:") {
      file >> anonymous_kib;
    } else if (word == "Pss_Anon:") {
      file >> proportional_kib;
    }
  }
  return (anonymous_kib - std::min(anonymous_kib, proportional_kib)) * 1024;
}

struct ProcessStatus {
  bool is_forked_without_exec = false;
  /// Of the descendants for which it has waited.
  Duration reaped_cpu_time{};
};

/// Reads flags, cutime and cstime of proc(5).
ProcessStatus read_process_status(pid_t process_id) {
  constexpr std::uint64_t fork_without_exec_flag = 0x40;  // PF_FORKNOEXEC
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), text, '\0');
  // The fields follow the program's name, which may contain any character.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  const auto skip_fields = [&](int field_count) {
    for (int index = 0; index < field_count; ++index) {
      fields >> text;
    }
  };
  std::uint64_t flags = 0;
  std::int64_t user_tick_count = 0;
  std::int64_t system_tick_count = 0;
  skip_fields(6);
  fields >> flags;
  skip_fields(6);
  fields >> user_tick_count >> system_tick_count;
  return {(flags & fork_without_exec_flag) != 0,
          Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK) * (user_tick_count + system_tick_count)};
}

}  // namespace

std::vector<pid_t> list_thread_children() {
  std::vector<pid_t> process_ids;
  append_children("/proc/thread-self", process_ids);
  return process_ids;
}

std::vector<pid_t> list_process_group(pid_t leader_id) {
  // Only a scan of all processes finds the members, so all callers share one per search_interval.
  static std::mutex mutex;
  static std::multimap<pid_t, pid_t> members_by_group_id;
  static Clock::time_point next_scan_time;
  const std::scoped_lock lock(mutex);
  if (const Clock::time_point now = Clock::now(); now >= next_scan_time) {
    next_scan_time = now + ChildProcessMeter::search_interval;
    members_by_group_id.clear();
    for (const fs::path& path : list_directory("/proc")) {
      if (const auto process_id = static_cast<pid_t>(std::strtol(path.filename().c_str(), nullptr, 10))) {
        members_by_group_id.emplace(getpgid(process_id), process_id);
      }
    }
  }
  std::vector<pid_t> process_ids{leader_id};
  for (auto [member, end] = members_by_group_id.equal_range(leader_id); member != end; ++member) {
    process_ids.push_back(member->second);
  }
  return process_ids;
}

void ChildProcessMeter::find_processes(std::vector<pid_t> root_ids) {
  const Duration previous_cpu_time = read_cpu_time();
  cpu_times_.clear();
  exited_cpu_time_ = unaccounted_cpu_time_;
  memory_bytes_ = 0;
  bool has_forked_process = false;
  for (std::vector<pid_t> process_ids = std::move(root_ids); !process_ids.empty();) {
    const pid_t process_id = process_ids.back();
    process_ids.pop_back();
    if (cpu_times_.try_emplace(process_id).second) {
      const ProcessStatus status = read_process_status(process_id);
      has_forked_process |= status.is_forked_without_exec;
      exited_cpu_time_ += status.reaped_cpu_time;
      memory_bytes_ += read_private_bytes(process_id);
      for (const fs::path& task_directory : list_directory(fmt::format("/proc/{}/task", process_id))) {
        append_children(task_directory, process_ids);
      }
    }
  }
  std::erase_if(shared_memories_,
                [&](const auto& entry) { return !has_forked_process || !cpu_times_.contains(entry.first); });
  if (has_forked_process) {
    update_shared_memories();
  }
  for (const auto& [process_id, memory] : shared_memories_) {
    memory_bytes_ -= std::min(memory_bytes_, memory.bytes);
  }
  const Duration missing_cpu_time = std::max(previous_cpu_time - read_cpu_time(), Duration{});
  unaccounted_cpu_time_ += missing_cpu_time;
  exited_cpu_time_ += missing_cpu_time;
}

void ChildProcessMeter::update_shared_memories() {
  const Clock::time_point now = Clock::now();
  const auto oldest =
      std::ranges::min_element(shared_memories_, {}, [](const auto& entry) { return entry.second.read_time; });
  if (oldest != shared_memories_.end() && now - oldest->second.read_time >= shared_memory_interval) {
    shared_memories_.erase(oldest);
  }
  for (const auto& [process_id, cpu_time] : cpu_times_) {
    if (!shared_memories_.contains(process_id)) {
      shared_memories_[process_id] = {read_shared_bytes(process_id), now};
    }
  }
}

Duration ChildProcessMeter::read_cpu_time() {
  Duration total_time = exited_cpu_time_;
  for (auto& [process_id, cpu_time] : cpu_times_) {
    if (clockid_t clock_id{}; clock_getcpuclockid(process_id, &clock_id) == 0) {
      cpu_time = std::max(read_cpu_clock(clock_id).value_or(Duration{}), cpu_time);
    }
    total_time += cpu_time;
  }
  return total_time;
}

}  // namespace twinrender
