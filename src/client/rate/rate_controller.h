#pragma once

#include "client/rate/dispersion_estimator.h"
#include "client/rate/queue_estimator.h"

namespace twinrender {

/// Bounds the downlink's queue. It keeps a byte budget per tick, which first limits parity, resends and twins, then a
/// lossy codec's bitrate, and last the frame rate. Loss is no input. See journal/rate-control.md.
class RateController {
 public:
  void record_arrival(TimePoint now, const ShardArrival& arrival);
  /// bitrate_min_kbit_per_s is the least that the streams' codec can be asked for, or 0 if it is lossless.
  void set_streams(int stream_count, std::uint32_t bitrate_min_kbit_per_s) {
    stream_count_ = stream_count;
    bitrate_min_kbit_per_s_ = bitrate_min_kbit_per_s;
  }

  /// Returns how many shards per tick fit beside the data shards of frame_count frames. Negative on overload.
  [[nodiscard]] int get_spare_shard_count(int frame_count) const;
  /// Returns how long a frame with parity_count parity shards occupies the link, up to one tick.
  [[nodiscard]] Duration get_transmission_time(int parity_count) const;
  /// Returns each stream's frames per second.
  [[nodiscard]] std::uint8_t get_frame_rate() const;
  /// Returns the limit of each stream's bitrate at the full frame rate, or 0 if there is none.
  [[nodiscard]] std::uint32_t get_bitrate_kbit_per_s() const;
  /// Returns how much longer than on an idle link the time between two datagrams of a working stream may be.
  [[nodiscard]] Duration get_pacing_gap() const;
  /// True while the session's own datagrams queue on the downlink.
  [[nodiscard]] bool is_congested() const { return queue_.has_queue(); }
  /// Returns that of the latest shard.
  [[nodiscard]] Duration get_excess_delay() const { return excess_delay_; }

 private:
  void record_frame_size(const ShardArrival& arrival);
  /// Returns the bytes per tick that all streams may use.
  [[nodiscard]] double get_budget_size() const;
  /// Returns the bitrate at which each stream's share of the budget is used up.
  [[nodiscard]] double get_budget_kbit_per_s() const;

  DispersionEstimator dispersion_;
  QueueEstimator queue_;
  TimePoint arrival_time_ = distant_past;
  Duration excess_delay_{};
  /// When a queue last existed, and the inverse of its delivery rate.
  TimePoint queue_time_ = distant_past;
  double queue_ns_per_byte_ = 0;
  /// The inverse of the estimated capacity.
  double ns_per_byte_ = 0;
  /// Moving averages of sizes on the wire: of one shard, and of a frame's data shards.
  double packet_size_ = 0;
  double frame_size_ = 0;
  double frame_size_deviation_ = 0;
  int stream_count_ = 1;
  std::uint32_t bitrate_min_kbit_per_s_ = 0;
};

}  // namespace twinrender
