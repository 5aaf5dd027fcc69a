#pragma once

#include "edge/instance_record.h"
#include "edge/worker_context.h"
#include "protocol/burst_allowance.h"

namespace twinrender {

inline constexpr Duration report_age_max = 24h;

/// Validates and limits the reports of one instance's client, and passes them to the edge's host until it confirms
/// their storage.
class ReportReceiver {
 public:
  /// clock_offset is the client's clock minus the edge's.
  void handle_reports(TimePoint now, SessionReports message, Duration clock_offset, const InstanceRecord& record,
                      WorkerContext& context);
  /// Returns the next status's StreamStatus::stored_report_sequence.
  [[nodiscard]] ReportSequence take_confirmation() {
    if (confirmation_count_ == 0) {
      return 0;
    }
    const ReportSequence sequence = *stored_sequence_;
    confirmation_count_ -= sequence == received_sequence_ ? 1 : 0;
    return sequence;
  }

 private:
  /// Each report becomes a log line, so a client may report one attempt per interval after an initial burst.
  static constexpr Duration attempt_interval = 250ms;
  static constexpr int attempt_burst_count = 16;

  /// Returns false if report exceeds the rate limit. The client then repeats it.
  [[nodiscard]] bool try_accept_report(TimePoint now, const SessionReport& report);
  void correct_freeze(TimePoint now, TimePoint start_time, Freeze& freeze, const EdgeView& view);

  int confirmation_count_ = 0;  ///< Of the statuses that will yet confirm received_sequence_.
  std::shared_ptr<std::atomic<ReportSequence>> stored_sequence_ = std::make_shared<std::atomic<ReportSequence>>();
  ReportSequence received_sequence_ = 0;
  std::vector<SessionEvent> unconfirmed_events_;
  TimePoint forward_time_ = distant_past;
  BurstAllowance allowance_{attempt_burst_count * attempt_interval};
  /// The reported freezes, end to end, last until then.
  TimePoint freeze_end_time_ = distant_past;
};

}  // namespace twinrender
