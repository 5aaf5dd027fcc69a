#include "client/rate/link_estimator.h"

namespace twinrender {
namespace {

/// The lengths of the moving averages: of sizes and burst lengths, and of jitter. Those of losses and pairs are twice
/// the latter.
constexpr int short_sample_count = 8;
constexpr int long_sample_count = 128;
/// For this long after a queue or a loss burst, more are expected.
constexpr Duration evidence_lifetime = 12s;
/// The backlog of a stall on a fast link is delivered sooner.
constexpr Duration busy_time_min = 40ms;
/// By the spacing of its pairs, the session's traffic takes at least this share of a link on which it queues.
constexpr double busy_share_min = 0.4;

double get_weight(Duration age) {
  return 1 / (1 + to_seconds(age) / to_seconds(queue_drain_time));
}

}  // namespace

void LinkEstimator::record_shard(TimePoint now, const ShardArrival& arrival) {
  estimate_.excess_delay = arrival.excess_delay;
  standing_delay_ = arrival.standing_delay;
  sample_.delivered_size += static_cast<double>(arrival.packet_size);
  queue_growth_time_ = arrival.is_delay_rising ? now : queue_growth_time_;
  update_queue(arrival, now - std::exchange(arrival_time_, now));
  if (estimate_.is_congested()) {
    const auto ns = static_cast<double>(queue_drain_time.count());
    capacity_ = {ns, ns / busy_.all_shards.get_ns_per_byte()};
    square_error_sum_ = 0;
    queue_end_time_ = now;
  } else if (arrival.pairs.size > 0) {
    // A wide link has few pairs, and their spacing is small beside the jitter, so only new ones displace them.
    const Duration age = now - std::exchange(pair_time_, now);
    const double weight = estimate_.needs_pairs || estimate_.is_narrow ? get_weight(std::min(age, queue_drain_time))
                                                                       : 1 - 1.0 / (2 * long_sample_count);
    const double error = arrival.pairs.ns - arrival.pairs.size * capacity_.get_ns_per_byte();
    square_error_sum_ = weight * square_error_sum_ + error * error;
    capacity_.add_sample(weight, arrival.pairs);
  }
  if (arrival.data_shard_count > 0) {
    record_frame_size(now, arrival);
    delayed_frame_count_ = arrival.excess_delay >= queue_time_min ? std::min(delayed_frame_count_ + 1, 2) : 0;
  }
}

void LinkEstimator::update_queue(const ShardArrival& arrival, Duration spacing) {
  const Duration wait_time = std::max(arrival.excess_delay - spacing, Duration{});
  // A later shard also waits for its own frame.
  busy_.wait_time = arrival.data_shard_count > 0 ? wait_time : std::min(wait_time, busy_.wait_time);
  if (busy_.wait_time == Duration{}) {
    busy_ = {};
  } else {
    // A frame counts as at least a tick, so a slow link is forgotten soon after a fast one has replaced it.
    const double weight = get_weight(std::max(spacing, arrival.data_shard_count > 0 ? tick_period : Duration{}));
    busy_.duration += spacing;
    busy_.pair_count = std::min(busy_.pair_count + (arrival.pairs.size > 0 ? 1 : 0), 2);
    busy_.all_shards.add_sample(weight,
                                {static_cast<double>(spacing.count()), static_cast<double>(arrival.packet_size)});
    busy_.paired_shards.add_sample(weight, arrival.pairs);
  }
  const double ns_per_byte = busy_.pair_count > 1 ? busy_.paired_shards.get_ns_per_byte() : pair_ns_per_byte_;
  const bool has_queue = busy_.wait_time >= queue_time_min && busy_.duration >= busy_time_min &&
                         ns_per_byte > busy_share_min * busy_.all_shards.get_ns_per_byte();
  estimate_.has_overflowed =
      has_queue && (estimate_.has_overflowed || (arrival.follows_loss && estimate_.is_congested()));
  estimate_.queue_time = has_queue ? busy_.wait_time : Duration{};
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

void LinkEstimator::record_losses(TimePoint now, const LossCounts& losses, int parity_count, bool are_consecutive) {
  sample_.losses += losses;
  const auto loss_count = static_cast<std::uint64_t>(losses.lost_count);
  lost_datagram_count_ += loss_count;
  loss_time_ = loss_count > 0 ? now : loss_time_;
  if (loss_count > 1) {
    burst_time_ = now;
    ++recent_burst_count_;
    // The average starts from 0, so it is too low in a session's first seconds.
    estimate_.is_burst_unexplained = are_consecutive && estimate_.loss_share <= lossy_loss_share * loss_weight_;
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
  loss_weight_ += (1 - loss_weight_) / (2 * long_sample_count);
}

void LinkEstimator::complete_sample(TimePoint now) {
  sample_start_time_ = std::min(sample_start_time_, now);
  sample_.interval = now - sample_start_time_;
  if (sample_.interval < queue_drain_time / 2) {
    return;
  }
  // The measured capacity of a link with queues may be shared, so it does not bound the repairs of all its sessions.
  // A loss behind a standing queue is that queue's overflow, which they would sustain.
  if (estimate_.has_recent_queue && std::exchange(sample_.losses, {}).lost_count > 0 && standing_delay_ > tick_period) {
    queue_growth_time_ = now;
    discard_losses();
  }
  controller_.record_sample(std::exchange(sample_, {}), CongestionController::demand_hold_time_max);
  sample_start_time_ = now;
  if (controller_.has_overflowed()) {
    discard_losses();
  }
}

void LinkEstimator::discard_losses() {
  estimate_.loss_share = 0;
  recent_burst_count_ = 0;
}

const LinkEstimate& LinkEstimator::update_estimate(TimePoint now) {
  complete_sample(now);
  // Jitter adds to a signed spacing as often as it subtracts. A bottleneck therefore appears when the total exceeds
  // three standard errors, and disappears below one.
  const double error = std::sqrt(square_error_sum_) * (pair_ns_per_byte_ > 0 ? 1 : 3);
  const bool is_significant = capacity_.ns > std::max(error, static_cast<double>(queue_time_min.count()));
  pair_ns_per_byte_ = is_significant ? capacity_.get_ns_per_byte() : 0;
  estimate_.ns_per_byte = std::max(pair_ns_per_byte_, 1e9 / controller_.get_bytes_per_s());
  estimate_.is_probing = estimate_.ns_per_byte > pair_ns_per_byte_ && !controller_.is_holding();
  estimate_.has_recent_queue = now - queue_end_time_ < evidence_lifetime;
  estimate_.has_growing_queue = now - queue_growth_time_ < CongestionController::hold_time_min;
  const bool is_silent = estimate_.has_recent_queue && now - arrival_time_ > 2 * tick_period;
  estimate_.silence_time = is_silent ? now - arrival_time_ : Duration{};
  estimate_.is_settled = std::cmp_greater_equal(frame_count_, count_ticks(queue_drain_time));
  estimate_.is_narrow = from_seconds(pair_ns_per_byte_ * estimate_.frame_size_max / 1e9) > queue_time_min;
  // Empty shards take room in a short queue, so a measured link gets them only now and then, or to explain a delay.
  // An estimate that omits frames is tested twice as often, once the queue has stopped overflowing.
  const bool is_probe_urgent =
      from_seconds(pair_ns_per_byte_ * estimate_.frame_size / 1e9) > tick_period && now - loss_time_ > queue_drain_time;
  const Duration pair_interval = get_tick_duration(is_probe_urgent ? short_sample_count / 2 : short_sample_count);
  const bool is_sample_due = estimate_.is_narrow ? now - pair_time_ > pair_interval || busy_.duration >= busy_time_min
                                                 : delayed_frame_count_ > 1;
  estimate_.needs_pairs = !estimate_.is_congested() && (!estimate_.is_settled || is_sample_due);
  recent_burst_count_ = now - burst_time_ < evidence_lifetime ? recent_burst_count_ : 0;
  estimate_.unmeasured_loss_weight = 1 - loss_weight_;
  estimate_.time_since_loss = now - loss_time_;
  estimate_.time_since_burst = now - burst_time_;
  estimate_.has_loss_bursts = recent_burst_count_ > 0;
  estimate_.has_frequent_bursts = recent_burst_count_ > 3;
  return estimate_;
}

}  // namespace twinrender
