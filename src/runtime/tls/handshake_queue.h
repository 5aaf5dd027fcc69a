#pragma once

#include <deque>
#include <functional>
#include <mutex>

namespace twinrender {

/// Orders the steps of TLS handshakes so that an overloaded node still completes some. In order of arrival, each
/// connection would get its first step just before its timeout, and none its second. It is thread-safe.
class HandshakeQueue {
 public:
  /// is_first is true for the step that answers a client's first message.
  void add_step(std::function<void()> step, bool is_first) {
    const std::scoped_lock lock(mutex_);
    (is_first ? first_steps_ : later_steps_).push_back(std::move(step));
  }

  /// Returns the oldest later step, or else the newest first step. Call it once for each add_step().
  [[nodiscard]] std::function<void()> take_step() {
    const std::scoped_lock lock(mutex_);
    const bool is_first = later_steps_.empty();
    std::function<void()> step = std::move(is_first ? first_steps_.back() : later_steps_.front());
    is_first ? first_steps_.pop_back() : later_steps_.pop_front();
    return step;
  }

 private:
  std::mutex mutex_;
  std::deque<std::function<void()>> first_steps_;
  std::deque<std::function<void()>> later_steps_;
};

}  // namespace twinrender
