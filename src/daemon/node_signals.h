#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>

namespace twinrender {

/// Keeps SIGHUP from ending a node that is starting. NodeSignals receives it later.
void defer_reload_signal();

/// Delivers SIGTERM, SIGINT and SIGHUP to a node's event loop. If this object still exists 1 s after the second SIGTERM
/// or SIGINT, as with a blocked disk or renderer, a thread of its own ends the process.
class NodeSignals : public asio::signal_set {
 public:
  /// Call it on the thread that called defer_reload_signal().
  explicit NodeSignals(asio::io_context& io_context);
  ~NodeSignals();

  /// The next signal counts as the first.
  void cancel_exit() { is_exiting_ = false; }

 private:
  void wait_for_exit_signal();

  std::atomic<bool> is_exiting_ = false;
  asio::thread_pool thread_{1};
  asio::signal_set exit_signals_{thread_, SIGTERM, SIGINT};
  asio::steady_timer exit_timer_{thread_};
};

}  // namespace twinrender
