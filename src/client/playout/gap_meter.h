#pragma once

#include "client/playout/request_log.h"
#include "client/transport/stream.h"

namespace twinrender {

/// Returns when the frame of sent can arrive from stream at the earliest, given its request and its state.
[[nodiscard]] TimePoint get_earliest_arrival(const PresentationTimeline& timeline, const Stream& stream,
                                             const SentRequest& sent);

/// Measures the gaps of the displayed stream, as PlayoutController defines them. A frame's delay counts from its
/// earliest arrival, so the lead does not affect it.
class GapMeter {
 public:
  /// Evaluates the requested ticks in order, as far as their outcome is known. Returns the length of a gap that has
  /// ended, if any.
  [[nodiscard]] std::optional<Duration> measure_gap(TimePoint now, const ClientContext& context, const Stream& source,
                                                    const RequestLog& requests);
  /// Discards the outstanding requests and the current gap.
  void skip_through(Tick tick) {
    measured_tick_ = tick;
    length_ = {};
  }

 private:
  /// Returns nothing while the frame may still arrive.
  [[nodiscard]] static std::optional<Duration> measure_delay(TimePoint now, const ClientContext& context,
                                                             const Stream& source, const SentRequest& sent);

  StreamEpoch stream_epoch_ = 0;
  Tick measured_tick_ = 0;
  Duration length_{};
};

}  // namespace twinrender
