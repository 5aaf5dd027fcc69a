#include "client/transport/bandwidth_estimator.h"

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
constexpr double ns_per_byte_min = 1;
constexpr double utilization_max = 0.9;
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
  const auto packet_size = static_cast<double>(shard.data.size() + packet_overhead_size);
  packet_sizes_.add_sample(now, packet_size);
  data_sizes_.add_sample(
      now, packet_size * static_cast<double>(get_shard_layout(shard.payload_size, shard_size_max).data_count));
  const double error =
      static_cast<double>((now - previous.time).count()) / (shard.index - previous.index) / packet_size -
      mean_ns_per_byte_;
  mean_ns_per_byte_ += sample_weight * error;
  mean_deviation_ns_per_byte_ += sample_weight * (std::abs(error) - mean_deviation_ns_per_byte_);
}

double BandwidthEstimator::get_ns_per_byte() const {
  return std::max(mean_ns_per_byte_ - deviation_allowance * mean_deviation_ns_per_byte_, ns_per_byte_min);
}

int BandwidthEstimator::get_spare_shard_count(int frame_count) const {
  if (!packet_sizes_.has_value()) {
    return shard_count_max;
  }
  const double available_size = utilization_max * static_cast<double>(tick_period.count()) / get_ns_per_byte();
  return static_cast<int>(
      std::floor((available_size - frame_count * data_sizes_.get_value()) / packet_sizes_.get_value()));
}

Duration BandwidthEstimator::get_transmission_time(int parity_count) const {
  if (!packet_sizes_.has_value()) {
    return {};
  }
  const double size = data_sizes_.get_value() + parity_count * packet_sizes_.get_value();
  return std::min(Duration(std::llround(get_ns_per_byte() * size)), tick_period);
}

}  // namespace twinrender
