#pragma once

#include <csignal>
#include <stdexcept>

namespace twinrender {

class Interrupted : public std::runtime_error {
 public:
  explicit Interrupted(int number) : std::runtime_error("interrupted"), signal_number(number) {}

  int signal_number;
};

/// While it exists, SIGINT and SIGTERM do not end the process, so that it can stop and reap its children.
class InterruptionGuard {
 public:
  InterruptionGuard();
  InterruptionGuard(const InterruptionGuard&) = delete;
  InterruptionGuard& operator=(const InterruptionGuard&) = delete;
  ~InterruptionGuard();

  /// Throws Interrupted if either signal has arrived.
  void throw_if_interrupted() const;
};

}  // namespace twinrender
