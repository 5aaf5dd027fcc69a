#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Counts the local ports from which a client has sent, from 0.
using FlowId = std::uint32_t;
/// A host receives on this many of the newest flows, since a replaced one may only have been slow.
inline constexpr std::size_t open_flow_count_max = 4;

/// Decides when the host must send from a new local port. A socket can fail permanently, and a NAT, a firewall or a
/// load-balanced link can drop one flow. Neither differs from a radio outage, in which a new flow does no harm.
/// See journal/client-paths.md.
class FlowMonitor {
 public:
  /// Excludes the round trip. It leaves time for a probe and a path challenge within the 2 s of a recovery.
  static constexpr Duration datagram_timeout = 750ms;
  /// Applies while edges reply without serving, since the path to the only edge with capacity may drop the flow.
  static constexpr Duration stream_timeout = 5s;

  /// Call these for authentic datagrams only.
  void record_handshake_reply(TimePoint now) { datagram_time_ = now; }
  void record_stream_datagram(TimePoint now) { datagram_time_ = stream_time_ = now; }

  /// Call it at least once per tick while the client sends.
  void handle_timeout(TimePoint now, Duration round_trip) {
    if (stream_time_ == never) {
      record_stream_datagram(now);
    }
    if (now - datagram_time_ >= datagram_timeout + std::min(round_trip, round_trip_max) ||
        now - stream_time_ >= stream_timeout) {
      ++flow_id_;
      datagram_time_ = stream_time_ = now;
    }
  }

  [[nodiscard]] FlowId get_flow_id() const { return flow_id_; }

 private:
  /// No join succeeds on a longer path.
  static constexpr Duration round_trip_max = 1s;

  FlowId flow_id_ = 0;
  /// Each is the time of the latest such datagram, or else of the flow's start.
  TimePoint datagram_time_ = never;
  TimePoint stream_time_ = never;
};

}  // namespace twinrender
