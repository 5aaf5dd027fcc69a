#include "client/rate/queue_estimator.h"

namespace twinrender {
namespace {

constexpr double time_constant_ns = Duration(250ms).count();
/// Forgets a slow link soon after a fast one has replaced it.
constexpr double retained_share_per_frame = 1 - 1.0 / 12;
/// The backlog of a stall on a fast link is delivered sooner.
constexpr Duration busy_time_min = 40ms;
/// Fewer shards need not include a pair.
constexpr int shard_count_min = 3;
/// Exceeds the jitter and the resolution of the send times.
constexpr Duration wait_time_min = 5ms;
/// With fewer paired shards than this share of the bytes, only rise_count_min rises tell a queue from a longer path.
constexpr double paired_share_min = 0.1;
constexpr int rise_count_min = 3;
constexpr double busy_share_min = 0.4;

}  // namespace

void QueueEstimator::record_arrival(const ShardArrival& arrival, Duration spacing, bool is_bottleneck_known) {
  if (arrival.frame_size > 0) {
    wait_time_ = std::max(arrival.excess_delay - spacing, Duration{});
  }
  if (arrival.excess_delay >= risen_delay_ + wait_time_min) {
    risen_delay_ = arrival.excess_delay;
    rise_count_ = is_bottleneck_known ? rise_count_min : rise_count_ + 1;
  } else if (arrival.excess_delay < wait_time_min) {
    risen_delay_ = {};
    rise_count_ = 0;
  }
  if (wait_time_ == Duration{}) {
    all_shards_ = paired_shards_ = {};
    busy_time_ = {};
    shard_count_ = 0;
    return;
  }
  const auto spacing_ns = static_cast<double>(spacing.count());
  busy_time_ += spacing;
  shard_count_ = std::min(shard_count_ + 1, shard_count_min);
  const double retained_share =
      std::min(1 / (1 + spacing_ns / time_constant_ns), arrival.frame_size > 0 ? retained_share_per_frame : 1);
  const auto size = static_cast<double>(arrival.packet_size);
  all_shards_ = {retained_share * all_shards_.ns + spacing_ns, retained_share * all_shards_.size + size};
  paired_shards_ = {retained_share * paired_shards_.ns, retained_share * paired_shards_.size};
  if (arrival.index_step != 0) {
    paired_shards_.ns += arrival.index_step > 0 ? spacing_ns : -spacing_ns;
    paired_shards_.size += size;
  }
}

bool QueueEstimator::has_queue() const {
  return wait_time_ >= wait_time_min && busy_time_ >= busy_time_min && shard_count_ >= shard_count_min &&
         (paired_shards_.size < paired_share_min * all_shards_.size
              ? rise_count_ >= rise_count_min
              : paired_shards_.ns >= busy_share_min * paired_shards_.size * get_ns_per_byte());
}

}  // namespace twinrender
