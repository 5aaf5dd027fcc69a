#include "client/requests/frame_requester.h"

#include "client/rate/stream_losses.h"

namespace twinrender {
namespace {

/// A longer time without an update is a suspension of the application.
constexpr Duration pause_min = get_tick_duration(4);
/// A longer silence is no stall or blackout, after which every refresh counts.
constexpr Duration outage_min = 1s;
/// An edge waits this long for a late pose or state. The next update then stands in for a lost one. An input that is
/// later than this finds its frame already rendered, so a shorter timeout costs tap latency.
constexpr Duration request_timeout = tick_period + default_edge_poll_interval;
/// An unreachable source gets only enough updates to keep its lease and return, since a recovery needs the uplink.
constexpr Duration unreachable_source_update_interval = 100ms;

void record_losses(TimePoint now, std::span<Stream* const> streams, int parity_count, LinkEstimator& link) {
  absl::InlinedVector<StreamLosses, 2> losses;
  for (Stream* stream : streams) {
    if (stream != nullptr) {
      losses.push_back({stream->take_losses(), stream->has_consecutive_losses(),
                        stream->is_granted() && stream->get_status().is_egress_limited});
    }
  }
  record_stream_losses(now, losses, parity_count, link);
}

}  // namespace

TimePoint FrameRequester::send_requests(TimePoint now) {
  const PresentationTimeline& timeline = context_.timeline;
  record_gaps(now);
  const PlayoutConditions conditions = update_conditions(now);
  const RequestTiming& timing = context_.playout.plan_timing(now, conditions);
  protection_ = plan_protection(context_.settings.tuning, conditions, timing, second_requests_.is_active(now));
  // On a slow uplink, the ticks between two updates leave at their deadlines, which a delayed downlink does not allow.
  const Duration lead = timing.pose_lead + (conditions.link.excess_delay > timing.downlink_margin / 2
                                                ? get_tick_duration(context_.uplink.get_update_interval() - 1)
                                                : Duration{});

  const Tick due_tick = timeline.get_tick_at_deadline(now + lead);
  Tick& requested_tick = context_.requested_tick;
  // A step back by more than any lead is a restart of the tick clock, not a correction of the timeline.
  if (std::exchange(timeline_id_, timeline.get_id()) != timeline.get_id() &&
      requested_tick > due_tick + count_ticks(latency_budget_max)) {
    requested_tick = 0;
    requested_state_tick_ = 0;
  }
  // The requests to a failed source may be far ahead, and its replacement would get none until they are due.
  if (conditions.has_source_failed && requested_tick > due_tick + count_ticks(pause_min)) {
    requested_tick = 0;
    requested_state_tick_ = 0;
    ++pause_count_;
  }
  // Ticks that can no longer reach their refresh are skipped, but the newest one is always requested.
  const Tick expired_tick = timeline.get_tick_at_deadline(now + conditions.round_trip);
  requested_tick = std::max(requested_tick, std::min(expired_tick, subtract_saturated(due_tick, 1)));
  if (requested_tick < due_tick) {
    record_losses(now, attempts_.get_streams(), protection_.parity_count, context_.link);
  }
  while (requested_tick < due_tick) {
    ++requested_tick;
    send_updates(now, timing);
  }
  const TimePoint update_time = timeline.get_arrival_deadline(requested_tick + 1) - lead;
  // The frames that a late client misses are probably in its socket.
  if (now - resend_interval > wake_time_) {
    resends_.postpone_requests(now);
  }
  const std::optional<Duration> overdue_time = protection_.overdue_time;
  const std::array streams{is_source_unreachable(now) ? nullptr : attempts_.get_source(), attempts_.get_twin()};
  wake_time_ = std::min(
      {update_time,
       overdue_time ? resends_.request_resends(now, streams, lead, *overdue_time, protection_.should_await_evidence)
                    : never,
       second_requests_.send_requests(now, streams, conditions)});
  return wake_time_;
}

bool FrameRequester::is_source_unreachable(TimePoint now) const {
  // After a radio outage, a healthy source must answer before it is replaced, even if some updates are lost.
  return is_source_silent(now) && (!attempts_.is_source_awaited() || attempts_.get_queueing_delay() > Duration{});
}

bool FrameRequester::is_source_silent(TimePoint now) const {
  const Stream* source = attempts_.get_source();
  return source == nullptr || attempts_.is_source_lost(now) ||
         now - source->get_activity_time() >
             (attempts_.get_queueing_delay() == Duration{} ? outage_min : reply_timeout);
}

void FrameRequester::record_gaps(TimePoint now) {
  const Stream* source = attempts_.get_source();
  // A suspension and the session's own queue are no gaps of the link.
  if (source == nullptr || now - update_time_ > pause_min || context_.link.get_estimate().is_congested()) {
    gap_meter_.skip_through(context_.requested_tick);
    return;
  }
  while (const std::optional<Gap> gap = gap_meter_.measure_gap(now, context_, *source, requests_)) {
    context_.playout.record_gap(now, *gap);
    if (!gap->is_edge_pause) {
      context_.stalls.record_gap(now, gap->length);
    }
  }
}

PlayoutConditions FrameRequester::update_conditions(TimePoint now) {
  const int stream_count = attempts_.get_source() != nullptr && attempts_.get_twin() != nullptr ? 2 : 1;
  PlayoutConditions conditions{.presentation_delay = context_.timeline.get_delay(),
                               .latch_time = context_.timeline.get_latch_time(),
                               .stream_count = stream_count,
                               .is_near_handover = attempts_.is_near_handover(),
                               .is_near_boundary = context_.settings.tuning.handover_extra_lead > Duration{} &&
                                                   context_.selector.is_near_boundary(now),
                               .is_codec_lossless = context_.decoders.get_properties().is_lossless,
                               .link = context_.link.update_estimate(now)};
  frame_rate_max_ = ticks_per_second;
  for (const Stream* stream : attempts_.get_live_streams()) {
    if (stream != nullptr) {
      conditions.round_trip = std::max(conditions.round_trip, stream->get_response_time());
      conditions.is_edge_busy = conditions.is_edge_busy || stream->get_status().is_edge_late;
      conditions.are_paths_long = conditions.are_paths_long || stream->get_status().are_paths_long;
      conditions.edge_pause = std::max<Duration>(conditions.edge_pause, stream->get_status().pause_ms * 1ms);
      frame_rate_max_ = std::min(frame_rate_max_, stream->get_status().frame_rate_max);
      const double distance_m = get_distance_m(context_.selector.get_filter().predict_position(now),
                                               context_.selector.get_projection().project(stream->get_site().position));
      conditions.excess_round_trip = std::max(
          conditions.excess_round_trip, stream->get_round_trip_lower_bound() - get_reference_round_trip(distance_m));
    }
  }
  conditions.has_source_failed = attempts_.get_source() != nullptr && attempts_.get_live_streams()[0] == nullptr;
  conditions.budget = context_.rate.plan_budget(
      now, conditions.link, {stream_count, conditions.is_near_handover, frame_rate_max_, protection_.parity_count});
  conditions.state_transit_time = attempts_.get_state_transit_time();
  const Stream* source = attempts_.get_source();
  context_.stalls.set_near_handover(conditions.is_near_handover);
  conditions.expected_gap =
      context_.stalls.get_expected_gap(now, base_slack + context_.settings.tuning.latency_budget,
                                       source != nullptr ? std::string_view(source->get_site().id) : std::string_view{},
                                       attempts_.get_destination_site_id());
  conditions.typical_gap = context_.stalls.get_typical_gap();
  return conditions;
}

TimePoint FrameRequester::fill_request(TimePoint now, const RequestTiming& timing, StreamUpdate& update) {
  const PresentationTimeline& timeline = context_.timeline;
  const Tick tick = context_.requested_tick;
  const TimePoint display_time = timeline.get_arrival_deadline(tick) + timeline.get_latch_time();
  // The state tick never decreases, so the lag rises by at most 1 per tick.
  requested_state_tick_ = std::clamp(requested_state_tick_, subtract_saturated(tick, timing.state_lag), tick);
  update.request = {tick, static_cast<std::uint8_t>(tick - requested_state_tick_),
                    poses_.assign_pose(now, tick, display_time)};
  update.is_pose_predicted = poses_.is_prediction_enabled();
  const std::optional<InputDeadlines::Input> input =
      context_.input_deadlines.update_required_input(display_time + tick_period - timing.input_latency_max);
  if (!input || update.request.state_lag <= timing.state_lag_min) {
    return distant_past;
  }
  update.required_input_sequence = input->sequence;
  update.state_lag_min = static_cast<std::uint8_t>(timing.state_lag_min);
  // The input takes as long to the leader as its state takes back, and waits up to a tick for its seal.
  return input->creation_time + 2 * attempts_.get_state_transit_time() + tick_period;
}

void FrameRequester::send_updates(TimePoint now, const RequestTiming& timing) {
  const Tick tick = context_.requested_tick;
  UplinkMessage message;
  auto& update = std::get<StreamUpdate>(message);
  update.send_time = now.time_since_epoch();
  // An instance that got no updates still follows its old deadlines, which only a new timeline id discards at once.
  if (now - std::exchange(update_time_, now) > pause_min) {
    ++pause_count_;
  }
  update.timeline_id = timeline_id_ + pause_count_;
  const TimePoint input_arrival_time = fill_request(now, timing, update);
  update.clock_epoch = static_cast<std::uint8_t>(context_.timeline.get_clock_epoch());
  const ByteBudget& budget = context_.rate.get_budget();
  update.frame_rate = budget.frame_rate;
  const SessionId session_id = context_.settings.credentials.token.session_id;
  // An update costs an overloaded edge a part of what the omitted frame saves.
  if (++unsent_update_count_ < context_.uplink.get_update_interval() ||
      (!is_tick_rendered(tick, update.frame_rate, session_id) && frame_rate_max_ < ticks_per_second)) {
    return;
  }
  update.bitrate_kbit_per_s = budget.bitrate_kbit_per_s;
  update.pacing_kbit_per_s = budget.pacing_kbit_per_s;
  update.is_path_long = timing.is_path_long || timing.is_link_noisy;
  update.should_send_pairs = context_.link.get_estimate().needs_pairs;
  update.seal_budget_ms = to_saturated_ms(context_.timeline.get_delay() - timing.downlink_margin / 2);
  update.downlink_margin_ms = to_saturated_ms(timing.downlink_margin);
  update.should_send_checksum = context_.settings.tuning.should_verify_frames;
  SentRequest sent{update.request, now, timing.round_trip,
                   protection_.overdue_time.value_or(timing.overdue_time) - timing.overdue_time};
  sent.input_arrival_time = input_arrival_time;
  for (int count = std::min(std::exchange(unsent_update_count_, 0), context_.uplink.get_update_interval()); count > 0;
       --count, sent.request.tick -= 1) {
    if (is_tick_rendered(sent.request.tick, update.frame_rate, session_id)) {
      requests_.add_request(sent);
    }
  }
  const Stream* twin = attempts_.get_twin();
  if (attempts_.get_source() != nullptr && twin != nullptr && twin->get_first_frame()) {
    update.signature_percent = budget.signature_percent;
    update.should_vary_folding = attempts_.get_source()->can_vary_folding() && twin->can_vary_folding();
  }
  update.has_surfaces = context_.decoders.get_properties().has_surfaces;
  std::size_t sent_size = 0;
  std::size_t input_size = 0;
  for (Stream* stream : attempts_.get_streams()) {
    if (stream == nullptr || (stream == attempts_.get_source() && is_source_unreachable(now) &&
                              now - source_update_time_ < unreachable_source_update_interval)) {
      continue;
    }
    source_update_time_ = stream == attempts_.get_source() ? now : source_update_time_;
    update.role = get_role(*stream);
    update.parity_count = update.role == StreamRole::twin ? protection_.twin_parity_count : protection_.parity_count;
    update.render_budget =
        context_.timeline.get_arrival_deadline(tick) - now - stream->get_response_time() - timing.downlink_margin;
    // A burst that drops a request is likely to drop its frame too, so the edge does better to wait for its end.
    if (!context_.link.get_estimate().has_loss_bursts) {
      update.input_wait_ms =
          to_saturated_ms(std::min(update.render_budget, timing.slack - timing.downlink_margin) - request_timeout);
    }
    update.site_update_checksum = stream->get_site_update_checksum();
    stream->report_delivery(update, context_.link.get_estimate().has_recent_queue);
    update.feedback = {stream->get_feedback()};
    update.unacknowledged_tick_count_max = protection_.unacknowledged_tick_count_max;
    update.stall_report = stream == attempts_.get_source() ? context_.stalls.take_report(now) : std::nullopt;
    send_pose_history(now, *stream);
    input_size += send_update_with_inputs(*stream, message);
    if (protection_.should_repeat_requests) {
      ResendRequest repetition = stream->create_resend_request(now);
      repetition.requests.push_back({update.request});
      stream->send_message(repetition);
    }
    sent_size += stream->take_sent_size();
  }
  context_.uplink.plan_updates(now, sent_size - input_size, context_.inputs.get_pending_size());
}

std::size_t FrameRequester::send_update_with_inputs(Stream& stream, UplinkMessage& message) {
  // A client that has not heard of its session may still resume it, which restarts the input sequence. An input that
  // it had sent before could then be applied twice.
  if (!context_.is_session_open) {
    stream.send_message(message);
    return 0;
  }
  InputQueue& inputs = context_.inputs;
  const bool is_source = &stream == attempts_.get_source();
  const std::size_t size_max = context_.uplink.get_input_size_max() + InputQueue::encoded_input_size_max;
  auto& update = std::get<StreamUpdate>(message);
  // A backlog advances only through the ranges, so they get most of the budget.
  inputs.fill_update(update, is_source && inputs.get_pending_size() > size_max ? size_max / 3 : size_max);
  stream.send_message(message);
  std::size_t sent_size = InputQueue::get_encoded_size(update.inputs);
  if (!is_source) {
    return sent_size;
  }
  if (std::exchange(input_epoch_, stream.get_stream_epoch()) != stream.get_stream_epoch()) {
    inputs.restart_ranges();
  }
  InputSequence& sent_sequence = sent_sequences_.back();
  sent_sequence = std::max(sent_sequence, update.inputs.confirmed_sequence + update.inputs.payloads.size());
  InputSequence covered_sequence = update.inputs.confirmed_sequence + update.inputs.payloads.size();
  const auto send_range = [&](const std::optional<InputRange>& range) {
    if (!range) {
      return;
    }
    stream.send_message(*range);
    sent_size += InputQueue::get_encoded_size(range->batch);
    const InputSequence previous_sequence = range->batch.confirmed_sequence + range->skipped_count;
    for (InputSequence* sequence : {&sent_sequence, &covered_sequence}) {
      if (previous_sequence <= *sequence) {
        *sequence = std::max(*sequence, previous_sequence + range->batch.payloads.size());
      }
    }
  };
  send_range(
      inputs.create_next_range(update.inputs, std::max(size_max - sent_size, InputQueue::encoded_input_size_max)));
  // The edge drops everything after a lost input, so the first transmissions do not wait for the cycle of the repeats.
  send_range(inputs.create_range_after(std::max(covered_sequence, sent_sequences_.front())));
  send_range(inputs.create_range_after(sent_sequence));
  std::shift_left(sent_sequences_.begin(), sent_sequences_.end(), 1);
  return sent_size;
}

void FrameRequester::send_pose_history(TimePoint now, Stream& stream) {
  const StreamRole role = get_role(stream);
  const StreamStatus& status = stream.get_status();
  if (role >= StreamRole::displayed || status.has_pose_history) {
    return;
  }
  // A replacement does not wait for the history, whose repeats would fill a slow uplink. A join's is nearly empty.
  if (role == StreamRole::replacement &&
      (attempts_.get_source() != nullptr || attempts_.get_queueing_delay() > Duration{})) {
    const bool is_lost = status.is_preparing() && TimePoint(status.echoed_time) >= pose_history_time_;
    if (stream.get_stream_epoch() <= pose_history_epoch_ && !is_lost) {
      return;
    }
    pose_history_epoch_ = std::max(pose_history_epoch_, stream.get_stream_epoch());
    pose_history_time_ = now;
  }
  stream.send_message(poses_.get_history());
}

void FrameRequester::send_input(TimePoint now, InputSequence sequence) {
  Stream* source = attempts_.get_source();
  if (source == nullptr) {
    return;
  }
  context_.input_deadlines.record_input(now, sequence);
  // Further inputs of the same tick, and all for a silent source, wait for an update, which bounds the packet rate.
  if (!is_source_silent(now) && std::exchange(input_tick_, context_.requested_tick) != context_.requested_tick) {
    UplinkMessage message;
    context_.inputs.fill_batch(message.emplace<InputBatch>());
    source->send_message(message);
  }
}

StreamRole FrameRequester::get_role(const Stream& stream) const {
  if (&stream == attempts_.get_source()) {
    return attempts_.get_twin() != nullptr ? StreamRole::handing_over : StreamRole::displayed;
  }
  return attempts_.is_twin_urgent() ? StreamRole::replacement : StreamRole::twin;
}

}  // namespace twinrender
