#pragma once

#include "client/requests/gap_meter.h"
#include "protocol/burst_allowance.h"

namespace twinrender {

/// A missing frame is requested this often, without waiting for a round trip, since the link may return at any time.
inline constexpr Duration resend_interval = 5ms;

/// Asks again for the frames that are overdue and still needed.
class ResendRequester {
 public:
  ResendRequester(const ClientContext& context, const RequestLog& requests) : context_(context), requests_(requests) {}

  /// Null streams are skipped. LossProtection explains the last two parameters. Returns the time of the next call.
  TimePoint request_resends(TimePoint now, std::span<Stream* const> streams, Duration pose_lead, Duration overdue_time,
                            bool should_await_evidence = false);
  /// Sends nothing for resend_interval.
  void postpone_requests(TimePoint now) { send_time_min_ = std::max(send_time_min_, now + resend_interval); }

 private:
  /// Returns when the frame of sent is requested again, or never.
  [[nodiscard]] TimePoint get_resend_time(TimePoint now, const Stream& stream, const SentRequest& sent,
                                          Duration overdue_time, bool should_await_evidence) const;

  const ClientContext& context_;
  const RequestLog& requests_;
  TimePoint send_time_min_ = distant_past;
  BurstAllowance allowance_{3s};
};

}  // namespace twinrender
