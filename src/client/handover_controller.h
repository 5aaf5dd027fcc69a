#pragma once

#include "client/attempt.h"
#include "client/source_monitor.h"

namespace twinrender {

/// Starts, supervises and ends attempts: the join, handovers to closer sites, and recoveries from a failed source.
/// Every attempt takes a new epoch and only one runs at a time, so the client switches only to its highest epoch.
class HandoverController {
 public:
  HandoverController(ClientContext& context, StreamSet& streams) : context_(context), streams_(streams) {}

  /// Returns false if datagram is malformed or not authentic.
  bool handle_handshake(TimePoint now, ByteView datagram);
  void handle_twin_datagram(TimePoint now);
  /// Call it at least once per tick.
  void supervise(TimePoint now);

  /// Makes the attempt's stream the serving one, with its first frame displayed at display_time.
  void complete_attempt(TimePoint now, TimePoint display_time, bool has_passed_gate);
  void close(TimePoint now);
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_requested(StreamEpoch epoch) const { return epoch != 0 && epoch <= highest_epoch_; }

 private:
  void supervise_attempt(TimePoint now);
  void sample_source(TimePoint now);
  [[nodiscard]] Duration get_required_delay(const Candidate& destination) const;
  /// True if preparing for destination would repeat refreshes, only for the request to be refused.
  [[nodiscard]] bool is_full_and_slower(const Candidate& destination) const;
  void search_handover(TimePoint now);
  void search_replacement(TimePoint now);
  void start_attempt(TimePoint now, const Candidate& destination);
  void send_attach_request(TimePoint now);
  void handle_attach_reply(TimePoint now, const AttachReply& reply);
  void fail_attempt(TimePoint now, AttemptOutcome outcome, AttemptReason reason, std::optional<Duration> retry_delay);
  void finish_settling();
  void report(TimePoint start_time, const AttemptSummary& summary);
  void report_join_refusal(TimePoint now, AttemptReason reason);
  [[nodiscard]] bool has_source_failed() const { return health_ > SourceHealth::suspect; }

  ClientContext& context_;
  StreamSet& streams_;
  std::optional<SiteSearch> search_;
  SourceMonitor monitor_;
  TimePoint healthy_time_ = distant_past;  ///< When the source was last healthy.
  SourceHealth health_ = SourceHealth::healthy;
  StreamEpoch highest_epoch_ = 0;
  TimePoint next_search_time_ = distant_past;
  TimePoint next_join_refusal_time_ = distant_past;
  bool is_closed_ = false;
};

}  // namespace twinrender
