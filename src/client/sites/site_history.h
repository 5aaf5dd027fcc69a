#pragma once

#include <optional>
#include <random>

#include "client/sites/site_penalty.h"
#include "protocol/site.h"

namespace twinrender {

/// The most servers of one site that a handover probes. A search starts with as many, and widens by this factor.
inline constexpr std::size_t server_sample_size = 4;
/// The most sites that a search or a forced handover considers at once. Enough for the players of a large site whose
/// small neighbours are full.
inline constexpr std::size_t scope_size_max = 64;

/// What one player has recently learned about a server.
struct ServerRecord {
  std::string server_id;
  GeoPosition site_position;
  TimePoint departure_time = distant_past;  ///< When the player last left it for another site.
  SitePenalty penalty;
  TimePoint penalty_end_time = distant_past;
  TimePoint refusal_end_time = distant_past;
  /// Its SiteStatus::lateness_ms when it was the best server of its site, and when that expires.
  std::uint16_t lateness_ms = 0;
  TimePoint lateness_end_time = distant_past;
  /// Until then, it stalls too much to relieve the player's source, but may still be its nearest server.
  TimePoint stalling_end_time = distant_past;

  /// Returns the time from which the server may be the destination of a handover.
  [[nodiscard]] TimePoint get_retry_time() const { return std::max(penalty_end_time, refusal_end_time); }
};

/// The records of one site's servers, combined.
struct SiteSummary {
  // The latest of any server.
  TimePoint departure_time = distant_past;
  TimePoint retry_time = distant_past;
  TimePoint stalling_end_time = distant_past;
  std::size_t unavailable_server_count = 0;
  std::uint16_t lateness_ms = 0;  ///< Of its best server, or 0 if unknown.
};

/// Holds the records of the servers that a player has recently probed or used.
class SiteHistory {
 public:
  explicit SiteHistory(std::uint64_t random_seed) : random_(random_seed) {}

  /// Creates the record if there is none. The next call invalidates the reference.
  ServerRecord& touch_record(const SiteDescriptor& server);
  /// Returns nullptr if nothing is known. touch_record() invalidates the pointer.
  [[nodiscard]] const ServerRecord* find_record(const std::string& server_id) const;
  [[nodiscard]] SiteSummary summarize_site(TimePoint now, GeoPosition site_position) const;
  void end_penalties(TimePoint now);
  /// Adds up to half of delay, so that the players of one tram do not retry together.
  [[nodiscard]] Duration add_jitter(Duration delay);

 private:
  std::vector<ServerRecord> records_;  ///< Least recently changed first.
  std::minstd_rand random_;
};

}  // namespace twinrender
