#include "client/playout/loss_model.h"

#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

constexpr double size_sample_weight = 1.0 / 16;
constexpr double loss_sample_weight = 1.0 / 256;
constexpr int burst_count_max = 8;
/// More consecutive losses are an outage, which no budget bridges.
constexpr std::uint64_t burst_length_max = 15;

}  // namespace

void LossModel::record_frame(std::size_t data_shard_count) {
  mean_data_shard_count_ += size_sample_weight * (static_cast<double>(data_shard_count) - mean_data_shard_count_);
}

void LossModel::record_losses(std::uint64_t loss_count, int parity_count) {
  if (loss_count > 0 && loss_count <= burst_length_max) {
    burst_count_ = std::min(burst_count_ + 1, burst_count_max);
    // A large frame loses several datagrams independently.
    const double length =
        static_cast<double>(loss_count) / std::max(1.0, mean_data_shard_count_ / parity_group_shard_count);
    mean_burst_length_ += (length - mean_burst_length_) / burst_count_;
  }
  const double independent_count = std::min(static_cast<double>(loss_count), std::max(1.0, mean_data_shard_count_ / 2));
  loss_share_ += loss_sample_weight * (independent_count / (mean_data_shard_count_ + parity_count) - loss_share_);
}

int LossModel::get_parity_count(double loss_share, double residual_share) const {
  // The union bound on losing more than p of d + p shards is C(d + p, p + 1) * loss_share^(p + 1).
  const double data_count = std::min<double>(mean_data_shard_count_, parity_group_shard_count);
  double lost_frame_share = data_count * loss_share;
  int parity_count = 0;
  do {
    ++parity_count;
    lost_frame_share *= loss_share * (data_count + parity_count) / (parity_count + 1);
  } while (lost_frame_share > residual_share && std::cmp_less(parity_count, parity_count_max));
  return parity_count;
}

}  // namespace twinrender
