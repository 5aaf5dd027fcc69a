#pragma once

#include <asio/post.hpp>
#include <future>

#include "runtime/tls/connection.h"

namespace twinrender {

inline constexpr Duration event_loop_call_timeout = 1s;

/// Runs function on the event loop and waits for its result. Call it from another thread. After a timeout it throws
/// std::runtime_error, and function no longer starts. It may still be running, so it must own what it captures.
template <typename Function>
auto call_on_event_loop(LocalNode& node, Function function) {
  static constexpr const char* timeout_text = "the node's event loop does not answer";
  const TimePoint deadline = std::chrono::steady_clock::now() + event_loop_call_timeout;
  std::promise<std::invoke_result_t<Function>> promise;
  auto result = promise.get_future();
  // An exception from function is the node's failure, not the caller's, so it leaves through the event loop.
  asio::post(node.io_context, [function = std::move(function), promise = std::move(promise), deadline]() mutable {
    if (std::chrono::steady_clock::now() >= deadline) {
      promise.set_exception(std::make_exception_ptr(std::runtime_error(timeout_text)));
    } else if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      function();
      promise.set_value();
    } else {
      promise.set_value(function());
    }
  });
  if (result.wait_until(deadline) != std::future_status::ready) {
    throw std::runtime_error(timeout_text);
  }
  return result.get();
}

}  // namespace twinrender
