#pragma once

#include <cstddef>
#include <cstdint>

namespace twinrender {

/// Estimates the downlink's rate of independent losses, and the parity that a frame needs against them. A burst counts
/// as one loss, since parity is weak against it and a resend is not.
class LossModel {
 public:
  void record_frame(std::size_t data_shard_count);
  /// Records how many datagrams one stream has lost in one tick, of those of a frame with parity_count parity shards.
  void record_losses(std::uint64_t loss_count, int parity_count);

  [[nodiscard]] double get_loss_share() const { return loss_share_; }
  /// True if the recent losses, outages aside, came at least two at a time on average.
  [[nodiscard]] bool is_bursty() const { return mean_burst_length_ >= 2; }
  /// Returns the share of the frames that are lost at loss_share without parity.
  [[nodiscard]] double get_lost_frame_share(double loss_share) const { return mean_data_shard_count_ * loss_share; }
  /// Returns the least parity count, from 1, with which at most residual_share of the frames are lost at loss_share.
  [[nodiscard]] int get_parity_count(double loss_share, double residual_share) const;

 private:
  double mean_data_shard_count_ = 1;
  double loss_share_ = 0;
  double mean_burst_length_ = 0;
  int burst_count_ = 0;  ///< In mean_burst_length_.
};

}  // namespace twinrender
