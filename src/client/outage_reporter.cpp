#include "client/outage_reporter.h"

#include <algorithm>

#include "client/attempts/source_monitor.h"
#include "client/sites/probe_scheduler.h"
#include "client/sites/state_age.h"

namespace twinrender {
namespace {

/// Sites are probed once per status_lifetime and round trip. What the last frames showed has expired by the report.
constexpr Duration evidence_lifetime = 2 * status_lifetime;
static_assert(evidence_lifetime < OutageReporter::frame_timeout);

OutageReason convert_refusal(AttemptReason reason) {
  switch (reason) {
    case AttemptReason::no_capacity:
      return OutageReason::no_capacity;
    case AttemptReason::draining:
      return OutageReason::draining;
    case AttemptReason::feed_lagging:
      return OutageReason::logic_outage;
    case AttemptReason::incompatible:
      return OutageReason::wrong_compatibility_id;
    case AttemptReason::stereo_unsupported:
      return OutageReason::stereo_unsupported;
    case AttemptReason::token_expired:
      return OutageReason::token_expired;
    default:
      return OutageReason::refused;
  }
}

bool is_refusal(OutageReason reason) {
  using enum OutageReason;
  constexpr std::array refusals{token_expired, wrong_compatibility_id, stereo_unsupported, no_capacity, refused,
                                draining,      wrong_protocol,         wrong_frame_format, wrong_codec};
  return std::ranges::count(refusals, reason) > 0;
}

}  // namespace

void OutageReporter::record_evidence(TimePoint time, OutageReason reason) {
  TimePoint& evidence_time = evidence_times_[static_cast<std::size_t>(reason)];
  evidence_time = std::max(evidence_time, time);
}

void OutageReporter::record_reply(TimePoint now, const OpenedReply& opened) {
  const auto& [reply, mismatch] = opened;
  const TimePoint send_time(reply.prefix.send_time);
  if (send_time > now || !frame_time_ || send_time < *frame_time_) {
    return;
  }
  // A site's next reply may take two round trips, so the evidence lasts that much longer. The bound is for a reply that
  // has waited out a suspension.
  const Duration round_trip = now - send_time;
  const TimePoint time = now + 2 * std::min(round_trip, frame_timeout);
  const SiteStatus& status = reply.status;
  const Refusal* refusal = reply.attach ? std::get_if<Refusal>(&reply.attach->decision) : nullptr;
  if (mismatch) {
    record_evidence(time, *mismatch);
  } else if (status.unavailability) {
    record_evidence(time, convert_refusal(*status.unavailability));
  } else if (refusal != nullptr && refusal->reason != AttemptReason::stale_request) {
    // Only a request shows this, and the next one waits for retry_delay.
    const Duration delay = is_incompatibility(refusal->reason) ? refusal->retry_delay : Duration{};
    record_evidence(time + std::clamp(delay, Duration{}, penalty_max), convert_refusal(refusal->reason));
  } else if (!reply.attach && (context_.is_session_open ? status.recovery_spare_count : status.join_spare_count) == 0) {
    record_evidence(time, OutageReason::no_capacity);
  } else {
    // A stale_request, as with a resume hint, is a step of an attach. The site admits the request that follows it.
    record_path(time, round_trip);
  }
}

void OutageReporter::record_path(TimePoint time, Duration round_trip) {
  if (round_trip > long_round_trip) {
    record_evidence(time, OutageReason::round_trip_too_long);
  } else {
    short_round_trip_time_ = std::max(short_round_trip_time_, time);
    record_evidence(time, OutageReason::frames_lost);
  }
}

void OutageReporter::record_refresh(TimePoint now, bool has_new_frame) {
  if (reported_reason_ && is_refusal(*reported_reason_)) {
    refusal_duration_ += now - refresh_time_;
  }
  if (now - std::exchange(refresh_time_, now) > evidence_lifetime) {
    // A display that resumes lacks its first frames for reasons of its own pause.
    report_time_ = now;
  }
  if (has_new_frame) {
    was_refused_ = 2 * std::exchange(refusal_duration_, {}) > now - frame_time_.value_or(now);
    if (std::exchange(reported_reason_, std::nullopt)) {
      context_.events.push(FramesResumed{now - frame_time_.value_or(now)});
      evidence_times_.fill(distant_past);
    }
    frame_time_ = now;
  }
}

void OutageReporter::examine_stream(const Stream& stream) {
  const TimePoint time = stream.get_receive_time();
  const DecoderFeedback& feedback = stream.get_feedback();
  const Tick state_tick = stream.get_status().state_tick;
  if (feedback.failed_tick > feedback.decoded_tick || stream.get_decode_queue()->is_waiting_for_decoder()) {
    record_evidence(time, OutageReason::undecodable_frames);
  } else if (state_tick != 0 && stream.get_round_trip() <= long_round_trip && context_.timeline.is_started() &&
             is_state_stale(state_tick, get_status_tick(time, context_.timeline, stream.get_status()))) {
    record_evidence(time, OutageReason::logic_outage);
  } else if (!stream.get_end()) {
    if (stream.get_status().is_preparing()) {
      record_evidence(time, OutageReason::loading);
      ready_delay_ = stream.get_status().ready_delay_ms * 1ms;
    }
    record_path(time, stream.get_round_trip());
  }
}

void OutageReporter::handle_timeout(TimePoint now, std::span<Stream* const> streams) {
  frame_time_ = frame_time_.value_or(now);
  if (now - *frame_time_ < frame_timeout - evidence_lifetime) {
    return;
  }
  for (const Stream* stream : streams) {
    if (stream != nullptr) {
      examine_stream(*stream);
    }
  }
  if (now - *frame_time_ < frame_timeout || now - report_time_ < evidence_lifetime) {
    return;
  }
  if (const OutageReason reason = find_reason(now); std::exchange(reported_reason_, reason) != reason) {
    report_time_ = now;
    context_.events.push(FramesStopped{reason, reason == OutageReason::loading ? ready_delay_ : Duration{}});
    if (reason == OutageReason::round_trip_too_long && !context_.is_session_open) {
      context_.events.push(JoinRefused{AttemptReason::round_trip_too_long});
    }
  }
}

OutageReason OutageReporter::find_reason(TimePoint now) const {
  if (context_.settings.sites->empty()) {
    return OutageReason::no_sites;
  }
  if (!context_.selector.has_position()) {
    return OutageReason::no_position;
  }
  if (now - refresh_time_ > evidence_lifetime) {
    return OutageReason::no_refresh;
  }
  const auto is_recent = [&](TimePoint time) { return now - time < evidence_lifetime; };
  for (std::size_t index = 0; index < evidence_times_.size(); ++index) {
    const auto reason = static_cast<OutageReason>(index);
    if (is_recent(evidence_times_[index]) &&
        (reason != OutageReason::round_trip_too_long || !is_recent(short_round_trip_time_))) {
      return reason;
    }
  }
  return OutageReason::no_reply;
}

}  // namespace twinrender
