#pragma once

#include "client/similarity_gate.h"
#include "client/site_search.h"
#include "client/stream.h"

namespace twinrender {

/// One request for a render instance, from the attach request until the switch or the failure.
struct Attempt {
  Candidate destination;
  AttachRequest request;
  TimePoint start_time;
  TimePoint request_time;  ///< Of the latest transmission.
  AttemptSummary summary;
  SimilarityGate gate;
  /// Set at admission.
  std::unique_ptr<Stream> stream;
  /// The source has failed or there is none, so the first frame is displayed without the gate.
  bool is_urgent = false;
  TimePoint urgent_time;  ///< When is_urgent last became true.
  Bytes twin_pixels;
  /// The latest source frame, which the comparison strategies measure their flicker against.
  Bytes source_pixels;
};

/// source is null for a join.
[[nodiscard]] std::unique_ptr<Attempt> create_attempt(TimePoint now, const ClientContext& context, AttemptKind kind,
                                                      StreamEpoch epoch, const Stream* source,
                                                      const Candidate& destination);

/// A completed attempt whose freeze and flicker are still being measured.
struct SettlingSwitch {
  TimePoint start_time;
  TimePoint end_time;
  AttemptSummary summary;
  std::optional<Transition> transition;
  Tick pair_tick = 0;  ///< The tick before the new stream's first displayed one.
};

/// The streams of a session: at most one displayed and one requested.
struct StreamSet {
  std::unique_ptr<Stream> serving;
  std::unique_ptr<Attempt> attempt;
  std::unique_ptr<SettlingSwitch> settling;
  /// The latest tick whose pose has been sent.
  Tick requested_tick = 0;
  /// Maintained only with ClientTuning::handover_extra_lead.
  bool is_near_boundary = false;

  [[nodiscard]] Stream* get_twin() const { return attempt ? attempt->stream.get() : nullptr; }
  [[nodiscard]] bool is_in_handover() const { return attempt || settling; }
  /// Returns the serving stream and the twin. Either may be null.
  [[nodiscard]] std::array<Stream*, 2> get_streams() const { return {serving.get(), get_twin()}; }

  /// True while the twin's path loses far more than the source's. Its frames can match by chance, and a switch would
  /// then miss refreshes. Requires a twin.
  [[nodiscard]] bool is_twin_lossy() const;
  /// Returns why attempt must end now, if it must. suspicion_time is the time since serving was last healthy.
  [[nodiscard]] std::optional<AttemptReason> find_cancellation(TimePoint now, Duration suspicion_time) const;
  /// Requires attempt.
  [[nodiscard]] AttemptSummary summarize_attempt(TimePoint now, AttemptOutcome outcome) const;
};

}  // namespace twinrender
