#pragma once

#include <algorithm>
#include <deque>

#include "protocol/tick_clock.h"

namespace twinrender {

/// The depth of an edge's token bucket for changed records, which a link of 200 Mbit/s carries within the prediction
/// bound.
inline constexpr std::size_t changed_record_burst_size = 4U << 20U;
/// The least refill per update, which that link carries in under a tick.
inline constexpr std::size_t changed_record_refill_size_min = 256U << 10U;

/// The congestion control of the changed records on one feed connection. The refill grows while updates are
/// acknowledged without a queueing delay. See journal/bugs/feed/changing-records-were-never-fetched.md.
class RecordChangeRate {
 public:
  void add_update(TimePoint build_time, std::size_t size) { updates_.push_back({build_time, size}); }

  /// Removes the updates that the edge has acknowledged, and adapts get_refill_size().
  void retain_newest_updates(TimePoint now, std::size_t unacknowledged_count) {
    if (updates_.size() <= unacknowledged_count) {
      return;
    }
    // The edge may have delayed the acknowledgement of all but the last.
    const Duration round_trip = now - updates_[updates_.size() - unacknowledged_count - 1].build_time;
    round_trip_min_ = std::min(round_trip_min_, round_trip);
    const bool has_backlog = round_trip - round_trip_min_ > queue_delay_max;
    for (; updates_.size() > unacknowledged_count; updates_.pop_front()) {
      if (has_backlog) {
        refill_size_ = std::max(refill_size_ / 2, changed_record_refill_size_min);
      } else if (2 * updates_.front().size > refill_size_) {
        // A smaller update is no evidence of the link's rate.
        refill_size_ = std::min(refill_size_ + refill_size_ / growth_divisor, changed_record_burst_size);
      }
    }
  }

  [[nodiscard]] std::size_t get_refill_size() const { return refill_size_; }

 private:
  /// Covers the transmission of one update, and the wait for the next, before which the edge acknowledges it.
  static constexpr Duration queue_delay_max = 2 * tick_period;
  /// The refill doubles in 12 updates.
  static constexpr std::size_t growth_divisor = 16;

  struct SentUpdate {
    TimePoint build_time;
    std::size_t size = 0;
  };

  std::deque<SentUpdate> updates_;
  Duration round_trip_min_ = Duration::max();
  std::size_t refill_size_ = changed_record_refill_size_min;
};

}  // namespace twinrender
