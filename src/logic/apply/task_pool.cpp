#include "logic/apply/task_pool.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace twinrender {
namespace {

/// Waking a thread takes a system call, and in a virtual machine it may then take milliseconds to start. So the threads
/// wake each other as a shallow tree.
constexpr std::size_t child_count = 8;

/// The threads are numbered from 1.
void wake_children(asio::thread_pool& pool, const std::shared_ptr<TaskLoop>& loop, std::size_t parent_number,
                   std::size_t thread_count) {
  for (std::size_t number = child_count * parent_number + 1; number <= child_count * (parent_number + 1); ++number) {
    if (number <= thread_count && loop->has_unclaimed_task()) {
      asio::post(pool, [&pool, loop, number, thread_count] {
        wake_children(pool, loop, number, thread_count);
        loop->run_tasks();
      });
    }
  }
}

}  // namespace

std::size_t choose_apply_thread_count(double core_count) {
  const auto count = static_cast<std::size_t>(core_count);
  return count > 2 ? count - 1 : std::max<std::size_t>(count, 1);
}

TaskLoop::TaskLoop(std::size_t task_count, std::function<void(std::size_t)> run_task, std::function<void()> handle_end)
    : task_count_(task_count),
      run_task_(std::move(run_task)),
      handle_end_(std::move(handle_end)),
      unfinished_task_count_(task_count),
      end_(task_count > 0 ? 1 : 0) {}

void TaskLoop::run_tasks() {
  for (std::size_t index = next_task_index_++; index < task_count_; index = next_task_index_++) {
    if (!is_cancelled_) {
      run_task_(index);
    }
    if (--unfinished_task_count_ == 0) {
      if (handle_end_) {
        handle_end_();
      }
      end_.count_down();
    }
  }
}

void TaskLoop::finish_tasks() {
  run_tasks();
  end_.wait();
}

struct TaskPool::Threads : asio::thread_pool {
  using thread_pool::thread_pool;
};

TaskPool::TaskPool(std::size_t thread_count, const std::function<void()>& initialize_thread)
    : thread_count_(thread_count), threads_(std::make_unique<Threads>(thread_count)) {
  if (!initialize_thread) {
    return;
  }
  // No thread takes a second call, since each waits for all others.
  const auto arrivals = std::make_shared<std::latch>(thread_count + 1);
  for (std::size_t index = 0; index < thread_count; ++index) {
    asio::post(*threads_, [arrivals, &initialize_thread] {
      initialize_thread();
      arrivals->arrive_and_wait();
    });
  }
  arrivals->arrive_and_wait();
}

TaskPool::~TaskPool() = default;

void TaskPool::start_loop(const std::shared_ptr<TaskLoop>& loop, std::size_t thread_count) {
  wake_children(*threads_, loop, 0, std::min(thread_count, thread_count_));
}

void run_tasks(TaskPool* pool, std::size_t task_count, std::size_t thread_count,
               absl::FunctionRef<void(std::size_t)> run_task) {
  if (pool == nullptr || std::min(task_count, thread_count) <= 1) {
    for (std::size_t index = 0; index < task_count; ++index) {
      run_task(index);
    }
    return;
  }
  const auto loop = std::make_shared<TaskLoop>(task_count, run_task);
  pool->start_loop(loop, std::min({task_count, thread_count, pool->get_thread_count()}) - 1);
  loop->finish_tasks();
}

}  // namespace twinrender
