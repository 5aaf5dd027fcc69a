#pragma once

#include <absl/container/flat_hash_set.h>

#include "edge/stalls/reporter_table.h"
#include "edge/stalls/stall_report_limiter.h"
#include "protocol/gap_statistics.h"

namespace twinrender {

/// Clusters the positions of an edge's gaps, in its memory only. A cluster is a hotspot once its gaps recur, for most
/// of several concurrent sessions there, and more often than elsewhere at the site. Each session counts once.
class HotspotFinder {
 public:
  HotspotFinder(GeoPosition site_position, const ReporterTable& reporters)
      : projection_(site_position), reporters_(reporters) {}

  /// Requires that reporters has the session.
  void add_report(const ReportedStall& stall);
  /// Call it once per second.
  void finish_second();

  [[nodiscard]] bool is_in_hotspot(CoarsePosition position) const;
  /// Returns those with the most gaps, up to hotspots_per_site_max.
  [[nodiscard]] std::vector<Hotspot> get_hotspots() const;

 private:
  struct Cluster {
    PlanePosition center;
    GapStatistics statistics;
    /// The reports from elsewhere, except from hotspots, of the times when the cluster had players.
    GapStatistics baseline;
    int remaining_visit_s = 0;
    /// Those of reporters_ that have had a gap here.
    absl::flat_hash_set<SessionId> session_ids;
    /// The first report of any session that has had a gap here in the current second.
    TimePoint session_start_time = never;
    bool is_confirmed = false;
    GapProfile profile;  ///< Empty unless the cluster is a hotspot.
  };

  void add_gap(const ReportedStall& stall, PlanePosition position);
  /// Tests the sessions that have reported since Cluster::session_start_time.
  [[nodiscard]] bool do_sessions_confirm(const Cluster& cluster) const;

  Projection projection_;
  const ReporterTable& reporters_;
  /// As of finish_second(): the hotspots first, and then by descending number of gaps.
  std::vector<Cluster> clusters_;
};

}  // namespace twinrender
