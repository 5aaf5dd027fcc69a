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
  if (pending_result_.valid()) {
    apply_result(pending_result_.get());
  }
  apply_result(search_processes(std::move(root_ids), shared_memories_));
}

void ChildProcessMeter::start_search(std::function<std::vector<pid_t>()> list_root_ids) {
  if (pending_result_.valid()) {
    return;
  }
  try {
    pending_result_ =
        std::async(std::launch::async, [list_root_ids = std::move(list_root_ids), memories = shared_memories_] {
          return search_processes(list_root_ids(), memories);
        });
  } catch (const std::system_error&) {
    // The system has refused a thread, so the last result stays until the next search.
    return;
  }
}

ChildProcessMeter::SearchResult ChildProcessMeter::search_processes(std::vector<pid_t> root_ids,
                                                                    SharedMemories shared_memories) {
  SearchResult result{.shared_memories = std::move(shared_memories)};
  bool has_forked_process = false;
  for (std::vector<pid_t> process_ids = std::move(root_ids); !process_ids.empty();) {
    const pid_t process_id = process_ids.back();
    process_ids.pop_back();
    if (result.cpu_times.try_emplace(process_id).second) {
      const ProcessStatus status = read_process_status(process_id);
      has_forked_process |= status.is_forked_without_exec;
      result.reaped_cpu_time += status.reaped_cpu_time;
      result.memory_bytes += read_private_bytes(process_id);
      for (const fs::path& task_directory : list_directory(fmt::format("/proc/{}/task", process_id))) {
        append_children(task_directory, process_ids);
      }
    }
  }
  std::erase_if(result.shared_memories,
                [&](const auto& entry) { return !has_forked_process || !result.cpu_times.contains(entry.first); });
  if (has_forked_process) {
    update_shared_memories(result);
  }
  for (const auto& [process_id, memory] : result.shared_memories) {
    result.memory_bytes -= std::min(result.memory_bytes, memory.bytes);
  }
  return result;
}

void ChildProcessMeter::update_shared_memories(SearchResult& result) {
  const Clock::time_point now = Clock::now();
  SharedMemories& memories = result.shared_memories;
  const auto oldest = std::ranges::min_element(memories, {}, [](const auto& entry) { return entry.second.read_time; });
  if (oldest != memories.end() && now - oldest->second.read_time >= shared_memory_interval) {
    memories.erase(oldest);
  }
  for (const auto& [process_id, cpu_time] : result.cpu_times) {
    if (!memories.contains(process_id)) {
      memories[process_id] = {read_shared_bytes(process_id), now};
    }
  }
}

void ChildProcessMeter::apply_result(SearchResult result) {
  const Duration previous_cpu_time = sum_cpu_times();
  // A process that has exited since the search is in no parent's reaped time yet.
  for (auto& [process_id, cpu_time] : result.cpu_times) {
    cpu_time = cpu_times_[process_id];
  }
  cpu_times_ = std::move(result.cpu_times);
  shared_memories_ = std::move(result.shared_memories);
  memory_bytes_ = result.memory_bytes;
  exited_cpu_time_ = unaccounted_cpu_time_ + result.reaped_cpu_time;
  const Duration missing_cpu_time = std::max(previous_cpu_time - sum_cpu_times(), Duration{});
  unaccounted_cpu_time_ += missing_cpu_time;
  exited_cpu_time_ += missing_cpu_time;
}

Duration ChildProcessMeter::read_cpu_time() {
  if (pending_result_.valid() && pending_result_.wait_for(Duration{}) == std::future_status::ready) {
    apply_result(pending_result_.get());
  }
  return sum_cpu_times();
}

Duration ChildProcessMeter::sum_cpu_times() {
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
