#include "client/rate/downlink_monitor.h"

namespace twinrender {

ShardArrival DownlinkMonitor::record_shard(TimePoint now, std::uint64_t packet_number, const FrameShard& shard,
                                           Duration link_excess_delay) {
  if (!delay_) {
    previous_send_time_ = now - link_excess_delay;
    delay_.emplace(previous_send_time_, Duration{});
    previous_send_time_ms_ = shard.send_time_ms;
  }
  // send_time_ms wraps around. Of the times that it may stand for, the one with the least delay is taken.
  const auto elapsed_ms = (now - delay_->get_path_delay() - previous_send_time_) / 1ms;
  const auto excess_ms = static_cast<std::int16_t>(previous_send_time_ms_ + elapsed_ms - shard.send_time_ms);
  const TimePoint send_time = previous_send_time_ + (elapsed_ms - excess_ms) * 1ms;
  const Duration delay = now - send_time;
  const bool is_delay_rising = delay_->add_sample(send_time, delay);

  const auto size = static_cast<std::uint16_t>(shard.data.size() + packet_overhead_size);
  ShardArrival arrival{
      .packet_size = size,
      .excess_delay = delay - delay_->get_path_delay(),
      .is_delay_rising = is_delay_rising,
      .pairs = record_packet({now, static_cast<std::uint32_t>(packet_number), shard.send_time_ms, size}),
      .standing_delay = delay_->get_standing_delay()};
  if (shard.tick > newest_tick_ && shard.payload_size > 0 && !shard.data.empty()) {
    newest_tick_ = shard.tick;
    arrival.data_shard_count = (shard.payload_size - 1) / shard.data.size() + 1;
  }
  previous_send_time_ = send_time;
  previous_send_time_ms_ = shard.send_time_ms;
  return arrival;
}

PairSpacing DownlinkMonitor::record_packet(const Packet& packet) {
  packets_[packet.number % packets_.size()] = packet;
  PairSpacing pairs;
  for (const std::uint32_t number : {packet.number, packet.number + 1}) {
    const Packet& first = packets_[(number - 1) % packets_.size()];
    const Packet& second = packets_[number % packets_.size()];
    if (first.size > 0 && first.number + 1 == number && second.number == number &&
        first.send_time_ms == second.send_time_ms) {
      pairs.add_sample(1, {static_cast<double>((second.arrival_time - first.arrival_time).count()),
                           static_cast<double>(second.size)});
    }
  }
  return pairs;
}

}  // namespace twinrender
