#include "client/attempts/attempt.h"

namespace twinrender {

Attempt::Attempt(TimePoint now, const ClientContext& context, AttemptKind kind, StreamEpoch stream_epoch,
                 const Stream* source, Candidate candidate)
    : destination(std::move(candidate)),
      request{.epoch = stream_epoch,
              .kind = kind,
              .compatibility_id = context.settings.compatibility_id,
              .attempt_id = context.draw_routing_id(),
              .incarnation_id = context.incarnation_id,
              .is_last_resort = destination.status && destination.status->unavailability == AttemptReason::draining},
      start_time(now),
      summary{.kind = kind,
              .reason = AttemptReason::closer_site,
              .epoch = stream_epoch,
              .destination_site_id = destination.site.id} {
  if (source != nullptr) {
    request.source_epoch = source->get_stream_epoch();
    request.source_pressure = source->get_status().pressure;
    summary.source_site_id = source->get_site().id;
    if (source->get_status().should_leave && !source->get_status().should_evacuate) {
      summary.reason = AttemptReason::source_draining;
    } else if (source->has_slow_feed()) {
      summary.reason = AttemptReason::source_lagging;
    } else if (source->get_status().should_evacuate) {
      summary.reason = AttemptReason::source_slow;
    }
  }
  if (!context.is_session_open) {
    request.join_payload = context.settings.join_payload;
  }
}

void Attempt::record_reply(TimePoint now, TimePoint send_time, Duration expected_round_trip) {
  if (now - send_time > expected_round_trip + silence_timeout &&
      send_time <= start_time + summary.admitted_after.value_or(Duration{})) {
    queued_reply_time = now;
  }
}

AttemptSummary Attempt::summarize(TimePoint end_time, AttemptOutcome outcome, Tick requested_tick) const {
  const SimilarityGate& gate = comparison.gate;
  AttemptSummary result = summary;
  result.outcome = outcome;
  result.ended_after = end_time - start_time;
  result.matched_frame_count = gate.get_match_count();
  result.divergent_tick = gate.get_divergent_tick();
  if (const std::optional<SimilarityScores>& scores = gate.get_last_scores()) {
    result.window_ssim_min = scores->window_ssim_min;
    result.mean_luma_difference = scores->mean_luma_difference;
  }
  if (const auto first_frame = twin ? twin->get_first_frame() : std::nullopt) {
    result.first_frame_after = first_frame->receive_time - start_time;
    result.extra_frame_count =
        requested_tick >= first_frame->tick ? static_cast<std::uint32_t>(requested_tick - first_frame->tick + 1) : 0;
  }
  return result;
}

}  // namespace twinrender
