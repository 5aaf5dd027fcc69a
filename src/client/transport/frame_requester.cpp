#include "client/transport/frame_requester.h"

namespace twinrender {
namespace {

/// A frame is requested again only if one at most this many ticks older has arrived.
constexpr TickCount resend_gap_tick_count = 2;
/// After a stall the client names at most this many overdue ticks.
constexpr TickCount backlog_tick_count_max = 4;
/// A larger step back is a restart of the tick clock, not a correction of the timeline.
constexpr TickCount correction_tick_count_max = 12;
constexpr TickCount pose_history_interval_tick_count = 3;
/// A tighter limit would enlarge the frames whenever a queue delays their acknowledgements, which prolongs the queue.
constexpr std::uint8_t chain_tick_count_max = 60;
constexpr std::uint8_t clean_link_parity_count = 2;

}  // namespace

TimePoint FrameRequester::send_requests(TimePoint now) {
  const PresentationTimeline& timeline = context_.timeline;
  Duration round_trip{};
  for (const Stream* stream : attempts_.get_streams()) {
    round_trip = std::max(round_trip, stream != nullptr ? stream->get_round_trip() : Duration{});
  }
  const RequestPlan plan = context_.link.plan_requests(
      now, {.round_trip = round_trip,
            .latch_time = timeline.get_latch_time(),
            .stream_count = attempts_.get_source() != nullptr && attempts_.get_twin() != nullptr ? 2U : 1U,
            .is_in_handover = attempts_.is_in_attempt() && !attempts_.is_settling_join(),
            .is_handover_expected = attempts_.is_handover_expected(),
            .is_near_boundary = attempts_.is_near_boundary()});
  const Duration lead = plan.pose_lead;

  const Tick due_tick = timeline.get_tick_at_deadline(now + lead);
  Tick& requested_tick = context_.requested_tick;
  if (std::exchange(timeline_id_, timeline.get_id()) != timeline.get_id() &&
      requested_tick > due_tick + correction_tick_count_max) {
    requested_tick = 0;
  }
  // Ticks that can no longer reach their refresh are skipped, but the newest one is always requested.
  const Tick expired_tick =
      std::max(timeline.get_tick_at_deadline(now + round_trip), subtract_saturated(due_tick, backlog_tick_count_max));
  requested_tick = std::max(requested_tick, std::min(expired_tick, subtract_saturated(due_tick, 1)));
  while (requested_tick < due_tick) {
    ++requested_tick;
    send_updates(now, plan);
  }
  const TimePoint update_time = timeline.get_arrival_deadline(requested_tick + 1) - lead;
  return plan.resend_lead ? std::min(update_time, request_resends(now, plan)) : update_time;
}

void FrameRequester::send_updates(TimePoint now, const RequestPlan& plan) {
  const Tick tick = context_.requested_tick;
  UplinkMessage message;
  auto& update = std::get<StreamUpdate>(message);
  update.send_time = now.time_since_epoch();
  // An instance that got no updates still follows its old deadlines, which only a new timeline id discards at once.
  if (now - std::exchange(update_time_, now) > get_tick_duration(backlog_tick_count_max)) {
    ++pause_count_;
  }
  update.timeline_id = timeline_id_ + pause_count_;
  update.tick = tick;
  update.clock_epoch = static_cast<std::uint8_t>(context_.timeline.get_clock_epoch());
  update.pose =
      poses_.assign_pose(now, tick, context_.timeline.get_arrival_deadline(tick) + context_.timeline.get_latch_time());
  context_.rate.set_streams(attempts_.get_source() != nullptr && attempts_.get_twin() != nullptr ? 2 : 1, 0);
  update.frame_rate = context_.rate.get_frame_rate();
  update.should_send_checksum = context_.settings.tuning.should_verify_frames;
  update.may_request_resend = plan.resend_lead.has_value();
  // A client that has not heard of its session may still resume it, which restarts the input sequence. An input that
  // it had sent before could then be applied twice.
  if (context_.is_session_open) {
    context_.inputs.fill_batch(update.inputs);
  }
  for (Stream* stream : attempts_.get_streams()) {
    if (stream == nullptr) {
      continue;
    }
    update.role = get_role(*stream);
    update.parity_count = update.role == StreamRole::twin ? plan.twin_parity_count : plan.parity_count;
    update.render_budget =
        context_.timeline.get_arrival_deadline(tick) - now - stream->get_round_trip() - plan.downlink_margin;
    update.site_update_checksum = stream->get_site_update_checksum();
    update.feedback = {stream->get_feedback()};
    // Only a resend repairs a chain in time. Without one, each frame references an acknowledged one.
    update.unacknowledged_tick_count_max =
        plan.resend_lead || plan.parity_count <= clean_link_parity_count ? chain_tick_count_max : 0;
    const bool needs_history = update.role < StreamRole::displayed && !stream->get_status().has_pose_history;
    if (needs_history && (stream->get_status().state_tick == 0 || tick % pose_history_interval_tick_count == 0)) {
      stream->send_message(poses_.get_history());
    }
    stream->send_message(message);
  }
}

void FrameRequester::send_inputs() {
  // Further inputs of the same tick wait for its update, which bounds the packet rate.
  if (attempts_.get_source() != nullptr &&
      std::exchange(input_tick_, context_.requested_tick) != context_.requested_tick) {
    UplinkMessage message;
    context_.inputs.fill_batch(message.emplace<InputBatch>());
    attempts_.get_source()->send_message(message);
  }
}

StreamRole FrameRequester::get_role(const Stream& stream) const {
  if (&stream == attempts_.get_source()) {
    return attempts_.get_twin() != nullptr ? StreamRole::handing_over : StreamRole::displayed;
  }
  return attempts_.is_replacing_source() ? StreamRole::replacement : StreamRole::twin;
}

TimePoint FrameRequester::request_resends(TimePoint now, const RequestPlan& plan) {
  const Duration lead = *plan.resend_lead;
  const Tick tick = context_.timeline.get_tick_at_deadline(now + lead);
  if (std::exchange(resend_checked_tick_, tick) != tick) {
    const TickCount gap_tick_count = resend_gap_tick_count + count_ticks(context_.settings.tuning.handover_extra_lead);
    for (Stream* stream : attempts_.get_streams()) {
      // If the previous frames are missing too, the stream is stalled, and resends would only add to its load.
      // While the downlink still delivers, the frame is queued rather than lost, and a resend would delay the next one.
      if (stream != nullptr && stream->get_newest_tick() + gap_tick_count >= tick &&
          now - stream->get_receive_time() >= plan.transmission_time && !stream->has_frame(tick)) {
        stream->send_repeatedly(ResendRequest{tick});
      }
    }
  }
  return context_.timeline.get_arrival_deadline(tick + 1) - lead;
}

}  // namespace twinrender
