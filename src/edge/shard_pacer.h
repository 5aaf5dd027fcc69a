#pragma once

#include <algorithm>
#include <utility>

#include "protocol/stream_messages.h"

namespace twinrender {

/// Spreads a stream's shards over the worker's polls, since a radio's queue drops the tail of a long burst.
class ShardPacer {
 public:
  struct QueuedShard {
    FrameShard header;  ///< Without its data.
    Bytes data;
  };

  explicit ShardPacer(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// See StreamUpdate::pacing_kbit_per_s.
  void set_rate(std::uint32_t kbit_per_s) { kbit_per_s_ = kbit_per_s; }

  /// True if shard_count shards may leave without push_shard().
  [[nodiscard]] bool can_bypass(std::size_t shard_count) const {
    return shards_.empty() && kbit_per_s_ == 0 && shard_count <= unlimited_burst_shard_count;
  }
  [[nodiscard]] bool is_empty() const { return shards_.empty(); }
  /// Returns when the link has carried the shards that were taken.
  [[nodiscard]] TimePoint get_idle_time() const { return burst_time_; }
  [[nodiscard]] bool has_shard(Tick tick) const { return std::ranges::binary_search(shards_, tick, {}, get_tick); }

  /// Returns how many more shards of shard_size bytes can leave within a tick from now.
  [[nodiscard]] std::size_t count_fitting_shards(TimePoint now, std::size_t shard_size) const {
    if (kbit_per_s_ == 0) {
      return std::numeric_limits<std::size_t>::max();
    }
    const double size = to_seconds(now + tick_period - std::max(burst_time_, now)) * kbit_per_s_ * 1000 / 8;
    return static_cast<std::size_t>(std::max(size - static_cast<double>(queued_size_), 0.0)) /
           (shard_size + packet_overhead_size);
  }

  /// The shards of older frames leave first.
  void push_shard(FrameShard shard) {
    const ByteView data = std::exchange(shard.data, {});
    shards_.insert(std::ranges::upper_bound(shards_, shard.tick, {}, get_tick), {shard, {data.begin(), data.end()}});
    queued_size_ += data.size() + packet_overhead_size;
    record_pushed_size(shard.tick, data.size() + packet_overhead_size);
    const Duration drain_time = kbit_per_s_ == 0 ? tick_period * 3 / 4 : wait_time_max;
    drain_bytes_per_s_ = std::max(drain_bytes_per_s_, static_cast<double>(queued_size_) / to_seconds(drain_time));
  }

  /// Returns the shards that are due.
  [[nodiscard]] std::vector<QueuedShard> take_burst(TimePoint now) {
    if (shards_.empty() || now + poll_interval_ / 2 < burst_time_) {
      return {};
    }
    const double poll_interval_s = to_seconds(poll_interval_);
    const double bytes_per_s = std::max(
        drain_bytes_per_s_, kbit_per_s_ == 0 ? unlimited_burst_shard_count * datagram_size_max / poll_interval_s
                                             : kbit_per_s_ * 1000.0 / 8);
    // A worker that encodes large frames polls about once per tick, and must still reach the rate.
    burst_time_ = std::max(burst_time_, now - (has_waiting_shards_ ? tick_period : poll_interval_ / 2));
    const TimePoint end_time = now + poll_interval_ / 2;
    const double remaining_size_min = static_cast<double>(queued_size_) - get_burst_size_max(now);
    auto end = shards_.begin();
    for (;
         end != shards_.end() && ((burst_time_ <= end_time && static_cast<double>(queued_size_) > remaining_size_min) ||
                                  std::cmp_less(end - shards_.begin(), paced_burst_shard_count));
         ++end) {
      const std::size_t size = end->data.size() + packet_overhead_size;
      queued_size_ -= size;
      burst_time_ += from_seconds(static_cast<double>(size) / bytes_per_s);
    }
    std::vector<QueuedShard> burst(std::make_move_iterator(shards_.begin()), std::make_move_iterator(end));
    shards_.erase(shards_.begin(), end);
    drain_bytes_per_s_ = shards_.empty() ? 0 : drain_bytes_per_s_;
    frame_sizes_ = shards_.empty() ? FrameSizes{} : frame_sizes_;
    backlog_burst_time_ = shards_.empty() ? std::nullopt : std::optional(now);
    has_waiting_shards_ = kbit_per_s_ > 0 && !shards_.empty();
    return burst;
  }

 private:
  /// Per poll.
  static constexpr std::size_t unlimited_burst_shard_count = 32;
  /// A longer backlog exceeds the rate, and so moves to the link, where the client measures it.
  static constexpr Duration wait_time_max = 100ms;

  /// Of the frames that were pushed since the queue was empty.
  struct FrameSizes {
    std::size_t largest = 0;
    std::size_t second_largest = 0;
    std::size_t largest_before_pushed_tick = 0;
  };

  static Tick get_tick(const QueuedShard& shard) { return shard.header.tick; }

  void record_pushed_size(Tick tick, std::size_t size) {
    if (std::exchange(pushed_tick_, tick) != tick) {
      pushed_size_ = 0;
      frame_sizes_.largest_before_pushed_tick = frame_sizes_.largest;
    }
    pushed_size_ += size;
    frame_sizes_.largest = std::max(frame_sizes_.largest, pushed_size_);
    frame_sizes_.second_largest =
        std::max(frame_sizes_.second_largest, std::min(pushed_size_, frame_sizes_.largest_before_pushed_tick));
  }

  /// A backlog or a busy worker raises the rate's allowance beyond a whole frame. A burst needs no more than keeps up
  /// with one frame per tick, plus half a poll interval's worth to catch up.
  [[nodiscard]] double get_burst_size_max(TimePoint now) const {
    const Duration elapsed_time =
        backlog_burst_time_ ? std::max(now - *backlog_burst_time_, Duration{}) : poll_interval_;
    const double poll_ratio = std::min(to_seconds(elapsed_time) / to_seconds(poll_interval_), 1.0);
    const double timely_tick_count = poll_ratio * 1.5 * to_seconds(poll_interval_) * ticks_per_second;
    const double tick_count =
        (to_seconds(elapsed_time) + poll_ratio * to_seconds(poll_interval_) / 2) * ticks_per_second;
    const double timely_size = timely_tick_count * static_cast<double>(frame_sizes_.largest);
    // One large frame is no rate to keep up with after a late poll. Only its remainder must leave within a tick.
    const double size_per_tick = std::max(static_cast<double>(frame_sizes_.second_largest),
                                          static_cast<double>(frame_sizes_.largest) - timely_size);
    return std::max(
        {poll_ratio * unlimited_burst_shard_count * datagram_size_max, timely_size, tick_count * size_per_tick});
  }

  Duration poll_interval_;
  std::uint32_t kbit_per_s_ = 0;
  std::vector<QueuedShard> shards_;
  std::size_t queued_size_ = 0;
  /// The tick of the last pushed shard, and the size of its consecutive ones.
  Tick pushed_tick_ = 0;
  std::size_t pushed_size_ = 0;
  FrameSizes frame_sizes_;
  std::optional<TimePoint> backlog_burst_time_;  ///< Of the last burst, unless it has emptied the queue.
  bool has_waiting_shards_ = false;              ///< The rate held some back from the last burst.
  /// The rate that drains the largest backlog since the queue was empty in time.
  double drain_bytes_per_s_ = 0;
  /// When the link has carried the shards that were taken.
  TimePoint burst_time_ = distant_past;
};

}  // namespace twinrender
