#include "client/rate/downlink_monitor.h"

namespace twinrender {
namespace {

/// The shard's fields, the envelope, and the IPv4 and UDP headers.
constexpr std::size_t packet_overhead_size = datagram_size_max - shard_size_max + 28;
constexpr Duration window = 120ms;
/// Less than a queue drains in two windows at RateController's highest utilization.
constexpr Duration constant_delay_tolerance = 4ms;

}  // namespace

ShardArrival DownlinkMonitor::record_shard(TimePoint now, const FrameShard& shard, Duration link_excess_delay) {
  if (!std::exchange(has_shard_, true)) {
    previous_send_time_ = window_start_time_ = now - link_excess_delay;
    previous_send_time_ms_ = shard.send_time_ms;
  }
  // send_time_ms wraps around. Of the times that it may stand for, the one with the least delay is taken.
  const auto elapsed_ms = (now - path_delay_ - previous_send_time_) / 1ms;
  const auto excess_ms = static_cast<std::int16_t>(previous_send_time_ms_ + elapsed_ms - shard.send_time_ms);
  const TimePoint send_time = previous_send_time_ + (elapsed_ms - excess_ms) * 1ms;
  const Duration delay = now - send_time;
  update_path_delay(send_time, delay);

  const bool is_same_burst = shard.tick == previous_tick_ && send_time == previous_send_time_;
  ShardArrival arrival{.packet_size = shard.data.size() + packet_overhead_size,
                       .excess_delay = delay - path_delay_,
                       .index_step = is_same_burst ? shard.index - previous_index_ : 0};
  if (shard.tick > newest_tick_ && shard.payload_size > 0 && !shard.data.empty()) {
    newest_tick_ = shard.tick;
    arrival.frame_size = arrival.packet_size * ((shard.payload_size - 1) / shard.data.size() + 1);
  }
  previous_tick_ = shard.tick;
  previous_index_ = shard.index;
  previous_send_time_ = send_time;
  previous_send_time_ms_ = shard.send_time_ms;
  return arrival;
}

void DownlinkMonitor::update_path_delay(TimePoint send_time, Duration delay) {
  if (send_time - window_start_time_ >= window) {
    const auto [least_delay, greatest_delay] = std::ranges::minmax(window_delays_);
    if (greatest_delay - least_delay <= constant_delay_tolerance) {
      path_delay_ = least_delay;
    }
    window_delays_ = {delay, window_delays_[0], window_delays_[1]};
    window_start_time_ = send_time;
  }
  window_delays_[0] = std::min(window_delays_[0], delay);
  path_delay_ = std::min(path_delay_, delay);
}

}  // namespace twinrender
