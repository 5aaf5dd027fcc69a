#include "logic/apply/task_pool.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <latch>

namespace twinrender {
namespace {

/// It outlives run_tasks() if a thread wakes late. That thread finds no task, and so does not use run_task.
struct Loop {
  Loop(std::size_t loop_task_count, std::size_t loop_thread_count, absl::FunctionRef<void(std::size_t)> function)
      : task_count(loop_task_count),
        thread_count(loop_thread_count),
        run_task(function),
        unfinished_tasks(static_cast<std::ptrdiff_t>(loop_task_count)) {}

  std::size_t task_count;
  std::size_t thread_count;
  absl::FunctionRef<void(std::size_t)> run_task;
  std::atomic<std::size_t> next_task_index = 0;
  std::latch unfinished_tasks;
};

/// Waking a thread takes a system call, so the threads wake each other as a binary tree.
void join_loop(asio::thread_pool& pool, const std::shared_ptr<Loop>& loop, std::size_t thread_index) {
  for (const std::size_t child_index : {2 * thread_index + 1, 2 * thread_index + 2}) {
    if (child_index < loop->thread_count && loop->next_task_index < loop->task_count) {
      asio::post(pool, [&pool, loop, child_index] { join_loop(pool, loop, child_index); });
    }
  }
  for (std::size_t index = loop->next_task_index++; index < loop->task_count; index = loop->next_task_index++) {
    loop->run_task(index);
    loop->unfinished_tasks.count_down();
  }
}

}  // namespace

std::size_t choose_apply_thread_count(double core_count) {
  const auto count = static_cast<std::size_t>(core_count);
  return count > 2 ? count - 1 : std::max<std::size_t>(count, 1);
}

struct TaskPool::Threads : asio::thread_pool {
  using thread_pool::thread_pool;
};

TaskPool::TaskPool(std::size_t thread_count)
    : thread_count_(thread_count), threads_(std::make_unique<Threads>(thread_count - 1)) {}

TaskPool::~TaskPool() = default;

void TaskPool::run_tasks(std::size_t task_count, std::size_t thread_count,
                         absl::FunctionRef<void(std::size_t)> run_task) {
  const auto loop = std::make_shared<Loop>(task_count, std::min({thread_count, thread_count_, task_count}), run_task);
  join_loop(*threads_, loop, 0);
  loop->unfinished_tasks.wait();
}

}  // namespace twinrender
