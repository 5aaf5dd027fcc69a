#include "client/attempts/attempt_state_machine.h"

#include "client/attempts/site_feedback.h"
#include "client/attempts/source_monitor.h"
#include "client/playout/join_delay.h"
#include "client/session/handshake.h"
#include "client/sites/lateness_penalty.h"
#include "client/sites/server_choice.h"
#include "client/sites/site_directory.h"
#include "client/sites/state_age.h"
#include "protocol/incarnation_order.h"
#include "protocol/overloaded.h"

namespace twinrender {
namespace {

using namespace attempt_state;

constexpr int late_replacement_count_max = 3;
/// The wait for a first frame then exceeds preparation_margin.
constexpr int slow_first_frame_count_max = 3;
/// How long a join awaits a first frame before it asks the same server again. Two handshakes and an ordinary first
/// frame fit into the rest of recovery_deadline.
constexpr Duration unknown_first_frame_timeout = recovery_deadline - 400ms;
/// A queue on the radio passes a frame of either stream now and then, but not this many of one and none of the other.
constexpr int starvation_frame_count_min = 4;
constexpr Duration matching_timeout = get_tick_duration(180);
/// A renderer may take this long to load and warm up, besides twice its edge's first estimate. The edge replaces a load
/// that hangs, and a player without frames leaves as soon as another edge is faster, so this only frees capacity.
constexpr Duration preparation_margin = 10s;
/// Parity and retransmissions repair up to about this ratio of lost datagrams.
constexpr float repairable_loss_ratio = 0.12F;
/// Outlasts the effect of one loss burst.
constexpr Duration lossy_twin_timeout = 1s;

bool has_renderer_failed(const Stream& stream) {
  const std::optional<StreamEnd>& end = stream.get_end();
  return end && end->reason == AttemptReason::renderer_failed;
}

SearchEnvironment create_search_environment(ClientContext& context) {
  return {
      .selector = context.selector,
      .random = context.random,
      .session_id = context.settings.credentials.token.session_id,
      .last_tag = context.last_handshake_tag,
      .send_request = [&context](TimePoint now, const Candidate& server,
                                 const HandshakeRequest& request) { send_handshake(now, context, server, request); },
      .get_current_tick = [&context](TimePoint time) { return context.timeline.get_current_tick(time); }};
}

}  // namespace

void AttemptStateMachine::handle_reply(TimePoint now, const HandshakeReply& reply) {
  receive_time_ = now;
  if (source_ && attempt_ && context_.uplink.has_recent_limit()) {
    attempt_->record_reply(now, TimePoint(reply.prefix.send_time), source_->get_round_trip());
  }
  const Candidate* candidate = search_ ? search_->handle_reply(now, reply) : nullptr;
  if (auto* probing = std::get_if<Probing>(&state_); probing != nullptr && candidate == nullptr) {
    const bool had_reply = probing->probe.has_reply();
    candidate = probing->probe.handle_reply(now, reply);
    if (!had_reply && probing->probe.has_reply()) {
      // A slow first reply is measured again.
      probing->deadline = std::max(probing->deadline, now + long_round_trip + silence_timeout);
    }
  }
  if (candidate != nullptr) {
    record_probe_result(now, *candidate, now - TimePoint(reply.prefix.send_time));
    context_.stalls.set_site_stalls(candidate->site.id, reply.status.stalls);
  }
  if (std::holds_alternative<Requesting>(state_) && attempt_->destination.tag == reply.prefix.tag) {
    attempt_->destination.status = reply.status;
    context_.stalls.set_site_stalls(attempt_->destination.site.id, reply.status.stalls);
    if (reply.attach && reply.attach->epoch == attempt_->request.epoch) {
      handle_attach_reply(now, *reply.attach);
    }
  }
  advance_state(now);
}

void AttemptStateMachine::record_probe_result(TimePoint now, const Candidate& server, Duration round_trip) {
  const SiteStatus& status = *server.status;
  if (first_state_tick_ == 0 && !status.unavailability) {
    first_state_tick_ = status.state_tick;
  }
  if (source_) {
    // A later round omits the source's server while its status is fresh, so its lack of a reply shows no crash.
    if (!search_ || search_->is_in_first_round(now - round_trip)) {
      detector_.get_silence().record_probe_reply(now, round_trip, server.site.id == source_->get_site().id);
    } else {
      detector_.get_silence().record_twin_datagram(now, round_trip);
    }
    // Jitter looks like a queue, and only an attempt tells them apart. Another one needs a link that is too wide for
    // the frames to fill a queue. Jitter also makes a wide link look narrow now and then, but not the reverse, so a
    // wide estimate lasts for the next round of probes, which confirms the starvation.
    wide_link_time_ = context_.link.get_estimate().is_narrow ? wide_link_time_ : now;
    const bool has_recent_attempt = now - starvation_attempt_time_ < damping_window;
    const bool is_trial_due =
        search_ && search_->is_prolonged(now) &&
        (!has_recent_attempt || (search_->is_last_attempt_due(now) && now - wide_link_time_ < 2 * status_lifetime));
    if (has_recent_attempt) {
      witness_queues_.compare_with_source(now, server.site.id, round_trip, source_->get_round_trip(),
                                          context_.link.get_estimate().excess_delay);
    }
    const bool is_queue_free =
        witness_queues_.record_reply(now, server.site.id, round_trip, context_.link.get_estimate().excess_delay,
                                     has_recent_attempt ? starvation_attempt_time_ : now);
    // The source's own server shows that the link works, but its state is not that of another feed.
    detector_.record_witness(now, server.site.id != source_->get_site().id ? status.state_tick : Tick{},
                             context_.timeline.get_current_tick(now), round_trip, is_queue_free || is_trial_due);
    if (server.site.id != source_->get_site().id) {
      // HistoryFilter also reports feed_lagging for a server that still has the previous clock epoch.
      detector_.record_feed_status(now, server.site.id, status.unavailability != AttemptReason::feed_lagging);
    }
  }
  context_.add_clock_reading(now, status.clock, server.round_trip);
  context_.timeline.record_state_tick(status.clock, status.state_tick);
}

bool AttemptStateMachine::handle_stream_datagram(TimePoint now, StreamEpoch stream_epoch, MutableByteView datagram) {
  Stream* stream = source_ && source_->get_stream_epoch() == stream_epoch ? source_.get() : get_twin();
  if (stream == nullptr || stream->get_stream_epoch() != stream_epoch) {
    // A released instance's last datagrams are still in flight.
    return stream_epoch != 0 && stream_epoch <= highest_stream_epoch_;
  }
  const bool had_renderer_failed = has_renderer_failed(*stream);
  const Tick decoded_tick = stream->get_feedback().decoded_tick;
  const Tick newest_tick = stream->get_newest_tick();
  if (!context_.handle_datagram(now, *stream, datagram, stream == get_twin() && !is_replacing_source())) {
    return false;
  }
  receive_time_ = now;
  if (context_.settings.tuning.slowdown_policy != SlowdownPolicy::stay && stream->get_newest_tick() > newest_tick) {
    const Duration edge_delay = stream->find_arrival(stream->get_newest_tick()).value_or(FrameArrival{}).edge_delay;
    (stream == source_.get() ? margin_ : attempt_->margin)
        .record_delay(now, edge_delay + context_.link.get_estimate().excess_delay);
  }
  if (stream == get_twin() && get_timely_tick(context_.timeline, *stream) > decoded_tick) {
    record_twin_frame(now);
  }
  if (!had_renderer_failed && has_renderer_failed(*stream)) {
    if (stream == source_.get() || is_replacing_source()) {
      replacement_backoff_.record_renderer_failure(now, stream->get_site().id);
    }
    context_.selector.add_penalty(now, stream->get_site().id, lasting_failure_penalty);
  }
  const std::optional<StreamEnd> end = stream->get_end();
  if (end && (try_resume(now, end->resume_hint) || try_expire(now, end->reason))) {
    return true;
  }
  if (stream != source_.get()) {
    const Duration round_trip = stream->get_round_trip() + context_.link.get_estimate().excess_delay;
    detector_.get_silence().record_twin_datagram(now, round_trip);
    detector_.record_witness(now, stream->get_status().state_tick, context_.timeline.get_current_tick(now), round_trip);
  }
  return true;
}

void AttemptStateMachine::record_twin_frame(TimePoint now) {
  attempt_->timely_frame_count = health_ == SourceHealth::healthy ? 0 : attempt_->timely_frame_count + 1;
  if (auto* replacing = std::get_if<Replacing>(&state_); replacing != nullptr && health_ == SourceHealth::starved &&
                                                         attempt_->timely_frame_count <= starvation_frame_count_min) {
    replacing->deadline = std::max(replacing->deadline, now + attempt_timeout);
  }
}

void AttemptStateMachine::advance_state(TimePoint now) {
  if (is_closed()) {
    return;
  }
  connect_time_ = std::min(connect_time_, now);
  planner_.record_wakeup(now);
  apply_pending_credentials();
  if (now >= reporter_.get_deadline()) {
    reporter_.finish_settling();
  }
  assess_source(now);
  // Only the admission, which may be in flight, lets the client release the instance.
  const auto* requesting = std::get_if<Requesting>(&state_);
  if (attempt_ && attempt_->summary.kind == AttemptKind::recovery && health_ == SourceHealth::healthy &&
      (requesting == nullptr || now >= requesting->retransmission_time)) {
    fail_attempt(now, AttemptReason::source_returned);
  }
  if (std::holds_alternative<Probing>(state_) && health_ != SourceHealth::healthy) {
    state_ = Idle{};
  }
  update_search(now);
  // A new state may be able to advance at once. The loop ends, since no new attempt fails at once.
  for (std::size_t index = std::variant_npos; std::exchange(index, state_.index()) != state_.index();) {
    std::visit([&](auto& state) { advance_from(now, state); }, state_);
  }
}

TimePoint AttemptStateMachine::get_deadline(TimePoint now) const {
  const TimePoint state_deadline = std::visit(
      Overloaded{[](const Closed&) { return never; },
                 // Site selection needs no wakeup of its own, except that a hedge cannot wait for the next tick.
                 [&](const Idle&) { return is_hedge_due(now) ? now + retransmission_interval / 4 : never; },
                 [&](const Requesting& state) { return std::min(state.deadline, get_retransmission_time(state)); },
                 [](const auto& state) { return state.deadline; }},
      state_);
  return std::min(state_deadline, detector_.get_deadline() > now ? detector_.get_deadline() : never);
}

void AttemptStateMachine::set_credentials(const SessionCredentials& credentials) {
  pending_credentials_ = credentials;
  apply_pending_credentials();
}

void AttemptStateMachine::apply_pending_credentials() {
  if (pending_credentials_ && !std::holds_alternative<Requesting>(state_)) {
    context_.settings.credentials = *pending_credentials_;
    pending_credentials_.reset();
  }
}

void AttemptStateMachine::assess_source(TimePoint now) {
  if (!source_) {
    return;
  }
  source_->record_next_tick(now, context_.requested_tick + 1);
  // A handover that starts during a pause has no head start on a hedge.
  const bool has_overlap = attempt_ && attempt_->summary.kind == AttemptKind::handover &&
                           attempt_->start_time <= source_->get_receive_time();
  health_ = assess_source_health(now, detector_, context_, *source_, is_display_paused(now), has_overlap);
  replacement_backoff_.record_health(now, health_ == SourceHealth::healthy);
  if (health_ == SourceHealth::healthy && !source_->has_slow_feed()) {
    context_.timeline.record_required_delay(now,
                                            get_required_delay(context_.link.get_estimate(), get_state_transit_time()));
  }
}

void AttemptStateMachine::update_search(TimePoint now) {
  if (health_ == SourceHealth::healthy || !context_.selector.has_position()) {
    search_.reset();
    late_replacement_count_ = 0;
    silent_replacement_count_ = 0;
    slow_first_frame_count_ = 0;
    if (source_) {
      context_.exclude_unlisted_sites(source_->get_site().id);
    }
    return;
  }
  if (!search_) {
    search_ = std::make_unique<SiteSearch>(now, create_search_environment(context_),
                                           source_ ? AttemptKind::recovery : AttemptKind::join,
                                           source_ ? std::min(source_->get_round_trip(), long_round_trip) : Duration{});
    if (source_) {
      search_->set_source(source_->get_end() ? std::string{} : source_->get_site().id,
                          source_->get_loss_share() >= repairable_loss_ratio);
    }
  }
  if (search_->is_prolonged(now)) {
    context_.include_unlisted_sites();
  }
  search_->send_probes(now);
}

void AttemptStateMachine::advance_from(TimePoint now, Idle& state) {
  // The replacement of a failed source can borrow its decoder.
  if (!context_.decoders.can_create_decoder() && (!source_ || !has_source_failed())) {
    return;
  }
  if (search_ && has_source_failed() && replacement_backoff_.can_start_replacement(now)) {
    start_replacement(now);
    return;
  }
  if (health_ != SourceHealth::healthy || now < state.deadline) {
    return;
  }
  state.deadline = std::min(now + selection_interval, reporter_.get_deadline());
  const HandoverConditions conditions = get_handover_conditions(now);
  std::optional<HandoverPlan> plan = planner_.plan_handover(now, conditions);
  plan = plan ? plan : planner_.plan_precaution(now, conditions);
  if (plan) {
    state_ = Probing{
        now + attempt_timeout, *plan,
        DestinationProbe(now, context_.selector, plan->site_position, context_.settings.credentials.token.session_id,
                         source_->get_round_trip(), context_.last_handshake_tag)};
  }
}

HandoverConditions AttemptStateMachine::get_handover_conditions(TimePoint now) const {
  const StreamStatus& status = source_->get_status();
  const Duration stall_sum = detector_.get_silence().get_stall_sum(now, status.stall_sum_ms * 1ms);
  // Stalls justify a farther site only if the playout delay does not cover them.
  const bool is_freezing =
      is_starved(stall_sum) && detector_.get_silence().get_stall_sum(now, {}) > site_lateness_tolerance_ms * 1ms;
  return {.should_leave = status.should_leave,
          .should_evacuate = status.should_evacuate || is_freezing,
          .lateness_ms = is_freezing ? lateness_max_ms : status.lateness_ms,
          .drain_remaining_time = status.drain_remaining_ms * 1ms,
          .stall_sum = stall_sum,
          .is_feed_slow = source_->has_slow_feed() && !detector_.is_lag_shared(now),
          .is_at_risk = margin_.is_at_risk(now),
          .can_carry_twin = context_.rate.get_budget().can_carry_twin,
          .is_display_paused = is_display_paused(now),
          .is_settling = reporter_.get_settling_kind().has_value()};
}

void AttemptStateMachine::advance_from(TimePoint now, Probing& state) {
  // A player who must leave passes the sites of a failed district before the first of them is proposed again.
  const bool is_site_silent = state.plan.departure != Departure::none &&
                              state.probe.is_site_silent(now, reply_timeout + source_->get_round_trip());
  if (!state.probe.is_complete(now) && now < state.deadline && !is_site_silent) {
    state.probe.send_probes(now, [&](const Candidate& server) { send_handshake(now, context_, server, {}); });
  } else if (planner_.get_departure(now, get_handover_conditions(now)) < state.plan.departure) {
    state_ = Idle{now + selection_interval};
  } else if (state.plan.needs_healthy_sibling) {
    const HandoverConditions conditions = get_handover_conditions(now);
    const Candidate* sibling = state.probe.find_healthy_sibling(conditions.stall_sum, conditions.lateness_ms);
    if (planner_.try_confirm_sibling(now, sibling != nullptr)) {
      start_attempt(now, AttemptKind::handover, *sibling);
      attempt_->summary.reason = AttemptReason::source_slow;
    } else {
      state_ = Idle{now + selection_interval};
    }
  } else if (const Candidate* destination = state.probe.choose_destination(now, context_.selector)) {
    const Duration stall_sum = get_handover_conditions(now).stall_sum;
    if (state.plan.is_precaution) {
      take_precaution(now, *destination);
    } else if (state.plan.departure == Departure::none && is_starved(get_delay_sum(*destination->status), stall_sum) &&
               now - context_.selector.get_departure_time(now, state.plan.site_position) < damping_window) {
      // A starved server whose players have left loses no frames, so only they know that it is slow.
      context_.selector.record_lateness(now, destination->site.id, lateness_max_ms);
      state_ = Idle{now + selection_interval};
    } else if (state.plan.departure != Departure::evacuation || !is_starved(stall_sum)) {
      start_attempt(now, AttemptKind::handover, *destination);
    } else if (is_starved(stall_sum, get_delay_sum(*destination->status))) {
      start_attempt(now, AttemptKind::handover, *destination);
      attempt_->summary.reason = AttemptReason::source_slow;
    } else {
      // An empty server loses no frames, however much it stalls.
      context_.selector.record_stalling(now, destination->site.id);
      state_ = Idle{now + status_lifetime};
    }
  } else if (is_site_silent || state.plan.departure == Departure::forced) {
    state_ = Idle{};
  } else {
    // When all nearby servers are slow, their players must not add many probes to their load.
    state_ = Idle{now + (state.plan.departure == Departure::evacuation ? status_lifetime : selection_interval)};
  }
}

void AttemptStateMachine::take_precaution(TimePoint now, const Candidate& destination) {
  const HandoverConditions conditions = get_handover_conditions(now);
  const Duration delay_sum = std::max<Duration>(conditions.stall_sum, conditions.lateness_ms * 1ms);
  if (lateness_ratio_min * get_delay_sum(*destination.status) < delay_sum && destination.status->join_spare_count > 0) {
    start_attempt(now, AttemptKind::handover, destination);
    attempt_->summary.reason = AttemptReason::source_slow;
    attempt_->is_standby = context_.settings.tuning.slowdown_policy == SlowdownPolicy::standby;
  } else {
    context_.selector.record_stalling(now, destination.site.id);
    state_ = Idle{now + selection_interval};
  }
}

TimePoint AttemptStateMachine::get_retransmission_time(const Requesting& state) const {
  return std::max(state.retransmission_time, search_ ? search_->get_queue_end_time() : distant_past);
}

void AttemptStateMachine::advance_from(TimePoint now, Requesting& state) {
  state.deadline = std::max(attempt_->start_time, attempt_->queued_reply_time) + get_response_timeout();
  if (now >= state.deadline) {
    fail_attempt(now, AttemptReason::no_reply);
  } else if (now >= get_retransmission_time(state)) {
    state.retransmission_time =
        now + std::max(get_retransmission_interval(now - attempt_->start_time), get_queueing_delay() / 2);
    send_attach_request(now);
  }
}

void AttemptStateMachine::advance_from(TimePoint now, Resuming& state) {
  if (now >= state.deadline) {
    start_attempt(now, AttemptKind::join, state.destination);
  }
}

void AttemptStateMachine::advance_from(TimePoint now, Matching& state) {
  if (const std::optional<AttemptReason> reason = find_twin_failure(now)) {
    fail_attempt(now, *reason);
  } else if (is_replacing_source()) {
    enter_twin_state(now);
  } else if (context_.rate.get_budget().should_cancel_twin && !source_->get_status().should_evacuate &&
             attempt_->summary.reason != AttemptReason::source_slow) {
    // The stalls of a slow source look like a queue on the link, so they cancel no evacuation.
    fail_attempt(now, AttemptReason::link_congested);
  } else if (now - attempt_->start_time > lossy_twin_timeout && is_twin_lossy()) {
    fail_attempt(now, AttemptReason::twin_lossy);
  } else if (attempt_->is_standby && now >= attempt_->review_time) {
    review_standby(now);
  } else if (!try_accept_load_queue(now)) {
    fail_attempt(now, AttemptReason::twin_late, LoadQueueFilter::retry_delay);
  } else if (!try_await_twin(now, recovery_deadline, state.deadline)) {
    fail_attempt(now, attempt_->comparison.gate.get_last_scores() ? AttemptReason::similarity_below_threshold
                                                                  : AttemptReason::twin_late);
  }
}

bool AttemptStateMachine::try_accept_load_queue(TimePoint now) {
  const StreamStatus& status = attempt_->twin->get_status();
  const Duration load_delay = status.ready_delay_ms * 1ms;
  const Duration remaining_time = source_->get_status().drain_remaining_ms * 1ms;
  if (attempt_->is_load_queue_accepted || status.phase != StreamPhase::loading || remaining_time == Duration{} ||
      LoadQueueFilter::is_timely(load_delay, remaining_time)) {
    return true;
  }
  attempt_->is_load_queue_accepted = load_queues_.try_accept_delay(now, attempt_->destination.site.id, load_delay);
  return attempt_->is_load_queue_accepted;
}

void AttemptStateMachine::review_standby(TimePoint now) {
  attempt_->review_time = now + selection_interval;
  if (attempt_->comparison.gate.get_match_count() >= required_match_count) {
    attempt_->matching_start_time = now;
    enter_twin_state(now);
  }
  const HandoverConditions conditions = get_handover_conditions(now);
  const Stream& twin = *attempt_->twin;
  const bool is_twin_unfit =
      twin.get_status().pressure > 0 || twin.get_status().should_leave || attempt_->margin.is_at_risk(now);
  const std::optional<SiteDescriptor> closer_site =
      context_.selector.propose_handover(now, Departure::none, conditions.lateness_ms);
  const bool is_twin_closer = closer_site && closer_site->position == attempt_->destination.site.position;
  const bool should_leave =
      planner_.get_departure(now, conditions) != Departure::none ||
      (is_starved(conditions.stall_sum) && context_.selector.are_siblings(source_->get_site().id, twin.get_site().id));
  if (!is_twin_unfit && (is_twin_closer || should_leave)) {
    attempt_->is_standby = false;
    attempt_->summary.reason = is_twin_closer ? AttemptReason::closer_site : AttemptReason::source_slow;
  } else if (is_twin_unfit || closer_site || conditions.is_display_paused || !conditions.is_at_risk) {
    fail_attempt(now, AttemptReason::source_returned);
  }
}

void AttemptStateMachine::advance_from(TimePoint now, Replacing& state) {
  if (const std::optional<AttemptReason> reason = find_twin_failure(now)) {
    fail_attempt(now, *reason);
  } else if (should_switch_without_refresh(now)) {
    switch_to_twin(now, now, false);
  } else if (const Candidate* successor = find_drain_successor(now)) {
    fail_attempt(now, AttemptReason::draining, reply_timeout);
    start_attempt(now, AttemptKind::join, *successor);
  } else if (!is_replacing_source() || (is_display_paused(now) && attempt_->twin->get_first_frame())) {
    enter_twin_state(now);
  } else if (const Candidate* destination = find_faster_destination(now)) {
    if (attempt_->twin->get_status().phase == StreamPhase::warming_up) {
      slow_first_frame_count_ = std::min(slow_first_frame_count_ + 1, slow_first_frame_count_max);
    }
    // As after a refusal, the server gets no penalty. Its renderer enters its pool.
    fail_attempt(now, AttemptReason::twin_late, reply_timeout);
    start_attempt(now, search_->get_kind(), *destination);
  } else if (!try_await_twin(now, attempt_timeout + attempt_->destination.round_trip, state.deadline)) {
    const StreamStatus& status = attempt_->twin->get_status();
    if (!is_display_paused(now) && !is_state_stale(status.state_tick, get_sealing_tick(status.clock))) {
      late_replacement_count_ = std::min(late_replacement_count_ + 1, late_replacement_count_max);
    }
    fail_attempt(now, AttemptReason::twin_late);
  }
}

const Candidate* AttemptStateMachine::find_drain_successor(TimePoint now) {
  if (source_ || !search_ || !is_display_paused(now) || !attempt_->twin->get_status().should_leave) {
    return nullptr;
  }
  SearchCriteria criteria = get_search_criteria(now);
  criteria.excluded_site_id = attempt_->destination.site.id;
  return search_->choose_site(now, criteria);
}

bool AttemptStateMachine::should_switch_without_refresh(TimePoint now) const {
  const Stream* twin = get_displayable_twin(now);
  if (!source_ || twin == nullptr || !twin->is_granted() || !is_display_paused(now)) {
    return false;
  }
  // After a suspension of the whole process, a frame can arrive before the display's first refresh.
  return has_source_failed() && now - planner_.get_device_stall_time() > silence_timeout;
}

bool AttemptStateMachine::try_await_twin(TimePoint now, Duration timeout, TimePoint& deadline) {
  const StreamStatus& status = attempt_->twin->get_status();
  if (status.is_preparing() || attempt_->twin->get_decode_queue()->is_creating_decoder(now)) {
    deadline = std::max(deadline, now + timeout);
  }
  if (status.is_preparing() && !attempt_->preparation) {
    const Duration delay = status.ready_delay_ms * 1ms;
    attempt_->preparation = {now + delay, now + 2 * delay + preparation_margin};
  }
  return now < (status.is_preparing() ? attempt_->preparation->deadline : deadline);
}

const Candidate* AttemptStateMachine::find_faster_destination(TimePoint now) {
  const StreamStatus& status = attempt_->twin->get_status();
  if (!search_ || !has_source_failed() || !status.is_preparing() || !attempt_->preparation) {
    return nullptr;
  }
  // A load that is late is expected to take as long again.
  const Duration ready_delay = std::max<Duration>(status.ready_delay_ms * 1ms, now - attempt_->preparation->ready_time);
  if (status.phase == StreamPhase::warming_up) {
    attempt_->warm_up_time = std::min(attempt_->warm_up_time, now);
  }
  if (status.phase == StreamPhase::warming_up && now - attempt_->warm_up_time < get_first_frame_wait()) {
    return nullptr;
  }
  // A renderer that hangs in its first frame is left for another of its own server, if none else has been found.
  const Duration repeat_delay = first_frame_duration_ ? recovery_deadline / 2 : unknown_first_frame_timeout;
  // An attempt that starts late is that repeat, unless the search has spent its time on something else.
  const bool is_repeat = slow_first_frame_count_ > 0 && search_->is_last_attempt_due(attempt_->start_time);
  const bool may_repeat =
      now - repeat_delay > attempt_->warm_up_time && search_->is_last_attempt_due(now) && !is_repeat;
  return search_->find_faster_server(now,
                                     may_repeat ? std::string_view{} : std::string_view(attempt_->destination.site.id),
                                     ready_delay, attempt_->start_time, get_search_criteria(now));
}

Duration AttemptStateMachine::get_first_frame_wait() const {
  // A first frame may be as slow on every server, so each one that has been left quadruples the wait for the next.
  const auto get_backoff = [](int count) { return load_delay_tolerance * (1 << (2 * count)); };
  if (!first_frame_duration_) {
    // Two slow first frames are likelier those of a slow game than of two hung renderers.
    return slow_first_frame_count_ > 0 ? get_backoff(std::max(slow_first_frame_count_, 2)) : Duration{};
  }
  const Duration expected_wait = *first_frame_duration_ + load_delay_tolerance;
  if (slow_first_frame_count_ > 0) {
    return std::max(expected_wait, get_backoff(slow_first_frame_count_));
  }
  // If the expected duration misses the deadline, only another server can meet it.
  return *first_frame_duration_ < recovery_deadline ? expected_wait : Duration{};
}

SearchCriteria AttemptStateMachine::get_search_criteria(TimePoint now) const {
  SearchCriteria criteria{.delayed_server_ids = replacement_backoff_.get_delayed_server_ids(now)};
  if (source_ && !source_->get_end()) {
    criteria.demand_count = std::max(1U, source_->get_status().site_instance_count);
  }
  if (health_ == SourceHealth::lagging) {
    criteria.state_tick_min = detector_.get_required_state_tick();
    criteria.is_lag_shared = detector_.is_lag_shared(now);
  }
  criteria.is_hedge = is_hedge_due(now);
  if (criteria.is_hedge || health_ == SourceHealth::starved) {
    criteria.excluded_site_id = source_->get_site().id;
  }
  return criteria;
}

void AttemptStateMachine::start_replacement(TimePoint now) {
  if (is_close_ready(now)) {
    return;
  }
  const AttemptKind kind = search_->get_kind();
  if (const Candidate* candidate = search_->choose_site(now, get_search_criteria(now))) {
    if (kind == AttemptKind::join) {
      const std::optional<std::vector<const Candidate*>> nearest = search_->list_nearest_candidates(now);
      if (!nearest) {
        return;
      }
      context_.timeline.choose_delay(get_required_delay(context_.link.get_estimate(), *candidate),
                                     get_reach_margin(context_.link.get_estimate(), *candidate, *nearest,
                                                      context_.settings.tuning.latency_budget));
    }
    starvation_attempt_time_ = health_ == SourceHealth::starved ? now : starvation_attempt_time_;
    start_attempt(now, kind, *candidate);
  } else if (kind == AttemptKind::join && now >= next_join_refusal_time_) {
    if (const std::optional<AttemptReason> reason = search_->find_refusal(now)) {
      next_join_refusal_time_ = now + status_lifetime;
      context_.events.push(JoinRefused{*reason});
    }
  }
}

void AttemptStateMachine::assign_incarnation_id(TimePoint now, Duration round_trip) {
  if (highest_stream_epoch_ == 0) {
    // The clock's estimate is late by up to round_trip, which must not make this handle older than its predecessor.
    const auto age = static_cast<TickCount>(count_ticks(std::max(now - connect_time_ - round_trip, Duration{})));
    first_request_tick_ = context_.timeline.get_current_tick(now);
    context_.incarnation_id = create_incarnation_id(first_request_tick_, context_.incarnation_id.get_value(), age,
                                                    context_.timeline.get_clock_epoch());
  }
}

void AttemptStateMachine::start_attempt(TimePoint now, AttemptKind kind, Candidate destination) {
  assign_incarnation_id(now, destination.round_trip);
  attempt_ =
      std::make_unique<Attempt>(now, context_, kind, ++highest_stream_epoch_, source_.get(), std::move(destination));
  if (!context_.is_session_open) {
    attempt_->request.replaced_incarnation_id = replaced_incarnation_id_;
  }
  reporter_.record_request(now);
  state_ = Requesting{now + get_response_timeout(), now + attempt_->destination.round_trip + retransmission_interval};
  send_attach_request(now);
}

void AttemptStateMachine::send_attach_request(TimePoint now) {
  const Candidate& destination = attempt_->destination;
  attempt_->request.cookie = destination.status->cookie;
  const bool may_claim = attempt_->summary.kind != AttemptKind::handover && search_;
  send_handshake(
      now, context_, destination,
      {.attach = attempt_->request, .overflow = may_claim ? search_->get_overflow_claim(destination) : std::nullopt});
}

void AttemptStateMachine::handle_attach_reply(TimePoint now, const AttachReply& reply) {
  if (const auto* refusal = std::get_if<Refusal>(&reply.decision)) {
    handle_refusal(now, *refusal);
    return;
  }
  const auto& admission = std::get<Admission>(reply.decision);
  if (admission.attempt_id != attempt_->request.attempt_id) {
    fail_attempt(now, AttemptReason::stale_request, selection_interval);
    return;
  }
  was_admitted_ = true;
  const StreamIdentity identity{context_.settings.credentials.token.session_id,
                                reply.epoch,
                                admission.worker_index,
                                admission.boot_id,
                                admission.nonce,
                                admission.attempt_id,
                                context_.settings.credentials.mask_key};
  SiteDescriptor site = identify_site(*context_.settings.sites, attempt_->destination.site, admission.site_id);
  site.address = context_.addresses.get_address(attempt_->destination.site);
  if (site.id != attempt_->destination.site.id) {
    context_.addresses.record_other_server(attempt_->destination.site.id);
  }
  attempt_->summary.destination_site_id = site.id;
  attempt_->twin = std::make_unique<Stream>(now, context_.settings, context_.decoders, context_.sender, std::move(site),
                                            identity, attempt_->destination.round_trip);
  attempt_->summary.admitted_after = now - attempt_->start_time;
  if (attempt_->summary.kind == AttemptKind::handover &&
      context_.settings.tuning.strategy == HandoverStrategy::reconnect) {
    source_->send_repeatedly(StreamRelease{});
  }
  enter_twin_state(now);
}

void AttemptStateMachine::handle_refusal(TimePoint now, const Refusal& refusal) {
  if (try_resume(now, refusal.resume_hint) || try_expire(now, refusal.reason)) {
    return;
  }
  if (!source_ && refusal.reason == AttemptReason::stale_request && refusal.retry_delay < reply_timeout) {
    // The site spaces a session's admissions, and decides one incarnation at a time.
    enter_resuming(now + refusal.retry_delay);
  } else {
    fail_attempt(now, refusal.reason, std::clamp(refusal.retry_delay, selection_interval, penalty_max));
  }
}

bool AttemptStateMachine::try_resume(TimePoint now, const std::optional<ResumeHint>& hint) {
  if (!hint || context_.is_session_open) {
    return false;
  }
  if (is_successor(hint->incarnation_id, context_.incarnation_id, first_request_tick_,
                   context_.timeline.get_current_tick(now), context_.session.find_imported_tick())) {
    return try_expire(now, AttemptReason::session_replaced);
  }
  replaced_incarnation_id_ = hint->incarnation_id;
  highest_stream_epoch_ = std::max(highest_stream_epoch_, hint->highest_epoch);
  enter_resuming(now);
  return true;
}

void AttemptStateMachine::enter_resuming(TimePoint resume_time) {
  const std::unique_ptr<Attempt> attempt = std::move(attempt_);
  if (attempt->twin) {
    attempt->twin->send_repeatedly(StreamRelease{});
  }
  state_ = Resuming{resume_time, attempt->destination};
}

void AttemptStateMachine::enter_twin_state(TimePoint now) {
  if (is_replacing_source()) {
    state_ = Replacing{now + get_replacement_timeout(now)};
  } else {
    state_ = Matching{attempt_->matching_start_time + matching_timeout};
  }
}

Duration AttemptStateMachine::get_replacement_timeout(TimePoint now) const {
  const Candidate& destination = attempt_->destination;
  const Duration commit_time = get_tick_duration(destination.status->commit_tick_count);
  // The snapshot of a session may take longer than other commands. Once other sites have had their turn, only a longer
  // wait can succeed.
  const bool should_back_off = late_replacement_count_ == late_replacement_count_max ||
                               context_.selector.get_penalty_end_time(destination.site.id) > now;
  return attempt_timeout * (should_back_off ? 1 + late_replacement_count_ : 1) + destination.round_trip +
         get_queueing_delay() + commit_time;
}

bool AttemptStateMachine::is_replacing_source() const {
  return attempt_ && (attempt_->summary.kind != AttemptKind::handover || has_source_failed() ||
                      context_.settings.tuning.strategy == HandoverStrategy::reconnect);
}

bool AttemptStateMachine::is_twin_urgent() const {
  // An urgent twin takes a renderer from the reserve for recoveries, which a source that is only suspect must leave.
  return is_replacing_source() ||
         (health_ != SourceHealth::healthy && get_twin()->get_status().phase != StreamPhase::loading);
}

std::optional<AttemptReason> AttemptStateMachine::find_twin_failure(TimePoint now) const {
  const Stream& twin = *attempt_->twin;
  if (const std::optional<StreamEnd>& end = twin.get_end()) {
    return end->reason;
  }
  if (attempt_->comparison.gate.get_divergent_tick()) {
    return AttemptReason::state_mismatch;
  }
  const Tick state_tick = twin.get_status().state_tick;
  if (health_ == SourceHealth::lagging && state_tick != 0 && state_tick < detector_.get_required_state_tick()) {
    return AttemptReason::twin_late;
  }
  // An instance may send nothing until the first requested tick is due.
  if (now - std::max(twin.get_activity_time(), attempt_->queued_reply_time) >
      std::max(get_response_timeout(), context_.playout.get_timing().pose_lead + silence_timeout)) {
    return AttemptReason::twin_silent;
  }
  return std::nullopt;
}

Duration AttemptStateMachine::get_queueing_delay() const {
  return search_ && attempt_ ? std::min(search_->get_queueing_delay(attempt_->destination.tag), recovery_deadline)
                             : Duration{};
}

Duration AttemptStateMachine::get_response_timeout() const {
  // The radio may explain a source that is suspect or starved, and then delays the destination too. With each silent
  // replacement, a slow uplink becomes the likelier cause.
  const Duration timeout = has_source_failed() && health_ != SourceHealth::starved
                               ? std::min(reply_timeout * (1 + silent_replacement_count_), attempt_timeout)
                               : attempt_timeout;
  return timeout + attempt_->destination.round_trip + get_queueing_delay();
}

bool AttemptStateMachine::is_source_lost(TimePoint now) const {
  return health_ == SourceHealth::silent &&
         (!source_ || source_->get_end() || now >= detector_.get_silence().get_switch_time());
}

Stream* AttemptStateMachine::get_displayable_twin(TimePoint now) const {
  const bool is_recovery = attempt_ && attempt_->summary.kind == AttemptKind::recovery;
  const bool may_source_return = is_hedge_due(now) || (is_recovery && !has_source_failed());
  const bool may_radio_starve =
      health_ == SourceHealth::starved && attempt_ && attempt_->timely_frame_count < starvation_frame_count_min;
  return may_source_return || may_radio_starve ? nullptr : get_twin();
}

bool AttemptStateMachine::is_twin_lossy() const {
  return source_ && get_twin()->get_loss_share() > source_->get_loss_share() + repairable_loss_ratio;
}

bool AttemptStateMachine::is_near_handover() const {
  return source_ && (planner_.is_handover_announced() || attempt_ ||
                     reporter_.get_settling_kind().value_or(AttemptKind::join) != AttemptKind::join);
}

bool AttemptStateMachine::is_display_paused(TimePoint now) const {
  return now - refresh_time_ > attempt_timeout;
}

Duration AttemptStateMachine::get_state_transit_time() const {
  const auto get_transit_time = [](const Stream& stream) {
    return twinrender::get_state_transit_time(stream.get_status(), stream.get_round_trip());
  };
  Duration transit_time =
      source_ && (get_twin() == nullptr || !has_source_failed()) ? get_transit_time(*source_) : Duration{};
  if (const Stream* twin = get_twin()) {
    const Candidate& destination = attempt_->destination;
    transit_time =
        std::max(transit_time, twin->get_status().state_tick != 0
                                   ? get_transit_time(*twin)
                                   : twinrender::get_state_transit_time(*destination.status, destination.round_trip));
  }
  return transit_time;
}

AttemptSummary AttemptStateMachine::summarize_attempt(TimePoint end_time, AttemptOutcome outcome) const {
  return attempt_->summarize(end_time, outcome, is_replacing_source() ? 0 : context_.requested_tick);
}

void AttemptStateMachine::fail_attempt(TimePoint now, AttemptReason reason, std::optional<Duration> refusal_delay) {
  AttemptSummary summary = summarize_attempt(now, attempt_->get_failure_outcome());
  summary.reason = reason;
  if (attempt_->is_standby && reason == AttemptReason::source_returned) {
    summary.kind = AttemptKind::recovery;
  }
  if (reason == AttemptReason::similarity_below_threshold) {
    summary.gate_failure = attempt_->comparison.gate.get_last_failure();
  }
  const bool could_gate_open = !is_display_paused(now) || should_compare_hidden_frames(now);
  const std::unique_ptr<Attempt> attempt = std::move(attempt_);
  state_ = Idle{now + selection_interval};
  apply_pending_credentials();
  if (attempt->twin) {
    attempt->twin->send_repeatedly(StreamRelease{});
  }
  reporter_.report_failure({attempt->start_time, summary});
  if (!attempt->twin || could_gate_open) {
    record_failed_attempt(now, context_.selector, *attempt, source_.get(), reason, refusal_delay);
  }
  if (search_ && source_ && (reason == AttemptReason::no_reply || reason == AttemptReason::twin_silent)) {
    ++silent_replacement_count_;
  }
  // A twin with several frames shows no queue on the radio, so it does not postpone the next attempt.
  if (attempt->start_time == starvation_attempt_time_ && attempt->timely_frame_count > 1) {
    starvation_attempt_time_ = distant_past;
  }
  const bool is_starvation_doubtful = health_ == SourceHealth::starved && !refusal_delay;
  if (is_starvation_doubtful || (health_ > SourceHealth::silent && reason == AttemptReason::twin_late)) {
    replacement_backoff_.record_failure(now);
  }
  if (is_starvation_doubtful) {
    // Whatever starves the source may also have dropped the replacement's datagrams.
    detector_.discard_starvation_evidence();
    health_ = SourceHealth::suspect;
  }
  if (search_ && refusal_delay && summary.kind != AttemptKind::handover) {
    search_->record_refusal(now, summary.destination_site_id, {reason, *refusal_delay});
  }
}

void AttemptStateMachine::switch_to_twin(TimePoint now, TimePoint display_time, bool has_passed_gate) {
  AttemptSummary summary = summarize_attempt(std::max(now, display_time), AttemptOutcome::completed);
  const std::unique_ptr<Attempt> attempt = std::move(attempt_);
  summary.switched_after = display_time - attempt->start_time;
  const bool is_comparison =
      summary.kind == AttemptKind::handover && context_.settings.tuning.strategy != HandoverStrategy::gated;
  if (!source_) {
    summary.reason = AttemptReason::first_instance;
  } else if (!has_passed_gate && !is_comparison) {
    summary.kind = AttemptKind::recovery;
    summary.reason = health_ == SourceHealth::silent ? AttemptReason::source_silent : AttemptReason::source_lagging;
    if (has_renderer_failed(*source_)) {
      summary.reason = AttemptReason::renderer_failed;
    }
  }
  if (source_) {
    source_->send_repeatedly(StreamRelease{});
  }
  record_completed_attempt(now, context_.selector, source_.get(), is_comparison ? SourceHealth::healthy : health_,
                           *attempt);
  // A handover's warm-up includes its pose history and GameProfile::warmup_tick_count.
  if (const auto first_frame = attempt->twin->get_first_frame();
      first_frame && attempt->summary.kind != AttemptKind::handover) {
    first_frame_duration_ = first_frame->receive_time - std::min(attempt->warm_up_time, first_frame->receive_time);
  }
  source_ = std::move(attempt->twin);
  reporter_.report_switch({attempt->start_time, std::move(summary)}, display_time);
  state_ = Idle{};
  search_.reset();
  detector_.reset_source();
  margin_ = attempt->margin;
  health_ = SourceHealth::healthy;
}

void AttemptStateMachine::publish_attempt(const AttemptFinished& attempt) {
  context_.events.push(attempt);
  context_.reports.report_attempt(attempt.start_time, attempt.summary, source_.get());
}

void AttemptStateMachine::close_session(TimePoint now) {
  if (is_closed()) {
    return;
  }
  std::vector<UplinkMessage> messages;
  // As in FrameRequester, no input leaves before the session is open.
  if (context_.is_session_open) {
    std::ranges::move(context_.inputs.create_final_inputs(), std::back_inserter(messages));
  }
  if (messages.empty()) {
    messages.emplace_back(StreamRelease{.should_close_session = true});
  }
  const Candidate* working_server = search_ ? search_->find_least_penalized(now, {}) : nullptr;
  SiteList sites = context_.selector.rank_sites(server_sample_size);
  if (working_server != nullptr) {
    std::erase_if(sites, [&](const SiteDescriptor& site) { return site.id == working_server->site.id; });
    if (was_admitted_) {
      sites.push_back(working_server->site);
    } else {
      send_close_with_attach(now, *working_server);
    }
  }
  enter_closed(now, AttemptReason::session_closed, true, messages);
  // The instances may have expired or may not exist yet, and their edges may die before the close commits.
  if (highest_stream_epoch_ != 0) {
    // A handle that every edge has refused, as for its compatibility_id, could not have replaced a predecessor.
    const CloseRequest request{
        context_.incarnation_id, highest_stream_epoch_,
        was_admitted_ && !context_.is_session_open ? std::min(first_state_tick_, get_predecessor_tick_max()) : Tick{}};
    for (SiteDescriptor& site : sites) {
      send_handshake(now, context_, {.site = std::move(site)}, {.close = request});
    }
  }
}

Tick AttemptStateMachine::get_predecessor_tick_max() const {
  return static_cast<Tick>(std::max<std::int64_t>(get_connect_tick(context_.incarnation_id), 1));
}

void AttemptStateMachine::send_close_with_attach(TimePoint now, const Candidate& server) {
  assign_incarnation_id(now, server.round_trip);
  if (highest_stream_epoch_ == 0) {
    // An edge of release 0.6.0 takes the id's request tick for predecessor_tick_max.
    first_request_tick_ = get_predecessor_tick_max();
    context_.incarnation_id = create_incarnation_id(first_request_tick_, context_.incarnation_id.get_value());
  }
  const AttachRequest attach{.cookie = server.status->cookie,
                             .epoch = ++highest_stream_epoch_,
                             .kind = AttemptKind::join,
                             .compatibility_id = context_.settings.compatibility_id,
                             .incarnation_id = context_.incarnation_id};
  send_handshake(
      now, context_, server,
      {.attach = attach, .close = CloseRequest{attach.incarnation_id, attach.epoch, get_predecessor_tick_max()}});
}

bool AttemptStateMachine::is_close_ready(TimePoint now) const {
  if (close_start_time_ == never || is_closed()) {
    return false;
  }
  if (!context_.selector.has_position() || context_.selector.get_server_count() == 0 ||
      now >= close_start_time_ + recovery_deadline ||
      now >= std::max(close_start_time_, receive_time_) + attempt_timeout || (search_ && search_->find_refusal(now))) {
    return true;
  }
  if (context_.inputs.get_pending_count() == 0) {
    return !search_ ? source_ != nullptr : search_->find_least_penalized(now, {}) != nullptr;
  }
  // An instance that has answered since the start forwards the final inputs.
  const Stream* stream = health_ == SourceHealth::healthy ? source_.get() : get_twin();
  return context_.is_session_open && stream != nullptr && !stream->get_end() &&
         stream->get_status().phase != StreamPhase::awaiting_state &&
         TimePoint(stream->get_status().echoed_time) >= close_start_time_;
}

bool AttemptStateMachine::try_expire(TimePoint now, AttemptReason reason) {
  if (reason != AttemptReason::session_closed && reason != AttemptReason::session_replaced &&
      reason != AttemptReason::session_rolled_back && reason != AttemptReason::join_rejected) {
    return false;
  }
  enter_closed(now, reason, false, {StreamRelease{}});
  context_.events.push(SessionExpired{reason});
  return true;
}

void AttemptStateMachine::enter_closed(TimePoint now, AttemptReason reason, bool is_abandoned,
                                       const std::vector<UplinkMessage>& last_messages) {
  reporter_.finish_settling();
  if (attempt_) {
    AttemptSummary summary =
        summarize_attempt(now, is_abandoned ? AttemptOutcome::abandoned : attempt_->get_failure_outcome());
    summary.reason = reason;
    reporter_.report_failure({attempt_->start_time, summary});
  }
  for (Stream* stream : get_streams()) {
    if (stream != nullptr) {
      stream->send_repeatedly(last_messages);
    }
  }
  attempt_.reset();
  search_.reset();
  state_ = Closed{reason};
}

HandoverPhase AttemptStateMachine::get_phase() const {
  if (!attempt_) {
    return reporter_.get_settling_kind() ? HandoverPhase::switched : HandoverPhase::idle;
  }
  if (!attempt_->twin) {
    return HandoverPhase::requested;
  }
  return attempt_->twin->get_first_frame() ? HandoverPhase::matching : HandoverPhase::warming;
}

std::string_view AttemptStateMachine::get_destination_site_id() const {
  return attempt_ ? std::string_view(attempt_->summary.destination_site_id) : std::string_view{};
}

}  // namespace twinrender
