#include "client/sites/site_history.h"

#include <algorithm>

namespace twinrender {

ServerRecord& SiteHistory::touch_record(const SiteDescriptor& server) {
  const auto record = std::ranges::find(records_, server.id, &ServerRecord::server_id);
  if (record != records_.end()) {
    std::rotate(record, std::next(record), records_.end());
  } else {
    if (records_.size() == scope_size_max * server_sample_size) {
      records_.erase(records_.begin());
    }
    records_.push_back({.server_id = server.id});
  }
  records_.back().site_position = server.position;
  return records_.back();
}

const ServerRecord* SiteHistory::find_record(const std::string& server_id) const {
  const auto record = std::ranges::find(records_, server_id, &ServerRecord::server_id);
  return record == records_.end() ? nullptr : &*record;
}

SiteSummary SiteHistory::summarize_site(TimePoint now, GeoPosition site_position) const {
  SiteSummary summary;
  for (const ServerRecord& record : records_) {
    if (record.site_position != site_position) {
      continue;
    }
    summary.departure_time = std::max(summary.departure_time, record.departure_time);
    summary.retry_time = std::max(summary.retry_time, record.get_retry_time());
    summary.stalling_end_time = std::max(summary.stalling_end_time, record.stalling_end_time);
    summary.unavailable_server_count += now < record.get_retry_time() ? 1 : 0;
    if (now < record.lateness_end_time) {
      summary.lateness_ms = std::max(summary.lateness_ms, record.lateness_ms);
    }
  }
  return summary;
}

void SiteHistory::end_penalties(TimePoint now) {
  for (ServerRecord& record : records_) {
    record.penalty_end_time = std::min(record.penalty_end_time, now);
  }
}

Duration SiteHistory::add_jitter(Duration delay) {
  return delay + from_seconds(to_seconds(delay / 2) * static_cast<double>(random_()) / std::minstd_rand::max());
}

}  // namespace twinrender
