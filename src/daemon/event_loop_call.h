#pragma once

#include <asio/post.hpp>
#include <atomic>
#include <future>

#include "runtime/tls/connection.h"

namespace twinrender {

inline constexpr Duration event_loop_call_timeout = 1s;
inline constexpr const char* event_loop_timeout_text = "the node's event loop does not answer";

/// Runs function on the event loop and waits for its result. Call it from another thread. After a timeout it throws
/// std::runtime_error, and function no longer starts. It may still be running, so it must own what it captures.
template <typename Function>
auto call_on_event_loop(LocalNode& node, Function function) {
  const TimePoint deadline = std::chrono::steady_clock::now() + event_loop_call_timeout;
  std::promise<std::invoke_result_t<Function>> promise;
  auto result = promise.get_future();
  // An exception from function is the node's failure, not the caller's, so it leaves through the event loop.
  asio::post(node.io_context, [function = std::move(function), promise = std::move(promise), deadline]() mutable {
    if (std::chrono::steady_clock::now() >= deadline) {
      promise.set_exception(std::make_exception_ptr(std::runtime_error(event_loop_timeout_text)));
    } else if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      function();
      promise.set_value();
    } else {
      promise.set_value(function());
    }
  });
  if (result.wait_until(deadline) != std::future_status::ready) {
    throw std::runtime_error(event_loop_timeout_text);
  }
  return result.get();
}

/// The same for a function that may take any time and refer to the caller's objects: the timeout applies only to its
/// start. The caller gets its exception.
inline void complete_on_event_loop(LocalNode& node, const std::function<void()>& function) {
  const auto is_claimed = std::make_shared<std::atomic_flag>();
  std::packaged_task<void()> task(function);
  std::future<void> result = task.get_future();
  asio::post(node.io_context, [is_claimed, task = std::move(task)]() mutable {
    if (!is_claimed->test_and_set()) {
      task();
    }
  });
  if (result.wait_for(event_loop_call_timeout) != std::future_status::ready && !is_claimed->test_and_set()) {
    throw std::runtime_error(event_loop_timeout_text);
  }
  result.get();
}

}  // namespace twinrender
