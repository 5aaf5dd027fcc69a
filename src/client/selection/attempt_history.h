#pragma once

#include <array>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// What one player has recently learned about a site.
struct SiteRecord {
  std::string site_id;
  TimePoint departure_time = distant_past;  ///< When the player last left it.
  TimePoint retry_time = distant_past;
  int failure_count = 0;  ///< Since the player last used it.
  /// The probed round trip, less the share that distance explains.
  std::optional<Duration> unexplained_delay;
};

/// Remembers the results of a player's attempts, and derives the backoff from them.
class AttemptHistory {
 public:
  explicit AttemptHistory(std::uint64_t random_seed) : random_(random_seed) {}

  void record_handover(TimePoint now, const std::string& source_site_id, const std::string& destination_site_id);
  void record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay);
  void record_failure(TimePoint now, const std::string& site_id);
  void record_lagging_site(TimePoint now, const std::string& site_id);
  void record_attempt(TimePoint now);
  void record_unexplained_delay(const std::string& site_id, Duration delay);

  /// Returns nullptr if nothing is known. Recording invalidates the pointer.
  [[nodiscard]] const SiteRecord* find_record(const std::string& site_id) const;
  /// Returns how far the site's unexplained delay exceeds the lowest of any site, which is the radio's own.
  [[nodiscard]] Duration get_excess_delay(const SiteRecord& record) const;
  /// Once an attempt has failed, a player gets three attempts in 30 s. With must_leave, only failed ones count.
  [[nodiscard]] bool is_attempt_allowed(TimePoint now, bool must_leave) const;

 private:
  /// The times of the last three events, oldest first.
  using RecentTimes = std::array<TimePoint, 3>;

  SiteRecord& touch_record(const std::string& site_id);
  Duration add_jitter(Duration delay);

  std::vector<SiteRecord> records_;  ///< Least recently changed first.
  RecentTimes attempt_times_{distant_past, distant_past, distant_past};
  RecentTimes failure_times_ = attempt_times_;
  std::minstd_rand random_;
};

}  // namespace twinrender
