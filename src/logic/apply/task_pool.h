#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

namespace twinrender {

/// Leaves one of three or more cores to the sockets and the disk. A process that exceeds a CPU quota pauses for tens of
/// milliseconds, so a fraction of a core does not count.
[[nodiscard]] std::size_t choose_apply_thread_count(double core_count);

/// Runs fork-join loops. Its threads sleep between them.
class TaskPool {
 public:
  /// thread_count includes the thread that calls run_tasks(), and is at least 2.
  explicit TaskPool(std::size_t thread_count);
  ~TaskPool();

  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  /// Calls run_task, which must not throw, with each index below task_count on up to thread_count threads. The caller
  /// takes part, and does not wait for a thread that wakes too late to get a task.
  void run_tasks(std::size_t task_count, std::size_t thread_count, absl::FunctionRef<void(std::size_t)> run_task);

 private:
  struct Threads;
  std::size_t thread_count_;
  std::unique_ptr<Threads> threads_;
};

}  // namespace twinrender
