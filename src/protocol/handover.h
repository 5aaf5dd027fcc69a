// The vocabulary of a handover, shared by the client, edge logs, metrics and the history.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/gate_failure.h"
#include "protocol/time.h"

namespace twinrender {

/// A feed that is typically this late makes every frame a predicted one. Clients leave such a site, and it refuses
/// twins.
inline constexpr Duration slow_feed_delay = 120ms;

enum class AttemptKind : std::uint8_t { handover, recovery, join };
inline constexpr std::array<std::string_view, 3> attempt_kind_names{"handover", "recovery", "join"};

enum class AttemptOutcome : std::uint8_t { completed, cancelled, refused, abandoned };
inline constexpr std::array<std::string_view, 4> attempt_outcome_names{"completed", "cancelled", "refused",
                                                                       "abandoned"};

enum class AttemptReason : std::uint8_t {
  // Why a completed attempt started.
  closer_site,
  source_draining,
  source_silent,
  source_lagging,
  first_instance,
  // Refusals.
  no_capacity,
  draining,
  feed_lagging,
  migrations_paused,
  incompatible,
  stale_request,
  no_reply,
  // Cancellations.
  state_mismatch,
  similarity_below_threshold,
  twin_late,
  twin_silent,
  twin_ended,
  source_returned,
  link_congested,
  session_closed,
  twin_lossy,
  // Ends of a session, besides session_closed.
  session_replaced,
  session_rolled_back,
  // Further refusals.
  token_expired,
  round_trip_too_long,
  // The end of an instance whose renderer or encoder has thrown.
  renderer_failed,
  // Why a completed handover left a server that had asked for its evacuation.
  source_slow,
  // The end of a join for which GameLogic::open_session() has thrown.
  join_rejected,
  // The refusal of a stereo session by a game without GameProfile::has_stereo.
  stereo_unsupported,
};
inline constexpr std::array<std::string_view, 29> attempt_reason_names{"closer_site",
                                                                       "source_draining",
                                                                       "source_silent",
                                                                       "source_lagging",
                                                                       "first_instance",
                                                                       "no_capacity",
                                                                       "draining",
                                                                       "feed_lagging",
                                                                       "migrations_paused",
                                                                       "incompatible",
                                                                       "stale_request",
                                                                       "no_reply",
                                                                       "state_mismatch",
                                                                       "similarity_below_threshold",
                                                                       "twin_late",
                                                                       "twin_silent",
                                                                       "twin_ended",
                                                                       "source_returned",
                                                                       "link_congested",
                                                                       "session_closed",
                                                                       "twin_lossy",
                                                                       "session_replaced",
                                                                       "session_rolled_back",
                                                                       "token_expired",
                                                                       "round_trip_too_long",
                                                                       "renderer_failed",
                                                                       "source_slow",
                                                                       "join_rejected",
                                                                       "stereo_unsupported"};

constexpr std::string_view get_name(AttemptKind value) {
  return get_enum_name(attempt_kind_names, value);
}
constexpr std::string_view get_name(AttemptOutcome value) {
  return get_enum_name(attempt_outcome_names, value);
}
constexpr std::string_view get_name(AttemptReason value) {
  return get_enum_name(attempt_reason_names, value);
}

/// True for a refusal that the same request would get again, until the site's build changes.
constexpr bool is_incompatibility(AttemptReason reason) {
  return reason == AttemptReason::incompatible || reason == AttemptReason::stereo_unsupported;
}

enum class HandoverStrategy : std::uint8_t {
  gated,
  /// Stops the source, then starts the destination. It avoids the overlap and freezes every handover, so it is for
  /// comparisons only. See journal/handover-strategies.md.
  reconnect,
  /// Switches on the twin's first frame, without a blend. It shortens the overlap and flickers, so it is for
  /// comparisons only. See journal/handover-strategies.md.
  ungated,
};
inline constexpr std::array<std::string_view, 3> handover_strategy_names{"gated", "reconnect", "ungated"};

/// How the client measured one attempt to start and switch to a render instance.
struct AttemptSummary {
  AttemptKind kind{};
  AttemptOutcome outcome{};
  AttemptReason reason{};
  StreamEpoch epoch = 0;
  std::string source_site_id;
  std::string destination_site_id;
  /// Phases, measured from the request. A phase that was not reached is absent.
  std::optional<Duration> admitted_after;
  std::optional<Duration> first_frame_after;
  std::optional<Duration> switched_after;  ///< Until the display time of the first frame of the new epoch.
  Duration ended_after{};
  std::uint32_t matched_frame_count = 0;
  /// Frames that both instances rendered: the twin's before the switch and the source's after it.
  std::uint32_t extra_frame_count = 0;
  /// Scores of the last compared pair.
  float window_ssim_min = 0;
  float mean_luma_difference = 0;
  std::optional<float> flicker;  ///< Outside the masks.
  /// The longest freeze from the request until 1 s after the switch, or until the cancellation.
  Duration freeze{};
  std::optional<Tick> divergent_tick;  ///< The first tick with unequal state hashes.
  std::optional<float> frame_flicker;  ///< Of the whole frame.
  /// Only with similarity_below_threshold. It is absent if the pairs matched, but not consecutively.
  std::optional<GateFailure> gate_failure;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.outcome, self.reason, self.epoch, self.source_site_id, self.destination_site_id,
          self.admitted_after, self.first_frame_after, self.switched_after, self.ended_after, self.matched_frame_count,
          self.extra_frame_count, self.window_ssim_min, self.mean_luma_difference, self.flicker, self.freeze,
          self.divergent_tick, self.frame_flicker, self.gate_failure);
  }
};

/// True if attempt counts in the distribution of handover freezes.
constexpr bool has_handover_freeze(const AttemptSummary& attempt) {
  return attempt.kind == AttemptKind::handover &&
         (attempt.outcome == AttemptOutcome::completed || attempt.outcome == AttemptOutcome::cancelled);
}

}  // namespace twinrender
