#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "protocol/congestion_controller.h"

namespace twinrender {

/// Counts a stream's lost datagrams by the gaps in their packet numbers. The frames of a late edge leave no gap, so
/// an overloaded edge is not asked for more parity and resends.
class LossCounter {
 public:
  /// Packet numbers start at 0, and each is recorded at most once. The flags state whether the previous and the next
  /// number belong to the same frame.
  void record_packet(std::uint64_t packet_number, bool has_predecessor = false, bool has_successor = false) {
    for (; expected_count_ <= packet_number && missing_bits_ != all_bits; ++expected_count_) {
      missing_bits_ = (missing_bits_ << 1U) | 1U;
      predecessor_bits_ <<= 1U;
      successor_bits_ <<= 1U;
    }
    expected_count_ = std::max(expected_count_, packet_number + 1);
    if (const std::uint64_t age = expected_count_ - 1 - packet_number; age < bit_count) {
      missing_bits_ &= ~(std::uint64_t{1} << age);
      predecessor_bits_ |= std::uint64_t{has_predecessor} << age;
      successor_bits_ |= std::uint64_t{has_successor} << age;
    }
    missing_count_min_ = std::min(missing_count_min_, expected_count_ - ++received_count_);
  }

  /// Call it before recording a resent shard other than the frame's first. A radio's burst often ends in the resend
  /// that it has caused, where it cannot show as a head loss, so its start is no tail loss either. A gap of under three
  /// datagrams is as likely a policer's, which takes the frame's tail and the resend's first shard.
  void record_resend(std::uint64_t packet_number) {
    successor_bits_ &= ~std::uint64_t{packet_number > expected_count_ + 2};
  }

  /// True if an earlier datagram than packet_number has not arrived, and no later one has either.
  [[nodiscard]] bool follows_gap(std::uint64_t packet_number) const { return packet_number > expected_count_; }

  /// True if two consecutive ones of the last 64 datagrams are missing.
  [[nodiscard]] bool has_consecutive_losses() const { return (missing_bits_ & (missing_bits_ >> 1U)) != 0; }

  /// Returns the further datagrams that have been missing ever since the previous call. A reordered one has not.
  LossCounts take_losses() {
    const std::uint64_t lost_count = std::exchange(missing_count_min_, expected_count_ - received_count_);
    const std::uint64_t added_count = lost_count - std::min(std::exchange(lost_count_, lost_count), lost_count);
    const std::uint64_t lost_bits = missing_bits_ & get_bits_before(taken_expected_count_) &
                                    ~get_bits_before(std::exchange(settled_count_, taken_expected_count_));
    recent_lost_count_ = recent_lost_count_ * retained_share + static_cast<float>(added_count);
    recent_count_ = recent_count_ * retained_share +
                    static_cast<float>(expected_count_ - std::exchange(taken_expected_count_, expected_count_));
    return {
        .lost_count = static_cast<int>(std::min<std::uint64_t>(added_count, std::numeric_limits<std::uint16_t>::max())),
        .tail_loss_count = std::popcount(lost_bits & (successor_bits_ >> 1U)),
        .head_loss_count = std::popcount(lost_bits & (predecessor_bits_ << 1U))};
  }

  /// Returns the share of datagrams lost over about the last 32 calls of take_losses.
  [[nodiscard]] float get_loss_share() const { return recent_lost_count_ / std::max(recent_count_, 1.0F); }

 private:
  static constexpr float retained_share = 1 - 1.0F / 32;
  static constexpr std::uint64_t bit_count = 64;
  static constexpr std::uint64_t all_bits = ~std::uint64_t{0};

  /// Returns the bits of the datagrams whose numbers are below packet_number.
  [[nodiscard]] std::uint64_t get_bits_before(std::uint64_t packet_number) const {
    return expected_count_ - packet_number < bit_count ? all_bits << (expected_count_ - packet_number) : 0;
  }

  /// Bit 0 is the newest datagram.
  std::uint64_t missing_bits_ = 0;
  std::uint64_t predecessor_bits_ = 0;
  std::uint64_t successor_bits_ = 0;
  std::uint64_t expected_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t missing_count_min_ = 0;
  std::uint64_t lost_count_ = 0;
  std::uint64_t taken_expected_count_ = 0;
  std::uint64_t settled_count_ = 0;  ///< The previous taken_expected_count_.
  /// Exponentially decayed totals.
  float recent_lost_count_ = 0;
  float recent_count_ = 0;
};

}  // namespace twinrender
