#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <asio/use_future.hpp>
#include <atomic>
#include <functional>

#include "protocol/time.h"

namespace twinrender {

/// Runs tasks in order on a thread of its own. Thread-safe.
class TaskQueue {
 public:
  /// Waits for the queued tasks.
  ~TaskQueue() { thread_.join(); }

  /// Returns false, and drops task, if pending_task_count_max tasks wait.
  bool post_task(std::function<void()> task) {
    if (pending_task_count_ >= pending_task_count_max) {
      return false;
    }
    ++pending_task_count_;
    asio::post(thread_, [this, task = std::move(task)] {
      task();
      --pending_task_count_;
    });
    return true;
  }

  /// Returns whether the tasks posted so far have finished within timeout.
  [[nodiscard]] bool wait_for_tasks(Duration timeout) {
    return asio::post(thread_, asio::use_future).wait_for(timeout) == std::future_status::ready;
  }

 private:
  /// Exceeds the log lines of one EdgeReport.
  static constexpr std::size_t pending_task_count_max = 8192;

  std::atomic<std::size_t> pending_task_count_ = 0;
  asio::thread_pool thread_{1};
};

}  // namespace twinrender
