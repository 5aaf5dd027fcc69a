#pragma once

#include <algorithm>

#include "edge/stalls/reporter_table.h"

namespace twinrender {

/// Decides StreamStatus::are_paths_long. A session's path to its next server is unknown until its twin streams, so the
/// paths of this server's other sessions, past ones too, stand for it.
class LongPathDetector {
 public:
  [[nodiscard]] bool update_state(TimePoint now, std::size_t long_path_count, std::size_t instance_count) {
    if (long_path_count < std::max(reporter_count_min, instance_count / instances_per_long_path_max)) {
      short_time_ = now;
    } else if (now - confirmation_time >= short_time_) {
      confirmed_time_ = now;
    }
    return short_time_ != now || now - confirmed_time_ < memory_time;
  }

 private:
  static constexpr std::size_t instances_per_long_path_max = 8;
  /// One delay spike makes every client report a long path for about 3 s.
  static constexpr Duration confirmation_time = 8s;
  static constexpr Duration memory_time = 5min;

  TimePoint short_time_ = never;
  TimePoint confirmed_time_ = distant_past;
};

}  // namespace twinrender
