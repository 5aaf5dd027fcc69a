#include "daemon/node_signals.h"

#include <csignal>

#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr Duration exit_timeout = 1s;

/// operation is SIG_BLOCK or SIG_UNBLOCK.
void mask_reload_signal(int operation) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(operation, &signals, nullptr);
}

}  // namespace

void defer_reload_signal() {
  mask_reload_signal(SIG_BLOCK);
  // A thread that the game has already started does not inherit the mask.
  std::ignore = std::signal(SIGHUP, SIG_IGN);
}

NodeSignals::NodeSignals(asio::io_context& io_context) : asio::signal_set(io_context, SIGTERM, SIGINT, SIGHUP) {
  mask_reload_signal(SIG_UNBLOCK);
  wait_for_exit_signal();
}

NodeSignals::~NodeSignals() {
  thread_.stop();
  thread_.join();
}

void NodeSignals::wait_for_exit_signal() {
  exit_signals_.async_wait([this](std::error_code, int) {
    if (!is_exiting_.exchange(true)) {
      wait_for_exit_signal();
      return;
    }
    exit_timer_.expires_after(exit_timeout);
    exit_timer_.async_wait([](std::error_code) { std::_Exit(EXIT_SUCCESS); });
  });
}

}  // namespace twinrender
