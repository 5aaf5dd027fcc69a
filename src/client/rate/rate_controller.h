#pragma once

#include "client/rate/dispersion_estimator.h"
#include "client/rate/queue_estimator.h"

namespace twinrender {

/// Bounds the downlink's queue. It keeps a byte budget per tick, which first limits parity, resends and twins, then a
/// lossy codec's bitrate, and last the frame rate. Loss without a queue is no input. See journal/rate-control.md.
class RateController {
 public:
  RateController(const FrameFormat& format, bool is_lossless);

  void record_arrival(TimePoint now, const ShardArrival& arrival);
  /// A loss while a queue exists may be its overflow, so the queue is drained as fast as a long one.
  void record_loss() { has_overflowed_ = is_congested(); }
  /// Call it once per tick. Otherwise a link that has stopped would be filled at the full rate until it returns.
  void record_silence(TimePoint now);
  /// Sets the least StreamStatus::frame_rate_max of the streams.
  void set_frame_rate_max(std::uint8_t frame_rate_max) { frame_rate_max_ = frame_rate_max; }
  [[nodiscard]] bool is_limited_by_edge() const { return frame_rate_max_ < ticks_per_second; }

  /// Returns how many shards per tick fit beside the data shards of frame_count frames. Negative on overload.
  [[nodiscard]] int get_spare_shard_count(int frame_count) const;
  /// Returns how long a frame with parity_count parity shards occupies the link, up to one tick.
  [[nodiscard]] Duration get_transmission_time(int parity_count) const;
  /// Returns how long a frame may wait behind the largest recent ones, beyond what the margin for jitter covers.
  [[nodiscard]] Duration get_queueing_time(int parity_count) const;
  /// Returns each stream's frames per second.
  [[nodiscard]] std::uint8_t get_frame_rate() const;
  /// Returns the limit of each stream's bitrate at the full frame rate, or 0 if there is none.
  [[nodiscard]] std::uint32_t get_bitrate_kbit_per_s(int stream_count) const;
  /// Returns how much longer than on an idle link the time between two datagrams of a working stream may be.
  [[nodiscard]] Duration get_pacing_gap() const;
  /// True while the session's own datagrams queue on the downlink.
  [[nodiscard]] bool is_congested() const { return queue_.has_queue(); }
  [[nodiscard]] bool can_carry_twin() const;
  /// True if two streams have exceeded the budget for longer than the lead hides.
  [[nodiscard]] bool should_cancel_twin() const { return twin_overload_.is_confirmed; }
  /// Returns that of the latest shard.
  [[nodiscard]] Duration get_excess_delay() const { return excess_delay_; }

 private:
  /// The inverse of the capacity, as measured at time.
  struct Measurement {
    [[nodiscard]] double get_ns_per_byte(TimePoint now) const;

    TimePoint time = distant_past;
    double ns_per_byte = 0;
  };

  /// A period in which frames exceed the budget. It is confirmed once it is urgent or has lasted for timeout.
  struct Overload {
    void update_state(TimePoint now, bool is_over_budget, bool is_urgent, Duration timeout);

    TimePoint start_time = never;
    TimePoint confirmation_time = distant_past;
    bool is_confirmed = false;
  };

  void record_frame_size(TimePoint now, const ShardArrival& arrival);
  [[nodiscard]] Duration get_wait_time() const { return is_congested() ? queue_.get_wait_time() : Duration{}; }
  /// Returns the bytes per tick that all streams may use.
  [[nodiscard]] double get_budget_size() const;
  /// Returns the bitrate at which stream_count streams use up the budget.
  [[nodiscard]] double get_budget_kbit_per_s(int stream_count) const;
  [[nodiscard]] bool can_lower_quality(int stream_count) const;
  /// Returns the share of the frames of stream_count streams that fits into the budget, at most 1.
  [[nodiscard]] double get_frame_share(int stream_count) const;

  DispersionEstimator dispersion_;
  QueueEstimator queue_;
  TimePoint arrival_time_ = distant_past;
  Duration excess_delay_{};
  Measurement dispersion_measurement_;
  Measurement queue_measurement_;
  /// The inverse of the estimated capacity.
  double ns_per_byte_ = 0;
  /// Moving averages of sizes on the wire: of one shard, and of a frame's data shards.
  double packet_size_ = 0;
  double frame_size_ = 0;
  double frame_size_deviation_ = 0;
  WindowedExtremum<double, std::greater<>> frame_size_max_{10s};
  std::uint8_t frame_rate_max_ = ticks_per_second;
  bool has_overflowed_ = false;
  Overload overload_;
  Overload twin_overload_;
  double bitrate_min_kbit_per_s_;  ///< 0 for a lossless codec.
};

}  // namespace twinrender
