#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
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
  /// The interval between searches.
  static constexpr Duration search_interval = std::chrono::seconds(1);

  /// Lists the descendants of root_ids, and reads their memory. That takes about 20 ms per GiB of a forked process.
  void find_processes(std::vector<pid_t> root_ids);
  /// Does the same on another thread, which also calls list_root_ids, unless the previous search still runs. Use it on
  /// a thread that delivers frames. A later read_cpu_time() takes the result.
  void start_search(std::function<std::vector<pid_t>()> list_root_ids);
  /// Returns the total, which never decreases. It includes exited processes: wholly if a measured process has waited
  /// for them, and otherwise as far as their time had been read.
  [[nodiscard]] Duration read_cpu_time();
  /// As of the last search.
  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  /// The part of a process's anonymous memory that is the share of others, since a fork has left the pages common.
  struct SharedMemory {
    std::uint64_t bytes = 0;
    std::chrono::steady_clock::time_point read_time;
  };

  /// Empty unless a process has been forked without an exec.
  using SharedMemories = std::map<pid_t, SharedMemory>;

  struct SearchResult {
    std::map<pid_t, Duration> cpu_times;  ///< Each is 0.
    Duration reaped_cpu_time{};
    std::uint64_t memory_bytes = 0;
    SharedMemories shared_memories;
  };

  [[nodiscard]] static SearchResult search_processes(std::vector<pid_t> root_ids, SharedMemories shared_memories);
  /// Reads those of the new processes and of at most one other, since that walks their page tables.
  static void update_shared_memories(SearchResult& result);
  void apply_result(SearchResult result);
  [[nodiscard]] Duration sum_cpu_times();

  std::future<SearchResult> pending_result_;
  std::map<pid_t, Duration> cpu_times_;
  SharedMemories shared_memories_;
  /// Of the processes that are not in cpu_times_.
  Duration exited_cpu_time_{};
  /// The part of exited_cpu_time_ that no measured process accounts for.
  Duration unaccounted_cpu_time_{};
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace twinrender
