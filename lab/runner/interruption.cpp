#include "runner/interruption.h"

#include <atomic>

namespace twinrender {
namespace {

std::atomic<int> received_signal_number = 0;

void set_interruption_handler(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
}

}  // namespace

InterruptionGuard::InterruptionGuard() {
  received_signal_number = 0;
  set_interruption_handler([](int signal_number) { received_signal_number = signal_number; });
  // An inherited SIG_IGN would discard the exit status of every child.
  std::signal(SIGCHLD, SIG_DFL);
  // A node may be killed in the middle of an admin request.
  std::signal(SIGPIPE, SIG_IGN);
}

InterruptionGuard::~InterruptionGuard() {
  set_interruption_handler(SIG_DFL);
}

void InterruptionGuard::throw_if_interrupted() const {
  if (const int signal_number = received_signal_number; signal_number != 0) {
    throw Interrupted(signal_number);
  }
}

}  // namespace twinrender
