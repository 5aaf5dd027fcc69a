#pragma once

#include <algorithm>
#include <array>

#include "protocol/time.h"

namespace twinrender {

/// Holds the latest times at which the client passed datagrams to its host, and for how long the host kept each.
class SendLog {
 public:
  struct Entry {
    TimePoint send_time = distant_past;
    Duration delay{};
  };

  /// Replaces the oldest entry.
  void add_entry(const Entry& entry) { entries_[next_index_++ % entries_.size()] = entry; }
  /// Returns false if no entry has send_time.
  bool try_set_delay(TimePoint send_time, Duration delay) {
    const auto entry = std::ranges::find(entries_, send_time, &Entry::send_time);
    if (entry != entries_.end()) {
      entry->delay = delay;
    }
    return entry != entries_.end();
  }
  /// Returns the latest entry up to time, or an empty one.
  [[nodiscard]] Entry find_latest_entry(TimePoint time) const {
    Entry latest;
    for (const Entry& entry : entries_) {
      latest = entry.send_time <= time && entry.send_time > latest.send_time ? entry : latest;
    }
    return latest;
  }

 private:
  /// Covers the updates of a stall for as long as an edge renders without them, and of a round trip.
  std::array<Entry, 16> entries_{};
  std::uint8_t next_index_ = 0;
};

}  // namespace twinrender
