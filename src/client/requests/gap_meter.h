#pragma once

#include "client/requests/request_log.h"
#include "client/session/client_context.h"

namespace twinrender {

/// Returns when the frame of sent can arrive from stream at the earliest, given its request and its state.
[[nodiscard]] TimePoint get_earliest_arrival(const PresentationTimeline& timeline, const Stream& stream,
                                             const SentRequest& sent);

/// Measures the gaps of the displayed stream, as PlayoutController defines them. A frame's delay counts from its
/// earliest arrival, so the lead does not affect it.
class GapMeter {
 public:
  /// Evaluates the requested ticks in order, as far as their outcome is known. Returns a gap that has ended, if any.
  [[nodiscard]] std::optional<Gap> measure_gap(TimePoint now, const ClientContext& context, const Stream& source,
                                               const RequestLog& requests);
  /// Discards the outstanding requests and the current gap.
  void skip_through(Tick tick) {
    measured_tick_ = tick;
    gap_ = {};
  }

 private:
  /// Returns the frame's arrival, or that of the resend which it lacked. Returns nothing while it may still arrive.
  [[nodiscard]] static std::optional<FrameArrival> find_arrival(TimePoint now, const ClientContext& context,
                                                                const Stream& source, Tick tick);
  [[nodiscard]] Duration measure_delay(const ClientContext& context, const Stream& source, const SentRequest& sent,
                                       const FrameArrival& arrival);

  StreamEpoch stream_epoch_ = 0;
  Tick measured_tick_ = 0;
  /// When a resend last took nearly all of a clean link's slack or more, and whether an earlier one did soon before.
  TimePoint late_resend_time_ = distant_past;
  bool is_resend_recurring_ = false;
  Gap gap_;
};

}  // namespace twinrender
