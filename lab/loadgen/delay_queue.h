#pragma once

#include <algorithm>
#include <utility>

#include "protocol/address.h"
#include "protocol/prefetch.h"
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

/// When a datagram has reached the host.
struct ArrivalTimes {
  TimePoint receive_time;
  /// A relay has held the datagram for this long before. That time counts towards the link's delay.
  Duration hold_time{};
  /// The host's own stall, which has been subtracted from receive_time. See IngressStallMeter.
  Duration correction{};
};

struct DelayedDatagram {
  TimePoint arrival_time;
  Bytes data;
  Address peer;
  TimePoint entry_time;           ///< When the datagram entered the link.
  Duration arrival_correction{};  ///< See ArrivalTimes.
  Duration relayed_delay{};       ///< The rest of the link's delay, which a LinkRelay adds after arrival_time.
};

/// Carries uplink datagrams to other hosts while their link's delay still runs.
class LinkRelay {
 public:
  /// It takes a datagram at most this long before its delivery_time.
  static constexpr Duration delay_max = 20ms;

  virtual ~LinkRelay() = default;
  [[nodiscard]] virtual bool is_remote(const Address& edge) const = 0;
  /// edge receives datagram no earlier than delivery_time plus the network's delay.
  virtual void send_datagram(const Address& edge, ByteView datagram, TimePoint delivery_time) = 0;
};

/// The datagrams inside one direction of an emulated link, by arrival time and then by insertion.
class DelayQueue {
 public:
  static constexpr std::size_t datagram_count_max = 1024;

  [[nodiscard]] bool is_full() const { return datagrams_.size() - popped_count_ >= datagram_count_max; }
  /// Returns never if the queue is empty.
  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }

  /// Prefetches the datagrams that arrive by time.
  [[gnu::always_inline]] void prefetch_datagrams(TimePoint time) const {
    for (auto datagram = datagrams_.begin() + popped_count_;
         datagram != datagrams_.end() && datagram->arrival_time <= time; ++datagram) {
      prefetch_span(std::span(datagram->data));
    }
  }

  void push(DelayedDatagram datagram) {
    next_time_ = std::min(next_time_, datagram.arrival_time);
    auto position = datagrams_.end();
    while (position != datagrams_.begin() + popped_count_ && (position - 1)->arrival_time > datagram.arrival_time) {
      --position;
    }
    datagrams_.insert(position, std::move(datagram));
  }

  /// Requires get_next_time() != never.
  [[nodiscard]] DelayedDatagram pop() {
    DelayedDatagram datagram = std::move(datagrams_[popped_count_++]);
    if (2 * popped_count_ >= datagrams_.size()) {
      datagrams_.erase(datagrams_.begin(), datagrams_.begin() + std::exchange(popped_count_, 0));
    }
    next_time_ = datagrams_.empty() ? never : datagrams_[popped_count_].arrival_time;
    return datagram;
  }

 private:
  TimePoint next_time_ = never;
  std::vector<DelayedDatagram> datagrams_;  ///< The first popped_count_ elements are empty.
  std::size_t popped_count_ = 0;
};

}  // namespace twinrender
