#include "client/sites/site_search.h"

#include <numbers>
#include <ranges>

#include "client/attempts/failure_detector.h"
#include "client/sites/state_age.h"
#include "client/transport/handshake.h"

namespace twinrender {
namespace {

/// The size of the first scope, and the factor by which the scope grows.
constexpr std::size_t scope_size_min = 4;
/// Enough for the players of a large site whose small neighbours are full.
constexpr std::size_t scope_size_max = 64;
/// The distant probes cost as much as those of the first scope.
constexpr Duration distant_probe_interval = status_lifetime / scope_size_min;

std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind) {
  return kind == AttemptKind::recovery ? status.recovery_spare_count : status.join_spare_count;
}

}  // namespace

SiteSearch::SiteSearch(TimePoint now, ClientContext& context, AttemptKind kind, Duration expected_round_trip)
    : context_(context),
      kind_(kind),
      start_time_(now),
      scheduler_(expected_round_trip),
      scope_size_(scope_size_min),
      distant_probe_time_(now + distant_probe_interval) {}

auto SiteSearch::get_scope() const {
  return std::views::iota(std::size_t{0}, std::min(scope_size_, scheduler_.get_site_count()));
}

void SiteSearch::rank_sites(TimePoint now, std::size_t site_count) {
  if (site_count > ranked_site_count_ || now - ranking_time_ >= status_lifetime) {
    ranked_site_count_ = std::max(ranked_site_count_, site_count);
    ranking_time_ = now;
    scheduler_.set_sites(context_.selector.rank_sites(ranked_site_count_), context_.last_handshake_tag);
  }
}

void SiteSearch::send_probes(TimePoint now) {
  rank_sites(now, scope_size_);
  scheduler_.send_probes(now, scope_size_, [&](const Candidate& candidate) { send_probe(now, candidate); });
  if (has_current_site(now)) {
    distant_probe_time_ = now + distant_probe_interval;
  } else if (now >= distant_probe_time_) {
    distant_probe_time_ = now + distant_probe_interval;
    send_distant_probe(now);
  }
}

void SiteSearch::send_distant_probe(TimePoint now) {
  rank_sites(now, scope_size_max);
  const std::size_t site_count = scheduler_.get_site_count();
  if (site_count > scope_size_) {
    // The multiples of the golden ratio, modulo 1, cover the ranks evenly. The first is the farthest.
    const double fraction = std::fmod(static_cast<double>(distant_probe_count_++) * std::numbers::phi, 1.0);
    const auto offset = static_cast<std::size_t>(fraction * static_cast<double>(site_count - scope_size_));
    send_probe(now, scheduler_.get_candidate(site_count - 1 - offset));
  }
}

void SiteSearch::send_probe(TimePoint now, const Candidate& candidate) {
  send_handshake(now, context_, candidate, {.overflow = get_overflow_claim(candidate)});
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
  const Duration delay = refusal.reason == AttemptReason::incompatible ? refusal.retry_delay : reply_timeout;
  exclusions_[site_id] = {now + delay, refusal.reason};
}

std::uint32_t SiteSearch::get_spare_count(TimePoint now, const Candidate& candidate) const {
  const auto exclusion = exclusions_.find(candidate.site.id);
  if (!candidate.has_fresh_status(now) || candidate.status->unavailability ||
      (exclusion != exclusions_.end() && now < exclusion->second.end_time)) {
    return 0;
  }
  return get_reported_spare_count(*candidate.status, kind_);
}

bool SiteSearch::is_reply_pending(TimePoint now, std::size_t rank) const {
  // A join can afford to wait until the nearest site's lost probes have been retransmitted. A recovery cannot.
  return scheduler_.is_reply_pending(now, rank,
                                     kind_ == AttemptKind::join ? reply_timeout : FailureDetector::base_timeout);
}

bool SiteSearch::has_current_site(TimePoint now) const {
  return std::ranges::any_of(std::views::iota(std::size_t{0}, scheduler_.get_site_count()), [&](std::size_t rank) {
    const Candidate& candidate = scheduler_.get_candidate(rank);
    return candidate.has_fresh_status(now) &&
           !is_state_stale(candidate.status->state_tick, context_.timeline.get_current_tick(candidate.status_time));
  });
}

const Candidate* SiteSearch::choose_site(TimePoint now, std::uint32_t demand_count, Tick state_tick_min) {
  demand_count = std::max(demand_count, demand_count_min_);
  absl::InlinedVector<std::pair<const Candidate*, std::uint32_t>, scope_size_min> choices;
  std::uint32_t spare_count = 0;
  const Candidate* least_penalized = nullptr;
  TimePoint least_penalty_end_time = never;
  for (const std::size_t rank : get_scope()) {
    if (spare_count == demand_count) {
      break;
    }
    if (is_reply_pending(now, rank)) {
      return nullptr;
    }
    const Candidate& candidate = scheduler_.get_candidate(rank);
    const std::uint32_t count = std::min(get_spare_count(now, candidate), demand_count - spare_count);
    if (count == 0 || candidate.status->state_tick < state_tick_min) {
      continue;
    }
    if (const TimePoint end_time = context_.selector.get_penalty_end_time(candidate.site.id); end_time <= now) {
      choices.emplace_back(&candidate, count);
      spare_count += count;
    } else if (end_time < least_penalty_end_time) {
      least_penalized = &candidate;
      least_penalty_end_time = end_time;
    }
  }
  if (spare_count < demand_count && try_widen_scope(now)) {
    return nullptr;
  }
  if (choices.empty()) {
    if (least_penalized == nullptr) {
      claim_overflow(now);
    }
    return least_penalized;
  }
  std::uint64_t offset = context_.random.draw<std::uint64_t>() % spare_count;
  auto choice = choices.begin();
  for (; offset >= choice->second; ++choice) {
    offset -= choice->second;
  }
  return choice->first;
}

std::optional<std::vector<const Candidate*>> SiteSearch::list_nearest_candidates(TimePoint now) const {
  std::vector<const Candidate*> candidates;
  for (const std::size_t rank : get_scope() | std::views::take(scope_size_min)) {
    if (const Candidate& candidate = scheduler_.get_candidate(rank); candidate.status) {
      candidates.push_back(&candidate);
    } else if (is_reply_pending(now, rank)) {
      return std::nullopt;
    }
  }
  return candidates;
}

bool SiteSearch::try_widen_scope(TimePoint now) {
  // Without a current site, the radio or the logic tier is out, and more distant sites are no better.
  if (scope_size_ >= std::min(scope_size_max, context_.settings.sites->size()) || !has_current_site(now)) {
    return false;
  }
  scope_size_ *= scope_size_min;
  send_probes(now);
  return true;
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
    if (is_reply_pending(now, rank) || get_spare_count(now, candidate) > 0) {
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
