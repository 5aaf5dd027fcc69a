#include "client/sites/site_search.h"

#include <absl/container/inlined_vector.h>

#include <numbers>
#include <ranges>

#include "client/sites/lateness_penalty.h"
#include "client/sites/server_choice.h"
#include "client/sites/state_age.h"

namespace twinrender {
namespace {

/// Samples six sites in time for a recovery within 2 s.
constexpr Duration remote_probe_interval = 200ms;
/// The servers that are asked for sites at once. Their requests take half the bytes of the widest scope's probes.
constexpr std::size_t referral_count_max = 8;

std::pair<double, double> get_site_key(const SiteDescriptor& server) {
  return {server.position.latitude, server.position.longitude};
}

}  // namespace

SiteSearch::SiteSearch(TimePoint now, SearchEnvironment environment, AttemptKind kind, Duration expected_round_trip)
    : environment_(std::move(environment)),
      kind_(kind),
      start_time_(now),
      // The jitter spreads the probes of a crowd that joins at one instant and is refused.
      scheduler_(expected_round_trip,
                 status_lifetime - (kind == AttemptKind::join
                                        ? Duration(environment_.random.draw<std::uint32_t>()) % (status_lifetime / 4)
                                        : Duration{})),
      scope_size_(server_sample_size),
      expected_round_trip_(expected_round_trip),
      distant_probe_time_(kind == AttemptKind::recovery ? now : now + selection_interval) {}

void SiteSearch::set_source(const std::string& source_id, bool is_link_lossy) {
  scheduler_.defer_retransmissions(source_id, start_time_ + status_lifetime);
  if (is_link_lossy) {
    scheduler_.postpone_backoff(start_time_ + recovery_deadline - attempt_timeout);
  } else {
    scheduler_.limit_retransmission_rate(start_time_);
  }
}

auto SiteSearch::get_scope() const {
  return std::views::iota(std::size_t{0},
                          samples_.empty() ? 0 : samples_.back().first_rank + samples_.back().sample_size);
}

void SiteSearch::rank_sites(TimePoint now) {
  ranking_time_ = now;
  samples_.clear();
  // The widest scope may omit servers of a large site, so each ranking then takes another sample.
  const SessionId sample_id = is_overflowing_ ? environment_.random.draw<SessionId>() : environment_.session_id;
  ranked_server_count_ = environment_.selector.get_server_count();
  const bool should_rank_all = !passed_sites_.empty() || (distant_probe_count_ > 0 && is_prolonged(now));
  const std::size_t nearest_count = distant_probe_count_ > 0 ? scope_size_max : scope_size_;
  SiteList sites = environment_.selector.rank_sites(should_rank_all ? ranked_server_count_ : nearest_count);
  const auto is_passed = [&](const SiteDescriptor& site) { return passed_sites_.contains(get_site_key(site)); };
  is_cycle_complete_ = std::ranges::all_of(sites, is_passed);
  SiteList servers;
  SiteList distant_servers;
  for (SiteDescriptor& site : sites) {
    if (samples_.size() == scope_size_ || (is_passed(site) && !is_cycle_complete_)) {
      distant_servers.push_back(std::move(site));
      continue;
    }
    const SiteList siblings = environment_.selector.rank_servers(now, site.position, sample_id);
    const std::size_t sample_size = std::min(siblings.size(), scope_size_ / (samples_.size() + 1));
    samples_.push_back({servers.size(), sample_size, siblings.size()});
    std::copy_n(siblings.begin(), sample_size, std::back_inserter(servers));
  }
  std::ranges::move(distant_servers, std::back_inserter(servers));
  scheduler_.set_sites(std::move(servers), environment_.last_tag);
}

const Candidate* SiteSearch::handle_reply(TimePoint now, const HandshakeReply& reply) {
  const Candidate* server = scheduler_.handle_reply(now, reply);
  const auto is_server = [&](std::size_t rank) { return &scheduler_.get_candidate(rank) == server; };
  // The reply of a distant site can take longer than its turn in the scope.
  if (server != nullptr && get_spare_count(now, *server, {}) > 0 && std::ranges::none_of(get_scope(), is_server) &&
      passed_sites_.erase(get_site_key(server->site)) > 0) {
    ranking_time_ = distant_past;
  }
  return server;
}

void SiteSearch::send_probes(TimePoint now) {
  if (now - ranking_time_ >= status_lifetime || environment_.selector.get_server_count() != ranked_server_count_) {
    rank_sites(now);
  }
  const ProbeScheduler::SendFunction send = [&](const Candidate& candidate) { send_probe(now, candidate); };
  scheduler_.send_probes(now, get_scope().size(), send);
  scheduler_.repeat_slow_probes(now, get_scope().size(), send);
  if (has_current_site(now)) {
    should_repeat_distant_probe_ = distant_probe_count_ > 0;
    distant_probe_time_ = now + selection_interval;
  } else if (!scheduler_.is_congested(now)) {
    if (now >= distant_probe_time_) {
      distant_probe_time_ = now + selection_interval;
      send_distant_probe(now);
    }
    if (is_prolonged(now)) {
      sweep_distant_sites(now);
      send_remote_probe(now);
    }
  }
  // When a district fails, the wider scope is probed while the source is still only suspect.
  const auto is_silent = [&](const SiteSample& sample) { return is_site_silent(now, sample); };
  if (std::ranges::count_if(samples_, is_silent) >= std::max<std::ptrdiff_t>(std::ssize(samples_) - 1, 1) &&
      can_widen_scope(now)) {
    widen_scope(now);
  }
}

void SiteSearch::send_distant_probe(TimePoint now) {
  distant_probe_count_ += std::exchange(should_repeat_distant_probe_, false) ? 0 : 1;
  const std::size_t probe_index = distant_probe_count_ - 1;
  if (probe_index == 0) {
    rank_sites(now);
  }
  send_sampled_probe(now, probe_index, get_scope().size(), get_first_remote_rank());
}

void SiteSearch::send_remote_probe(TimePoint now) {
  if (now >= remote_probe_time_ && get_first_remote_rank() < scheduler_.get_site_count()) {
    remote_probe_time_ = now + remote_probe_interval;
    send_sampled_probe(now, remote_probe_count_++, get_first_remote_rank(), scheduler_.get_site_count());
  }
}

void SiteSearch::send_sampled_probe(TimePoint now, std::size_t probe_index, std::size_t first_rank,
                                    std::size_t end_rank) const {
  if (end_rank > first_rank) {
    // The multiples of the golden ratio, modulo 1, are evenly spread.
    const double fraction = std::fmod(static_cast<double>(probe_index) * std::numbers::phi, 1.0);
    const auto offset = static_cast<std::size_t>(fraction * static_cast<double>(end_rank - first_rank));
    send_probe(now, scheduler_.get_candidate(end_rank - 1 - offset));
  }
}

std::size_t SiteSearch::get_first_remote_rank() const {
  return std::min<std::size_t>(scheduler_.get_site_count(), get_scope().size() + scope_size_max - samples_.size());
}

void SiteSearch::sweep_distant_sites(TimePoint now) {
  sweep_rank_ = std::max(sweep_rank_, get_scope().size());
  sweep_time_ = std::max(sweep_time_, now - 2 * tick_period);
  for (; sweep_time_ <= now && sweep_rank_ < get_first_remote_rank(); sweep_time_ += retransmission_interval) {
    send_probe(now, scheduler_.get_candidate(sweep_rank_++));
  }
}

void SiteSearch::send_probe(TimePoint now, const Candidate& candidate) const {
  environment_.send_request(now, candidate, {.overflow = get_overflow_claim(candidate)});
}

std::optional<OverflowClaim> SiteSearch::get_overflow_claim(const Candidate& candidate) const {
  return is_overflowing_ && candidate.status ? std::optional(OverflowClaim{candidate.status->cookie, kind_})
                                             : std::nullopt;
}

void SiteSearch::record_refusal(TimePoint now, const std::string& site_id, const Refusal& refusal) {
  if (refusal.reason == AttemptReason::no_capacity) {
    demand_count_min_ = std::min<std::uint32_t>(2 * demand_count_min_, scope_size_max);
  }
  // The site's status shows when any other refusal ends, so a player without frames does not wait for retry_delay.
  const Duration delay = is_incompatibility(refusal.reason) ? refusal.retry_delay : reply_timeout;
  exclusions_[site_id] = {now + delay, refusal.reason};
}

bool SiteSearch::is_eligible(TimePoint now, const Candidate& candidate, const SearchCriteria& criteria) const {
  const auto exclusion = exclusions_.find(candidate.site.id);
  return candidate.has_fresh_status(now) && candidate.status->state_tick >= criteria.state_tick_min &&
         candidate.site.id != criteria.excluded_site_id &&
         std::ranges::count(criteria.delayed_server_ids, candidate.site.id) == 0 &&
         (exclusion == exclusions_.end() || now >= exclusion->second.end_time);
}

std::uint32_t SiteSearch::get_spare_count(TimePoint now, const Candidate& candidate,
                                          const SearchCriteria& criteria) const {
  return is_eligible(now, candidate, criteria) && !candidate.status->unavailability
             ? get_reported_spare_count(*candidate.status, kind_)
             : 0;
}

bool SiteSearch::is_reply_pending(TimePoint now, std::size_t rank, const SearchCriteria& criteria) const {
  // A join can afford to wait until the nearest site's lost probes have been retransmitted. A recovery cannot.
  const Duration recovery_timeout = criteria.is_hedge ? retransmission_interval : silence_timeout;
  return scheduler_.get_candidate(rank).site.id != criteria.excluded_site_id &&
         scheduler_.is_reply_pending(now, rank, kind_ == AttemptKind::join ? reply_timeout : recovery_timeout);
}

bool SiteSearch::is_any_reply_pending(TimePoint now, std::size_t end_rank, const SearchCriteria& criteria) const {
  return std::ranges::any_of(std::views::iota(std::size_t{0}, end_rank),
                             [&](std::size_t rank) { return is_reply_pending(now, rank, criteria); });
}

bool SiteSearch::is_site_silent(TimePoint now, const SiteSample& sample, const SearchCriteria& criteria) const {
  return std::ranges::none_of(
      std::views::iota(sample.first_rank, sample.first_rank + sample.sample_size), [&](std::size_t rank) {
        return scheduler_.get_candidate(rank).has_fresh_status(now) || is_reply_pending(now, rank, criteria);
      });
}

bool SiteSearch::has_stale_state(const Candidate& candidate) const {
  return is_state_stale(candidate.status->state_tick, environment_.get_current_tick(candidate.status_time));
}

bool SiteSearch::has_current_site(TimePoint now, std::size_t end_rank) const {
  end_rank = std::min(end_rank, scheduler_.get_site_count());
  return std::ranges::any_of(std::views::iota(std::size_t{0}, end_rank), [&](std::size_t rank) {
    const Candidate& candidate = scheduler_.get_candidate(rank);
    return candidate.has_fresh_status(now) && !has_stale_state(candidate);
  });
}

SiteSearch::SiteOffer SiteSearch::get_offer(TimePoint now, const SiteSample& sample,
                                            const SearchCriteria& criteria) const {
  absl::InlinedVector<const Candidate*, server_sample_size> servers;
  std::uint64_t spare_count = 0;
  for (std::size_t index = 0; index < sample.sample_size; ++index) {
    const Candidate& server = scheduler_.get_candidate(sample.first_rank + index);
    if (criteria.is_lag_shared &&
        ((server.status && server.status->handover_unavailability == AttemptReason::feed_lagging) ||
         environment_.selector.has_unavailable_server(now, server.site.position))) {
      return {};
    }
    const std::uint32_t count = get_spare_count(now, server, criteria);
    // An edge whose clock comes over a slow feed does not know that its state is stale.
    if (count > 0 && get_load_delay(server) < load_delay_tolerance &&
        !(has_stale_state(server) && has_current_site(now)) &&
        environment_.selector.get_penalty_end_time(server.site.id) <= now) {
      servers.push_back(&server);
      spare_count += count;
    }
  }
  if (servers.empty()) {
    return {};
  }
  return {&choose_server(servers, environment_.session_id, kind_),
          spare_count * sample.server_count / sample.sample_size};
}

bool SiteSearch::has_healthy_neighbor(TimePoint now, const Candidate& server, const SearchCriteria& criteria) const {
  const SiteSelector& selector = environment_.selector;
  const double distance_m = selector.get_site_distance_m(server.site.position);
  return std::ranges::any_of(samples_, [&](const SiteSample& sample) {
    const Candidate* other = get_offer(now, sample, criteria).server;
    const double penalty_m =
        other != nullptr ? get_lateness_penalty_m(server.status->lateness_ms, other->status->lateness_ms) : 0;
    return penalty_m > 0 && selector.get_site_distance_m(other->site.position) < distance_m + penalty_m;
  });
}

const Candidate* SiteSearch::find_least_penalized(TimePoint now, const SearchCriteria& criteria) const {
  const Candidate* least_penalized = nullptr;
  std::pair least_times(std::numeric_limits<Duration::rep>::max(), never);
  for (const std::size_t rank : get_scope()) {
    const Candidate& server = scheduler_.get_candidate(rank);
    if (get_spare_count(now, server, criteria) == 0) {
      continue;
    }
    const std::pair times(get_load_delay(server) / load_delay_tolerance,
                          environment_.selector.get_penalty_end_time(server.site.id));
    if (times < least_times) {
      least_penalized = &server;
      least_times = times;
    }
  }
  return least_penalized;
}

const Candidate* SiteSearch::find_draining_server(TimePoint now, const SearchCriteria& criteria) const {
  for (const std::size_t rank : get_scope()) {
    const Candidate& server = scheduler_.get_candidate(rank);
    if (is_eligible(now, server, criteria) && server.status->unavailability == AttemptReason::draining &&
        server.status->recovery_spare_count > 0 && !has_stale_state(server) &&
        environment_.selector.get_penalty_end_time(server.site.id) <= now) {
      return &server;
    }
  }
  return nullptr;
}

const Candidate* SiteSearch::choose_site(TimePoint now, const SearchCriteria& criteria) {
  const std::uint32_t demand_count = std::max(criteria.demand_count, demand_count_min_);
  std::uint64_t silent_server_count = 0;
  for (const SiteSample& sample : samples_) {
    silent_server_count +=
        kind_ == AttemptKind::recovery && is_site_silent(now, sample, criteria) ? sample.server_count : 0;
  }
  const std::uint64_t total_demand_count = demand_count * std::max<std::uint64_t>(silent_server_count, 1);
  absl::InlinedVector<SiteOffer, server_sample_size> offers;
  std::uint64_t spare_count = 0;
  // In a wide scope some reply is nearly always pending, so a search soon settles for the servers that have replied. A
  // join waits until its first statuses expire.
  const bool is_overdue =
      now - start_time_ >= (kind_ == AttemptKind::recovery ? reply_timeout : status_lifetime + reply_timeout);
  bool has_pending_reply = false;
  for (auto sample = samples_.begin(); sample != samples_.end() && spare_count < total_demand_count; ++sample) {
    SiteOffer offer = get_offer(now, *sample, criteria);
    const bool is_slow = offer.server != nullptr && get_lateness_penalty_m(offer.server->status->lateness_ms) > 0;
    has_pending_reply =
        has_pending_reply ||
        is_any_reply_pending(now, is_slow ? get_scope().size() : sample->first_rank + sample->sample_size, criteria);
    // The order of the first replies after a radio outage follows the retransmission timers, not the distances.
    if ((has_pending_reply && !is_overdue) ||
        (offer.server == nullptr && scheduler_.is_reply_pending_after_outage(now, sample->first_rank))) {
      return nullptr;
    }
    if (offer.server != nullptr && !(is_slow && has_healthy_neighbor(now, *offer.server, criteria))) {
      offer.spare_count = std::min(offer.spare_count, total_demand_count - spare_count);
      spare_count += offer.spare_count;
      offers.push_back(offer);
    }
  }
  if (spare_count < demand_count && !has_pending_reply && can_widen_scope(now)) {
    // This invalidates the candidates that offers points to, so the next call chooses.
    widen_scope(now);
    return nullptr;
  }
  if ((has_pending_reply && !is_overdue) || (spare_count == 0 && (has_pending_reply || criteria.is_hedge))) {
    return nullptr;
  }
  if (spare_count == 0) {
    if (const Candidate* least_penalized = find_least_penalized(now, criteria)) {
      return least_penalized;
    }
    claim_overflow(now);
    const Candidate* draining_server =
        kind_ == AttemptKind::recovery && is_prolonged(now) ? find_draining_server(now, criteria) : nullptr;
    if (draining_server == nullptr) {
      advance_scope(now);
    }
    return draining_server;
  }
  std::uint64_t offset = environment_.random.draw<std::uint64_t>() % spare_count;
  auto offer = offers.begin();
  for (; offset >= offer->spare_count; ++offer) {
    offset -= offer->spare_count;
  }
  return offer->server;
}

Duration SiteSearch::get_load_delay(const Candidate& server) const {
  return 1ms *
         (kind_ == AttemptKind::recovery ? server.status->recovery_load_delay_ms : server.status->join_load_delay_ms);
}

const Candidate* SiteSearch::find_faster_server(TimePoint now, std::string_view site_id, Duration ready_delay,
                                                TimePoint start_time, const SearchCriteria& criteria) {
  const Candidate* fastest = nullptr;
  for (const std::size_t rank : get_scope()) {
    const Candidate& server = scheduler_.get_candidate(rank);
    if (server.site.id == site_id || server.status_time <= start_time || get_spare_count(now, server, criteria) == 0 ||
        has_stale_state(server)) {
      continue;
    }
    const Duration load_delay = get_load_delay(server);
    // Whatever delays one edge's load may delay another's.
    const bool is_certain =
        load_delay == Duration{} && environment_.selector.get_penalty_end_time(server.site.id) <= now;
    if (const Duration delay = load_delay + (is_certain ? load_delay_tolerance : recovery_deadline / 2);
        delay < ready_delay) {
      fastest = &server;
      ready_delay = delay;
    }
  }
  // One round of probes comes at the last time at which a renderer that has become ready can meet the deadline.
  if (fastest == nullptr && now - start_time_ >= recovery_deadline - 2 * (reply_timeout + expected_round_trip_) &&
      !std::exchange(has_sent_last_probes_, true)) {
    scheduler_.expire_statuses();
    send_probes(now);
  } else if (fastest == nullptr && now - scope_probe_time_ >= reply_timeout + expected_round_trip_) {
    if (ready_delay > load_delay_tolerance && can_widen_scope(now)) {
      widen_scope(now);
    } else if (ready_delay > recovery_deadline / 2) {
      advance_scope(now);
    }
  }
  return fastest;
}

std::optional<std::vector<const Candidate*>> SiteSearch::list_nearest_candidates(TimePoint now) const {
  std::vector<const Candidate*> candidates;
  for (const SiteSample& sample : samples_ | std::views::take(server_sample_size)) {
    if (const Candidate& candidate = scheduler_.get_candidate(sample.first_rank); candidate.status) {
      candidates.push_back(&candidate);
    } else if (is_reply_pending(now, sample.first_rank)) {
      return std::nullopt;
    }
  }
  return candidates;
}

bool SiteSearch::can_widen_scope(TimePoint now) const {
  // Without a current site, the radio or the logic tier is out, and more distant sites are no better.
  return scope_size_ < scope_size_max && get_scope().size() < environment_.selector.get_server_count() &&
         has_current_site(now);
}

void SiteSearch::widen_scope(TimePoint now) {
  scope_size_ *= server_sample_size;
  scope_probe_time_ = now;
  rank_sites(now);
  send_probes(now);
}

void SiteSearch::advance_scope(TimePoint now) {
  if (!is_prolonged(now) || ((passed_sites_.empty() || is_cycle_complete_) && !has_current_site(now))) {
    return;
  }
  request_referrals(now);
  // Once a join has found the whole city full, it probes no more than in a fixed scope.
  const Duration turn_duration =
      kind_ == AttemptKind::join && has_completed_cycle_ ? status_lifetime : reply_timeout + expected_round_trip_;
  if ((passed_sites_.empty() && samples_.size() < scope_size_max) || now - scope_probe_time_ < turn_duration) {
    return;
  }
  if (is_cycle_complete_) {
    has_completed_cycle_ = true;
    passed_sites_.clear();
  }
  for (const SiteSample& sample : samples_) {
    passed_sites_.insert(get_site_key(scheduler_.get_candidate(sample.first_rank).site));
  }
  scope_probe_time_ = now;
  rank_sites(now);
  send_probes(now);
}

void SiteSearch::request_referrals(TimePoint now) {
  // While the replies name no further server, the interval doubles.
  const std::size_t server_count = environment_.selector.get_server_count();
  if (now - referral_time_ <
      (server_count != referral_server_count_ ? reply_timeout + expected_round_trip_ : (now - start_time_) / 2)) {
    return;
  }
  std::vector<const Candidate*> servers;
  for (std::size_t rank = 0; rank < scheduler_.get_site_count(); ++rank) {
    if (const Candidate& server = scheduler_.get_candidate(rank);
        server.has_fresh_status(now) && !has_stale_state(server)) {
      servers.push_back(&server);
    }
  }
  for (std::size_t index = 0; index < std::min(servers.size(), referral_count_max); ++index) {
    std::swap(servers[index], servers[index + environment_.random.draw<std::uint32_t>() % (servers.size() - index)]);
    environment_.send_request(now, *servers[index], {.should_list_sites = true});
    referral_time_ = now;
    referral_server_count_ = server_count;
  }
}

void SiteSearch::claim_overflow(TimePoint now) {
  const bool has_full_site = std::ranges::any_of(get_scope(), [&](std::size_t rank) {
    const Candidate& candidate = scheduler_.get_candidate(rank);
    return candidate.has_fresh_status(now) && !candidate.status->unavailability &&
           get_reported_spare_count(*candidate.status, kind_) == 0;
  });
  if (!has_full_site || std::exchange(is_overflowing_, true)) {
    return;
  }
  // A status or a refusal under the ordinary limit says nothing about the headroom.
  std::erase_if(exclusions_, [](const auto& entry) { return entry.second.reason == AttemptReason::no_capacity; });
  scheduler_.expire_statuses();
  scope_probe_time_ = now;
  send_probes(now);
}

std::optional<AttemptReason> SiteSearch::find_refusal(TimePoint now) const {
  // An outage that ends within status_lifetime, such as a leader failover, is no refusal.
  if (!has_current_site(now) && now - start_time_ < status_lifetime) {
    return std::nullopt;
  }
  std::optional<AttemptReason> reason;
  for (const std::size_t rank : get_scope()) {
    const Candidate& candidate = scheduler_.get_candidate(rank);
    if (is_reply_pending(now, rank) || get_spare_count(now, candidate, {}) > 0) {
      return std::nullopt;
    }
    if (!reason && candidate.has_fresh_status(now)) {
      const auto exclusion = exclusions_.find(candidate.site.id);
      reason = candidate.status->unavailability.value_or(exclusion != exclusions_.end() ? exclusion->second.reason
                                                                                        : AttemptReason::no_capacity);
    }
  }
  return reason;
}

}  // namespace twinrender
