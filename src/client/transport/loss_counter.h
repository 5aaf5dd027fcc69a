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
    for (; expected_count_ <= packet_number && missing_bits_ != all_bits; ++expected_count_) {
      missing_bits_ = (missing_bits_ << 1U) | 1U;
    }
    expected_count_ = std::max(expected_count_, packet_number + 1);
    if (const std::uint64_t age = expected_count_ - 1 - packet_number; age < bit_count) {
      missing_bits_ &= ~(std::uint64_t{1} << age);
    }
    missing_count_min_ = std::min(missing_count_min_, expected_count_ - ++received_count_);
  }

  /// True if an earlier datagram than packet_number has not arrived, and no later one has either.
  [[nodiscard]] bool follows_gap(std::uint64_t packet_number) const { return packet_number > expected_count_; }

  /// True if two consecutive ones of the last 64 datagrams are missing.
  [[nodiscard]] bool has_consecutive_losses() const { return (missing_bits_ & (missing_bits_ >> 1U)) != 0; }

  /// Returns how many more datagrams have been missing ever since the previous call. A reordered one has not.
  std::uint64_t take_loss_count() {
    const std::uint64_t lost_count = std::exchange(missing_count_min_, expected_count_ - received_count_);
    const std::uint64_t added_count = lost_count - std::min(std::exchange(lost_count_, lost_count), lost_count);
    recent_lost_count_ = recent_lost_count_ * retained_share + static_cast<float>(added_count);
    recent_count_ = recent_count_ * retained_share +
                    static_cast<float>(expected_count_ - std::exchange(taken_expected_count_, expected_count_));
    return added_count;
  }

  /// Returns the share of datagrams lost over about the last 32 calls of take_loss_count.
  [[nodiscard]] float get_loss_share() const { return recent_lost_count_ / std::max(recent_count_, 1.0F); }

 private:
  static constexpr float retained_share = 1 - 1.0F / 32;
  static constexpr std::uint64_t bit_count = 64;
  static constexpr std::uint64_t all_bits = ~std::uint64_t{0};

  std::uint64_t missing_bits_ = 0;  ///< Bit 0 is the newest datagram.
  std::uint64_t expected_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t missing_count_min_ = 0;
  std::uint64_t lost_count_ = 0;
  std::uint64_t taken_expected_count_ = 0;
  /// Exponentially decayed totals.
  float recent_lost_count_ = 0;
  float recent_count_ = 0;
};

}  // namespace twinrender
