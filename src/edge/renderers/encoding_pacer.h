#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Lets a worker submit frames to pooled renderers only as fast as it can encode and send them. The excess of an
/// overloaded worker then waits in its FrameQueue, which chooses the sessions that bear it.
class EncodingPacer {
 public:
  explicit EncodingPacer(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// waiting_count frames are complete and wait for the worker. Submissions must last until the next poll, which may
  /// be late, or the worker would idle.
  [[nodiscard]] bool has_room(TimePoint now, std::size_t waiting_count) const {
    return busy_end_time_ < now + 2 * poll_interval_ &&
           (static_cast<std::int64_t>(waiting_count) - 1) * mean_encoding_time_ < poll_interval_;
  }
  /// The worker is busy until it has encoded waiting_count completed frames. A renderer's latency would otherwise leave
  /// room for a burst of submissions, behind which the frames of the oldest sessions wait.
  void record_waiting_frames(TimePoint now, std::size_t waiting_count) {
    busy_end_time_ = std::max(busy_end_time_, now + static_cast<std::int64_t>(waiting_count) * mean_encoding_time_);
  }
  void record_submission(TimePoint now) { busy_end_time_ = std::max(busy_end_time_, now) + mean_encoding_time_; }
  void record_encoding(Duration encoding_time) {
    // The bound keeps a stall of the thread out of the mean.
    mean_encoding_time_ += (std::min(encoding_time, 2 * mean_encoding_time_ + 100us) - mean_encoding_time_) / 8;
  }

 private:
  Duration poll_interval_;
  Duration mean_encoding_time_{};
  /// When the worker would finish the submitted frames if those in flight were complete at once.
  TimePoint busy_end_time_ = distant_past;
};

}  // namespace twinrender
