#include "edge/render_instance.h"

#include "protocol/errors.h"
#include "protocol/overloaded.h"
#include "protocol/prefetch.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// As long as the client waits before it tells the application that frames have stopped.
constexpr Duration stall_timeout = 1s;
/// A twin is granted before the gate can have seen enough matching frames.
constexpr std::uint64_t ungranted_frame_count = 4;
/// Covers the ticks that 10 frames per second omit. Catching up a whole outage would stall the worker's other sessions.
constexpr TickCount advanced_tick_count_max = 5;
/// A twin waits this many ticks for the pose history, then warms up without it.
constexpr std::uint32_t pose_history_wait_tick_count = 30;
/// A worker counts as late for lateness_memory after a frame has waited for longer than wait_time_max.
constexpr Duration wait_time_max = 10ms;
constexpr Duration lateness_memory = 250ms;
constexpr Duration site_update_interval = 500ms;
/// Each attempt report becomes a log line, so a client may send one per interval after an initial burst.
constexpr Duration report_interval = 250ms;
constexpr int report_burst_count = 16;
/// A client with a working network has a picture within this time of a site's return, even in a crowd.
constexpr Duration resumption_time_max = 5s;
constexpr std::size_t failure_message_size_max = 1024;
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
      receive_time_(record_->admission_time) {
  run_game_code([&] {
    encoder_.emplace(context);
    renderer_ = context.host->create_renderer(context.game, context.renderer_settings);
    if (!renderer_) {
      record_renderer_failure("create_renderer() returned null");
    }
  });
}

void RenderInstance::run_game_code(absl::FunctionRef<void()> action) const {
  context_.counters.game_call_transitions.add(1);
  try {
    action();
  } catch (const InvariantError&) {
    throw;
  } catch (const std::exception& error) {
    record_renderer_failure(error.what());
  } catch (...) {
    record_renderer_failure("the exception does not derive from std::exception");
  }
  context_.counters.game_call_transitions.add(1);
}

void RenderInstance::record_renderer_failure(std::string_view message) const {
  if (!record_->has_renderer_failed.exchange(true)) {
    record_->mark_ended();
    context_.counters.renderer_failures.add(1);
    context_.exchange.renderer_failures.push(
        {get_identity().session_id, std::string(message.substr(0, failure_message_size_max))});
  }
}

const SessionView* RenderInstance::find_attached_session(const WorldVersion& version) const {
  const SessionView* session = version.find_session(get_identity().session_id);
  return session != nullptr && session->has_instance(record_->incarnation_id, get_identity().epoch) ? session : nullptr;
}

const SessionView* RenderInstance::find_attached_session() const {
  const std::vector<WorldVersionPointer>& versions = context_.view->versions;
  return versions.empty() ? nullptr : find_attached_session(*versions.back());
}

void RenderInstance::prefetch_record() const {
  prefetch_object(*record_);
  downlink_.prefetch_retained_slot(schedule_.get_pending_frame().tick);
  if (renderer_) {
    encoder_->prefetch_encoder();
    prefetch_object(*renderer_);
  }
}

void RenderInstance::prefetch_session() const {
  if (const SessionView* session = context_.view->find_session(get_identity().session_id)) {
    prefetch_object(*session);
  }
}

void RenderInstance::prefetch_frame_state() const {
  const Tick tick = schedule_.get_pending_frame().tick;
  downlink_.prefetch_retained_payload(tick);
  if (const std::optional<StateAtTick> state = context_.view->find_state(tick, schedule_.get_state_tick_max())) {
    if (const SessionView* session = state->version->find_session(get_identity().session_id)) {
      prefetch_object(*session);
    }
  }
  if (renderer_) {
    run_game_code([&] {
      if (renderer_->is_ready()) {
        renderer_->prefetch();
      }
      encoder_->prefetch_reference();
    });
  }
}

bool RenderInstance::handle_datagram(TimePoint now, const Address& source, MutableByteView datagram) {
  const std::optional<ByteView> plaintext = downlink_.open_datagram(now, source, datagram);
  std::optional<UplinkMessage> message = plaintext ? decode_message<UplinkMessage>(*plaintext) : std::nullopt;
  if (!message) {
    return false;
  }
  receive_time_ = now;
  bool is_valid = true;
  if (!record_->has_renderer_failed || std::holds_alternative<StreamRelease>(*message)) {
    run_game_code([&] { is_valid = handle_message(now, *message); });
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
                   if (is_valid && !std::exchange(has_pose_history_, true) && renderer_tick_ == 0) {
                     replay_ = std::make_unique<PoseReplay>(history);
                   }
                 },
                 [&](const ResendRequest& resend) { is_valid = handle_resend(now, resend); },
                 [&](const StreamRelease& release) { handle_release(release); },
                 [&](const PathChallenge& challenge) { downlink_.handle_challenge(challenge); },
                 [&](AttemptSummary& summary) { report_attempt(now, std::move(summary)); },
                 [&](const Freeze& freeze) { report_freeze(now, freeze); },
                 [&](const FrameFeedback& feedback) { encoder_->handle_feedback(feedback); },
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
  client_clock_epoch_ = update.clock_epoch;
  frame_rate_ = std::max<std::uint8_t>(update.frame_rate, 1);
  const TickClock& clock = context_.view->clock;
  const bool has_same_clock =
      clock.get_epoch() != 0 && update.clock_epoch == static_cast<std::uint8_t>(clock.get_epoch());
  schedule_.add_update(now, update, context_.poll_interval,
                       has_same_clock ? std::optional(clock.get_seal_time(update.request.tick)) : std::nullopt);
  downlink_.handle_update(now, update);
  encoder_->handle_update(update);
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
    schedule_.add_repeated_request(repeated.request);
  }
  downlink_.handle_resend(now, resend);
  return true;
}

bool RenderInstance::handle_inputs(TimePoint now, const InputBatch& batch, std::size_t skipped_count) {
  if (!is_valid_batch(batch)) {
    return false;
  }
  confirmed_sequence_ = std::max(confirmed_sequence_, batch.confirmed_sequence);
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
    if (input_forwarder_.handle_final_inputs(*session, inputs, context_)) {
      handle_release({.should_close_session = true});
    }
  }
  return true;
}

void RenderInstance::handle_release(const StreamRelease& release) {
  if (release.should_close_session && !record_->has_ended()) {
    context_.exchange.commands.push(
        CloseCommand{get_identity().session_id, get_identity().epoch, record_->incarnation_id});
    record_->should_close_session = true;
  }
  is_released_ = true;
  record_->mark_ended();
}

void RenderInstance::report_freeze(TimePoint now, Freeze freeze) {
  // A client that no site answers cannot tell their failure from that of its network.
  if (freeze.cause == FreezeCause::network &&
      now - context_.view->outage_end_time < std::min(freeze.missed_refresh_count * tick_period, resumption_time_max)) {
    freeze.cause = FreezeCause::edge_failed;
  }
  freeze_end_time_ = std::clamp(freeze_end_time_, now - reported_freeze_max, now);
  freeze.missed_refresh_count =
      std::min<std::int64_t>(freeze.missed_refresh_count, count_ticks(now - freeze_end_time_));
  freeze_end_time_ += freeze.missed_refresh_count * tick_period;
  if (freeze.missed_refresh_count > 0) {
    context_.exchange.reported_freezes.push(freeze);
    if (freeze.cause == FreezeCause::network || freeze.cause == FreezeCause::reference_lost) {
      context_.exchange.network_freezes.push({get_identity().session_id, freeze.missed_refresh_count * tick_period});
    }
  }
}

void RenderInstance::report_attempt(TimePoint now, AttemptSummary summary) {
  const TimePoint report_time = std::max(report_time_, now - report_burst_count * report_interval) + report_interval;
  if (report_time <= now && std::exchange(reported_epoch_, summary.epoch) != summary.epoch) {
    report_time_ = report_time;
    context_.exchange.reported_attempts.push({get_identity().session_id, std::move(summary)});
  }
}

void RenderInstance::run_tick(TimePoint now, Duration wait_time) {
  const Tick first_tick = schedule_.get_pending_frame().tick;
  schedule_.skip_late_ticks(now, context_.poll_interval);
  const PendingFrame pending = schedule_.get_pending_frame();
  if (wait_time > wait_time_max) {
    context_.lateness_end_time = now + lateness_memory;
    context_.counters.missed_ticks.add(std::max(pending.tick, first_tick) - first_tick +
                                       (schedule_.is_too_late(now) ? 1 : 0));
  }
  if (!pending.is_due(now, context_.view->get_state_tick(), context_.poll_interval)) {
    return;
  }
  const bool should_render =
      !record_->has_ended() && is_tick_rendered(pending.tick, frame_rate_, get_identity().session_id);
  bool is_rendered = false;
  run_game_code([&] { is_rendered = should_render && render_frame(now, pending.tick, wait_time); });
  if (should_render && !is_rendered) {
    send_status(now);
  }
  // An overloaded worker does not visit the ticks that its own limit omits.
  Tick tick = pending.tick;
  do {
    schedule_.finish_tick();
  } while (frame_rate_ == record_->frame_rate_max && !is_tick_rendered(++tick, frame_rate_, get_identity().session_id));
}

bool RenderInstance::render_frame(TimePoint now, Tick tick, Duration wait_time) {
  // A cold restart of the logic tier sets the clock back. A tick that the client requested on the previous clock would
  // block all earlier ticks, since none is rendered after a later one.
  const TickClock& clock = context_.view->clock;
  is_preparing_ = false;
  if (client_clock_epoch_ != static_cast<std::uint8_t>(clock.get_epoch()) &&
      std::cmp_greater(tick.get_value(), count_ticks(clock.read(now).tick_time))) {
    return false;
  }
  const std::optional<StateAtTick> state = context_.view->find_state(tick, schedule_.get_state_tick_max());
  const SessionView* session = state ? find_attached_session(*state->version) : nullptr;
  if (session == nullptr) {
    return false;
  }
  const PoseSample& pose = schedule_.get_pose();
  const Tick previous_state_tick = schedule_.get_recorded_state_tick();
  schedule_.record_frame(state->state_tick);
  Scene scene{.tick = tick, .state_tick = state->state_tick, .pose = pose.pose, .avatar = &session->avatar};
  if (!try_finish_replay(scene)) {
    is_preparing_ = frame_count_ == 0;
    return false;
  }
  advance_skipped_ticks(scene, previous_state_tick);
  const std::uint64_t state_hash =
      state->version->collect_visible_entities(*session, visibility_cache_, context_.entities);
  scene.entities = context_.entities;
  if (frame_count_ == 0 && record_->role == StreamRole::twin &&
      warmup_tick_count_ < context_.game.get_profile().warmup_tick_count) {
    renderer_->advance(scene);
    ++warmup_tick_count_;
    is_preparing_ = true;
    return false;
  }
  renderer_->render(scene, context_.pixels);
  const bool should_grant = ++frame_count_ > ungranted_frame_count || record_->role != StreamRole::twin;
  FrameHeader header{tick, state->state_tick, state_hash, session->input_sequence, session->input_digest, pose};
  header.is_granted = should_grant && record_->try_grant();
  header.is_session_resumed = session->incarnation_start.is_resumption();
  header.edge_delay_ms = to_saturated_ms(wait_time);
  send_frame(now, header);
  context_.counters.rendered_frames.add(1);
  context_.counters.predicted_frames.add(state->state_tick < tick ? 1 : 0);
  return true;
}

void RenderInstance::advance_skipped_ticks(const Scene& scene, Tick previous_state_tick) {
  const Tick previous_tick = std::exchange(renderer_tick_, scene.tick);
  if (previous_tick == 0) {
    return;
  }
  const Tick oldest_tick = subtract_saturated(renderer_tick_, advanced_tick_count_max);
  for (Tick tick = std::max(previous_tick + 1, oldest_tick); tick < renderer_tick_; ++tick) {
    const std::optional<StateAtTick> state = context_.view->find_state(
        tick, std::max(previous_state_tick, subtract_saturated(tick, scene.tick - scene.state_tick)));
    if (const SessionView* session = state ? find_attached_session(*state->version) : nullptr) {
      previous_state_tick = state->state_tick;
      state->version->collect_visible_entities(*session, visibility_cache_, context_.entities);
      renderer_->advance({tick, state->state_tick, scene.pose, &session->avatar, context_.entities});
    } else {
      advance_without_state(*renderer_, {tick, previous_state_tick, scene.pose, scene.avatar});
    }
    ++warmup_tick_count_;
  }
}

bool RenderInstance::try_finish_replay(const Scene& scene) {
  if (replay_) {
    replay_->follow_scene(scene);
    replay_poses();
  }
  const bool is_history_pending =
      replay_ ? !replay_->has_ended()
              : renderer_tick_ == 0 && history_wait_tick_count_++ < pose_history_wait_tick_count;
  // A player without a working stream waits for no history.
  if (!renderer_->is_ready() || (is_history_pending && record_->role == StreamRole::twin)) {
    return false;
  }
  replay_.reset();
  return true;
}

void RenderInstance::replay_poses() {
  if (renderer_->is_ready()) {
    replay_->advance_renderer(*renderer_, context_.replay_budget);
    context_.has_pending_replay |= !replay_->has_ended() && context_.replay_budget.is_exhausted();
  }
}

void RenderInstance::continue_replay() {
  if (replay_ && !record_->has_ended()) {
    run_game_code([&] { replay_poses(); });
  }
}

void RenderInstance::send_frame(TimePoint now, const FrameHeader& header) {
  downlink_.send_frame(now, header.tick, encoder_->encode_payload(header, get_status(now)));
}

StreamStatus RenderInstance::get_status(TimePoint now) const {
  const EdgeView& view = *context_.view;
  StreamStatus status{.echoed_time = add_wrapping(echo_offset_, now.time_since_epoch()),
                      .clock = view.clock.read(now),
                      .state_tick = view.get_state_tick(),
                      .feed_delay = view.feed_delay,
                      .site_instance_count = view.instance_count,
                      .pressure = view.pressure,
                      .has_pose_history = has_pose_history_,
                      .should_leave = record_->should_leave,
                      .bitrate_max_kbit_per_s = context_.bitrate_max_kbit_per_s,
                      .is_edge_late = context_.is_late(now),
                      .should_evacuate = record_->should_evacuate || (record_->should_leave && view.is_slow),
                      .frame_rate_max = record_->frame_rate_max,
                      .has_send_backlog = downlink_.has_backlog(),
                      .are_paths_long = context_.are_paths_long || !view.stalls.suspected_boundary_gaps.is_empty(),
                      .lateness_ms = view.lateness_ms,
                      .is_preparing = is_preparing_};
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
  const Duration lease = record_->is_displayed() && !context_.view->is_headroom_claimed
                             ? context_.lease_durations.displayed
                             : context_.lease_durations.reserved;
  if (now - receive_time_ > lease) {
    record_->mark_ended();
  }
  if (!record_->has_ended()) {
    return false;
  }
  replay_.reset();
  run_game_code([&] { renderer_.reset(); });
  const StreamEnd end = record_->get_stream_end();
  downlink_.send_message(end);
  return end.reason == AttemptReason::twin_ended || is_released_ || ++end_message_count_ == end_message_count_max;
}

}  // namespace twinrender
