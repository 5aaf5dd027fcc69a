#include "edge/render_instance.h"

#include "edge/game_calls.h"
#include "protocol/overloaded.h"
#include "protocol/prefetch.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// As long as the client waits before it tells the application that frames have stopped.
constexpr Duration stall_timeout = 1s;
constexpr Duration site_update_interval = 500ms;
/// Only the StreamEnd carries a rejection or a failure, so each end check repeats it until the client's release.
constexpr int end_message_count_max = 10;

/// Adds with wraparound, since a client's timestamp may hold any value.
Duration add_wrapping(Duration first, Duration second) {
  return Duration(static_cast<std::uint64_t>(first.count()) + static_cast<std::uint64_t>(second.count()));
}

bool is_valid_batch(const InputBatch& batch) {
  return batch.payloads.size() <= inputs_per_update_max &&
         std::ranges::all_of(batch.payloads, [](ByteView payload) { return payload.size() <= input_payload_size_max; });
}

}  // namespace

RenderInstance::RenderInstance(TimePoint now, std::shared_ptr<InstanceRecord> record, WorkerContext& context)
    : downlink_(*record, context),
      context_(context),
      record_(std::move(record)),
      input_forwarder_(now),
      receive_time_(record_->admission_time),
      pipeline_(*record_, context) {}

const SessionView* RenderInstance::find_attached_session() const {
  const std::vector<WorldVersionPointer>& versions = context_.view->versions;
  return versions.empty() ? nullptr : record_->find_attached_session(*versions.back());
}

void RenderInstance::prefetch_record() const {
  prefetch_object(*record_);
  downlink_.prefetch_retained_slot(pipeline_.get_pending_tick());
  pipeline_.prefetch_objects();
}

void RenderInstance::prefetch_session() const {
  if (const SessionView* session = context_.view->find_session(get_identity().session_id)) {
    prefetch_object(*session);
  }
}

void RenderInstance::prefetch_frame_state() const {
  downlink_.prefetch_retained_payload(pipeline_.get_pending_tick());
  pipeline_.prefetch_frame_state();
}

bool RenderInstance::handle_datagram(TimePoint now, const Address& source, MutableByteView datagram) {
  const std::optional<ByteView> plaintext = downlink_.open_datagram(now, source, datagram);
  std::optional<UplinkMessage> message = plaintext ? decode_message<UplinkMessage>(*plaintext) : std::nullopt;
  if (!message) {
    return plaintext && has_unknown_type<UplinkMessage>(*plaintext);
  }
  receive_time_ = now;
  bool is_valid = true;
  if (!record_->has_renderer_failed || std::holds_alternative<StreamRelease>(*message)) {
    run_game_code(context_, *record_, [&] { is_valid = handle_message(now, *message); });
  }
  return is_valid;
}

bool RenderInstance::handle_message(TimePoint now, UplinkMessage& message) {
  bool is_valid = true;
  std::visit(Overloaded{
                 [&](const StreamUpdate& update) { is_valid = handle_update(now, update); },
                 [&](const InputBatch& batch) { is_valid = handle_inputs(now, batch); },
                 [&](const InputRange& range) { is_valid = handle_inputs(now, range.batch, range.skipped_count); },
                 [&](const FinalInputs& inputs) { is_valid = handle_final_inputs(inputs); },
                 [&](const PoseHistory& history) {
                   is_valid = history.poses.size() <= pose_history_count_max;
                   if (is_valid && !std::exchange(has_pose_history_, true)) {
                     pipeline_.handle_pose_history(history);
                   }
                 },
                 [&](const ResendRequest& resend) { is_valid = handle_resend(now, resend); },
                 [&](const StreamRelease& release) { handle_release(release); },
                 [&](const PathChallenge& challenge) { downlink_.handle_challenge(challenge); },
                 [&](SessionReports& reports) {
                   report_receiver_.handle_reports(now, std::move(reports), echo_offset_, *record_, context_);
                 },
                 [&](const FrameFeedback& feedback) { pipeline_.handle_feedback(feedback); },
                 [&](const SecondRequest& request) { pipeline_.handle_second_request(now, request); },
             },
             message);
  return is_valid;
}

bool RenderInstance::handle_update(TimePoint now, const StreamUpdate& update) {
  if (update.role > StreamRole::handing_over || update.request.tick > tick_max || !handle_inputs(now, update.inputs)) {
    return false;
  }
  // A reordered update does not turn a displayed instance back into a twin.
  if (update.role != record_->role && (update.role >= StreamRole::displayed || !record_->is_displayed())) {
    record_->role = update.role;
  }
  if (update.feedback.decoded_tick > decoded_tick_ || decode_time_ == never) {
    decoded_tick_ = update.feedback.decoded_tick;
    decode_time_ = now;
  }
  record_->is_stalled.store(now - decode_time_ > stall_timeout, std::memory_order_relaxed);
  record_->loss_percent.store(std::min<std::uint8_t>(update.loss_percent, 100), std::memory_order_relaxed);
  echo_offset_ = add_wrapping(update.send_time, -now.time_since_epoch());
  downlink_.handle_update(now, update);
  pipeline_.handle_update(now, update);
  if (update.stall_report && stall_report_limiter_.try_accept(now, *update.stall_report)) {
    context_.exchange.reported_stalls.push({get_identity().session_id, *update.stall_report});
  }

  const EncodedSiteUpdate* site_update = context_.view->site_update.get();
  const auto* page = site_update != nullptr ? site_update->find_next_page(update.site_update_checksum) : nullptr;
  if (page != nullptr && record_->is_displayed() && now >= next_site_update_time_) {
    downlink_.send_encoded_message(page->message);
    next_site_update_time_ = now + site_update_interval;
  }
  return true;
}

bool RenderInstance::handle_resend(TimePoint now, const ResendRequest& resend) {
  if (resend.requests.size() > requests_per_resend_max) {
    return false;
  }
  for (const RepeatedRequest& repeated : resend.requests) {
    pipeline_.add_repeated_request(repeated.request);
  }
  downlink_.handle_resend(now, resend);
  return true;
}

bool RenderInstance::handle_inputs(TimePoint now, const InputBatch& batch, std::size_t skipped_count) {
  if (!is_valid_batch(batch)) {
    return false;
  }
  confirmed_sequence_ = std::max(confirmed_sequence_, batch.confirmed_sequence);
  pipeline_.record_input(batch.confirmed_sequence + skipped_count + batch.payloads.size());
  if (const SessionView* session = find_attached_session()) {
    input_forwarder_.handle_batch(now, *session, batch, skipped_count, context_);
  }
  return true;
}

bool RenderInstance::handle_final_inputs(const FinalInputs& inputs) {
  if (!is_valid_batch(inputs.range.batch)) {
    return false;
  }
  if (const SessionView* session = find_attached_session(); session != nullptr && !record_->has_ended()) {
    // If some inputs never arrive, the end of the lease closes the session.
    record_->should_close_session = true;
    if (auto commands = input_forwarder_.handle_final_inputs(*session, inputs, context_)) {
      record_->final_inputs = std::move(*commands);
      record_->has_final_inputs = true;
      handle_release({.should_close_session = true});
    }
  }
  return true;
}

void RenderInstance::handle_release(const StreamRelease& release) {
  if (release.should_close_session && !record_->has_ended()) {
    context_.exchange.commands.push(record_->create_close());
    record_->should_close_session = true;
  }
  is_released_ = true;
  record_->mark_ended();
}

bool RenderInstance::run_tick(TimePoint now, Duration wait_time) {
  const TimePoint start_time = context_.host->read_work_clock();
  const TickOutcome outcome = pipeline_.run_tick(now, wait_time);
  if (outcome == TickOutcome::no_frame) {
    send_status(now);
  } else if (outcome == TickOutcome::completed) {
    send_completed_frame(now, start_time);
  }
  return outcome != TickOutcome::omitted;
}

bool RenderInstance::run_second_rendering(TimePoint now, bool has_capacity) {
  const TimePoint start_time = context_.host->read_work_clock();
  const TickOutcome outcome = pipeline_.run_second_rendering(now, has_capacity && !downlink_.has_backlog());
  if (outcome == TickOutcome::completed) {
    send_completed_frame(now, start_time);
  }
  return outcome != TickOutcome::omitted;
}

bool RenderInstance::send_completed_frame(TimePoint now, TimePoint start_time) {
  bool has_sent = false;
  run_game_code(context_, *record_, [&] {
    const std::optional<CompletedFrame> frame = pipeline_.take_completed_frame(now);
    has_sent = frame && !record_->has_renderer_failed;
    if (!has_sent) {
      return;
    }
    // The client must not take the worker's time for a delay of its path.
    const auto get_work_time = [&] { return context_.host->read_work_clock() - start_time; };
    const MutableByteView payload = pipeline_.encode_payload(now, *frame, [&] {
      const Duration work_time = get_work_time();
      work_time_ms_ = work_times_.add_sample(work_time);
      return create_status(now + work_time);
    });
    if (record_->is_on_trial) {
      send_status(now);
    } else if (frame->header.is_second_rendering) {
      downlink_.send_second_frame(now + get_work_time(), frame->header.tick, payload);
    } else {
      downlink_.send_frame(now + get_work_time(), frame->header.tick, payload);
    }
  });
  return has_sent;
}

StreamStatus RenderInstance::create_status(TimePoint now) {
  const EdgeView& view = *context_.view;
  StreamStatus status{.echoed_time = add_wrapping(echo_offset_, now.time_since_epoch()),
                      .clock = view.clock.read(now),
                      .state_tick = view.get_state_tick(),
                      .feed_delay = view.feed_delay,
                      .site_instance_count = view.instance_count,
                      .pressure = view.pressure,
                      .has_pose_history = has_pose_history_,
                      .should_leave = record_->should_leave,
                      .bitrate_max_kbit_per_s = get_view_count() * context_.bitrate_max_kbit_per_s,
                      .is_edge_late = context_.is_late(now),
                      .should_evacuate = record_->should_evacuate || (record_->should_leave && view.is_slow),
                      .frame_rate_max = record_->get_frame_rate_max(),
                      .has_send_backlog = downlink_.has_backlog(),
                      .are_paths_long = context_.are_paths_long || !view.stalls.suspected_boundary_gaps.is_empty(),
                      .lateness_ms = view.lateness_ms,
                      .phase = pipeline_.get_phase(),
                      .ready_delay_ms = pipeline_.get_ready_delay_ms(),
                      .render_latency_ms = to_saturated_ms((record_->render_latency_ms + work_time_ms_) * 1ms),
                      .has_second_rendering = pipeline_.can_render_again(now),
                      .stored_report_sequence = report_receiver_.take_confirmation(),
                      .received_size = downlink_.get_received_size(),
                      .pause_ms = view.pause_ms,
                      .is_egress_limited = view.is_parity_disabled,
                      .stall_sum_ms = view.stall_sum_ms};
  if (now < view.drain_deadline) {
    status.drain_remaining_ms = static_cast<std::uint32_t>((view.drain_deadline - now) / 1ms);
  }
  const SessionView* session = find_attached_session();
  if (session != nullptr && session->input_sequence > confirmed_sequence_) {
    const std::span<const Tick> retained(session->unconfirmed_ticks);
    const auto ticks = retained.last(std::min(retained.size(), session->input_sequence - confirmed_sequence_));
    status.first_acknowledged_sequence = session->input_sequence - ticks.size() + 1;
    status.acknowledged_ticks.assign(ticks.begin(),
                                     ticks.begin() + std::min(ticks.size(), acknowledgements_per_status_max));
  }
  return status;
}

bool RenderInstance::check_end(TimePoint now) {
  const Duration lease =
      record_->is_displayed() ? context_.lease_durations.displayed : context_.lease_durations.reserved;
  if (const bool is_silent = now - receive_time_ > context_.lease_durations.reserved; is_silent != record_->is_silent) {
    record_->is_silent = is_silent;
  }
  if (now - receive_time_ > lease) {
    record_->mark_ended();
  }
  if (!record_->has_ended()) {
    return false;
  }
  pipeline_.release_renderer();
  const StreamEnd end = record_->get_stream_end();
  downlink_.send_message(end);
  return end.reason == AttemptReason::twin_ended || is_released_ || ++end_message_count_ == end_message_count_max;
}

}  // namespace twinrender
