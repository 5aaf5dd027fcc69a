#pragma once

#include "client/rate/downlink_monitor.h"

namespace twinrender {

/// Detects that the session's own datagrams queue on the downlink, and measures the rate at which the queue delivers.
/// A longer path raises the delay as a queue does, but it leaves a frame's shards back to back, whereas a busy link
/// spaces all shards alike. It also raises the delay once, and a queue does so again and again.
class QueueEstimator {
 public:
  /// spacing is the time since the previous shard of any stream. With is_bottleneck_known, one rise suffices.
  void record_arrival(const ShardArrival& arrival, Duration spacing, bool is_bottleneck_known);

  [[nodiscard]] bool has_queue() const;
  [[nodiscard]] bool is_delay_rising() const { return wait_time_ > Duration{}; }
  /// Returns how long the latest frame waited for the datagrams before it.
  [[nodiscard]] Duration get_wait_time() const { return wait_time_; }
  /// Returns the inverse of the delivery rate. Requires has_queue().
  [[nodiscard]] double get_ns_per_byte() const { return all_shards_.ns / all_shards_.size; }

 private:
  /// Exponentially decayed totals of spacings and packet sizes, since a frame last did not wait.
  struct Totals {
    double ns = 0;
    double size = 0;
  };

  Duration wait_time_{};
  Duration busy_time_{};
  int shard_count_ = 0;
  /// How often the delay has risen by wait_time_min, and to what.
  int rise_count_ = 0;
  Duration risen_delay_{};
  Totals all_shards_;
  /// The shards that followed another one of the same frame.
  Totals paired_shards_;
};

}  // namespace twinrender
