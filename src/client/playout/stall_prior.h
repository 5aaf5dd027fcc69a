#pragma once

#include "client/sites/site_selector.h"
#include "protocol/stall_messages.h"

namespace twinrender {

/// What the sites have learned about recurring stalls, and this client's reports to them. See docs/feed.md.
class StallPrior {
 public:
  explicit StallPrior(const SiteSelector& selector) : selector_(selector) {}

  void set_site_stalls(const std::string& site_id, const SiteStalls& stalls);
  void set_hotspots(std::vector<Hotspot> hotspots) { hotspots_ = std::move(hotspots); }
  /// A handover shows a boundary more reliably than the positions do.
  void set_near_handover(bool is_near) { is_near_handover_ = is_near; }

  /// Returns the longest gap of at most gap_max that is likely here or within the next second, on the streams of the
  /// two sites. It is 0 on a clean link. Either id may be empty. It forgets the stalls of other sites.
  [[nodiscard]] Duration get_expected_gap(TimePoint now, Duration gap_max, std::string_view site_id,
                                          std::string_view other_site_id = {});
  /// Returns the median gap at the boundary or the hotspots that the last get_expected_gap() has found, or 0.
  [[nodiscard]] Duration get_typical_gap() const { return typical_gap_ms_ * 1ms; }

  /// Call it at the end of a gap on the displayed stream. gap is how much later than usual its latest frame arrived.
  void record_gap(TimePoint now, Duration gap);
  /// Returns the report for the displayed stream's next update, if one is due.
  [[nodiscard]] std::optional<StallReport> take_report(TimePoint now);

 private:
  struct SiteRecord {
    std::string site_id;
    SiteStalls stalls;
  };

  struct Gap {
    TimePoint time = distant_past;
    Duration length{};
    PlanePosition position;
  };

  [[nodiscard]] SiteStalls get_site_stalls(std::string_view site_id) const;
  [[nodiscard]] std::optional<StallReport> create_report(TimePoint now, std::uint8_t gap_ms, bool is_repeated) const;
  void locate_nearby_stalls(TimePoint now);

  const SiteSelector& selector_;
  /// Only sites with stalls.
  std::vector<SiteRecord> sites_;
  std::vector<Hotspot> hotspots_;

  TimePoint location_time_ = distant_past;
  bool is_near_boundary_ = false;
  bool is_near_handover_ = false;
  std::vector<GapProfile> nearby_hotspot_gaps_;
  int typical_gap_ms_ = 0;

  std::string serving_site_id_;
  /// Since then the session has had neither a gap nor another site.
  TimePoint clean_start_time_;
  std::optional<TimePoint> start_time_;
  /// The last gap, except for much shorter ones soon after it.
  Gap previous_gap_;

  std::optional<StallReport> gap_report_;
  std::optional<TimePoint> exposure_time_;
};

}  // namespace twinrender
