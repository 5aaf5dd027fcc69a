#pragma once

#include <algorithm>

#include "protocol/datagram.h"

namespace twinrender {

/// The sent bytes that one client may still report as received. A client that overstates its arrivals thus hides no
/// more of a link's losses than its own traffic.
class UnconfirmedBytes {
 public:
  /// Both sizes cover the time since the previous update. Returns the possible part of reported_size.
  std::size_t confirm_bytes(std::size_t sent_size, std::size_t reported_size) {
    size_ = std::min(size_, in_flight_size_max) + sent_size;
    const std::size_t confirmed_size = std::min(reported_size, size_);
    size_ -= confirmed_size;
    return confirmed_size;
  }

 private:
  /// Older bytes count as lost.
  static constexpr std::size_t in_flight_size_max = 32 * datagram_size_max;

  std::size_t size_ = 0;
};

}  // namespace twinrender
