#pragma once

#include "client/session/client_context.h"
#include "client/session/handshake.h"
#include "client/transport/stream.h"

namespace twinrender {

/// Tells the application when frames stop, why, and when they resume. It only observes, and decides nothing for the
/// session. See journal/outage-events.md.
class OutageReporter {
 public:
  /// Outlasts a join and a recovery. After a logic outage's 0.5 s of predicted frames it still ends within 2 s.
  static constexpr Duration frame_timeout = 1s;

  explicit OutageReporter(ClientContext& context) : context_(context) { evidence_times_.fill(distant_past); }

  void record_reply(TimePoint now, const OpenedReply& opened);
  void record_refresh(TimePoint now, bool has_new_frame);
  /// Call it at least every 100 ms. An element of streams may be null.
  void handle_timeout(TimePoint now, std::span<Stream* const> streams);
  /// Returns whether sites refused the client for most of the time between its last two frames.
  [[nodiscard]] bool was_refused() const { return was_refused_; }

 private:
  void record_evidence(TimePoint time, OutageReason reason);
  /// Records that a site serves the player or offers to, so that only the path can be at fault.
  void record_path(TimePoint time, Duration round_trip);
  void examine_stream(const Stream& stream);
  [[nodiscard]] OutageReason find_reason(TimePoint now) const;

  ClientContext& context_;
  /// Of the last new frame, or else of the first call.
  std::optional<TimePoint> frame_time_;
  TimePoint refresh_time_ = distant_past;
  std::optional<OutageReason> reported_reason_;
  TimePoint report_time_ = distant_past;
  /// When each reason was last observed.
  std::array<TimePoint, outage_reason_names.size()> evidence_times_;
  Duration refusal_duration_{};  ///< Since frame_time_.
  bool was_refused_ = false;
  TimePoint short_round_trip_time_ = distant_past;
  Duration ready_delay_{};  ///< Of the last evidence of OutageReason::loading.
};

}  // namespace twinrender
