#include "client/attempt.h"

namespace twinrender {
namespace {

constexpr Duration handover_reply_timeout = 300ms;
constexpr Duration urgent_reply_timeout = 120ms;
constexpr Duration twin_silence_max = 300ms;
constexpr Duration urgent_silence_max = 150ms;
constexpr Duration gate_timeout = get_tick_duration(180);
/// Outlasts a leader failover, during which no attach commits, and lets a fourth site succeed within 2 s.
constexpr Duration first_frame_timeout = 450ms;
/// No other site is probed during an attempt, so one that cannot settle a suspicion of the source must end.
constexpr Duration suspicion_timeout = 300ms;
/// Parity and resends repair up to about this share of lost datagrams.
constexpr float loss_share_excess_max = 0.12F;
/// Outlasts the effect of one loss burst.
constexpr Duration lossy_twin_timeout = 1s;

}  // namespace

std::unique_ptr<Attempt> create_attempt(TimePoint now, const ClientContext& context, AttemptKind kind,
                                        StreamEpoch epoch, const Stream* source, const Candidate& destination) {
  const ClientSettings& settings = context.settings;
  AttachRequest request{.epoch = epoch, .kind = kind, .compatibility_id = settings.compatibility_id};
  AttemptSummary summary{
      .kind = kind, .reason = AttemptReason::closer_site, .epoch = epoch, .destination_site_id = destination.site.id};
  if (source != nullptr) {
    request.source_epoch = source->get_epoch();
    request.source_pressure = source->get_status().pressure;
    summary.source_site_id = source->get_site().id;
    if (source->get_status().should_leave) {
      summary.reason = AttemptReason::source_draining;
    }
  }
  request.attempt_id = context.random.draw<std::uint64_t>();
  if (!context.is_session_open) {
    request.join_payload = settings.join_payload;
  }
  return std::make_unique<Attempt>(Attempt{.destination = destination,
                                           .request = std::move(request),
                                           .start_time = now,
                                           .summary = std::move(summary),
                                           .gate = {settings.frame_format, settings.tuning.thresholds},
                                           .is_urgent = kind != AttemptKind::handover,
                                           .urgent_time = now});
}

bool StreamSet::is_twin_lossy() const {
  return serving && get_twin()->get_loss_share() > serving->get_loss_share() + loss_share_excess_max;
}

std::optional<AttemptReason> StreamSet::find_cancellation(TimePoint now, Duration suspicion_time) const {
  const Duration age = now - attempt->start_time;
  const Duration path_allowance = 2 * attempt->destination.round_trip;
  const bool is_source_suspect = suspicion_time > Duration{};
  if (attempt->summary.kind == AttemptKind::recovery && !is_source_suspect) {
    return AttemptReason::source_returned;
  }
  if (!attempt->stream) {
    const Duration timeout = attempt->is_urgent ? urgent_reply_timeout : handover_reply_timeout;
    return age > timeout + path_allowance ? std::optional(AttemptReason::no_reply) : std::nullopt;
  }
  const Stream& twin = *attempt->stream;
  if (twin.get_end_reason()) {
    return twin.get_end_reason();
  }
  if (attempt->gate.get_divergent_tick()) {
    return AttemptReason::state_mismatch;
  }
  if (twin.get_silence(now) > (is_source_suspect ? urgent_silence_max : twin_silence_max) + path_allowance) {
    return AttemptReason::twin_silent;
  }
  if (attempt->is_urgent) {
    return now - attempt->urgent_time > first_frame_timeout + path_allowance ? std::optional(AttemptReason::twin_late)
                                                                             : std::nullopt;
  }
  if (suspicion_time > suspicion_timeout) {
    return AttemptReason::twin_late;
  }
  if (serving->is_congested() && twin.is_congested()) {
    return AttemptReason::link_congested;
  }
  if (age > lossy_twin_timeout && is_twin_lossy()) {
    return AttemptReason::twin_lossy;
  }
  if (age > gate_timeout) {
    return attempt->gate.get_last_scores() ? AttemptReason::similarity_below_threshold : AttemptReason::twin_late;
  }
  return std::nullopt;
}

AttemptSummary StreamSet::summarize_attempt(TimePoint now, AttemptOutcome outcome) const {
  AttemptSummary summary = attempt->summary;
  summary.outcome = outcome;
  summary.ended_after = now - attempt->start_time;
  summary.matched_frame_count = attempt->gate.get_match_count();
  summary.divergent_tick = attempt->gate.get_divergent_tick();
  if (const std::optional<SimilarityScores>& scores = attempt->gate.get_last_scores()) {
    summary.window_ssim_min = scores->window_ssim_min;
    summary.mean_luma_difference = scores->mean_luma_difference;
  }
  if (const auto first_frame = attempt->stream ? attempt->stream->get_first_frame() : std::nullopt) {
    summary.first_frame_after = first_frame->receive_time - attempt->start_time;
    // Both instances render every tick from the twin's first to the last one requested.
    const bool has_overlap = serving && requested_tick >= first_frame->tick && !attempt->is_urgent;
    summary.extra_frame_count = has_overlap ? static_cast<std::uint32_t>(requested_tick - first_frame->tick + 1) : 0;
  }
  return summary;
}

}  // namespace twinrender
