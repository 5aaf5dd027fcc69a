#include "client/rate/link_estimator.h"

namespace twinrender {
namespace {

/// The lengths of the moving averages: of sizes and burst lengths, and of jitter. That of losses is twice the latter.
constexpr int short_sample_count = 8;
constexpr int long_sample_count = 128;
constexpr Duration pair_time_constant = 500ms;
constexpr std::uint64_t settling_frame_count = 24;
/// The capacity that a queue has shown is probed once the queue is gone: it doubles in this time, and then ever faster.
constexpr Duration probe_time = 600ms;
/// For this long after a queue, a silent link is taken for a slow one that is about to deliver silent_frame_count
/// frames. For as long after a loss burst, more are expected.
constexpr Duration evidence_lifetime = 12s;
constexpr double silent_frame_count = 12;

}  // namespace

void LinkEstimator::record_shard(TimePoint now, const ShardArrival& arrival) {
  estimate_.excess_delay = arrival.excess_delay;
  if (arrival.pairs.size > 0) {
    const double weight = get_pair_weight(now);
    pairs_.add_sample(weight, arrival.pairs);
    pair_square_sum_ = weight * pair_square_sum_ + arrival.pairs.ns * arrival.pairs.ns;
    pair_time_ = now;
  }
  const bool has_overflowed = estimate_.has_overflowed || (arrival.follows_loss && estimate_.is_congested());
  queue_.record_arrival(arrival, now - std::exchange(arrival_time_, now));
  estimate_.queue_time = queue_.get_queue_time();
  estimate_.has_overflowed = has_overflowed && estimate_.is_congested();
  if (estimate_.is_congested()) {
    queue_ns_per_byte_ = queue_.get_ns_per_byte();
    queue_end_time_ = now;
  }
  if (arrival.data_shard_count > 0) {
    record_frame_size(now, arrival);
    delayed_frame_count_ = arrival.excess_delay >= queue_time_min ? std::min(delayed_frame_count_ + 1, 2) : 0;
  }
}

void LinkEstimator::record_frame_size(TimePoint now, const ShardArrival& arrival) {
  const auto size = static_cast<double>(arrival.data_shard_count * arrival.packet_size);
  const double weight = frame_count_++ == 0 ? 1 : 1.0 / short_sample_count;
  estimate_.data_shard_count = std::lerp(estimate_.data_shard_count, arrival.data_shard_count, weight);
  estimate_.frame_size = std::lerp(estimate_.frame_size, size, weight);
  estimate_.frame_size_deviation =
      std::lerp(estimate_.frame_size_deviation, std::abs(size - estimate_.frame_size), weight);
  frame_size_max_.add_sample(now, size);
  estimate_.frame_size_max = frame_size_max_.get_value();
}

void LinkEstimator::record_round_trip(Duration excess_round_trip) {
  // A sample above two ticks belongs to a gap, which says nothing about jitter.
  estimate_.jitter += (std::min(excess_round_trip, 2 * tick_period) - estimate_.jitter) / long_sample_count;
}

void LinkEstimator::record_losses(TimePoint now, std::uint64_t loss_count, int parity_count) {
  lost_datagram_count_ += loss_count;
  loss_time_ = loss_count > 0 ? now : loss_time_;
  if (loss_count > 1) {
    burst_time_ = now;
    ++recent_burst_count_;
  }
  const double shard_count = estimate_.data_shard_count;
  // No state lag bridges a longer burst.
  if (loss_count > 0 && loss_count < state_lag_max) {
    burst_count_ = std::min(burst_count_ + 1, short_sample_count);
    // A large frame loses several datagrams independently.
    const double length = static_cast<double>(loss_count) / std::max(1.0, shard_count / parity_group_shard_count);
    estimate_.mean_burst_length += (length - estimate_.mean_burst_length) / burst_count_;
  }
  const double independent_count = std::min(static_cast<double>(loss_count), std::max(1.0, shard_count / 2));
  estimate_.loss_share +=
      (independent_count / (shard_count + parity_count) - estimate_.loss_share) / (2 * long_sample_count);
}

double LinkEstimator::get_pair_weight(TimePoint now) const {
  return 1 / (1 + to_seconds(now - pair_time_) / to_seconds(pair_time_constant));
}

double LinkEstimator::get_pair_ns_per_byte(TimePoint now) const {
  // Jitter adds to a signed spacing as often as it subtracts, so the total must exceed three standard errors.
  const bool is_significant = pairs_.ns > 0 && get_pair_weight(now) * pairs_.ns * pairs_.ns > 3 * 3 * pair_square_sum_;
  return is_significant ? pairs_.ns / pairs_.size : 0;
}

const LinkEstimate& LinkEstimator::update_estimate(TimePoint now) {
  double ns_per_byte = get_pair_ns_per_byte(now);
  double silence_ns_per_byte = 0;
  if (now - queue_end_time_ < evidence_lifetime) {
    const double age = to_seconds(arrival_time_ - queue_end_time_) / to_seconds(probe_time);
    ns_per_byte = std::max(ns_per_byte, age < 4 ? queue_ns_per_byte_ * std::exp2(-age * age) : 0);
    silence_ns_per_byte = now - arrival_time_ > 2 * tick_period ? static_cast<double>((now - arrival_time_).count()) /
                                                                      (silent_frame_count * estimate_.frame_size)
                                                                : 0;
  }
  estimate_.has_stopped = silence_ns_per_byte > ns_per_byte;
  estimate_.ns_per_byte = std::max(ns_per_byte, silence_ns_per_byte);
  estimate_.is_settled = frame_count_ >= settling_frame_count;
  const bool is_link_narrow = from_seconds(estimate_.ns_per_byte * estimate_.frame_size_max / 1e9) > queue_time_min;
  // A known queue shows the capacity by itself, and may have no room for more packets.
  estimate_.needs_pairs =
      !estimate_.is_congested() && (!estimate_.is_settled || delayed_frame_count_ > 1 || is_link_narrow);
  recent_burst_count_ = now - burst_time_ < evidence_lifetime ? recent_burst_count_ : 0;
  estimate_.time_since_loss = now - loss_time_;
  estimate_.has_loss_bursts = recent_burst_count_ > 0;
  estimate_.has_frequent_bursts = recent_burst_count_ > 3;
  return estimate_;
}

}  // namespace twinrender
