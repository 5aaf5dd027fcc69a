#include "daemon/child_process_meter.h"

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

namespace twinrender {
namespace {

namespace fs = std::filesystem;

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

}  // namespace

void ChildProcessMeter::find_processes() {
  std::vector<pid_t> process_ids;
  append_children("/proc/thread-self", process_ids);
  const std::map<pid_t, Duration> previous_times = std::exchange(cpu_times_, {});
  usage_.child_memory_bytes = 0;
  while (!process_ids.empty()) {
    const pid_t process_id = process_ids.back();
    process_ids.pop_back();
    const auto previous = previous_times.find(process_id);
    cpu_times_[process_id] = previous != previous_times.end() ? previous->second : Duration{};
    usage_.child_memory_bytes += read_private_bytes(process_id);
    std::error_code error;
    for (fs::directory_iterator task(fmt::format("/proc/{}/task", process_id), error); task != fs::directory_iterator();
         task.increment(error)) {
      append_children(task->path(), process_ids);
    }
  }
}

MeasuredUsage ChildProcessMeter::measure_usage() {
  for (auto& [process_id, previous_time] : cpu_times_) {
    if (clockid_t clock_id{}; clock_getcpuclockid(process_id, &clock_id) == 0) {
      const Duration time = std::max(read_cpu_clock(clock_id).value_or(Duration{}), previous_time);
      usage_.child_cpu_time += time - std::exchange(previous_time, time);
    }
  }
  return usage_;
}

}  // namespace twinrender
