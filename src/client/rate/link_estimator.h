#pragma once

#include "client/rate/downlink_monitor.h"
#include "protocol/congestion_controller.h"

namespace twinrender {

/// A link that loses a larger share of its datagrams is lossy.
inline constexpr double lossy_loss_share = 0.005;

/// What is known of the link that a session's streams share. Sizes are bytes on the wire.
struct LinkEstimate {
  /// The inverse of the downlink's capacity, or 0 if no bottleneck has been measured.
  double ns_per_byte = 0;
  /// True if that capacity is the estimate of a limit that only drops datagrams, and is being probed.
  bool is_probing = false;
  /// How long a frame waits behind the session's own datagrams, or 0 if they form no queue.
  Duration queue_time{};
  /// A datagram has been lost since that queue formed.
  bool has_overflowed = false;
  /// Such a link delays frames more often than it loses them.
  bool has_recent_queue = false;
  /// A queue has just grown, or is full, whichever flows have filled it.
  bool has_growing_queue = false;
  /// How long a link with a recent queue has delivered nothing, or 0.
  Duration silence_time{};
  /// The largest frame occupies the link for longer than queue_time_min.
  bool is_narrow = false;
  /// See StreamUpdate::should_send_pairs.
  bool needs_pairs = true;
  /// False until enough frames have arrived to measure a bottleneck.
  bool is_settled = false;

  /// The latest shard's one-way delay minus the path's least.
  Duration excess_delay{};
  /// The mean round trip minus the path's least.
  Duration jitter{};

  /// A burst counts as one loss, since parity is weak against it.
  double loss_share = 0;
  /// The weight in loss_share, a moving average, that its initial value of 0 still has.
  double unmeasured_loss_weight = 0;
  Duration time_since_loss = Duration::max();
  Duration time_since_burst = Duration::max();
  /// Several datagrams have recently been lost in one tick, and more often than two streams do in one blackout.
  bool has_loss_bursts = false;
  bool has_frequent_bursts = false;
  /// The latest burst took consecutive datagrams, on a link whose independent losses are too rare to coincide.
  bool is_burst_unexplained = false;
  /// In frames. Outages do not count. It starts from one single loss, or a chance pair would be a long burst.
  double mean_burst_length = 1;

  /// Of the data shards of one frame: the mean, the mean deviation and the recent maximum.
  double frame_size = 0;
  double frame_size_deviation = 0;
  double frame_size_max = 0;
  double data_shard_count = 1;

  [[nodiscard]] bool has_long_bursts() const {
    return has_loss_bursts && mean_burst_length >= (has_frequent_bursts ? 1.5 : 2);
  }
  /// True just after such a burst.
  [[nodiscard]] bool has_unexplained_burst() const {
    return time_since_burst <= 2 * tick_period && is_burst_unexplained;
  }
  [[nodiscard]] bool is_congested() const { return queue_time > Duration{}; }
};

/// Turns the observations of every stream into one LinkEstimate. See journal/rate-control.md.
class LinkEstimator {
 public:
  void record_shard(TimePoint now, const ShardArrival& arrival);
  /// excess_round_trip is one round trip minus the path's least.
  void record_round_trip(Duration excess_round_trip);
  /// Records how many datagrams one stream has lost in one tick, in which a frame had parity_count parity shards.
  void record_losses(TimePoint now, const LossCounts& losses, int parity_count, bool are_consecutive = true);

  /// Discards the recent losses, which congestion has caused. Parity and resends would add to it.
  void discard_losses();

  /// Call it at least once per tick.
  const LinkEstimate& update_estimate(TimePoint now);
  [[nodiscard]] const LinkEstimate& get_estimate() const { return estimate_; }
  [[nodiscard]] std::uint64_t get_lost_datagram_count() const { return lost_datagram_count_; }

 private:
  void record_frame_size(TimePoint now, const ShardArrival& arrival);
  /// Detects that the session's own datagrams queue. A longer path or another flow's queue raises the delay too, but
  /// leaves a pair back to back, whereas a link that the session keeps busy spaces all datagrams alike.
  void update_queue(const ShardArrival& arrival, Duration spacing);

  /// Passes sample_ to controller_ once it is long enough.
  void complete_sample(TimePoint now);

  /// The shards since a frame last did not wait for an earlier one.
  struct BusyPeriod {
    Duration wait_time{};  ///< Of the latest frame.
    Duration duration{};
    int pair_count = 0;  ///< Up to 2.
    PairSpacing all_shards;
    PairSpacing paired_shards;
  };

  LinkEstimate estimate_;
  TimePoint arrival_time_ = distant_past;
  std::uint64_t frame_count_ = 0;
  int delayed_frame_count_ = 0;  ///< Consecutive, up to 2.
  /// Exponentially decayed totals of the pairs, which a queue replaces by its delivery rate.
  PairSpacing capacity_;
  double square_error_sum_ = 0;
  TimePoint pair_time_ = distant_past;
  BusyPeriod busy_;
  /// Finds the limits that the spacing of pairs does not show: a policer, or a queue that is shared with other flows.
  CongestionController controller_;
  DeliverySample sample_;
  TimePoint sample_start_time_ = never;
  double pair_ns_per_byte_ = 0;  ///< Of capacity_ if that is significant, and otherwise 0.
  TimePoint queue_end_time_ = distant_past;
  TimePoint queue_growth_time_ = distant_past;
  Duration standing_delay_{};  ///< Of the latest shard.
  WindowedExtremum<double, std::greater<>> frame_size_max_{10s};
  double loss_weight_ = 0;  ///< The sum of the weights of the samples in LinkEstimate::loss_share.
  TimePoint loss_time_ = distant_past;
  TimePoint burst_time_ = distant_past;
  std::uint64_t recent_burst_count_ = 0;
  int burst_count_ = 1;  ///< In LinkEstimate::mean_burst_length.
  std::uint64_t lost_datagram_count_ = 0;
};

}  // namespace twinrender
