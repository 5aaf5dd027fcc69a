#pragma once

#include "client/rate/downlink_monitor.h"

namespace twinrender {

/// Detects that the session's own datagrams queue on the downlink, and measures the rate at which the queue delivers.
/// A longer path or another flow's queue raises the delay too, but leaves a pair of datagrams back to back, whereas a
/// link that the session keeps busy spaces all datagrams alike.
class QueueEstimator {
 public:
  /// spacing is the time since the previous shard of any stream.
  void record_arrival(const ShardArrival& arrival, Duration spacing);

  /// Returns how long the latest frame waited for the session's earlier datagrams, or 0 if they form no queue.
  [[nodiscard]] Duration get_queue_time() const;
  /// Returns the inverse of the delivery rate. Requires a queue.
  [[nodiscard]] double get_ns_per_byte() const { return all_shards_.ns / all_shards_.size; }

 private:
  Duration wait_time_{};
  /// These cover the time since a frame last did not wait.
  Duration busy_time_{};
  int pair_count_ = 0;  ///< Up to 2.
  PairSpacing all_shards_;
  PairSpacing paired_shards_;
};

}  // namespace twinrender
