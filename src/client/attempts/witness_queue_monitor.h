#pragma once

#include <map>

#include "client/sites/probe_scheduler.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// Tells which probed servers have answered without a queue. A queue on the radio drops the shards of frames but passes
/// small replies, and it delays those of every server. A slow server delays only its own.
class WitnessQueueMonitor {
 public:
  /// Returns true if no reply of site_id since shortly before start_time has met a queue that is comparable to
  /// source_queueing_delay.
  [[nodiscard]] bool record_reply(TimePoint now, const std::string& site_id, Duration round_trip,
                                  Duration source_queueing_delay, TimePoint start_time) {
    std::erase_if(paths_, [&](const auto& entry) { return now - entry.second.reply_time > round_trip_window; });
    Path& path = paths_[site_id];
    // A round trip far below the least shows that the earlier replies were queued.
    if (path.round_trip_min.has_value() && std::chrono::abs(round_trip - path.round_trip_min.get_value()) >
                                               std::max(silence_timeout, source_queueing_delay / 4)) {
      path.queue_time = now;
    }
    path.round_trip_min.add_sample(now, round_trip);
    path.reply_time = now;
    return start_time - path.queue_time >= queue_memory;
  }

  /// Call it before record_reply() once an attempt has been made at the witnesses' advice. If every reply of a server
  /// has been queued, its own least round trip hides the queue, so the source's takes its place.
  void compare_with_source(TimePoint now, const std::string& site_id, Duration round_trip, Duration source_round_trip,
                           Duration source_queueing_delay) {
    if (std::min(round_trip - source_round_trip, source_queueing_delay) > silence_timeout) {
      Path& path = paths_[site_id];
      path.queue_time = path.reply_time = now;
    }
  }

 private:
  static constexpr Duration round_trip_window = 5s;
  /// A queue drains between frames, so it takes several rounds of probes to rule one out.
  static constexpr Duration queue_memory = 5 * status_lifetime;

  struct Path {
    WindowedMinimum<Duration> round_trip_min{round_trip_window};
    TimePoint reply_time;
    TimePoint queue_time = distant_past;
  };

  std::map<std::string, Path> paths_;
};

}  // namespace twinrender
