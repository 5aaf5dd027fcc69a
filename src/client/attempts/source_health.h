#pragma once

#include "protocol/identifiers.h"
#include "protocol/time.h"

namespace twinrender {

enum class SourceHealth : std::uint8_t {
  healthy,
  suspect,  ///< Silent, stale or without frames. The radio or the logic tier may be the cause, so sites are probed.
  silent,   ///< Failed, or hedged: silent while a witness is heard.
  lagging,  ///< Failed: its state trails a witness's.
  starved,  ///< Failed: it delivers no timely frame, while a witness answers promptly.
};

/// The latest measurements of the serving stream.
struct SourceSample {
  /// The last time at which the stream delivered a datagram, or had no requested frame to deliver.
  TimePoint activity_time;
  Tick state_tick = 0;
  Duration feed_delay{};
  Duration round_trip{};
  /// The delay of the latest datagram above the path's least.
  Duration queueing_delay{};
  bool has_ended = false;
  /// The newest that the client has seen. It changes when the logic tier restarts.
  std::uint64_t clock_epoch = 0;
  /// The newest decoded tick, or 0 if its frame was far too late.
  Tick timely_tick = 0;
  /// False while the device's requests, display or decoder explain a lack of frames.
  bool is_frame_expected = false;
  bool has_overlap = false;   ///< A handover has requested its twin.
  Duration stall_sum{};       ///< See StreamStatus::stall_sum_ms.
  bool is_path_long = false;  ///< See RequestTiming::is_path_long and StreamStatus::are_paths_long.
};

}  // namespace twinrender
