#pragma once

#include "client/rate/one_way_delay.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// The total spacing of some pairs of datagrams, which is negative for a reordered pair, and the total size of their
/// second datagrams. A bottleneck spaces a pair by the transmission time of the second.
struct PairSpacing {
  double ns = 0;
  double size = 0;

  /// The previous totals are multiplied by weight.
  void add_sample(double weight, const PairSpacing& sample) {
    *this = {weight * ns + sample.ns, weight * size + sample.size};
  }
  [[nodiscard]] double get_ns_per_byte() const { return ns / std::max(size, 1.0); }
};

/// What the arrival of one shard shows about the downlink.
struct ShardArrival {
  std::size_t packet_size = 0;  ///< With the IP and UDP headers.
  /// The one-way delay minus the path's least.
  Duration excess_delay{};
  bool is_delay_rising = false;  ///< See OneWayDelay::add_sample().
  /// Of the pairs that this shard completes with the datagrams that were sent just before and after it.
  PairSpacing pairs;
  /// The frame's, once per frame. Otherwise 0.
  std::size_t data_shard_count = 0;
  /// An earlier datagram is missing, and no later one has arrived.
  bool follows_loss = false;
  Duration standing_delay{};  ///< See OneWayDelay::get_standing_delay().
};

/// Measures one stream's one-way delay from the send times of its shards. The offset between the clocks cancels out.
class DownlinkMonitor {
 public:
  /// link_excess_delay is that of any stream's previous shard. A stream may start behind a queue.
  ShardArrival record_shard(TimePoint now, std::uint64_t packet_number, const FrameShard& shard,
                            Duration link_excess_delay);

 private:
  struct Packet {
    TimePoint arrival_time;
    std::uint32_t number = 0;
    std::uint16_t send_time_ms = 0;
    std::uint16_t size = 0;
  };

  [[nodiscard]] PairSpacing record_packet(const Packet& packet);

  Tick newest_tick_ = 0;
  /// By packet number modulo size.
  std::array<Packet, 8> packets_{};
  std::uint16_t previous_send_time_ms_ = 0;
  /// Delays are relative to the path's delay at the first shard.
  TimePoint previous_send_time_;
  std::optional<OneWayDelay> delay_;
};

}  // namespace twinrender
