#include "client/rate/queue_estimator.h"

namespace twinrender {
namespace {

constexpr Duration time_constant = 250ms;
/// The backlog of a stall on a fast link is delivered sooner.
constexpr Duration busy_time_min = 40ms;
/// By the spacing of its pairs, the session's traffic takes at least this share of a link on which it queues.
constexpr double busy_share_min = 0.4;

}  // namespace

void QueueEstimator::record_arrival(const ShardArrival& arrival, Duration spacing) {
  const bool starts_frame = arrival.data_shard_count > 0;
  const Duration wait_time = std::max(arrival.excess_delay - spacing, Duration{});
  // A later shard also waits for its own frame.
  wait_time_ = starts_frame ? wait_time : std::min(wait_time, wait_time_);
  if (wait_time_ == Duration{}) {
    *this = {};
    return;
  }
  busy_time_ += spacing;
  pair_count_ = std::min(pair_count_ + (arrival.pairs.size > 0 ? 1 : 0), 2);
  // A frame counts as at least a tick, so a slow link is forgotten soon after a fast one has replaced it.
  const double weight =
      1 / (1 + to_seconds(std::max(spacing, starts_frame ? tick_period : Duration{})) / to_seconds(time_constant));
  all_shards_.add_sample(weight, {static_cast<double>(spacing.count()), static_cast<double>(arrival.packet_size)});
  paired_shards_.add_sample(weight, arrival.pairs);
}

Duration QueueEstimator::get_queue_time() const {
  const bool has_queue = wait_time_ >= queue_time_min && busy_time_ >= busy_time_min && pair_count_ > 1 &&
                         paired_shards_.ns > busy_share_min * paired_shards_.size * get_ns_per_byte();
  return has_queue ? wait_time_ : Duration{};
}

}  // namespace twinrender
