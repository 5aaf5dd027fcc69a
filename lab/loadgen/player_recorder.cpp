#include "loadgen/player_recorder.h"

#include "loadgen/view_error.h"

namespace twinrender {

std::int64_t PlayerRecorder::to_scenario_us(TimePoint time) const {
  return std::chrono::floor<std::chrono::microseconds>(time - start_time_).count();
}

void PlayerRecorder::record_input(TimePoint now, InputSequence sequence, InputKind kind, ByteView payload) {
  context_.history.record_input(player_index_, sequence, kind, payload, to_scenario_us(now));
}

void PlayerRecorder::record_arrival_correction(TimePoint now, TimePoint uncorrected_time) {
  std::erase_if(corrected_arrivals_, [&](const auto& arrival) { return arrival.first < now - 1s; });
  corrected_arrivals_.emplace_back(now, uncorrected_time);
}

void PlayerRecorder::record_refresh(TimePoint display_time, const std::optional<PresentedFrame>& frame,
                                    const std::optional<Reprojection>& reprojection, TimePoint decoded_time,
                                    const ViewPose& true_pose, std::optional<FreezeCause> gap_cause) {
  if (!frame) {
    context_.counters.missed_refresh_count += has_displayed_frame_ ? 1 : 0;
    return;
  }
  has_displayed_frame_ = true;
  if (const StreamEpoch epoch = frame->epoch + epoch_offset_; epoch != epoch_) {
    epoch_ = epoch;
    site_id_ = frame->site_id;
    finish_resumption(AttemptOutcome::completed, display_time);
  }
  ++context_.counters.frame_count;
  // A frame also needs the shards and the references that arrived before its last datagram.
  TimePoint uncorrected_time = frame->receive_time;
  for (const auto& [time, uncorrected_arrival_time] : corrected_arrivals_) {
    uncorrected_time =
        time <= frame->receive_time ? std::max(uncorrected_time, uncorrected_arrival_time) : uncorrected_time;
  }
  std::erase_if(corrected_arrivals_, [&](const auto& arrival) { return arrival.second < frame->receive_time; });
  context_.history.record_frame(
      player_index_,
      {.display_us = to_scenario_us(display_time),
       .received_us = to_scenario_us(frame->receive_time),
       .pose_us = to_scenario_us(frame->pose_time),
       .tick = frame->tick,
       .state_tick = frame->state_tick,
       .site_id = frame->site_id,
       .stream_epoch = epoch_,
       .input_sequence = frame->input_sequence + sequence_offset_,
       .input_digest = frame->input_digest,
       .decoded_us = to_scenario_us(decoded_time),
       .view_error_deg = compute_view_error_deg(frame->pose, true_pose),
       .gap_cause = gap_cause,
       .is_verified = frame->integrity != FrameIntegrity::unchecked,
       .is_corrupt = frame->integrity == FrameIntegrity::corrupt,
       .displayed_view_error_deg =
           reprojection ? std::optional(compute_view_error_deg(reprojection->pose, true_pose)) : std::nullopt,
       .is_uncovered = reprojection && !reprojection->is_covered,
       .host_stall_us = to_scenario_us(uncorrected_time) - to_scenario_us(frame->receive_time)});
}

void PlayerRecorder::record_event(TimePoint now, const ClientEvent& event) {
  if (const auto* acknowledgement = std::get_if<InputAcknowledged>(&event)) {
    context_.history.record_acknowledgement(player_index_, acknowledgement->sequence + sequence_offset_,
                                            acknowledgement->tick, to_scenario_us(acknowledgement->time));
  } else if (const auto* attempt = std::get_if<AttemptFinished>(&event)) {
    record_attempt(*attempt);
  } else if (std::holds_alternative<JoinRefused>(event)) {
    context_.history.record_join_refusal(player_index_, to_scenario_us(now));
  } else if (std::holds_alternative<SessionExpired>(event)) {
    ++context_.counters.expired_session_count;
  }
}

void PlayerRecorder::record_attempt(const AttemptFinished& attempt) {
  const AttemptSummary& summary = attempt.summary;
  if (summary.kind == AttemptKind::join) {
    return;
  }
  HandoverRecord record{.kind = summary.kind,
                        .source_site_id = summary.source_site_id,
                        .destination_site_id = summary.destination_site_id,
                        .start_us = to_scenario_us(attempt.start_time),
                        .end_us = to_scenario_us(attempt.start_time + summary.ended_after),
                        .outcome = summary.outcome,
                        .reason = std::string(get_name(summary.reason)),
                        .matched_frames = summary.matched_frame_count,
                        .flicker = summary.flicker,
                        .extra_frames = summary.extra_frame_count,
                        .frame_flicker = summary.frame_flicker};
  if (summary.gate_failure) {
    record.gate_limit = get_name(summary.gate_failure->limit);
    record.gate_region = format_region(summary.gate_failure->region);
  }
  if (summary.switched_after) {
    record.switch_us = to_scenario_us(attempt.start_time + *summary.switched_after);
  }
  if (summary.kind == AttemptKind::handover && summary.outcome == AttemptOutcome::completed) {
    ++context_.counters.completed_handover_count;
  }
  context_.history.record_handover(player_index_, record);
}

void PlayerRecorder::record_rollback(TimePoint now, std::uint64_t input_count) {
  sequence_offset_ = input_count;
  epoch_offset_ = epoch_.get_value();
  resumption_ = std::make_unique<HandoverRecord>(HandoverRecord{.kind = AttemptKind::recovery,
                                                                .source_site_id = site_id_,
                                                                .start_us = to_scenario_us(now),
                                                                .reason = std::string(resumption_reason)});
}

void PlayerRecorder::finish_resumption(AttemptOutcome outcome, TimePoint end_time) {
  if (const std::unique_ptr<HandoverRecord> record = std::move(resumption_)) {
    record->destination_site_id = site_id_;
    record->outcome = outcome;
    record->end_us = to_scenario_us(end_time);
    record->switch_us = outcome == AttemptOutcome::completed ? std::optional(record->end_us) : std::nullopt;
    context_.history.record_handover(player_index_, *record);
  }
}

void PlayerRecorder::record_leave(TimePoint now, std::span<const LinkInterruption> blackouts,
                                  std::optional<FreezeCause> gap_cause) {
  if (gap_cause) {
    context_.history.record_final_gap(player_index_, *gap_cause);
  }
  finish_resumption(AttemptOutcome::abandoned, now);
  for (const LinkInterruption& blackout : blackouts) {
    context_.history.record_blackout(player_index_, to_scenario_us(start_time_ + blackout.start_time),
                                     to_scenario_us(start_time_ + blackout.end_time));
  }
  context_.history.record_traffic(player_index_, received_byte_count_);
  context_.history.record_leave(player_index_);
}

}  // namespace twinrender
