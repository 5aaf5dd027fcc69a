#include "client/site_search.h"

#include "client/source_monitor.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::size_t first_round_site_count = 4;
/// The last round, for the players of a large site whose small neighbours are full.
constexpr std::size_t last_round_site_count = 64;
constexpr std::uint32_t inferred_demand_count_max = 64;
/// A site's probe interval doubles with each probe, so that a stall or an outage does not multiply the probes.
constexpr Duration probe_interval_min = 50ms;
constexpr Duration probe_interval_max = 400ms;
/// A loss burst lasts a number of packets, so slow probes prolong it. After reply_silence_max without any reply, one
/// site is probed at extra_probe_interval, which bounds the added traffic whatever the number of candidates.
constexpr Duration reply_silence_max = probe_interval_max + probe_interval_min;
constexpr Duration extra_probe_interval = 25ms;
constexpr Duration lossy_probe_interval = 8ms;
/// While no site answers, the search adds one site at this interval.
constexpr Duration widening_interval = 100ms;
/// An older status no longer tells whether a site is alive.
constexpr Duration status_lifetime = 600ms;
/// A round trip that exceeds the expected one by more may include a stall of the site, so it is measured again.
constexpr Duration round_trip_excess_max = 40ms;
/// A join can afford to wait for a lost probe of the nearest site to be repeated. A recovery cannot.
constexpr Duration join_reply_timeout = 150ms;
constexpr Duration recovery_reply_timeout = 30ms;

std::uint32_t get_reported_spare_count(const SiteStatus& status, AttemptKind kind) {
  return kind == AttemptKind::recovery ? status.recovery_spare_count : status.join_spare_count;
}

}  // namespace

SiteSearch::SiteSearch(TimePoint now, ClientContext& context, AttemptKind kind, SiteList sites)
    : context_(context),
      kind_(kind),
      start_time_(now),
      probed_count_(std::min(sites.size(), first_round_site_count)),
      round_start_time_(now),
      extra_probe_time_(now + reply_silence_max) {
  add_candidates(std::move(sites));
}

void SiteSearch::add_candidates(SiteList sites) {
  for (SiteDescriptor& site : sites) {
    if (std::ranges::none_of(candidates_, [&](const Candidate& candidate) { return candidate.site.id == site.id; })) {
      candidates_.push_back({.site = std::move(site), .tag = ++context_.last_handshake_tag});
    }
  }
}

const Candidate* SiteSearch::handle_reply(TimePoint now, const HandshakeReply& reply, Duration expected_round_trip) {
  const auto candidate = std::ranges::find(candidates_, reply.prefix.tag, &Candidate::tag);
  if (!is_link_lossy_ && !has_lost_request_) {
    extra_probe_time_ = now + reply_silence_max;
  }
  const Duration client_time = now.time_since_epoch();
  if (candidate == candidates_.end() || reply.prefix.send_time > client_time ||
      reply.prefix.send_time < client_time - status_lifetime) {
    return nullptr;
  }
  const Duration round_trip = client_time - reply.prefix.send_time;
  if (!candidate->status && round_trip > expected_round_trip + round_trip_excess_max &&
      TimePoint(reply.prefix.send_time) < candidate->slow_reply_time) {
    if (candidate->slow_reply_time == never) {
      candidate->slow_reply_time = now;
      round_start_time_ = now;
      candidate->next_probe_time = now;
      candidate->probe_interval = {};
    }
    return nullptr;
  }
  candidate->round_trip = candidate->status ? std::min(candidate->round_trip, round_trip) : round_trip;
  candidate->status = reply.status;
  candidate->cookie = reply.status.cookie;
  candidate->reply_time = now;
  // In a logic outage every player probes at once, and an early repeat would only find the same state.
  if (kind_ == AttemptKind::recovery &&
      is_state_stale(reply.status.state_tick, context_.timeline.get_current_tick(now))) {
    candidate->probe_interval = probe_interval_max;
    candidate->next_probe_time = now + probe_interval_max;
  }
  if (!std::exchange(has_reply_, true)) {
    round_start_time_ = now;
    // The radio may just have returned, so the other sites get another chance at once.
    for (Candidate& other : candidates_) {
      if (!other.status && other.probe_interval > probe_interval_min) {
        other.next_probe_time = now;
      }
    }
  }
  return &*candidate;
}

void SiteSearch::send_handshake(TimePoint now, const Candidate& candidate, std::optional<AttachRequest> attach) {
  Bytes plaintext = encode_message(HandshakeRequest{
      .prefix = {.tag = candidate.tag, .send_time = now.time_since_epoch()},
      .attach = std::move(attach),
      .overflow = is_overflowing_ ? std::optional(OverflowClaim{candidate.cookie, kind_}) : std::nullopt});
  plaintext.resize(std::max(plaintext.size(), handshake_plaintext_size));
  context_.sender.send_datagram(
      candidate.site.address,
      seal_handshake(DatagramType::handshake_request, context_.settings.credentials, plaintext, context_.random));
}

void SiteSearch::send_probes(TimePoint now) {
  if (!has_reply_) {
    const auto added_count = static_cast<std::size_t>(get_age(now) / widening_interval);
    probed_count_ = std::min(first_round_site_count + added_count, candidates_.size());
  }
  if (!has_distant_samples_ && kind_ != AttemptKind::handover && get_age(now) >= widening_interval &&
      !has_current_site(now)) {
    add_distant_samples();
  }
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    Candidate& candidate = candidates_[index];
    if ((index < probed_count_ || candidate.is_distant_sample) && now >= candidate.next_probe_time) {
      send_handshake(now, candidate, std::nullopt);
      candidate.probe_interval = std::clamp(2 * candidate.probe_interval, probe_interval_min, probe_interval_max);
      candidate.next_probe_time = now + candidate.probe_interval;
    }
  }
  if (kind_ == AttemptKind::join && has_reply_ && is_reply_expected(now)) {
    repeat_nearer_probes(now);
  }
  if (now >= extra_probe_time_ && probed_count_ > 0) {
    extra_probe_time_ = now + (is_link_lossy_ ? lossy_probe_interval : extra_probe_interval);
    send_handshake(now, candidates_[extra_probe_count_++ % probed_count_], std::nullopt);
  }
}

void SiteSearch::repeat_nearer_probes(TimePoint now) {
  const std::span probed = get_probed();
  const auto choice =
      std::ranges::find_if(probed, [&](const Candidate& site) { return get_spare_count(now, site) > 0; });
  if (choice == probed.end() || now - std::max(nearer_probe_time_, round_start_time_) < lossy_probe_interval) {
    return;
  }
  nearer_probe_time_ = now;
  const auto nearer_count = static_cast<std::size_t>(choice - probed.begin());
  for (const Candidate& candidate : probed.first(std::min(nearer_count, first_round_site_count))) {
    if (!candidate.status) {
      send_handshake(now, candidate, std::nullopt);
    }
  }
}

bool SiteSearch::has_current_site(TimePoint now) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    return candidate.status && !is_state_stale(candidate.status->state_tick, context_.timeline.get_current_tick(now));
  });
}

void SiteSearch::add_distant_samples() {
  has_distant_samples_ = true;
  candidates_.back().is_distant_sample = true;
  add_candidates({context_.selector.rank_sites(last_round_site_count).back()});
  candidates_.back().is_distant_sample = true;
}

void SiteSearch::exclude(TimePoint now, const std::string& site_id, TimePoint until, AttemptReason reason) {
  if (reason == AttemptReason::no_capacity) {
    demand_count_min_ = std::min(2 * demand_count_min_, inferred_demand_count_max);
  }
  const auto candidate = std::ranges::find(candidates_, site_id, [](const Candidate& site) { return site.site.id; });
  if (candidate == candidates_.end()) {
    return;
  }
  candidate->excluded_until = until;
  candidate->exclusion_reason = reason;
  if (reason != AttemptReason::no_reply) {
    return;
  }
  // The site may have failed since its last reply, so it must answer a probe first.
  candidate->reply_time = distant_past;
  extra_probe_time_ = distant_past;
  if (!std::exchange(has_lost_request_, true) && kind_ == AttemptKind::join) {
    // A join has time to ask the nearest site once more.
    candidate->excluded_until = distant_past;
    candidate->status.reset();
    round_start_time_ = now;
  }
}

void SiteSearch::expect_heavy_loss() {
  is_link_lossy_ = true;
  extra_probe_time_ = distant_past;
}

void SiteSearch::handle_cancellation(TimePoint now, const std::string& site_id) {
  const std::span probed = std::span(candidates_).first(probed_count_);
  const auto failed = std::ranges::find(probed, site_id, [](const Candidate& candidate) { return candidate.site.id; });
  if (failed != probed.end()) {
    std::rotate(failed, std::next(failed), probed.end());
  }
  restart_round(now);
}

void SiteSearch::restart_round(TimePoint now) {
  for (Candidate& candidate : candidates_) {
    candidate.status.reset();
    candidate.slow_reply_time = never;
    candidate.reply_time = distant_past;
    candidate.next_probe_time = now;
    candidate.probe_interval = {};
  }
  round_start_time_ = now;
}

bool SiteSearch::try_widen(TimePoint now) {
  if (probed_count_ == candidates_.size()) {
    return false;
  }
  probed_count_ = candidates_.size();
  round_start_time_ = now;
  return true;
}

std::uint32_t SiteSearch::get_spare_count(TimePoint now, const Candidate& candidate) const {
  if (now - candidate.reply_time > status_lifetime || now < candidate.excluded_until ||
      candidate.status->unavailability) {
    return 0;
  }
  return get_reported_spare_count(*candidate.status, kind_);
}

bool SiteSearch::has_full_site() const {
  return std::ranges::any_of(candidates_, [this](const Candidate& site) {
    return site.status && !site.status->unavailability && get_reported_spare_count(*site.status, kind_) == 0;
  });
}

bool SiteSearch::has_room(TimePoint now) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& site) { return get_spare_count(now, site) > 0; });
}

bool SiteSearch::is_reply_expected(TimePoint now) const {
  return !has_reply_ ||
         now - round_start_time_ < (kind_ == AttemptKind::recovery ? recovery_reply_timeout : join_reply_timeout);
}

const Candidate* SiteSearch::choose_site(TimePoint now, std::uint32_t demand_count, Tick state_tick_min) {
  demand_count = std::max(demand_count, demand_count_min_);
  absl::InlinedVector<std::pair<const Candidate*, std::uint32_t>, first_round_site_count> choices;
  std::uint64_t spare_count = 0;
  for (const Candidate& candidate : get_probed()) {
    if (spare_count >= demand_count) {
      break;
    }
    if (!candidate.status && is_reply_expected(now)) {
      return nullptr;
    }
    if (const auto count = get_spare_count(now, candidate);
        count > 0 && candidate.status->state_tick >= state_tick_min) {
      choices.emplace_back(&candidate, std::min<std::uint64_t>(count, demand_count - spare_count));
      spare_count += choices.back().second;
    }
  }
  // Stale sites mean a logic outage, which more distant sites share.
  const bool is_outage =
      choices.empty() && !has_current_site(now) &&
      std::ranges::any_of(get_probed(),
                          [](const Candidate& candidate) {
                            return candidate.status && candidate.status->unavailability == AttemptReason::feed_lagging;
                          }) &&
      get_age(now) < status_lifetime;
  if (choices.empty() && probed_count_ == candidates_.size() && has_full_site() &&
      !std::exchange(is_last_round_, true)) {
    add_candidates(context_.selector.rank_sites(last_round_site_count));
  }
  if (spare_count < demand_count && !is_outage && try_widen(now)) {
    send_probes(now);
    return nullptr;
  }
  if (is_last_round_ && !has_room(now) && !std::exchange(is_overflowing_, true)) {
    // A refusal under the ordinary limit says nothing about the headroom.
    for (Candidate& candidate : candidates_) {
      if (candidate.exclusion_reason == AttemptReason::no_capacity) {
        candidate.excluded_until = distant_past;
      }
    }
    restart_round(now);
    send_probes(now);
    return nullptr;
  }
  std::uint64_t position = spare_count == 0 ? 0 : context_.random.draw<std::uint64_t>() % spare_count;
  for (const auto& [candidate, count] : choices) {
    if (position < count) {
      return candidate;
    }
    position -= count;
  }
  return nullptr;
}

std::optional<AttemptReason> SiteSearch::get_refusal(TimePoint now) const {
  const auto best = std::ranges::find_if(candidates_, [](const Candidate& site) { return site.status.has_value(); });
  if (best == candidates_.end() || probed_count_ < candidates_.size() || is_reply_expected(now) || has_room(now)) {
    return std::nullopt;
  }
  return best->status->unavailability.value_or(best->exclusion_reason);
}

}  // namespace twinrender
