#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace twinrender {

/// Counts a stream's lost datagrams by the gaps in their packet numbers. The frames of a late edge leave no gap, so
/// an overloaded edge is not asked for more parity and resends.
class LossCounter {
 public:
  /// Packet numbers start at 0, and each is recorded at most once.
  void record_packet(std::uint64_t packet_number) {
    expected_count_ = std::max(expected_count_, packet_number + 1);
    missing_count_min_ = std::min(missing_count_min_, expected_count_ - ++received_count_);
  }

  /// Returns how many more datagrams have been missing ever since the previous call. A reordered one has not.
  std::uint64_t take_loss_count() {
    const std::uint64_t lost_count = std::exchange(missing_count_min_, expected_count_ - received_count_);
    return lost_count - std::min(std::exchange(lost_count_, lost_count), lost_count);
  }

 private:
  std::uint64_t expected_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t missing_count_min_ = 0;
  std::uint64_t lost_count_ = 0;
};

}  // namespace twinrender
