#include "client/sites/site_history.h"

#include <algorithm>

#include "client/sites/nearby_sites.h"

namespace twinrender {

void SiteHistory::record_arrival(const std::string& site_id) {
  SiteRecord& record = touch_record(site_id);
  record.penalty = {};
  record.penalty_end_time = record.refusal_end_time = distant_past;
}

void SiteHistory::record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay) {
  touch_record(site_id).refusal_end_time = now + add_jitter(retry_delay);
}

void SiteHistory::add_penalty(TimePoint now, const std::string& site_id, Duration penalty_min) {
  SiteRecord& record = touch_record(site_id);
  record.penalty_end_time = now + add_jitter(record.penalty.add_failure(now, penalty_min));
}

void SiteHistory::record_unexplained_delay(const std::string& site_id, Duration delay) {
  touch_record(site_id).unexplained_delay = delay;
}

const SiteRecord* SiteHistory::find_record(const std::string& site_id) const {
  const auto record = std::ranges::find(records_, site_id, &SiteRecord::site_id);
  return record == records_.end() ? nullptr : &*record;
}

Duration SiteHistory::get_excess_delay(const SiteRecord& record) const {
  Duration excess{};
  for (const SiteRecord& other : records_) {
    if (record.unexplained_delay && other.unexplained_delay) {
      excess = std::max(excess, *record.unexplained_delay - *other.unexplained_delay);
    }
  }
  return excess;
}

SiteRecord& SiteHistory::touch_record(const std::string& site_id) {
  const auto record = std::ranges::find(records_, site_id, &SiteRecord::site_id);
  if (record != records_.end()) {
    std::rotate(record, std::next(record), records_.end());
    return records_.back();
  }
  if (records_.size() == NearbySiteCache::site_count_max) {
    records_.erase(records_.begin());
  }
  return records_.emplace_back(SiteRecord{.site_id = site_id});
}

/// Adds up to half of delay, so that the players of one tram do not retry together.
Duration SiteHistory::add_jitter(Duration delay) {
  return delay + from_seconds(to_seconds(delay / 2) * static_cast<double>(random_()) / std::minstd_rand::max());
}

}  // namespace twinrender
