#include "client/handover_controller.h"

#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::size_t candidate_count_max = 16;
constexpr Duration selection_interval = 100ms;
constexpr Duration handover_probe_timeout = 400ms;
/// A search is replaced at this age, since the player has moved and sites may have been added.
constexpr Duration search_lifetime = 5s;
constexpr Duration request_interval = 35ms;
/// Once a player without a picture has lost a request or its reply, the link may lose most of them.
constexpr Duration urgent_request_interval = 10ms;
constexpr Duration settling_time = 1s;
constexpr Duration site_retry_delay = 1s;
constexpr Duration retry_delay_max = 10s;
/// A lossy path says nothing about other sites, so it does not count towards the limit on attempts.
constexpr Duration lossy_site_retry_delay = 6s;
/// A refused recovery asks the same site again this soon, since the player has no picture.
constexpr Duration recovery_retry_delay = 150ms;
constexpr Duration join_refusal_interval = 600ms;
/// Above this share of lost datagrams, most probes get no reply.
constexpr float heavy_loss_share = 0.3F;

/// A slow logic tier delays all feeds alike, so only the difference to another site's counts.
bool is_lagging(const Stream& stream, const Stream& other) {
  return stream.get_status().feed_delay > other.get_status().feed_delay + slow_feed_delay / 3;
}

}  // namespace

bool HandoverController::handle_handshake(TimePoint now, ByteView datagram) {
  const std::optional<Bytes> plaintext = open_handshake(context_.settings.credentials.session_key, datagram);
  const auto prefix = plaintext ? decode_message<HandshakePrefix>(*plaintext) : std::nullopt;
  const auto reply = prefix && prefix->version != client_protocol_version
                         ? HandshakeReply{*prefix, {.unavailability = AttemptReason::incompatible}}
                         : decode_message<HandshakeReply>(plaintext.value_or(Bytes{}));
  if (!reply) {
    return false;
  }
  const Duration source_round_trip = streams_.serving ? streams_.serving->get_round_trip() : Duration{};
  const Candidate* candidate = search_ ? search_->handle_reply(now, *reply, source_round_trip) : nullptr;
  if (candidate == nullptr) {
    return true;
  }
  // An overstated path delay sets the clock ahead for seconds, and one probe's round trip may include queueing.
  const Duration round_trip =
      streams_.serving ? std::min(candidate->round_trip, source_round_trip) : candidate->round_trip;
  context_.timeline.add_clock_reading(now, reply->status.clock, round_trip / 2);
  if (streams_.serving) {
    monitor_.record_other_contact(now, reply->status.state_tick, context_.timeline.get_current_tick(now));
  }
  if (Attempt* attempt = streams_.attempt.get();
      attempt != nullptr && !attempt->stream && attempt->destination.tag == candidate->tag) {
    attempt->destination = *candidate;
    if (reply->attach && reply->attach->epoch == attempt->request.epoch) {
      handle_attach_reply(now, *reply->attach);
    }
  }
  supervise(now);
  return true;
}

void HandoverController::handle_twin_datagram(TimePoint now) {
  monitor_.record_other_contact(now, streams_.get_twin()->get_status().state_tick,
                                context_.timeline.get_current_tick(now));
}

void HandoverController::supervise(TimePoint now) {
  if (streams_.settling && now >= streams_.settling->end_time) {
    finish_settling();
  }
  health_ = streams_.serving ? monitor_.assess_health(now, *streams_.serving, context_.timeline.get_current_tick(now))
                             : SourceHealth::silent;
  if (health_ == SourceHealth::healthy) {
    healthy_time_ = now;
    sample_source(now);
  }
  if (streams_.attempt) {
    supervise_attempt(now);
  }
  if (streams_.attempt || is_closed_) {
    return;
  }
  if (health_ == SourceHealth::healthy) {
    search_handover(now);
  } else {
    search_replacement(now);
  }
}

void HandoverController::supervise_attempt(TimePoint now) {
  Attempt& attempt = *streams_.attempt;
  const bool is_reconnecting =
      attempt.summary.kind == AttemptKind::handover && context_.settings.tuning.strategy == HandoverStrategy::reconnect;
  if (!attempt.is_urgent) {
    attempt.urgent_time = now;
  }
  attempt.is_urgent = has_source_failed() || is_reconnecting || attempt.summary.kind != AttemptKind::handover;

  const Duration suspicion_time =
      health_ == SourceHealth::healthy ? Duration{} : std::max<Duration>(now - healthy_time_, 1ns);
  if (const std::optional<AttemptReason> reason = streams_.find_cancellation(now, suspicion_time)) {
    fail_attempt(now, attempt.stream ? AttemptOutcome::cancelled : AttemptOutcome::refused, *reason, std::nullopt);
  } else if (!attempt.stream) {
    const bool is_overdue =
        attempt.is_urgent && now - attempt.start_time > attempt.destination.round_trip + request_interval;
    if (now - attempt.request_time >= (is_overdue ? urgent_request_interval : request_interval)) {
      send_attach_request(now);
    }
  }
}

void HandoverController::sample_source(TimePoint now) {
  const Stream& source = *streams_.serving;
  context_.timeline.require_delay(
      now, context_.link.get_required_delay(source.get_status().feed_delay, source.get_round_trip()));
  streams_.is_near_boundary =
      context_.settings.tuning.handover_extra_lead > Duration{} && context_.selector.is_near_boundary(now);
}

Duration HandoverController::get_required_delay(const Candidate& destination) const {
  return context_.link.get_required_delay(destination.status->feed_delay, destination.round_trip);
}

bool HandoverController::is_full_and_slower(const Candidate& destination) const {
  return destination.status->join_spare_count == 0 && streams_.serving->get_status().pressure == 0 &&
         context_.timeline.get_delay() < get_required_delay(destination);
}

void HandoverController::search_handover(TimePoint now) {
  if (search_ && search_->get_kind() != AttemptKind::handover) {
    search_.reset();
  }
  if (!search_ && !streams_.settling && now >= next_search_time_) {
    next_search_time_ = now + selection_interval;
    const bool must_leave = streams_.serving->get_status().should_leave;
    if (auto site = must_leave || context_.link.can_carry_twin() ? context_.selector.propose_handover(now, must_leave)
                                                                 : std::nullopt) {
      search_.emplace(now, context_, AttemptKind::handover, SiteList{std::move(*site)});
    }
  }
  if (!search_) {
    return;
  }
  const Candidate& candidate = search_->get_best_candidate();
  if (candidate.status && !candidate.status->unavailability && !candidate.status->handover_unavailability &&
      !is_full_and_slower(candidate)) {
    // The gate compares equal state ticks, so the presentation delay must already suit the destination.
    context_.timeline.require_delay(now, get_required_delay(candidate));
    if (context_.timeline.is_steady(now) || search_->get_age(now) > 2 * handover_probe_timeout) {
      context_.selector.record_round_trip(candidate.site.id, candidate.round_trip);
      start_attempt(now, candidate);
    }
  } else if (candidate.status) {
    context_.selector.record_refusal(now, candidate.site.id, site_retry_delay);
    search_.reset();
  } else if (search_->get_age(now) > handover_probe_timeout) {
    context_.selector.record_refusal(now, candidate.site.id, 2 * site_retry_delay);
    search_.reset();
  } else {
    search_->send_probes(now);
  }
}

void HandoverController::search_replacement(TimePoint now) {
  const AttemptKind kind = streams_.serving ? AttemptKind::recovery : AttemptKind::join;
  if (!search_ || search_->get_kind() != kind || search_->get_age(now) > search_lifetime) {
    search_.reset();
    SiteList sites = context_.selector.rank_sites(candidate_count_max);
    if (sites.empty()) {
      return;
    }
    search_.emplace(now, context_, kind, std::move(sites));
    if (streams_.serving && streams_.serving->get_loss_share() > heavy_loss_share) {
      search_->expect_heavy_loss();
    }
  }
  search_->send_probes(now);
  if (!has_source_failed()) {
    return;
  }
  const std::uint32_t demand_count = streams_.serving && !streams_.serving->get_end_reason()
                                         ? std::max(1U, streams_.serving->get_status().site_instance_count)
                                         : 1;
  const Tick state_tick_min = health_ == SourceHealth::lagging ? monitor_.get_leading_tick() : 0;
  if (const Candidate* candidate = search_->choose_site(now, demand_count, state_tick_min)) {
    // A lagging source still delivers frames and may catch up, so a longer delay now would be a needless gap.
    if (health_ != SourceHealth::lagging) {
      context_.timeline.require_delay(now, get_required_delay(*candidate));
    }
    start_attempt(now, *candidate);
  } else if (const auto reason = kind == AttemptKind::join ? search_->get_refusal(now) : std::nullopt) {
    report_join_refusal(now, *reason);
  }
}

void HandoverController::report_join_refusal(TimePoint now, AttemptReason reason) {
  if (now >= next_join_refusal_time_) {
    next_join_refusal_time_ = now + join_refusal_interval;
    context_.events.push(JoinRefused{reason});
  }
}

void HandoverController::start_attempt(TimePoint now, const Candidate& destination) {
  streams_.attempt =
      create_attempt(now, context_, search_->get_kind(), ++highest_epoch_, streams_.serving.get(), destination);
  send_attach_request(now);
}

void HandoverController::send_attach_request(TimePoint now) {
  Attempt& attempt = *streams_.attempt;
  attempt.request.cookie = attempt.destination.status->cookie;
  attempt.request_time = now;
  search_->send_handshake(now, attempt.destination, attempt.request);
}

void HandoverController::handle_attach_reply(TimePoint now, const AttachReply& reply) {
  if (const auto* refusal = std::get_if<Refusal>(&reply.decision)) {
    fail_attempt(now, AttemptOutcome::refused, refusal->reason,
                 std::clamp(refusal->retry_delay, selection_interval, retry_delay_max));
    return;
  }
  Attempt& attempt = *streams_.attempt;
  const auto& admission = std::get<Admission>(reply.decision);
  if (admission.attempt_id != attempt.request.attempt_id) {
    fail_attempt(now, AttemptOutcome::refused, AttemptReason::stale_request, selection_interval);
    return;
  }
  const StreamIdentity identity{context_.settings.credentials.token.session_id, reply.epoch, admission.worker_index,
                                admission.boot_id, admission.nonce};
  attempt.stream =
      std::make_unique<Stream>(now, context_, attempt.destination.site, identity, attempt.destination.round_trip);
  attempt.summary.admitted_after = now - attempt.start_time;
  if (attempt.summary.kind == AttemptKind::handover &&
      context_.settings.tuning.strategy == HandoverStrategy::reconnect) {
    streams_.serving->send_repeatedly(StreamRelease{});
  }
}

void HandoverController::fail_attempt(TimePoint now, AttemptOutcome outcome, AttemptReason reason,
                                      std::optional<Duration> retry_delay) {
  AttemptSummary summary = streams_.summarize_attempt(now, outcome);
  summary.reason = reason;
  const std::unique_ptr<Attempt> attempt = std::move(streams_.attempt);
  const std::string& site_id = summary.destination_site_id;
  if (attempt->stream) {
    attempt->stream->send_repeatedly(StreamRelease{.should_close_session = is_closed_});
  }
  report(attempt->start_time, summary);

  if (reason == AttemptReason::session_closed && !std::exchange(is_closed_, true)) {
    context_.events.push(SessionExpired{});
  } else if (summary.kind == AttemptKind::handover) {
    if (retry_delay && reason != AttemptReason::feed_lagging) {
      context_.selector.record_refusal(now, site_id, *retry_delay);
    } else if (reason == AttemptReason::twin_lossy) {
      context_.selector.record_refusal(now, site_id, lossy_site_retry_delay);
    } else if (attempt->stream && is_lagging(*attempt->stream, *streams_.serving)) {
      context_.selector.record_lagging_site(now, site_id);
    } else {
      context_.selector.record_failure(now, site_id);
    }
    // One lagging twin is no evidence of a logic outage. Probes of the other sites show a real one again.
    monitor_ = {};
    search_.reset();
    // A destination that could not replace a failing source is not the recovery's first choice.
    if (health_ != SourceHealth::healthy && outcome == AttemptOutcome::cancelled) {
      search_.emplace(now, context_, AttemptKind::recovery, context_.selector.rank_sites(candidate_count_max));
      search_->handle_cancellation(now, site_id);
    }
  } else if (reason == AttemptReason::incompatible) {
    search_->exclude(now, site_id, never, reason);
  } else {
    if (reason == AttemptReason::source_returned) {
      context_.selector.record_failed_recovery(now);
    }
    search_->exclude(now, site_id,
                     now + (outcome == AttemptOutcome::refused ? recovery_retry_delay : site_retry_delay / 2), reason);
    if (outcome == AttemptOutcome::cancelled) {
      search_->handle_cancellation(now, site_id);
    }
  }
}

void HandoverController::complete_attempt(TimePoint now, TimePoint display_time, bool has_passed_gate) {
  if (streams_.settling) {
    finish_settling();
  }
  AttemptSummary summary = streams_.summarize_attempt(std::max(now, display_time), AttemptOutcome::completed);
  const std::unique_ptr<Attempt> attempt = std::move(streams_.attempt);
  summary.switched_after = display_time - attempt->start_time;
  const bool is_comparison =
      summary.kind == AttemptKind::handover && context_.settings.tuning.strategy != HandoverStrategy::gated;
  if (!streams_.serving) {
    summary.reason = AttemptReason::first_instance;
  } else if (!has_passed_gate && !is_comparison) {
    summary.kind = AttemptKind::recovery;
    summary.reason = health_ == SourceHealth::silent ? AttemptReason::source_silent : AttemptReason::source_lagging;
  }
  if (streams_.serving) {
    streams_.serving->send_repeatedly(StreamRelease{});
  }
  context_.selector.record_switch(now, summary.destination_site_id);
  if (summary.kind == AttemptKind::recovery && summary.source_site_id != summary.destination_site_id) {
    // A lagging source can also fall silent, while the presentation delay rises to suit it.
    if (health_ == SourceHealth::lagging || is_lagging(*streams_.serving, *attempt->stream)) {
      context_.selector.record_lagging_site(now, summary.source_site_id);
    } else {
      context_.selector.record_failure(now, summary.source_site_id);
    }
  }
  streams_.serving = std::move(attempt->stream);
  streams_.settling = std::make_unique<SettlingSwitch>(
      SettlingSwitch{attempt->start_time, display_time + settling_time, std::move(summary)});
  search_.reset();
  monitor_ = {};
  health_ = SourceHealth::healthy;
}

void HandoverController::finish_settling() {
  const std::unique_ptr<SettlingSwitch> settling = std::move(streams_.settling);
  if (settling->transition) {
    settling->summary.flicker = settling->transition->get_flicker();
  }
  report(settling->start_time, settling->summary);
}

void HandoverController::report(TimePoint start_time, const AttemptSummary& summary) {
  context_.events.push(AttemptFinished{start_time, summary});
  if (streams_.serving) {
    streams_.serving->send_repeatedly(summary);
  }
}

void HandoverController::close(TimePoint now) {
  is_closed_ = true;
  if (streams_.settling) {
    finish_settling();
  }
  if (streams_.attempt) {
    fail_attempt(now, AttemptOutcome::abandoned, AttemptReason::session_closed, std::nullopt);
  }
  if (streams_.serving) {
    streams_.serving->send_repeatedly(StreamRelease{.should_close_session = true});
  }
}

}  // namespace twinrender
