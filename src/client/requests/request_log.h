#pragma once

#include <array>
#include <optional>

#include "protocol/stream_messages.h"

namespace twinrender {

struct SentRequest {
  FrameRequest request;
  TimePoint send_time;
  Duration round_trip{};  ///< The estimate for which the lead was planned.
  /// How much longer than usual the client waits before it repeats the request.
  Duration postponement{};
  Duration send_delay{};  ///< The part of send_time for which the host has kept the request.
};

/// Holds the requests of the last second, by tick.
class RequestLog {
 public:
  void add_request(const SentRequest& entry) { entries_[entry.request.tick % entries_.size()] = entry; }
  /// See Client::record_send_delay().
  void record_send_delay(TimePoint send_time, Duration delay) {
    for (SentRequest& entry : entries_) {
      if (entry.send_time - entry.send_delay == send_time) {
        entry.send_time = send_time + delay;
        entry.send_delay = delay;
      }
    }
  }
  /// Returns null if tick was not requested, or too long ago.
  [[nodiscard]] const SentRequest* find_request(Tick tick) const {
    const SentRequest& entry = entries_[tick % entries_.size()];
    return entry.request.tick == tick ? &entry : nullptr;
  }

 private:
  std::array<SentRequest, ticks_per_second> entries_{};
};

}  // namespace twinrender
