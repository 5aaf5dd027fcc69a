#pragma once

#include <limits>

#include "protocol/time.h"

namespace twinrender {

/// The datagrams of a sender that were lost, and where in their frames.
struct LossCounts {
  int lost_count = 0;
  /// Lost datagrams that follow a delivered one of the same frame, and those that precede one. A loss that does not
  /// depend on the load has both equally often, whereas a full queue or a policer drops only tails.
  int tail_loss_count = 0;
  int head_loss_count = 0;

  LossCounts& operator+=(const LossCounts& other) {
    return *this = {lost_count + other.lost_count, tail_loss_count + other.tail_loss_count,
                    head_loss_count + other.head_loss_count};
  }
};

/// What the receivers have reported of one interval.
struct DeliverySample {
  Duration interval{};
  double delivered_size = 0;
  /// The bottleneck had a backlog throughout interval, so delivered_size is all that it carries.
  bool has_standing_queue = false;
  LossCounts losses;
};

/// Estimates the capacity of one bottleneck: a session's downlink, its uplink, or an edge's egress link.
///
/// The estimate is the delivery rate while the bottleneck is saturated. It then holds for as long as the limit has
/// lasted, and becomes infinite in the same time again, which probes the link. See journal/congestion-control.md.
class CongestionController {
 public:
  static constexpr Duration hold_time_min = 500ms;
  /// Bounds the hold time while the sender has more to send than the estimate allows.
  static constexpr Duration demand_hold_time_max = 5s;
  /// Bounds it otherwise. Saturations that are further apart stem from different limits.
  static constexpr Duration idle_hold_time_max = 90s;

  /// hold_time_max states how urgently the sender needs more capacity.
  void record_sample(const DeliverySample& sample, Duration hold_time_max);

  /// Returns the latest measurement, even after its expiry, or infinity.
  [[nodiscard]] double get_measured_bytes_per_s() const { return measured_bytes_per_s_; }
  /// Returns infinity if no limit is known.
  [[nodiscard]] double get_bytes_per_s() const {
    return is_limited() ? measured_bytes_per_s_ / (1 - probe_progress_) : unlimited;
  }
  [[nodiscard]] bool is_limited() const { return probe_progress_ < 1; }
  /// True from a saturation until the probe starts.
  [[nodiscard]] bool is_holding() const { return probe_progress_ == 0; }
  /// True if the losses of the latest sample were those of a full queue or a policer.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }
  /// Returns at least idle_hold_time_max if the link has not been saturated.
  [[nodiscard]] Duration get_time_since_saturation() const { return time_since_saturation_; }
  /// Returns the time from the limit's first saturation to its latest, up to idle_hold_time_max.
  [[nodiscard]] Duration get_limit_duration() const { return limit_duration_; }

 private:
  static constexpr double unlimited = std::numeric_limits<double>::infinity();

  [[nodiscard]] bool detect_overflow(const DeliverySample& sample);
  void record_saturation(const DeliverySample& sample);

  double measured_bytes_per_s_ = unlimited;
  /// Is 0 while the estimate holds, and at least 1 once it has expired.
  double probe_progress_ = 1;
  Duration limit_duration_{};
  Duration time_since_saturation_ = idle_hold_time_max;
  /// The length of the current series of saturated samples.
  Duration saturation_time_{};
  double mean_bytes_per_s_ = 0;  ///< The moving average of the delivery rate since the last saturation.
  /// The statistic of a CUSUM test for tail losses.
  double tail_loss_score_ = 0;
  bool has_overflowed_ = false;
};

/// The ratio of a capacity that a sender uses without a queue.
inline constexpr double link_utilization_max = 0.9;
/// A queue of this length halves the utilization, so a short one drains in about this time. Measurements of a capacity
/// decay with the same time constant.
inline constexpr Duration queue_drain_time = 400ms;

/// Returns the part of capacity that a sender may use behind a queue of queue_time.
[[nodiscard]] inline double get_usable_capacity(double capacity, Duration queue_time) {
  return link_utilization_max * capacity / (1 + to_seconds(queue_time) / to_seconds(queue_drain_time));
}

}  // namespace twinrender
