#include "daemon/logic_profile.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

/// Adds nothing for a thread that has ended.
void add_thread_times(const std::filesystem::path& directory, json& threads) {
  // See proc_pid_stat(5). The name is in parentheses, and this many fields lie between it and the times.
  constexpr int skipped_field_count = 11;
  std::string line;
  std::getline(std::ifstream(directory / "stat"), line);
  const std::size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) {
    return;
  }
  std::istringstream fields(line.substr(name_end + 1));
  std::string field;
  for (int index = 0; index < skipped_field_count; ++index) {
    fields >> field;
  }
  double user_ticks = 0;
  double system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  double running_ns = 0;
  double runnable_ns = 0;
  std::ifstream(directory / "schedstat") >> running_ns >> runnable_ns;

  const std::size_t name_start = line.find('(') + 1;
  const bool is_main_thread = directory.filename() == std::to_string(getpid());
  json& group = threads[is_main_thread ? "event-loop" : line.substr(name_start, name_end - name_start)];
  const auto ticks_per_s = static_cast<double>(sysconf(_SC_CLK_TCK));
  for (const auto& [key, value] : {std::pair{"count", 1.0},
                                   {"user", user_ticks / ticks_per_s},
                                   {"system", system_ticks / ticks_per_s},
                                   {"runnable", runnable_ns / 1e9}}) {
    group[key] = (group.contains(key) ? group[key].get<double>() : 0) + value;
  }
}

}  // namespace

void ProfiledDisk::submit_operation(DiskQueue queue, std::uint64_t sequence, DiskOperation operation) {
  if (queue == DiskQueue::log) {
    pending_operations_.emplace_back(sequence, Clock::now());
  }
  FileDisk::submit_operation(queue, sequence, std::move(operation));
}

void ProfiledDisk::record_completion(const DiskCompletion& completion) {
  while (completion.queue == DiskQueue::log && !pending_operations_.empty() &&
         pending_operations_.front().first <= completion.sequence) {
    profile_.record_time(Stage::log_write, Clock::now() - pending_operations_.front().second);
    pending_operations_.pop_front();
  }
}

json format_logic_profile(const std::deque<StageProfile::EntryTimes>& entries) {
  json stages = json::object();
  for (std::size_t index = 0; index < stage_names.size(); ++index) {
    const StageSummary summary = summarize_stage(entries, static_cast<Stage>(index));
    stages[std::string(stage_names[index])] = {{"mean", to_seconds(summary.mean)},
                                               {"p50", to_seconds(summary.p50)},
                                               {"p99", to_seconds(summary.p99)},
                                               {"max", to_seconds(summary.max)}};
  }
  json threads = json::object();
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", ignored_error)) {
    add_thread_times(entry.path(), threads);
  }
  return {{"entry_count", entries.size()}, {"stages", stages}, {"threads", threads}};
}

}  // namespace twinrender
