#pragma once

#include <algorithm>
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
  /// When the frame that shows the update's required input is expected.
  TimePoint input_arrival_time = distant_past;
};

/// Holds the requests of the last second, by tick.
class RequestLog {
 public:
  void add_request(const SentRequest& entry) {
    // One update adds its ticks in descending order.
    newest_tick_ = entry.send_time > send_time_ ? entry.request.tick : std::max(newest_tick_, entry.request.tick);
    send_time_ = entry.send_time;
    entries_[entry.request.tick % entries_.size()] = entry;
  }
  /// See Client::record_send_delay().
  void record_send_delay(TimePoint send_time, Duration delay) {
    for (TickCount age = 0; age < std::min<TickCount>(entries_.size(), newest_tick_.get_value()); ++age) {
      SentRequest& entry = entries_[(newest_tick_ - age) % entries_.size()];
      const TimePoint call_time = entry.send_time - entry.send_delay;
      if (call_time < send_time && entry.request.tick == newest_tick_ - age) {
        return;
      }
      if (call_time == send_time) {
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
  Tick newest_tick_ = 0;                ///< Of the requests at send_time_.
  TimePoint send_time_ = distant_past;  ///< Of the latest request.
  std::array<SentRequest, ticks_per_second> entries_{};
};

}  // namespace twinrender
