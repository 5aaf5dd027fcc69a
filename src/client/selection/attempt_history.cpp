#include "client/selection/attempt_history.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr std::size_t record_count_max = 24;
constexpr Duration attempt_window = 30s;
/// The backoff doubles with each failure of a site: 2 s, 4 s and so on, up to 64 s.
constexpr Duration first_backoff = 2s;
constexpr int backoff_doubling_count_max = 5;
/// A lagging site starts at 32 s.
constexpr int lagging_doubling_count = 4;

void push_time(std::array<TimePoint, 3>& times, TimePoint now) {
  times = {times[1], times[2], now};
}

}  // namespace

void AttemptHistory::record_handover(TimePoint now, const std::string& source_site_id,
                                     const std::string& destination_site_id) {
  touch_record(source_site_id).departure_time = now;
  SiteRecord& destination = touch_record(destination_site_id);
  destination.retry_time = distant_past;
  destination.failure_count = 0;
  push_time(attempt_times_, now);
}

void AttemptHistory::record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay) {
  touch_record(site_id).retry_time = now + add_jitter(retry_delay);
}

void AttemptHistory::record_failure(TimePoint now, const std::string& site_id) {
  SiteRecord& record = touch_record(site_id);
  ++record.failure_count;
  record.retry_time =
      now + add_jitter(first_backoff * (1 << std::min(record.failure_count - 1, backoff_doubling_count_max)));
  // The source of a recovery fails at the time of the departure, and was not an attempt's destination.
  if (record.departure_time != now) {
    push_time(attempt_times_, now);
    push_time(failure_times_, now);
  }
}

void AttemptHistory::record_lagging_site(TimePoint now, const std::string& site_id) {
  SiteRecord& record = touch_record(site_id);
  record.failure_count = std::max(record.failure_count, lagging_doubling_count);
  record_failure(now, site_id);
  // Unlike other recoveries, one from a lagging site also starts the limit on attempts.
  if (failure_times_.back() != now) {
    push_time(failure_times_, now);
  }
}

void AttemptHistory::record_attempt(TimePoint now) {
  push_time(attempt_times_, now);
}

void AttemptHistory::record_unexplained_delay(const std::string& site_id, Duration delay) {
  touch_record(site_id).unexplained_delay = delay;
}

const SiteRecord* AttemptHistory::find_record(const std::string& site_id) const {
  const auto record = std::ranges::find(records_, site_id, &SiteRecord::site_id);
  return record == records_.end() ? nullptr : &*record;
}

Duration AttemptHistory::get_excess_delay(const SiteRecord& record) const {
  Duration excess{};
  for (const SiteRecord& other : records_) {
    if (record.unexplained_delay && other.unexplained_delay) {
      excess = std::max(excess, *record.unexplained_delay - *other.unexplained_delay);
    }
  }
  return excess;
}

bool AttemptHistory::is_attempt_allowed(TimePoint now, bool must_leave) const {
  const RecentTimes& counted_times = must_leave ? failure_times_ : attempt_times_;
  return now - failure_times_.back() >= attempt_window || now - counted_times.front() >= attempt_window;
}

SiteRecord& AttemptHistory::touch_record(const std::string& site_id) {
  const auto record = std::ranges::find(records_, site_id, &SiteRecord::site_id);
  if (record != records_.end()) {
    std::rotate(record, std::next(record), records_.end());
    return records_.back();
  }
  if (records_.size() == record_count_max) {
    records_.erase(records_.begin());
  }
  return records_.emplace_back(SiteRecord{.site_id = site_id});
}

/// Adds up to half of delay, so that the players of one tram do not retry together.
Duration AttemptHistory::add_jitter(Duration delay) {
  return delay + delay / 2048 * static_cast<int>(random_() % 1024);
}

}  // namespace twinrender
