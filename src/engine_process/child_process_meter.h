#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <vector>

namespace twinrender {

/// Returns the processes that the calling thread has started.
[[nodiscard]] std::vector<pid_t> list_thread_children();
/// Returns the leader and the members of a process group, which include those whose parent has exited.
[[nodiscard]] std::vector<pid_t> list_process_group(pid_t leader_id);

/// Measures some processes and their descendants. It is not thread-safe.
class ChildProcessMeter {
 public:
  using Duration = std::chrono::nanoseconds;
  /// The interval between calls of find_processes().
  static constexpr Duration search_interval = std::chrono::seconds(1);

  /// Lists the descendants of root_ids, and reads their memory.
  void find_processes(std::vector<pid_t> root_ids);
  /// Returns the total, which never decreases. It includes exited processes: wholly if a measured process has waited
  /// for them, and otherwise as far as their time had been read.
  [[nodiscard]] Duration read_cpu_time();
  /// As of find_processes().
  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  /// The part of a process's anonymous memory that is the share of others, since a fork has left the pages common.
  struct SharedMemory {
    std::uint64_t bytes = 0;
    std::chrono::steady_clock::time_point read_time;
  };

  /// Reads shared_memories_ of the new processes and of at most one other, since that walks their page tables.
  void update_shared_memories();

  std::map<pid_t, Duration> cpu_times_;
  /// Empty unless a process has been forked without an exec.
  std::map<pid_t, SharedMemory> shared_memories_;
  /// Of the processes that are not in cpu_times_.
  Duration exited_cpu_time_{};
  /// The part of exited_cpu_time_ that no measured process accounts for.
  Duration unaccounted_cpu_time_{};
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace twinrender
