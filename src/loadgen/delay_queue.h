#pragma once

#include <algorithm>

#include "protocol/address.h"
#include "protocol/time.h"

namespace twinrender {

/// Reuses datagram buffers, the most recently released first, since it is likely to be in the cache.
class BufferPool {
 public:
  [[nodiscard]] Bytes copy_data(ByteView data) {
    Bytes buffer;
    if (!buffers_.empty()) {
      buffer = std::move(buffers_.back());
      buffers_.pop_back();
    }
    buffer.assign(data.begin(), data.end());
    return buffer;
  }

  void release_buffer(Bytes buffer) { buffers_.push_back(std::move(buffer)); }

 private:
  std::vector<Bytes> buffers_;
};

struct DelayedDatagram {
  TimePoint arrival_time;
  Bytes data;
  Address peer;
};

/// The datagrams inside one direction of an emulated link, by arrival time and then by insertion.
class DelayQueue {
 public:
  static constexpr std::size_t datagram_count_max = 1024;

  [[nodiscard]] bool is_full() const { return datagrams_.size() >= datagram_count_max; }
  /// Returns never if the queue is empty.
  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }

  void push(DelayedDatagram datagram) {
    next_time_ = std::min(next_time_, datagram.arrival_time);
    const auto position =
        std::ranges::lower_bound(datagrams_, datagram.arrival_time, std::greater{}, &DelayedDatagram::arrival_time);
    datagrams_.insert(position, std::move(datagram));
  }

  /// Requires get_next_time() != never.
  [[nodiscard]] DelayedDatagram pop() {
    DelayedDatagram datagram = std::move(datagrams_.back());
    datagrams_.pop_back();
    next_time_ = datagrams_.empty() ? never : datagrams_.back().arrival_time;
    return datagram;
  }

 private:
  TimePoint next_time_ = never;
  std::vector<DelayedDatagram> datagrams_;  ///< The earliest is last.
};

}  // namespace twinrender
