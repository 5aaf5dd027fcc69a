#pragma once

#include <deque>

#include "protocol/time.h"

namespace twinrender {

/// Decides when the bytes of a stream may leave, to emulate a link's delay and rate.
class LinkShaper {
 public:
  /// The next size bytes leave at release_time or later, and after all earlier bytes.
  void add_bytes(TimePoint release_time, std::size_t size) { batches_.push_back({release_time, size}); }
  /// Returns the number of bytes that leave now, at most size_max.
  [[nodiscard]] std::size_t take_bytes(TimePoint now, std::size_t size_max);
  /// Applies to the bytes that already wait too. 0 removes the limit.
  void set_rate(double kbit_per_s);
  /// Returns when take_bytes() next yields bytes, or never if none waits.
  [[nodiscard]] TimePoint get_deadline() const;

 private:
  struct Batch {
    TimePoint release_time;
    std::size_t size = 0;
  };

  std::deque<Batch> batches_;
  double bytes_per_s_ = 0;
  /// When the rate-limited link has finished transmitting the bytes that have left.
  TimePoint link_idle_time_ = distant_past;
};

}  // namespace twinrender
