#pragma once

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/sites/site_penalty.h"

namespace twinrender {

/// What one player has recently learned about a site.
struct SiteRecord {
  std::string site_id;
  TimePoint departure_time = distant_past;  ///< When the player last left it.
  SitePenalty penalty;
  TimePoint penalty_end_time = distant_past;
  TimePoint refusal_end_time = distant_past;
  /// The probed round trip, less the share that distance explains.
  std::optional<Duration> unexplained_delay;

  /// Returns the time from which the site may be the destination of a handover.
  [[nodiscard]] TimePoint get_retry_time() const { return std::max(penalty_end_time, refusal_end_time); }
};

/// Holds the records of the sites that a player has recently dealt with.
class SiteHistory {
 public:
  explicit SiteHistory(std::uint64_t random_seed) : random_(random_seed) {}

  void record_departure(TimePoint now, const std::string& site_id) { touch_record(site_id).departure_time = now; }
  /// Clears the site's penalty.
  void record_arrival(const std::string& site_id);
  void record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay);
  void add_penalty(TimePoint now, const std::string& site_id, Duration penalty_min);
  void record_unexplained_delay(const std::string& site_id, Duration delay);

  /// Returns nullptr if nothing is known. Recording invalidates the pointer.
  [[nodiscard]] const SiteRecord* find_record(const std::string& site_id) const;
  /// Returns how far the site's unexplained delay exceeds the lowest of any site, which is the radio's own.
  [[nodiscard]] Duration get_excess_delay(const SiteRecord& record) const;

 private:
  SiteRecord& touch_record(const std::string& site_id);
  Duration add_jitter(Duration delay);

  std::vector<SiteRecord> records_;  ///< Least recently changed first.
  std::minstd_rand random_;
};

}  // namespace twinrender
