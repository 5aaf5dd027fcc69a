#include "client/freeze_classifier.h"

#include "client/sites/probe_scheduler.h"
#include "client/sites/state_age.h"

namespace twinrender {
namespace {

/// A recovery that starts later in a freeze follows an outage, in which no other edge replied either.
constexpr std::uint32_t failure_detection_refresh_count_max = ticks_per_second;
/// After a blackout of the radio, a working source's datagrams follow another site's reply within this time.
constexpr Duration source_return_timeout = 500ms;
/// Of the slowest display, at 10 Hz and with jitter. A longer interval is a pause of the application.
constexpr TickCount refresh_tick_count_max = 8;

}  // namespace

void FreezeClassifier::record_reply(TimePoint now, TimePoint send_time, const Stream* source) {
  if (!is_frozen_ || source == nullptr) {
    return;
  }
  if (const std::optional<TimePoint>& first_time = evidence_.first_reply_time) {
    // No replacement starts while the sites that reply are full.
    evidence_.has_edge_failed |= source->get_receive_time() < *first_time &&
                                 send_time > *first_time + source_return_timeout &&
                                 evidence_.missed_count <= 2 * failure_detection_refresh_count_max;
  } else if (evidence_.missed_count <= failure_detection_refresh_count_max) {
    evidence_.first_reply_time = now;
  }
}

std::optional<std::uint32_t> FreezeClassifier::get_current_missed_count() const {
  return displayed_tick_ == 0 ? std::nullopt : std::optional(is_frozen_ ? evidence_.missed_count : 0);
}

bool FreezeClassifier::record_refresh(TimePoint display_time, const Stream* source, bool is_replacing_source,
                                      std::optional<Tick> frame_tick) {
  const Tick previous_tick = std::exchange(displayed_tick_, frame_tick.value_or(displayed_tick_));
  if (displayed_tick_ == 0) {
    return false;
  }
  if (display_time - std::exchange(display_time_, display_time) > recovery_deadline && previous_tick != 0) {
    resume_time_ = display_time;
    // The pause prolongs a freeze in which it has begun, but does not replace a cause that is already known.
    evidence_.follows_pause |= is_frozen_ && get_freeze().cause == FreezeCause::network;
  }
  const Tick due_tick = timeline_.get_due_tick(display_time);
  const Tick previous_due_tick = std::exchange(due_tick_, due_tick);
  const bool is_new_tick_due = previous_due_tick < due_tick;
  const std::uint64_t correction_count = timeline_.get_correction_count();
  const bool is_corrected = std::exchange(correction_count_, correction_count) != correction_count;
  // A display that is faster than the ticks has refreshes at which no frame is due.
  if (!frame_tick && (is_new_tick_due || is_corrected)) {
    if (!std::exchange(is_frozen_, true)) {
      evidence_ = {.follows_pause = display_time < resume_time_ + attempt_timeout,
                   .is_feed_late = is_corrected,
                   .first_epoch = source != nullptr ? source->get_stream_epoch() : StreamEpoch{}};
    }
    const std::uint32_t tick_count = is_new_tick_due && due_tick <= previous_due_tick + refresh_tick_count_max
                                         ? static_cast<std::uint32_t>(due_tick - previous_due_tick)
                                         : 1;
    evidence_.missed_count += tick_count;
    evidence_.has_edge_failed |= is_replacing_source && evidence_.missed_count <= failure_detection_refresh_count_max;
    if (source != nullptr) {
      examine_source(*source, due_tick, tick_count);
    }
  }
  // A stalled edge reports its delay only with the frames that end the freeze.
  if (is_frozen_ && source != nullptr) {
    if (source->get_stream_epoch() != evidence_.first_epoch) {
      evidence_.is_source_replaced = true;
    } else {
      evidence_.is_source_silent =
          display_time - source->get_receive_time() >= evidence_.missed_count * tick_period / 2;
    }
    evidence_.is_edge_late |= source->get_status().frame_rate_max < ticks_per_second;
    for (Tick tick = std::max(previous_tick, subtract_saturated(due_tick, prediction_tick_count_max));
         tick < due_tick;) {
      const std::optional<FrameArrival> arrival = source->find_arrival(++tick);
      evidence_.is_edge_late |= arrival && arrival->edge_delay > tick_period / 2;
    }
  }
  return frame_tick && std::exchange(is_frozen_, false);
}

void FreezeClassifier::examine_source(const Stream& source, Tick due_tick, std::uint32_t tick_count) {
  // Later in a freeze, an old state may be the effect of a stalled edge.
  if (const StreamStatus& status = source.get_status();
      evidence_.missed_count == tick_count && is_valid_reading(status.clock)) {
    evidence_.is_feed_late |= is_state_stale(status.state_tick, count_ticks(status.clock.tick_time));
  }
  const Tick tick = std::min(due_tick, source.get_newest_tick());
  if (tick > displayed_tick_ && source.find_arrival(tick)) {
    (source.get_decode_queue()->has_work() ? evidence_.undecoded_count : evidence_.blocked_count) += tick_count;
  }
}

Freeze FreezeClassifier::get_freeze() const {
  Freeze freeze{FreezeCause::network, evidence_.missed_count};
  const bool is_client_late = 2 * evidence_.undecoded_count > evidence_.missed_count;
  // Neither its earlier load nor the delay of its replacement has then caused the freeze.
  const bool is_source_lost = evidence_.is_source_silent && evidence_.is_source_replaced;
  if (evidence_.follows_pause && evidence_.missed_count <= count_ticks(recovery_deadline)) {
    // The client has lost its instance, its decoder's reference or its clock's phase by its own pause.
    return {FreezeCause::client_late, evidence_.missed_count};
  }
  if (evidence_.is_feed_late) {
    freeze.cause = FreezeCause::feed;
  } else if (evidence_.has_edge_failed && (is_source_lost || (!is_client_late && !evidence_.is_edge_late))) {
    freeze.cause = FreezeCause::edge_failed;
  } else if (is_client_late) {
    freeze.cause = FreezeCause::client_late;
  } else if (evidence_.is_edge_late) {
    freeze.cause = FreezeCause::edge_late;
  } else if (2 * evidence_.blocked_count > evidence_.missed_count) {
    freeze.cause = FreezeCause::reference_lost;
  }
  return freeze;
}

}  // namespace twinrender
