#include "edge/frame_pipeline.h"

#include <ranges>

#include "edge/frame_description.h"
#include "edge/game_calls.h"

namespace twinrender {
namespace {

/// A twin is granted before the gate can have seen enough matching frames.
constexpr std::uint64_t ungranted_frame_count = 4;
/// Covers the ticks that 10 frames per second omit. Catching up a whole outage would stall the worker's other sessions.
constexpr TickCount advanced_tick_count_max = 5;
/// A twin waits this many ticks for the pose history, then warms up without it.
constexpr std::uint32_t pose_history_wait_tick_count = 30;
/// A renderer that has completed a frame fails once it has refused this many ticks in succession.
constexpr std::uint32_t refused_tick_count_max = 60;
/// A worker counts as late for lateness_memory after a frame has waited for longer than wait_time_max.
constexpr Duration wait_time_max = 10ms;
constexpr Duration lateness_memory = 250ms;

void record_lateness(TimePoint now, Duration delay, WorkerContext& context) {
  context.lateness_end_time = now + lateness_memory;
  context.second_backoff.record_worker_delay(delay);
}

}  // namespace

FramePipeline::FramePipeline(InstanceRecord& record, WorkerContext& context) : context_(context), record_(record) {
  run_game_code(context_, record_, [&] {
    encoder_.emplace(context, record.get_view_count());
    renderer_.emplace(record, context);
  });
}

void FramePipeline::prefetch_objects() const {
  if (renderer_) {
    encoder_->prefetch_encoder();
    renderer_->prefetch_renderer();
  }
}

void FramePipeline::prefetch_frame_state() const {
  if (const std::optional<StateAtTick> state =
          context_.view->find_state(get_pending_tick(), schedule_.get_state_tick_max())) {
    if (const SessionView* session = state->version->find_session(record_.identity.session_id)) {
      prefetch_object(*session);
      state->version->prefetch_avatar(*session, visibility_cache_);
    }
  }
  if (renderer_) {
    run_game_code(context_, record_, [&] {
      renderer_->prefetch_state();
      encoder_->prefetch_reference();
    });
  }
}

void FramePipeline::handle_update(TimePoint now, const StreamUpdate& update) {
  client_clock_epoch_ = update.clock_epoch;
  frame_rate_ = std::max<std::uint8_t>(update.frame_rate, 1);
  const TickClock& clock = context_.view->clock;
  const bool has_same_clock =
      clock.get_epoch() != 0 && update.clock_epoch == static_cast<std::uint8_t>(clock.get_epoch());
  schedule_.set_spare_capacity(context_.view->spare_frame_ratio > 0);
  schedule_.add_update(now, update, context_.poll_interval,
                       has_same_clock ? std::optional(clock.get_seal_time(update.request.tick)) : std::nullopt);
  encoder_->handle_update(update);
}

void FramePipeline::handle_pose_history(const PoseHistory& history) {
  if (renderer_tick_ == 0) {
    replay_ = std::make_unique<PoseReplay>(history);
  }
}

TickOutcome FramePipeline::run_tick(TimePoint now, Duration wait_time) {
  const Tick first_tick = get_pending_tick();
  schedule_.skip_late_ticks(now, context_.poll_interval);
  require_input_state();
  const PendingFrame pending = get_pending_frame();
  if (wait_time > wait_time_max && !record_.is_on_trial) {
    record_lateness(now, wait_time, context_);
    context_.counters.missed_ticks.add(record_.get_view_count() * (std::max(pending.tick, first_tick) - first_tick +
                                                                   (schedule_.is_too_late(now) ? 1 : 0)));
  }
  if (!pending.is_due(now, context_.view->get_state_tick(), context_.poll_interval)) {
    return TickOutcome::omitted;
  }
  const SessionId session_id = record_.identity.session_id;
  TickOutcome outcome = TickOutcome::omitted;
  if (!record_.has_ended() && is_tick_rendered(pending.tick, frame_rate_, session_id)) {
    outcome = TickOutcome::no_frame;
    run_game_code(context_, record_, [&] {
      if (try_submit_frame(now, pending.tick, wait_time)) {
        outcome = renderer_->is_inline() ? TickOutcome::completed : TickOutcome::submitted;
      }
    });
  }
  // An overloaded worker does not visit the ticks that its own limit omits.
  Tick tick = pending.tick;
  do {
    schedule_.finish_tick();
  } while (frame_rate_ == record_.get_frame_rate_max() && !is_tick_rendered(++tick, frame_rate_, session_id));
  if (frame_rate_ < record_.frame_rate_max && record_.is_throttled && tick > pending.tick) {
    context_.counters.missed_ticks.add(record_.get_view_count() * (tick - pending.tick - 1) * record_.frame_rate_max /
                                       ticks_per_second);
  }
  return outcome;
}

void FramePipeline::require_input_state() {
  const InputSequence sequence = schedule_.get_required_input_sequence();
  if (sequence == 0) {
    return;
  }
  Tick state_tick = context_.view->get_state_tick() + 1;
  for (const WorldVersionPointer& version : context_.view->versions | std::views::reverse) {
    const SessionView* session = record_.find_attached_session(*version);
    if (session == nullptr || session->input_sequence < sequence || state_tick <= schedule_.get_recorded_state_tick()) {
      break;
    }
    state_tick = version->get_tick();
  }
  schedule_.require_state_tick(state_tick, state_tick > context_.view->get_state_tick());
}

bool FramePipeline::try_submit_frame(TimePoint now, Tick tick, Duration wait_time) {
  // A cold restart of the logic tier sets the clock back. A tick that the client requested on the previous clock would
  // block all earlier ticks, since none is rendered after a later one.
  const TickClock& clock = context_.view->clock;
  preparation_phase_ = StreamPhase::awaiting_state;
  if (client_clock_epoch_ != static_cast<std::uint8_t>(clock.get_epoch()) &&
      std::cmp_greater(tick.get_value(), count_ticks(clock.read(now).tick_time))) {
    return false;
  }
  const std::optional<StateAtTick> state = context_.view->find_state(tick, schedule_.get_state_tick_max());
  const SessionView* session = state ? record_.find_attached_session(*state->version) : nullptr;
  if (session == nullptr) {
    return false;
  }
  if (!session->has_all_records()) {
    preparation_phase_ = StreamPhase::loading;
    return false;
  }
  if (is_deferred(tick)) {
    record_lateness(now, tick_period, context_);
    context_.counters.missed_ticks.add(record_.get_view_count());
    return false;
  }
  if (renderer_tick_ != 0 && !try_accept_tick()) {
    return false;
  }
  const PoseSample pose = schedule_.get_pose();
  const Tick previous_state_tick = schedule_.get_recorded_state_tick();
  schedule_.record_frame(state->state_tick);
  Scene scene = create_scene(tick, *state, *session, pose.pose);
  if (!try_finish_replay(scene)) {
    return false;
  }
  advance_skipped_ticks(scene, previous_state_tick);
  const std::uint64_t state_hash =
      state->version->collect_visible_entities(*session, visibility_cache_, context_.entities);
  scene.entities = context_.entities;
  if (count_missing_warmup_ticks() > 0) {
    renderer_->advance(scene, session->records);
    ++warmup_tick_count_;
    return false;
  }
  FrameHeader header = create_header(scene, state_hash, *session, pose);
  header.edge_delay_ms = to_saturated_ms(wait_time);
  header.records_hash = record_.role != StreamRole::displayed ? scene.records_hash : 0;
  second_rendering_.record_first_rendering(header);
  renderer_->submit_frame(now, scene, session->records, header, encoder_->get_frame_needs(tick));
  return true;
}

TickOutcome FramePipeline::run_second_rendering(TimePoint now, bool has_capacity) {
  TickOutcome outcome = TickOutcome::omitted;
  if (second_rendering_.take_request(now) && has_capacity && !record_.has_ended()) {
    run_game_code(context_, record_, [&] {
      if (second_rendering_.try_submit_frame(now, *renderer_, visibility_cache_)) {
        outcome = renderer_->is_inline() ? TickOutcome::completed : TickOutcome::submitted;
      }
    });
  }
  return outcome;
}

bool FramePipeline::can_defer_tick(Tick tick) const {
  // The gate needs a source's consecutive frames, and the renderer must get every tick.
  return frame_count_ > 0 && record_.role != StreamRole::handing_over &&
         tick - renderer_tick_ <= advanced_tick_count_max;
}

bool FramePipeline::try_accept_tick() {
  preparation_phase_ = StreamPhase::warming_up;
  refused_tick_count_ = renderer_->can_accept_tick() ? 0 : refused_tick_count_ + 1;
  if (frame_count_ > 0 && refused_tick_count_ >= refused_tick_count_max) {
    throw std::runtime_error(fmt::format("the renderer has completed no frame for {} ticks", refused_tick_count_));
  }
  return refused_tick_count_ == 0;
}

std::optional<CompletedFrame> FramePipeline::take_completed_frame(TimePoint now) {
  std::optional<CompletedFrame> frame = renderer_ ? renderer_->take_completed_frame(now) : std::nullopt;
  if (frame && !record_.is_on_trial) {
    frame_count_ += frame->header.is_second_rendering ? 0 : 1;
    const bool should_grant = frame_count_ > ungranted_frame_count || record_.role != StreamRole::twin;
    frame->header.is_granted = should_grant && record_.try_grant();
  }
  return frame;
}

MutableByteView FramePipeline::encode_payload(TimePoint now, const CompletedFrame& frame, StatusSource get_status) {
  const std::uint32_t view_count = record_.get_view_count();
  context_.counters.rendered_frames.add(view_count);
  if (frame.header.is_second_rendering) {
    context_.counters.second_frames.add(view_count);
    return second_rendering_.get_encoder().encode_payload(now, frame.header, frame.image, get_status);
  }
  const MutableByteView payload = encoder_->encode_payload(now, frame.header, frame.image, get_status);
  context_.counters.predicted_frames.add(frame.header.state_tick < frame.header.tick ? view_count : 0);
  return payload;
}

std::uint32_t FramePipeline::count_missing_warmup_ticks() const {
  if (frame_count_ > 0 || record_.role != StreamRole::twin) {
    return 0;
  }
  return std::max(context_.game.get_profile().warmup_tick_count, warmup_tick_count_) - warmup_tick_count_;
}

std::uint32_t FramePipeline::get_ready_delay_ms() const {
  const StreamPhase phase = get_phase();
  const bool has_estimate =
      phase == StreamPhase::warming_up || (phase == StreamPhase::loading && record_.load_delay_ms > 0);
  if (!has_estimate) {
    return 0;
  }
  const auto warmup_ms = static_cast<std::uint32_t>(get_tick_duration(count_missing_warmup_ticks() + 1) / 1ms);
  return warmup_ms + (phase == StreamPhase::loading ? record_.load_delay_ms.load() : 0);
}

void FramePipeline::advance_skipped_ticks(const Scene& scene, Tick previous_state_tick) {
  const Tick previous_tick = std::exchange(renderer_tick_, scene.tick);
  if (previous_tick == 0) {
    return;
  }
  const Tick oldest_tick = subtract_saturated(renderer_tick_, advanced_tick_count_max);
  for (Tick tick = std::max(previous_tick + 1, oldest_tick); tick < renderer_tick_; ++tick) {
    const std::optional<StateAtTick> state = context_.view->find_state(
        tick, std::max(previous_state_tick, subtract_saturated(tick, scene.tick - scene.state_tick)));
    if (const SessionView* session = state ? record_.find_attached_session(*state->version) : nullptr;
        session != nullptr && session->has_all_records()) {
      previous_state_tick = state->state_tick;
      state->version->collect_visible_entities(*session, visibility_cache_, context_.entities);
      Scene skipped_scene{tick,
                          state->state_tick,
                          scene.pose,
                          &session->avatar,
                          context_.entities,
                          state->version->get_content_version()};
      session->add_account(skipped_scene);
      renderer_->advance(skipped_scene, session->records);
    } else {
      advance_without_state(*renderer_,
                            {tick, previous_state_tick, scene.pose, scene.avatar, {}, scene.content_version});
    }
    ++warmup_tick_count_;
  }
}

bool FramePipeline::try_finish_replay(const Scene& scene) {
  if (replay_) {
    replay_->follow_scene(scene);
    replay_poses();
  }
  const bool is_history_pending =
      replay_ ? !replay_->has_ended()
              : renderer_tick_ == 0 && history_wait_tick_count_++ < pose_history_wait_tick_count;
  const bool is_ready = renderer_->poll_readiness();
  preparation_phase_ = is_ready ? StreamPhase::warming_up : StreamPhase::loading;
  // A player without a working stream waits for no history.
  if (!is_ready || (is_history_pending && record_.role == StreamRole::twin)) {
    return false;
  }
  replay_.reset();
  return true;
}

void FramePipeline::replay_poses() {
  if (renderer_->poll_readiness()) {
    replay_->advance_renderer(*renderer_, context_.replay_budget);
    context_.has_pending_replay |=
        !replay_->has_ended() && (context_.replay_budget.is_exhausted() || !renderer_->can_advance());
  }
}

void FramePipeline::continue_replay() {
  if (replay_ && !record_.has_ended()) {
    run_game_code(context_, record_, [&] { replay_poses(); });
  }
}

void FramePipeline::release_renderer() {
  replay_.reset();
  run_game_code(context_, record_, [&] { renderer_.reset(); });
  record_.is_renderer_released = true;
}

}  // namespace twinrender
