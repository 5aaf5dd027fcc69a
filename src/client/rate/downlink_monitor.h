#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// What the arrival of one shard shows about the downlink.
struct ShardArrival {
  std::size_t packet_size = 0;  ///< With the IP and UDP headers.
  /// The one-way delay minus the path's least.
  Duration excess_delay{};
  /// If the stream's previous shard was sent back to back with this one, how many indexes this one follows it by.
  /// Negative if they were reordered. Otherwise 0.
  int index_step = 0;
  /// The size of the frame's data shards on the wire, once per frame. Otherwise 0.
  std::size_t frame_size = 0;
};

/// Measures one stream's one-way delay from the send times of its shards. The offset between the clocks cancels out.
class DownlinkMonitor {
 public:
  /// link_excess_delay is that of any stream's previous shard. A stream may start behind a queue.
  ShardArrival record_shard(TimePoint now, const FrameShard& shard, Duration link_excess_delay);

 private:
  /// Follows a longer path and clock drift. A queue fills or drains, so a constant delay belongs to the path.
  void update_path_delay(TimePoint send_time, Duration delay);

  bool has_shard_ = false;
  Tick previous_tick_ = 0;
  Tick newest_tick_ = 0;
  int previous_index_ = 0;
  std::uint16_t previous_send_time_ms_ = 0;
  /// Delays are relative to the path's delay at the first shard.
  TimePoint previous_send_time_;
  Duration path_delay_{};
  /// The least delays of the shards that were sent in the current window and in the two before it.
  std::array<Duration, 3> window_delays_{};
  TimePoint window_start_time_;
};

}  // namespace twinrender
