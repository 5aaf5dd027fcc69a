#include "client/bandwidth_estimator.h"

#include <cmath>

#include "protocol/erasure_code.h"

namespace twinrender {
namespace {

/// A sample is the spacing between shard 0 and this one. A full drop-tail queue loses the later shards first.
constexpr int sampled_index_max = 2;
/// A longer spacing is a stall or a radio blackout.
constexpr Duration spacing_max = 2 * tick_period;
constexpr double sample_weight = 1.0 / 32;
/// About 2.5 standard errors of the mean, at sample_weight.
constexpr double deviation_allowance = 0.4;
constexpr double utilization_max = 0.85;
/// The shard's fields, the envelope, and the IPv4 and UDP headers.
constexpr std::size_t packet_overhead_size = datagram_size_max - shard_size_max + 28;

}  // namespace

void BandwidthEstimator::record_shard(TimePoint now, StreamEpoch epoch, const FrameShard& shard) {
  if (shard.index != 0 && shard.index != std::min(shard.shard_count - 1, sampled_index_max)) {
    return;
  }
  const Arrival previous = std::exchange(previous_arrival_, {epoch, shard.tick, shard.index, now});
  if (previous.epoch != epoch || previous.tick != shard.tick || previous.index == shard.index ||
      shard.payload_size == 0 || shard.payload_size > data_shard_count_max * shard_size_max ||
      now - previous.time > spacing_max) {
    return;
  }
  data_shard_count_ = static_cast<int>(get_shard_layout(shard.payload_size, shard_size_max).data_count);
  packet_size_ = static_cast<double>(shard.data.size() + packet_overhead_size);
  const double error =
      static_cast<double>((now - previous.time).count()) / (shard.index - previous.index) / packet_size_ -
      mean_ns_per_byte_;
  mean_ns_per_byte_ += sample_weight * error;
  mean_deviation_ns_per_byte_ += sample_weight * (std::abs(error) - mean_deviation_ns_per_byte_);
}

double BandwidthEstimator::get_ns_per_shard() const {
  return std::max(mean_ns_per_byte_ - deviation_allowance * mean_deviation_ns_per_byte_, 0.0) * packet_size_;
}

int BandwidthEstimator::get_spare_shard_count(int stream_count) const {
  const double available_ns = utilization_max * static_cast<double>(tick_period.count());
  return static_cast<int>(available_ns / std::max(get_ns_per_shard(), 1.0)) - stream_count * data_shard_count_;
}

Duration BandwidthEstimator::get_transmission_time(int parity_count) const {
  return std::min(Duration(std::llround(get_ns_per_shard() * (data_shard_count_ + parity_count))), tick_period);
}

}  // namespace twinrender
