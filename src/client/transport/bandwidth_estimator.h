#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// Estimates the downlink's bandwidth by packet dispersion: an edge sends a frame's shards back to back, and the
/// bottleneck spaces them by their transmission time. Jitter adds to the signed spacing as often as it subtracts.
class BandwidthEstimator {
 public:
  void record_shard(TimePoint now, StreamEpoch epoch, const FrameShard& shard);

  /// Returns how many shards per tick fit beside the data shards of frame_count frames. Negative on overload.
  [[nodiscard]] int get_spare_shard_count(int frame_count) const;
  /// Returns how long a frame with parity_count parity shards occupies the link.
  [[nodiscard]] Duration get_transmission_time(int parity_count) const;

 private:
  struct Arrival {
    StreamEpoch epoch = 0;
    Tick tick = 0;
    int index = 0;
    TimePoint time;
  };

  /// Returns a lower confidence bound, so that jitter alone does not look like a bottleneck.
  [[nodiscard]] double get_ns_per_byte() const;

  Arrival previous_arrival_;
  double mean_ns_per_byte_ = 0;
  double mean_deviation_ns_per_byte_ = 0;
  /// The largest recent sizes on the wire: of one shard, and of a frame's data shards.
  WindowedExtremum<double, std::greater<>> packet_sizes_{1s};
  WindowedExtremum<double, std::greater<>> data_sizes_{1s};
};

}  // namespace twinrender
