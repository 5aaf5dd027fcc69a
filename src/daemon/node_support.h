// What the logic and edge daemons share.
#pragma once

#include <asio/post.hpp>
#include <future>

#include "daemon/admin_server.h"
#include "daemon/event_log.h"
#include "runtime/tls/connection.h"

namespace twinrender {

inline constexpr Duration event_loop_call_timeout = 1s;

/// Runs function on the event loop and waits for its result. Call it from another thread. After a timeout it throws
/// std::runtime_error, and function may still run, so function must own what it captures.
template <typename Function>
auto call_on_event_loop(LocalNode& node, Function function) {
  std::promise<std::invoke_result_t<Function>> promise;
  auto result = promise.get_future();
  // An exception from function is the node's failure, not the caller's, so it leaves through the event loop.
  asio::post(node.io_context, [function = std::move(function), promise = std::move(promise)]() mutable {
    if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      function();
      promise.set_value();
    } else {
      promise.set_value(function());
    }
  });
  if (result.wait_for(event_loop_call_timeout) != std::future_status::ready) {
    throw std::runtime_error("the node's event loop does not answer");
  }
  return result.get();
}

/// Adds the endpoint that isolates node, which refuses every request unless node.is_emulation_enabled.
void add_isolation_route(AdminRoutes& routes, LocalNode& node, EventLog& log);
/// Throws InputError unless node.is_emulation_enabled.
void require_emulation(const LocalNode& node);

/// Applies to the calling thread, not to threads that it starts. Priority 0 changes nothing. A failure is logged.
void set_realtime_priority(int priority, EventLog& log);
/// The usual soft limit of 1,024 is too low for one connection per edge.
void raise_descriptor_limit();
/// Returns the user and system time of this process.
[[nodiscard]] double get_cpu_seconds();

}  // namespace twinrender
