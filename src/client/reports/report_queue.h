#pragma once

#include "client/sites/probe_scheduler.h"
#include "client/transport/stream.h"

namespace twinrender {

/// Delivers the client's attempts and freezes to its session's timeline. It repeats each through the current source
/// until a logic node has stored it, so neither a lost datagram nor an edge's failure loses one.
class ReportQueue {
 public:
  /// In these four, source may be null. The replacement of an instance that has expired during the application's
  /// suspension is reported as a join, since no server has failed.
  void report_attempt(TimePoint start_time, AttemptSummary summary, Stream* source);
  /// Call it before record_frame() for the frame that ends freeze. Short freezes with the cause edge_late are merged
  /// into one report per second, since a report for each would add to the overload that causes them.
  void report_freeze(TimePoint end_time, const Freeze& freeze, Stream* source);
  /// Call it before the session closes.
  void report_merged_freezes(Stream* source);
  void handle_timeout(TimePoint now, Stream* source) {
    if (merged_freezes_ && now >= merge_end_time_) {
      report_merged_freezes(source);
      merge_end_time_ = now + freeze_merge_interval;
    }
    if (!pending_.empty() && source != nullptr) {
      repeat_reports(now, *source);
    }
  }
  /// The client has not run from start_time to end_time.
  void record_suspension(TimePoint start_time, TimePoint end_time) {
    resume_time_ = end_time - start_time > recovery_deadline ? end_time : resume_time_;
  }
  /// Call it for each displayed frame.
  void record_frame(const Stream& source) {
    if (std::exchange(displayed_epoch_, source.get_stream_epoch()) != source.get_stream_epoch()) {
      displayed_site_id_ = source.get_site().id;
    }
  }

 private:
  static constexpr Duration freeze_merge_interval = 1s;

  struct PendingReport {
    SessionReport report;
    StreamEpoch first_epoch = 0;  ///< Of the first instance to which it was sent, or 0.
  };

  void send_freeze_report(SessionReport report, Stream* source);
  /// Returns the message to send at once, unless earlier reports have yet to be sent to source. A full queue drops its
  /// oldest report, which the timeline shows as a gap in the sequence.
  [[nodiscard]] std::optional<SessionReports> add_report(SessionReport report, const Stream* source);
  void discard_stored_reports(const Stream& source);
  /// Returns the pending reports from first_index on that fit into one message.
  [[nodiscard]] SessionReports create_message(const Stream& source, std::size_t first_index);
  void repeat_reports(TimePoint now, Stream& source);

  std::vector<PendingReport> pending_;
  StreamEpoch displayed_epoch_ = 0;
  ReportSequence last_sequence_ = 0;
  /// The last message ended with this report, and went to this instance.
  ReportSequence sent_sequence_ = 0;
  StreamEpoch sent_epoch_ = 0;
  /// Of the first timeout after the oldest pending report was sent, or has become the oldest.
  std::optional<TimePoint> wait_start_time_;
  std::string displayed_site_id_;
  std::optional<SessionReport> merged_freezes_;
  TimePoint merge_end_time_ = distant_past;
  TimePoint resume_time_ = distant_past;  ///< The end of the latest suspension of over recovery_deadline.
};

}  // namespace twinrender
