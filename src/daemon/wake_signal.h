#pragma once

#include <condition_variable>
#include <mutex>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// Wakes one waiting thread from any other. Notifications before a wait count as one.
class WakeSignal {
 public:
  void notify() {
    {
      const std::scoped_lock lock(mutex_);
      is_notified_ = true;
    }
    condition_.notify_one();
  }

  void wait() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return std::exchange(is_notified_, false); });
  }

  /// Returns false if deadline has passed without a notification.
  bool wait_until(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    return condition_.wait_until(lock, deadline, [this] { return std::exchange(is_notified_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_notified_ = false;
};

}  // namespace twinrender
