#pragma once

#include "client/attempts/margin_monitor.h"
#include "client/gate/similarity_gate.h"
#include "client/session/client_context.h"
#include "client/sites/probe_scheduler.h"
#include "client/transport/stream.h"

namespace twinrender {

/// One request for a render instance, from the attach request until the switch or the failure.
struct Attempt {
  /// The edge's first estimate. Later ones start again whenever the edge replaces a load.
  struct Preparation {
    TimePoint ready_time;
    TimePoint deadline;
  };

  /// source is null for a join.
  Attempt(TimePoint now, const ClientContext& context, AttemptKind kind, StreamEpoch stream_epoch, const Stream* source,
          Candidate candidate);

  /// Call it for each handshake reply on a limited uplink. A delayed reply to a request that preceded the attach, or
  /// the twin's first update, shows that this datagram was still in the uplink's queue.
  void record_reply(TimePoint now, TimePoint send_time, Duration expected_round_trip);

  /// requested_tick is the last tick that the source has rendered beside the twin, or 0 without an overlap.
  [[nodiscard]] AttemptSummary summarize(TimePoint end_time, AttemptOutcome outcome, Tick requested_tick) const;
  [[nodiscard]] AttemptOutcome get_failure_outcome() const {
    return twin ? AttemptOutcome::cancelled : AttemptOutcome::refused;
  }

  Candidate destination;
  AttachRequest request;
  TimePoint start_time;
  AttemptSummary summary;
  TwinComparison comparison;
  /// The twin passes the gate like any other, but is displayed only if it has a frame that the source lacks. Like a
  /// hedge, it is reported as a cancelled recovery if it is not needed.
  bool is_standby = false;
  /// The start of the wait for the gate, which a standby renews while it matches.
  TimePoint matching_start_time = start_time;
  TimePoint review_time = distant_past;  ///< When a standby is next compared with the player's other options.
  MarginMonitor margin;                  ///< Of the twin.
  /// The twin's timely frames since the source was last healthy.
  int timely_frame_count = 0;
  /// Set by the first status in which the twin's renderer loads or warms up.
  std::optional<Preparation> preparation;
  bool is_load_queue_accepted = false;  ///< Although it is too long for the source's drain. See LoadQueueFilter.
  /// Of the first status in which the twin's renderer has loaded and warms up.
  TimePoint warm_up_time = never;
  /// The destination's silence counts from then on. See record_reply().
  TimePoint queued_reply_time = distant_past;
  /// Set at admission.
  std::unique_ptr<Stream> twin;
};

}  // namespace twinrender
