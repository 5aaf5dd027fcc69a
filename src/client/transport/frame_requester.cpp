#include "client/transport/frame_requester.h"

namespace twinrender {
namespace {

/// A longer time without an update is a suspension of the application.
constexpr Duration pause_min = get_tick_duration(4);
/// An overdue frame is requested this often, without waiting for a round trip, since the link may return at any time.
constexpr Duration resend_interval = 5ms;
/// The least mean interval of those requests, so that they do not add much to the load of a host that is late.
constexpr Duration resend_request_cost = 2 * tick_period;
/// On a lossy link, a new input is repeated this many times, or a loss burst would delay it by several ticks.
constexpr int input_repeat_count = 6;
/// A larger step back is a restart of the tick clock, not a correction of the timeline.
constexpr TickCount correction_tick_count_max = 12;
constexpr TickCount pose_history_interval_tick_count = 3;
/// A resend is larger than its frame, and the link must still carry the stream beside the resends.
constexpr int resend_time_ratio = 4;

}  // namespace

TimePoint FrameRequester::send_requests(TimePoint now) {
  const PresentationTimeline& timeline = context_.timeline;
  context_.rate.record_silence(now);
  std::uint8_t frame_rate_max = ticks_per_second;
  for (const Stream* stream : attempts_.get_streams()) {
    frame_rate_max = stream != nullptr ? std::min(frame_rate_max, stream->get_status().frame_rate_max) : frame_rate_max;
  }
  context_.rate.set_frame_rate_max(frame_rate_max);
  record_gaps(now);
  const PlayoutConditions conditions = get_conditions(now);
  const RequestPlan& plan = context_.playout.plan_requests(now, conditions);
  const Duration lead = plan.pose_lead;

  const Tick due_tick = timeline.get_tick_at_deadline(now + lead);
  Tick& requested_tick = context_.requested_tick;
  if (std::exchange(timeline_id_, timeline.get_id()) != timeline.get_id() &&
      requested_tick > due_tick + correction_tick_count_max) {
    requested_tick = 0;
    requested_state_tick_ = 0;
  }
  // Ticks that can no longer reach their refresh are skipped, but the newest one is always requested.
  const Tick expired_tick = timeline.get_tick_at_deadline(now + conditions.round_trip);
  requested_tick = std::max(requested_tick, std::min(expired_tick, subtract_saturated(due_tick, 1)));
  while (requested_tick < due_tick) {
    ++requested_tick;
    send_updates(now, plan);
  }
  const TimePoint update_time = std::min(timeline.get_arrival_deadline(requested_tick + 1) - lead, repeat_inputs(now));
  // The frames that a late client misses are probably in its socket.
  if (now - resend_interval > wake_time_) {
    resend_check_time_ = std::max(resend_check_time_, now + resend_interval);
  }
  wake_time_ =
      plan.overdue_time
          ? std::min(update_time, request_resends(now, *plan.overdue_time, conditions.budget.transmission_time))
          : update_time;
  return wake_time_;
}

void FrameRequester::record_gaps(TimePoint now) {
  const Stream* source = attempts_.get_source();
  // A suspension and the session's own queue are no gaps of the link.
  if (source == nullptr || now - update_time_ > pause_min || context_.rate.is_congested()) {
    gap_meter_.skip_through(context_.requested_tick);
    return;
  }
  while (const std::optional<Gap> gap = gap_meter_.measure_gap(now, context_, *source, requests_)) {
    context_.playout.record_gap(now, gap->length);
    if (!gap->is_edge_pause) {
      context_.stalls.record_gap(now, gap->length);
    }
  }
}

PlayoutConditions FrameRequester::get_conditions(TimePoint now) const {
  const int stream_count = attempts_.get_source() != nullptr && attempts_.get_twin() != nullptr ? 2 : 1;
  PlayoutConditions conditions{.presentation_delay = context_.timeline.get_delay(),
                               .latch_time = context_.timeline.get_latch_time(),
                               .stream_count = stream_count,
                               .is_near_handover = attempts_.is_near_handover(),
                               .is_near_boundary = attempts_.is_near_boundary(),
                               .is_codec_lossless = context_.codec.is_lossless(),
                               .budget = {context_.rate.get_spare_shard_count(stream_count),
                                          context_.rate.get_spare_shard_count(2 * stream_count),
                                          context_.rate.get_transmission_time(context_.playout.get_plan().parity_count),
                                          context_.rate.get_queueing_time(context_.playout.get_plan().parity_count),
                                          context_.rate.is_congested()}};
  for (const Stream* stream : attempts_.get_live_streams()) {
    if (stream != nullptr) {
      conditions.round_trip = std::max(conditions.round_trip, stream->get_round_trip());
      conditions.is_edge_late = conditions.is_edge_late || stream->get_status().is_edge_late;
      const double distance_m = get_distance_m(context_.selector.get_filter().predict_position(now),
                                               context_.selector.get_projection().project(stream->get_site().position));
      conditions.excess_round_trip = std::max(
          conditions.excess_round_trip, stream->get_round_trip_lower_bound() - get_reference_round_trip(distance_m));
    }
  }
  conditions.state_transit_time = attempts_.get_state_transit_time();
  const Stream* source = attempts_.get_source();
  conditions.expected_gap =
      context_.stalls.get_expected_gap(now, PlayoutController::base_slack + context_.settings.tuning.latency_budget,
                                       source != nullptr ? std::string_view(source->get_site().id) : std::string_view{},
                                       attempts_.get_destination_site_id());
  return conditions;
}

FrameRequest FrameRequester::create_request(TimePoint now, const RequestPlan& plan) {
  const Tick tick = context_.requested_tick;
  // The state tick never decreases, so the lag rises by at most 1 per tick.
  requested_state_tick_ = std::clamp(requested_state_tick_, subtract_saturated(tick, plan.state_lag), tick);
  const TimePoint display_time = context_.timeline.get_arrival_deadline(tick) + context_.timeline.get_latch_time();
  return {tick, static_cast<std::uint8_t>(tick - requested_state_tick_), poses_.assign_pose(now, tick, display_time)};
}

void FrameRequester::send_updates(TimePoint now, const RequestPlan& plan) {
  const Tick tick = context_.requested_tick;
  UplinkMessage message;
  auto& update = std::get<StreamUpdate>(message);
  update.send_time = now.time_since_epoch();
  // An instance that got no updates still follows its old deadlines, which only a new timeline id discards at once.
  if (now - std::exchange(update_time_, now) > pause_min) {
    ++pause_count_;
  }
  update.timeline_id = timeline_id_ + pause_count_;
  update.request = create_request(now, plan);
  update.clock_epoch = static_cast<std::uint8_t>(context_.timeline.get_clock_epoch());
  update.frame_rate = context_.rate.get_frame_rate();
  const bool is_rendered = is_tick_rendered(tick, update.frame_rate, context_.settings.credentials.token.session_id);
  // An update costs an overloaded edge a part of what the omitted frame saves.
  if (++unsent_update_count_ < context_.uplink.get_update_interval() ||
      (!is_rendered && context_.rate.is_limited_by_edge())) {
    return;
  }
  unsent_update_count_ = 0;
  update.bitrate_kbit_per_s = context_.rate.get_bitrate_kbit_per_s(
      attempts_.get_source() != nullptr && attempts_.get_twin() != nullptr ? 2 : 1);
  update.seal_budget_ms = to_saturated_ms(context_.timeline.get_delay() - plan.downlink_margin / 2);
  update.should_send_checksum = context_.settings.tuning.should_verify_frames;
  if (is_rendered) {
    requests_.add_request({update.request, now, plan.parity_count > 0});
  }
  update.may_request_resend = plan.overdue_time.has_value();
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
    update.unacknowledged_tick_count_max = plan.unacknowledged_tick_count_max;
    update.stall_report = stream == attempts_.get_source() ? context_.stalls.take_report(now) : std::nullopt;
    const bool needs_history = update.role < StreamRole::displayed && !stream->get_status().has_pose_history;
    if (needs_history && (stream->get_status().state_tick == 0 || tick % pose_history_interval_tick_count == 0)) {
      stream->send_message(poses_.get_history());
    }
    stream->send_message(message);
    if (plan.should_repeat_requests) {
      stream->send_message(
          ResendRequest{{update.request}, update.send_time, to_saturated_ms(stream->get_round_trip())});
    }
  }
}

TimePoint FrameRequester::send_inputs(TimePoint now) {
  // Further inputs of the same tick wait for its update, which bounds the packet rate.
  if (std::exchange(input_tick_, context_.requested_tick) != context_.requested_tick) {
    send_input_batch();
    input_repeat_count_ = context_.playout.get_plan().should_repeat_inputs ? input_repeat_count : 0;
    input_repeat_time_ = now + resend_interval;
  }
  return input_repeat_count_ > 0 ? input_repeat_time_ : never;
}

TimePoint FrameRequester::repeat_inputs(TimePoint now) {
  if (context_.inputs.get_pending_count() == 0) {
    input_repeat_count_ = 0;
  }
  if (input_repeat_count_ > 0 && now >= input_repeat_time_) {
    send_input_batch();
    --input_repeat_count_;
    input_repeat_time_ = now + resend_interval;
  }
  return input_repeat_count_ > 0 ? input_repeat_time_ : never;
}

void FrameRequester::send_input_batch() {
  if (Stream* source = attempts_.get_source()) {
    UplinkMessage message;
    context_.inputs.fill_batch(message.emplace<InputBatch>());
    source->send_message(message);
  }
}

StreamRole FrameRequester::get_role(const Stream& stream) const {
  if (&stream == attempts_.get_source()) {
    return attempts_.get_twin() != nullptr ? StreamRole::handing_over : StreamRole::displayed;
  }
  return attempts_.is_replacing_source() ? StreamRole::replacement : StreamRole::twin;
}

TimePoint FrameRequester::request_resends(TimePoint now, Duration overdue_time, Duration transmission_time) {
  const bool may_send = now >= resend_check_time_;
  std::ptrdiff_t request_count = 0;
  TimePoint check_time = never;
  for (Stream* stream : attempts_.get_streams()) {
    const std::optional<FirstFrame> first_frame = stream != nullptr ? stream->get_first_frame() : std::nullopt;
    if (!first_frame) {
      continue;
    }
    // A path that delays by more than the slack would deliver every request, and every resend too late.
    const Duration slack = context_.playout.get_plan().pose_lead - stream->get_round_trip();
    if (std::max(context_.rate.get_excess_delay(), now - stream->get_receive_time() - tick_period) > slack ||
        stream->is_delayed()) {
      continue;
    }
    ResendRequest resend{.send_time = now.time_since_epoch(),
                         .round_trip_ms = to_saturated_ms(stream->get_round_trip())};
    const std::optional<FrameArrival> newest = stream->find_arrival(stream->get_newest_tick());
    const Tick expired_tick = context_.timeline.get_tick_at_deadline(now + stream->get_round_trip());
    const Tick settled_tick = std::max<Tick>({stream->get_feedback().decoded_tick, first_frame->tick,
                                              subtract_saturated(context_.requested_tick, requests_per_resend_max)});
    for (Tick tick = settled_tick + 1; tick <= context_.requested_tick; ++tick) {
      const SentRequest* sent = requests_.find_request(tick);
      // A frame that has missed its refresh is still needed by the later ones that have arrived and reference it.
      // At a late edge, a frame is probably still queued unless a later one has arrived.
      const bool is_needed =
          (tick > expired_tick && !stream->get_status().is_edge_late) || tick < stream->get_newest_tick();
      if (sent == nullptr || !is_needed || stream->has_frame(tick)) {
        continue;
      }
      // While the downlink still delivers earlier frames, this one is delayed rather than lost.
      const TimePoint delivery_end_time = newest && newest->tick < tick ? newest->time + tick_period : distant_past;
      const TimePoint resend_time = std::max({get_earliest_arrival(context_.timeline, *stream, *sent) + overdue_time,
                                              stream->get_receive_time() + transmission_time, delivery_end_time});
      if (may_send && now >= resend_time) {
        resend.requests.push_back(sent->request);
      }
      check_time = std::min(check_time, resend_time);
    }
    if (!resend.requests.empty()) {
      stream->send_message(resend);
      request_count += std::ssize(resend.requests);
    }
  }
  if (request_count > 0) {
    resend_allowance_.spend(now, resend_request_cost);
    resend_check_time_ = std::max(now + resend_interval + resend_time_ratio * request_count * transmission_time,
                                  resend_allowance_.get_refill_time(resend_request_cost));
  }
  return std::max(check_time, resend_check_time_);
}

}  // namespace twinrender
