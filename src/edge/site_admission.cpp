#include "edge/site_admission.h"

namespace twinrender {
namespace {

/// Optional work keeps each of the edge's own resources below this, and thus below the level at which admission reacts.
constexpr double optional_work_utilization_max = 0.75;
/// With the client's jitter of up to 50%, a refused client is admitted within about 3.5 s of capacity freeing up.
constexpr Duration refusal_retry_delay = 2s;
/// Each admission costs a renderer, two log records and a snapshot in the feed, so each session is rate limited.
constexpr Duration session_admission_interval = 50ms;
/// After a feed lag, all instances resume at once.
constexpr Duration feed_settling_time = 1s;
/// See LoadSample::has_arrival_burst.
constexpr double arrival_burst_share = 0.05;
constexpr Duration arrival_time_constant = 500ms;
/// An effect that all players see doubles all their frames at once, so arrivals get only this share of the link.
constexpr double link_arrival_share = 0.5;
/// Frame sizes vary by half between samples, so these ratios to a link's rate cover a load from link_arrival_share
/// to 1.
constexpr double near_link_utilization_min = 0.5 * link_arrival_share;
constexpr double near_link_utilization_max = 1.5;

/// Adds amount to credit, then takes its integer part and returns that, up to count_max.
std::size_t take_due_count(double& credit, double amount, std::size_t count_max) {
  double count = 0;
  credit = std::modf(credit + amount, &count);
  return static_cast<std::size_t>(std::min(count, static_cast<double>(count_max)));
}

/// True if the traffic of sample is near the measured rate of a recent link limit, even if that has expired.
bool is_near_recent_limit(const EgressBudget& egress, const LoadSample& sample) {
  const double utilization = static_cast<double>(sample.work.sent_byte_count) / to_seconds(sample.interval) /
                             egress.get_controller().get_measured_bytes_per_s();
  return egress.has_recent_limit() && utilization > near_link_utilization_min &&
         utilization < near_link_utilization_max;
}

AccountId get_account(const AttachRequest& request) {
  return request.account ? request.account->account_id : AccountId{};
}

}  // namespace

SiteAdmission::SiteAdmission(const Site& site)
    : site_(site),
      estimator_(site.settings, site.profile),
      controller_(site.settings, site.profile, estimator_, site.table.get_reservation_pool()),
      policy_(site.table.get_reservation_pool(), {},
              site.profile.has_stereo && site.settings.max_sessions >= eye_count ? eye_count : 1),
      relayed_policy_(policy_) {
  CapacityEstimate capacity = estimator_.get_estimate();
  capacity.placeable_instance_count_max = static_cast<std::uint32_t>(controller_.update_worker_capacities());
  policy_.set_capacity(capacity);
  relayed_policy_.set_capacity(capacity);
}

void SiteAdmission::handle_overflow(TimePoint now, SessionId session_id, const Address& address, AttemptKind kind) {
  // A claimant who has room needs nothing from the other players. A claim states no view count.
  const std::uint32_t view_count_max = policy_.get_view_count_max();
  if ((is_relayed(address) ? relayed_policy_ : policy_).get_spare_count(now, kind, 0, true) >= view_count_max) {
    return;
  }
  relayed_policy_.claim_headroom(now, kind);
  const std::uint32_t spare_count = policy_.get_spare_count(now, kind, 0, true);
  if (spare_count >= view_count_max) {
    return;
  }
  policy_.claim_headroom(now, kind);
  if (policy_.is_headroom_claimed(now)) {
    eviction_credits_.record_claim(now, session_id, spare_count, view_count_max);
  }
  if (spare_count == 0) {
    controller_.request_trial(now, kind);
    egress_.request_probe(now, kind);
  }
}

SiteStatus SiteAdmission::get_site_status(TimePoint now, bool is_overflow_join, const Address& address) const {
  const AdmissionPolicy& policy = is_relayed(address) ? relayed_policy_ : policy_;
  const std::string_view codec_name =
      site_.settings.codec_name.empty() ? site_.profile.default_codec_name : site_.settings.codec_name;
  SiteStatus status{.clock = site_.feed.get_clock().read(now),
                    .state_tick = site_.view.get_state_tick(),
                    .feed_delay = site_.view.feed_delay,
                    .unavailability = get_unavailability(now, AttemptKind::recovery),
                    .join_spare_count = policy.get_spare_count(now, AttemptKind::join, 0, is_overflow_join),
                    .recovery_spare_count = policy.get_spare_count(now, AttemptKind::recovery),
                    .handover_unavailability = get_unavailability(now, AttemptKind::handover),
                    .stalls = site_.view.stalls,
                    .stream_format = {site_.profile.frame_format, compute_codec_id(codec_name)},
                    .lateness_ms = get_lateness_ms(),
                    .commit_tick_count = site_.view.commit_tick_count,
                    .delay_sum_ms = site_.settings.is_admission_enabled ? rating_.get_delay_sum_ms() : 0};
  if (const RendererPool* pool = site_.renderer_pool) {
    status.join_load_delay_ms = pool->get_load_delay_ms(AttemptKind::join);
    status.recovery_load_delay_ms = pool->get_load_delay_ms(AttemptKind::recovery);
    status.render_latency_ms = pool->get_render_latency_ms();
  }
  return status;
}

std::uint16_t SiteAdmission::get_lateness_ms() const {
  return site_.settings.is_admission_enabled ? rating_.get_lateness_ms() : 0;
}

std::variant<Admission, Refusal> SiteAdmission::decide_attach(TimePoint now, const SessionCredentials& credentials,
                                                              const Address& address, AttachRequest request,
                                                              bool is_overflow_join) {
  const SessionId session_id = credentials.token.session_id;
  const InstanceRecord* record = site_.table.find(session_id, request.epoch);
  if (record == nullptr || record->incarnation_id != request.incarnation_id) {
    const std::optional<Refusal> refusal = find_refusal(now, session_id, request);
    AdmissionPolicy& policy = is_relayed(address) ? relayed_policy_ : policy_;
    std::optional<Reservation> reservation = refusal ? std::nullopt
                                                     : policy.try_reserve(now, request.kind, request.source_pressure,
                                                                          is_overflow_join, count_views(request.eyes));
    if (!reservation) {
      ++refused_count_;
      if (!refusal && request.kind == AttemptKind::handover) {
        controller_.request_trial(now, request.kind);
      }
      return refusal.value_or(Refusal{AttemptReason::no_capacity, refusal_retry_delay});
    }
    record = start_instance(now, credentials, address, std::move(request), std::move(*reservation));
  }
  return Admission{site_.boot_id, record->identity.worker_index, record->identity.nonce, record->identity.attempt_id,
                   site_.settings.site.id};
}

std::optional<AttemptReason> SiteAdmission::get_unavailability(TimePoint now, AttemptKind kind,
                                                               bool is_last_resort) const {
  if ((drain_rate_ && (!is_last_resort || kind != AttemptKind::recovery)) || !site_.view.is_site_owner ||
      site_.view.is_content_missing()) {
    return AttemptReason::draining;
  }
  if (!site_.lag_monitor.can_render(now)) {
    return AttemptReason::feed_lagging;
  }
  if (kind == AttemptKind::handover && are_migrations_paused_) {
    return AttemptReason::migrations_paused;
  }
  if (kind == AttemptKind::handover && site_.settings.is_lag_refusal_enabled &&
      !site_.lag_monitor.can_match_source(now)) {
    return AttemptReason::feed_lagging;
  }
  return std::nullopt;
}

std::optional<Refusal> SiteAdmission::find_refusal(TimePoint now, SessionId session_id,
                                                   const AttachRequest& request) const {
  const GameProfile& profile = site_.profile;
  const std::uint64_t id_min = ClientRequirements::get_compatibility_id_min(profile);
  if (request.compatibility_id < id_min || request.compatibility_id > profile.compatibility_id ||
      request.kind > AttemptKind::join || (request.eyes && !request.eyes->are_valid()) ||
      (request.join_payload ? request.join_payload->size() > input_payload_size_max
                            : request.replaced_incarnation_id.has_value())) {
    return Refusal{AttemptReason::incompatible, refusal_retry_delay};
  }
  if (request.eyes && !profile.has_stereo) {
    return Refusal{AttemptReason::stereo_unsupported, refusal_retry_delay};
  }
  const SessionInstances instances = site_.table.get_session_instances(session_id, request.incarnation_id);
  if (instances.is_closing) {
    return Refusal{AttemptReason::session_closed, refusal_retry_delay};
  }
  if (request.epoch <= std::max(request.source_epoch, instances.highest_epoch)) {
    return Refusal{AttemptReason::stale_request, refusal_retry_delay};
  }
  if (const std::optional<AttemptReason> reason = get_unavailability(now, request.kind, request.is_last_resort)) {
    return Refusal{*reason, refusal_retry_delay};
  }
  if (const std::optional<ResumeHint> hint = find_resume_hint(session_id, request)) {
    return Refusal{AttemptReason::stale_request, Duration{}, hint};
  }
  if (site_.renderer_pool != nullptr &&
      site_.renderer_pool->get_quotas().is_blocked(now, RendererQuotas::get_player(get_account(request), session_id))) {
    return Refusal{AttemptReason::renderer_failed, refusal_retry_delay};
  }
  // One undecided incarnation at a time bounds the instances that a token can hold here.
  if (instances.latest_admission_time > now - session_admission_interval || instances.has_other_pending_attach ||
      site_.table.find(session_id, request.epoch) != nullptr) {
    return Refusal{AttemptReason::stale_request, session_admission_interval};
  }
  return std::nullopt;
}

std::optional<ResumeHint> SiteAdmission::find_resume_hint(SessionId session_id, const AttachRequest& request) const {
  const SessionView* session = site_.view.find_session(session_id);
  // The holder's incarnation_id suffices to close its session, so another account must not learn it.
  if (!request.join_payload || session == nullptr || session->incarnation_id == request.incarnation_id ||
      session->account_id != get_account(request)) {
    return std::nullopt;
  }
  ResumeHint hint{session->incarnation_id,
                  site_.table.get_session_instances(session_id, session->incarnation_id).highest_epoch};
  for (const StreamEpoch epoch : session->epochs) {
    hint.highest_epoch = std::max(hint.highest_epoch, epoch);
  }
  const bool can_replace = request.replaced_incarnation_id == hint.incarnation_id && request.epoch > hint.highest_epoch;
  return can_replace ? std::nullopt : std::optional(hint);
}

const InstanceRecord* SiteAdmission::start_instance(TimePoint now, const SessionCredentials& credentials,
                                                    const Address& address, AttachRequest request,
                                                    Reservation reservation) {
  const SessionId session_id = credentials.token.session_id;
  AttachCommand attach{session_id,
                       request.epoch,
                       request.source_epoch,
                       site_.boot_id,
                       std::move(request.join_payload),
                       site_.view.get_state_tick(),
                       request.incarnation_id,
                       request.replaced_incarnation_id};
  attach.account_id = get_account(request);
  attach.token_expiry_unix_s = credentials.token.expiry_unix_s;
  site_.table.remove_superseded(attach);
  const std::size_t worker_index = reservation.get_worker_index();
  const auto record = std::make_shared<InstanceRecord>();
  record->identity = {session_id, request.epoch, static_cast<std::uint8_t>(worker_index), site_.boot_id};
  site_.random.fill(record->identity.nonce);
  record->incarnation_id = request.incarnation_id;
  record->identity.attempt_id = request.attempt_id;
  record->identity.mask_key = credentials.mask_key;
  record->account_id = attach.account_id;
  record->session_key = credentials.session_key;
  record->token_key_id = credentials.token.key_id;
  record->address = address;
  record->is_relayed = is_relayed(address);
  record->admission_time = now;
  record->eyes = request.eyes ? std::make_unique<Eyes>(*request.eyes) : nullptr;
  record->is_on_trial = is_trial_running_;
  controller_.extend_trial(now);
  record->is_recovery = request.kind == AttemptKind::recovery;
  record->is_departure = request.kind == AttemptKind::handover && request.source_pressure == shedding_pressure;
  record->role = request.kind == AttemptKind::handover ? StreamRole::twin : StreamRole::replacement;
  if (site_.renderer_pool != nullptr) {
    site_.renderer_pool->request_renderer(record, request.kind);
  }
  site_.workers.get_worker(worker_index).add_instance(record);
  site_.table.insert_instance(now, record, std::move(reservation), std::move(attach));
  eviction_credits_.record_admission(session_id);
  ++admitted_count_;
  recent_arrival_count_ += record->get_view_count();
  peak_instance_count_ = std::max(peak_instance_count_, site_.table.get_size());
  return record.get();
}

void SiteAdmission::excuse_feed_outage(TimePoint now, LoadSample& sample) {
  // In an outage of the logic tier, frames wait for their state until their deadline, and every client probes. That
  // makes all servers late at once. The server's own stall is no such outage.
  if (!site_.lag_monitor.is_current(now - sample.stall_time)) {
    feed_lag_time_ = now;
  }
  if (now - feed_lag_time_ < feed_settling_time) {
    sample.work.missed_tick_count = sample.host.receive_drop_count = 0;
  }
}

void SiteAdmission::update_capacity(TimePoint now, LoadSample& sample) {
  sample.has_arrival_burst = recent_arrival_count_ > arrival_burst_share * static_cast<double>(site_.table.get_size());
  sample.is_full = policy_.get_spare_count(now, AttemptKind::join) == 0;
  recent_arrival_count_ /= 1 + to_seconds(sample.interval) / to_seconds(arrival_time_constant);
  const std::size_t relayed_count = site_.table.count_relayed_instances();
  estimator_.set_instance_counts(relayed_count, site_.table.get_size() - relayed_count);
  if (site_.lag_monitor.can_render(now)) {
    controller_.measure_capacity(now, sample);
    has_estimator_sample_ = true;
  }
  for (std::size_t index = 0; index < site_.settings.worker_count; ++index) {
    controller_.record_game_calls(index,
                                  site_.workers.get_worker(index).get_counters().game_call_transitions.get_value());
  }
  const TrialState state = controller_.get_supply().get_trial_state();
  if (std::exchange(is_trial_running_, state == TrialState::running) && !is_trial_running_) {
    site_.table.end_trials(state == TrialState::passed);
  }
  const auto placeable_count = static_cast<std::uint32_t>(controller_.update_worker_capacities());
  const auto estimate_capacity = [&](bool is_for_browsers) {
    CapacityEstimate estimate = estimator_.get_estimate(is_for_browsers);
    estimate.placeable_instance_count_max = placeable_count;
    estimate.is_saturated |= controller_.get_edge_margin().is_overloaded();
    reserve_link_slack(estimate);
    // Sessions that return at once would overshoot a limit that still exists before its queue confirms it.
    if (is_near_recent_limit(egress_, sample)) {
      const std::size_t count_max =
          site_.table.get_size() + (sample.has_arrival_burst ? 0 : policy_.get_view_count_max());
      estimate.optional_instance_count_max =
          std::min(estimate.optional_instance_count_max, static_cast<double>(count_max));
    }
    return estimate;
  };
  const CapacityEstimate capacity = estimate_capacity(false);
  policy_.set_capacity(capacity);
  relayed_policy_.set_capacity(estimate_capacity(true));
  // The speed of a shaped link shows only once the admitted sessions exceed it.
  controller_.regulate_load(
      now, sample,
      {.instance_count = site_.table.get_size(),
       .capacity = capacity.overload_instance_count_max,
       .excess_count = policy_.get_excess_count(),
       .is_overadmitted = !site_.settings.is_admission_enabled || capacity.limit_name == "egress"});
}

void SiteAdmission::regulate_load(TimePoint now, LoadSample sample) {
  InstanceTable& table = site_.table;
  if (site_.renderer_pool != nullptr) {
    sample.renderer_work = site_.renderer_pool->take_work();
    estimator_.set_renderer_count_max(site_.renderer_pool->get_renderer_count_max());
  }
  const bool was_link_limited = egress_.get_controller().is_limited();
  egress_.record_sample(now, sample, table.compute_median_loss_share(), limited_instance_count_ > 0);
  // Frame rates follow a probe of the link without delay.
  if (was_link_limited && !egress_.get_controller().is_holding() &&
      estimator_.get_estimate(false).limit_name == "egress") {
    controller_.discard_capacity_history();
  }
  host_headroom_.record_sample(sample, table.get_size());
  excuse_feed_outage(now, sample);
  update_capacity(now, sample);
  sample.stall_time = now - feed_lag_time_ < feed_settling_time ? Duration{} : sample.stall_time;
  stall_monitor_.record_poll(now, sample.stall_time);
  rating_.record_sample(
      now, sample,
      stall_monitor_.is_stalling(now) || controller_.get_supply().get_measurement_time() > now - sample.interval);
  evict_silent_instances(now);
  evacuate_sessions(now);
  limit_frame_rates();
  if (policy_.get_excess_count() > 0) {
    table.drop_newest_twin();
  }
  if (drain_rate_) {
    table.request_departures(
        take_due_count(departure_credit_, *drain_rate_ * to_seconds(sample.interval), table.get_size()));
  } else {
    shed_sessions();
  }
}

void SiteAdmission::evict_silent_instances(TimePoint now) {
  if (!policy_.is_headroom_claimed(now)) {
    eviction_credits_.discard_credits();
  }
  for (std::uint32_t view_count = 1; view_count > 0 && eviction_credits_.has_credit();) {
    view_count = site_.table.end_silent_instance();
    eviction_credits_.spend_credits(now, view_count);
  }
  eviction_credits_.remove_expired_claims(now);
}

void SiteAdmission::limit_frame_rates() {
  const FrameRateLimit& edge_limit = controller_.get_edge_margin().get_frame_rate_limit();
  const std::vector<FrameRateLimit> worker_limits = controller_.get_worker_limits();
  const auto is_active = [](const FrameRateLimit& limit) { return limit.instance_count > 0; };
  if (limited_instance_count_ > 0 || is_active(edge_limit) || std::ranges::any_of(worker_limits, is_active)) {
    limited_instance_count_ = site_.table.limit_frame_rates(edge_limit, worker_limits);
  }
}

void SiteAdmission::shed_sessions() {
  const std::size_t link_count = site_.settings.is_admission_enabled ? count_link_departures() : 0;
  // Only browsers relieve the gateway.
  const std::size_t relayed_count =
      relayed_policy_.get_excess_count() - std::min(relayed_policy_.get_excess_count(), policy_.get_excess_count());
  site_.table.set_departure_count(std::max(controller_.get_edge_margin().get_departure_count(), link_count),
                                  controller_.get_worker_departure_counts(), relayed_count);
}

void SiteAdmission::reserve_link_slack(CapacityEstimate& capacity) const {
  // The slack stops arrivals, and sheds nobody.
  const double count_max = std::max(static_cast<double>(site_.table.get_size()),
                                    link_arrival_share * estimator_.get_link_instance_count_max());
  const auto apply_limit = [&](std::uint32_t& count) {
    count = static_cast<std::uint32_t>(std::min<double>(count, count_max));
  };
  apply_limit(capacity.peak_cost_instance_count_max);
  if (egress_.is_saturated() || egress_.get_controller().is_limited()) {
    apply_limit(capacity.instance_count_max);
  }
}

std::size_t SiteAdmission::count_link_departures() const {
  const CongestionController& link = egress_.get_controller();
  if (!link.is_limited() || link.get_limit_duration() < CongestionController::demand_hold_time_max) {
    return 0;
  }
  // It exceeds the count at which arrivals stop by the slack of utilization_max, so the sessions do not return.
  const double count_max =
      link_arrival_share * estimator_.get_link_instance_count_max() / site_.settings.utilization_max;
  return static_cast<std::size_t>(std::max(static_cast<double>(site_.table.get_size()) - count_max, 0.0));
}

void SiteAdmission::evacuate_sessions(TimePoint now) {
  InstanceTable& table = site_.table;
  if (const std::optional<double> ratio = stall_monitor_.is_stalling(now) ? 1 : controller_.get_evacuation_ratio(now);
      ratio && site_.settings.is_admission_enabled) {
    slow_instance_count_ = std::max(slow_instance_count_, table.get_size());
    const double count = *ratio * static_cast<double>(slow_instance_count_);
    table.request_evacuations(take_due_count(evacuation_credit_, count, table.get_size()));
  } else if (std::exchange(slow_instance_count_, 0) > 0) {
    table.cancel_evacuations();
  }
}

PoolLimits SiteAdmission::get_pool_limits() const {
  if (!has_estimator_sample_) {
    return {};
  }
  return {drain_rate_ ? 0 : policy_.get_limit(AdmissionPriority::recovery), estimator_.get_cpu_time().get_spare_load()};
}

void SiteAdmission::fill_view(TimePoint now, EdgeView& view) const {
  view.pressure = drain_rate_ ? shedding_pressure : policy_.get_pressure();
  const double usable_ratio = std::min(optional_work_utilization_max / site_.settings.utilization_max, 1.0);
  const double frames_per_tick = usable_ratio * estimator_.count_shared_resource_instances() /
                                 std::max(static_cast<double>(site_.table.get_size()), 1.0);
  view.spare_frame_ratio =
      static_cast<float>(std::clamp(std::min(frames_per_tick - 1, host_headroom_.get_spare_frame_ratio()), 0.0, 1.0));
  view.worker_frame_count_max = static_cast<float>(usable_ratio * estimator_.get_instances_per_worker());
  view.is_slow = !drain_rate_ && rating_.get_slow_cause();
  view.lateness_ms = get_lateness_ms();
  view.stall_sum_ms = site_.settings.is_admission_enabled ? rating_.get_stall_sum_ms() : 0;
  view.is_egress_limited = egress_.should_withhold_resends();
  view.is_parity_disabled = egress_.should_withhold_parity();
  view.has_recent_egress_limit = egress_.has_recent_limit();
  view.has_egress_drops = egress_.has_recent_drops(now);
  view.pacing_bytes_per_s = egress_.get_pacing_bytes_per_s();
}

void SiteAdmission::fill_statistics(EdgeStatistics& statistics) const {
  statistics.is_draining = drain_rate_.has_value();
  statistics.are_migrations_paused = are_migrations_paused_;
  statistics.capacity = relayed_policy_.get_limit(AdmissionPriority::recovery);
  statistics.capacity_limit =
      relayed_policy_.is_limited_by_placement() ? "workers" : estimator_.get_estimate().limit_name;
  statistics.capacity_limit = is_trial_running_ ? "cpu" : statistics.capacity_limit;
  if (const std::optional<SlowCause> cause = rating_.get_slow_cause()) {
    statistics.slow_cause = slow_cause_names[static_cast<std::size_t>(*cause)];
  }
  statistics.blocked_worker_count = controller_.count_blocked_workers();
  statistics.slow_score = rating_.get_score();
  statistics.slow_period_count = rating_.get_slow_period_count();
  statistics.admitted_count = admitted_count_;
  statistics.refused_count = refused_count_;
}

}  // namespace twinrender
