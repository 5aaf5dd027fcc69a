#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <latch>
#include <memory>

namespace twinrender {

/// Leaves one of three or more cores to the event loop, the sockets and the disk. A process that exceeds a CPU quota
/// pauses for tens of milliseconds, so a fraction of a core does not count.
[[nodiscard]] std::size_t choose_apply_thread_count(double core_count);

/// Calls a function, which must not throw, with each index below a count. Any number of threads can take part.
class TaskLoop {
 public:
  /// The thread that ends the last task calls handle_end, if there is one.
  TaskLoop(std::size_t task_count, std::function<void(std::size_t)> run_task, std::function<void()> handle_end = {});

  [[nodiscard]] bool has_unclaimed_task() const { return next_task_index_ < task_count_; }
  [[nodiscard]] bool has_ended() const { return unfinished_task_count_ == 0; }
  /// Runs tasks until all have been claimed.
  void run_tasks();
  /// Also waits for the tasks of the other threads. run_task is not called afterwards.
  void finish_tasks();
  /// Makes every thread skip the tasks that have not started.
  void cancel_tasks() { is_cancelled_ = true; }

 private:
  std::size_t task_count_;
  std::function<void(std::size_t)> run_task_;
  std::function<void()> handle_end_;
  std::atomic<std::size_t> next_task_index_ = 0;
  std::atomic<std::size_t> unfinished_task_count_;
  std::atomic<bool> is_cancelled_ = false;
  std::latch end_;
};

/// Threads that run TaskLoops, and sleep between them.
class TaskPool {
 public:
  /// Each thread first calls initialize_thread, if there is one.
  explicit TaskPool(std::size_t thread_count, const std::function<void()>& initialize_thread = {});
  ~TaskPool();

  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  /// Makes up to thread_count of its threads take part in loop, and returns at once.
  void start_loop(const std::shared_ptr<TaskLoop>& loop, std::size_t thread_count);

 private:
  struct Threads;
  std::size_t thread_count_;
  std::unique_ptr<Threads> threads_;
};

/// Runs a TaskLoop on up to thread_count threads, or on this one if pool is null. The caller is one of them, and does
/// not wait for a thread that wakes too late to get a task.
void run_tasks(TaskPool* pool, std::size_t task_count, std::size_t thread_count,
               absl::FunctionRef<void(std::size_t)> run_task);

}  // namespace twinrender
