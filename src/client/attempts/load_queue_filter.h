#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "client/sites/site_penalty.h"

namespace twinrender {

/// Decides whether the twin of a player on a draining edge waits in a server's queue of renderer loads. A server whose
/// queue is too long for the drain's deadline is accepted only once the others have been asked, and none was faster.
class LoadQueueFilter {
 public:
  /// The time for which a rejected server is not asked again.
  static constexpr Duration retry_delay = failure_penalty;

  /// True if load_delay leaves half of remaining_time for an error of the edge's estimate, and for the gate.
  [[nodiscard]] static bool is_timely(Duration load_delay, Duration remaining_time) {
    return 2 * load_delay <= remaining_time;
  }

  /// Records a load_delay that is not timely, and returns true if no other server is expected to be faster.
  [[nodiscard]] bool try_accept_delay(TimePoint now, const std::string& server_id, Duration load_delay) {
    std::erase_if(queues_, [&](const auto& entry) { return now - entry.second.record_time > queue_lifetime; });
    const bool is_new = queues_.insert_or_assign(server_id, Queue{now, now + load_delay}).second;
    return !is_new && std::ranges::none_of(queues_, [&](const auto& entry) {
      return entry.second.ready_time + retry_delay < now + load_delay;
    });
  }

 private:
  /// Outlasts several retries with their jitter, and bounds the wait for a faster server that has since failed.
  static constexpr Duration queue_lifetime = 5 * retry_delay;

  struct Queue {
    TimePoint record_time;
    TimePoint ready_time;
  };

  std::map<std::string, Queue> queues_;
};

}  // namespace twinrender
