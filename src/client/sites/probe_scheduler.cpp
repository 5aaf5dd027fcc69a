#include "client/sites/probe_scheduler.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>
#include <utility>

#include "client/sites/site_history.h"

namespace twinrender {
namespace {

/// The bucket of limit_retransmission_rate(). It passes 24 kbit/s.
constexpr Duration limited_token_interval = 100ms;
constexpr int limited_token_count_max = 3;
/// A longer silence of all sites is an outage.
constexpr Duration loss_burst_duration_max = 1500ms;
/// The path may have become longer instead, which must leave time to find a distant site within 2 s.
constexpr Duration congestion_duration_max = 1s;

}  // namespace

void ProbeScheduler::set_sites(SiteList sites, std::uint32_t& last_tag) {
  absl::flat_hash_map<std::string, const Entry*> known_entries;
  known_entries.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    known_entries.emplace(entry.candidate.site.id, &entry);
  }
  std::vector<Entry> entries;
  entries.reserve(sites.size());
  for (SiteDescriptor& site : sites) {
    const auto known = known_entries.find(site.id);
    const bool is_known = known != known_entries.end() && known->second->candidate.site == site;
    entries.push_back(is_known ? *known->second : Entry{{.site = std::move(site), .tag = ++last_tag}});
  }
  entries_ = std::move(entries);
}

void ProbeScheduler::send_probes(TimePoint now, std::size_t site_count, const SendFunction& send) {
  const bool is_limit_suspended = is_rate_limited_ && is_loss_burst_likely(now);
  std::vector<std::pair<Duration, Entry*>> overdue_entries;
  for (std::size_t rank = 0; rank < std::min(site_count, entries_.size()); ++rank) {
    Entry& entry = entries_[rank];
    if (now - entry.candidate.status_time < refresh_interval_) {
      continue;
    }
    if (!entry.first_probe_time) {
      entry.first_probe_time = entry.last_probe_time = now;
      entry.retransmission_time = now + expected_round_trip_ + retransmission_interval;
      send(entry.candidate);
    } else if (now >= std::max(entry.retransmission_time, queue_end_time_) &&
               (now >= deferral_.second || entry.candidate.site.id != deferral_.first)) {
      const Duration wait_time = now - entry.retransmission_time + retransmission_interval;
      // While no site replies, the best ones may be dead, so the sites of a search's first scope get equal shares.
      const std::size_t rank_group = is_limit_suspended ? rank / server_sample_size : rank;
      overdue_entries.emplace_back(wait_time / (rank_group + 1), &entry);
    }
  }
  std::ranges::stable_sort(overdue_entries, std::greater{}, &std::pair<Duration, Entry*>::first);
  for (const auto& [priority, entry] : overdue_entries) {
    if (!try_take_token(now)) {
      break;
    }
    const TimePoint start_time =
        std::max(*entry->first_probe_time, is_limit_suspended ? reply_deadline_ : backoff_start_time_);
    entry->retransmission_time = now + get_retransmission_interval(now - start_time);
    entry->last_probe_time = now;
    send(entry->candidate);
  }
}

void ProbeScheduler::repeat_slow_probes(TimePoint now, std::size_t first_rank, const SendFunction& send) {
  for (Entry& entry : entries_ | std::views::drop(first_rank)) {
    if (!entry.candidate.status && entry.slow_reply_time > entry.last_probe_time) {
      entry.last_probe_time = now;
      send(entry.candidate);
    }
  }
}

bool ProbeScheduler::is_loss_burst_likely(TimePoint now) const {
  return now >= reply_deadline_ && now - reply_deadline_ < loss_burst_duration_max;
}

bool ProbeScheduler::try_take_token(TimePoint now) {
  const bool is_limited = is_rate_limited_ && !is_loss_burst_likely(now);
  const Duration token_interval = is_limited ? limited_token_interval : tick_period;
  const int token_count = is_limited ? limited_token_count_max : token_count_max;
  const TimePoint empty_time = std::max(bucket_empty_time_, now - token_count * token_interval) + token_interval;
  if (empty_time > now) {
    return false;
  }
  bucket_empty_time_ = empty_time;
  return true;
}

const Candidate* ProbeScheduler::handle_reply(TimePoint now, const HandshakeReply& reply) {
  const auto entry =
      std::ranges::find(entries_, reply.prefix.tag, [](const Entry& other) { return other.candidate.tag; });
  const TimePoint probe_time(reply.prefix.send_time);
  if (entry == entries_.end() || probe_time > now || probe_time <= entry->answered_probe_time) {
    return nullptr;
  }
  if (now - std::exchange(reply_time_, now) >= status_lifetime) {
    link_return_time_ = now;
    for (Entry& other : entries_) {
      other.retransmission_time =
          std::min(other.retransmission_time, now + expected_round_trip_ + retransmission_interval);
      if (other.first_probe_time.value_or(never) <= probe_time - reply_timeout) {
        // A probe that was sent no later than the answered one may have been lost in the outage.
        other.retransmission_time = other.last_probe_time <= probe_time ? now : other.retransmission_time;
        bucket_empty_time_ = is_rate_limited_ ? distant_past : bucket_empty_time_;
        other.outage_reply_deadline = now + std::min(now - probe_time, long_round_trip) + silence_timeout;
      }
    }
  }
  Candidate& candidate = entry->candidate;
  const Duration round_trip = now - probe_time;
  const Duration previous_excess = excess_round_trip_;
  record_round_trip(now, round_trip);
  // The replies of a paused site have falling round trips, and those behind a queue of probes have rising ones.
  const bool is_queue_growing = is_congested(now) && excess_round_trip_ > previous_excess + retransmission_interval;
  // A site's first reply says nothing about a queue.
  if (entry->round_trip_min != Duration::max()) {
    entry->queueing_delay = queueing_delay_ = std::max(round_trip - entry->round_trip_min, Duration{});
  }
  entry->round_trip_min = std::min(entry->round_trip_min, round_trip);
  queue_end_time_ = now + std::min(entry->queueing_delay, status_lifetime);
  // A slow reply may have waited at a paused site, so the round trip is measured again. Behind a growing
  // queue, that probe would only be slower.
  if (!candidate.status && !is_queue_growing && round_trip > expected_round_trip_ + silence_timeout &&
      probe_time < entry->slow_reply_time.value_or(never)) {
    entry->slow_reply_time = entry->slow_reply_time.value_or(now);
    return nullptr;
  }
  candidate.round_trip = entry->round_trip_min;
  candidate.status = reply.status;
  candidate.status_time = now;
  entry->answered_probe_time = probe_time;
  entry->first_probe_time.reset();
  return &candidate;
}

void ProbeScheduler::record_round_trip(TimePoint now, Duration round_trip) {
  reply_deadline_ = now + status_lifetime + expected_round_trip_ + reply_timeout;
  const Duration previous_excess = std::exchange(excess_round_trip_, round_trip - expected_round_trip_);
  if (const Duration delay = std::min(previous_excess, excess_round_trip_);
      is_rate_limited_ && delay > silence_timeout) {
    congestion_end_time_ = std::min(now + delay + silence_timeout, link_return_time_ + congestion_duration_max);
  } else {
    congestion_end_time_ = distant_past;
  }
}

bool ProbeScheduler::is_reply_pending_after_outage(TimePoint now, std::size_t rank) const {
  return !entries_[rank].candidate.has_fresh_status(now) && now < entries_[rank].outage_reply_deadline;
}

Duration ProbeScheduler::get_queueing_delay(std::uint32_t tag) const {
  const auto entry = std::ranges::find(entries_, tag, [](const Entry& other) { return other.candidate.tag; });
  const Duration delay = entry != entries_.end() ? std::min(entry->queueing_delay, queueing_delay_) : Duration{};
  // A shorter one is jitter or a blackout, which the timeouts already cover.
  return delay > silence_timeout ? delay : Duration{};
}

void ProbeScheduler::expire_statuses() {
  for (Entry& entry : entries_) {
    entry.candidate.status_time = distant_past;
  }
}

bool ProbeScheduler::is_reply_pending(TimePoint now, std::size_t rank, Duration timeout) const {
  const Entry& entry = entries_[rank];
  const TimePoint start_time = std::max({entry.first_probe_time.value_or(now) + expected_round_trip_,
                                         entry.slow_reply_time.value_or(distant_past), link_return_time_});
  return !entry.candidate.has_fresh_status(now) && (now - start_time < timeout || is_congested(now));
}

}  // namespace twinrender
