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
};

/// Holds the requests of the last second, by tick.
class RequestLog {
 public:
  void add_request(const SentRequest& entry) { entries_[entry.request.tick % entries_.size()] = entry; }
  /// Returns null if tick was not requested, or too long ago.
  [[nodiscard]] const SentRequest* find_request(Tick tick) const {
    const SentRequest& entry = entries_[tick % entries_.size()];
    return entry.request.tick == tick ? &entry : nullptr;
  }

 private:
  std::array<SentRequest, ticks_per_second> entries_{};
};

}  // namespace twinrender
