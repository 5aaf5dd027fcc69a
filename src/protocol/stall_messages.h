// What clients, edges and the log tell each other about recurring stalls. See docs/feed.md.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/site.h"
#include "protocol/time.h"

namespace twinrender {

/// A gap is how much later than usual a frame arrived. Jitter explains a shorter one, and no lead bridges a longer one.
inline constexpr Duration learned_gap_min = 22ms;
inline constexpr Duration learned_gap_max = 150ms;
/// A client reports once per interval where it is, which is the exposure for the rate of gaps.
inline constexpr std::chrono::seconds exposure_interval = 2s;
inline constexpr double hotspot_radius_m = 25;
inline constexpr std::size_t hotspots_per_site_max = 8;
inline constexpr std::size_t gaps_per_sample_max = 64;

/// Returns gap in milliseconds, or nothing if it is outside the learned range.
[[nodiscard]] inline std::optional<std::uint8_t> encode_gap(Duration gap) {
  if (gap < learned_gap_min || gap > learned_gap_max) {
    return std::nullopt;
  }
  return static_cast<std::uint8_t>(std::chrono::ceil<std::chrono::milliseconds>(gap).count());
}

/// A position in units of 0.0001 degrees, or about 11 m.
struct CoarsePosition {
  static constexpr double units_per_degree = 10'000;

  std::int32_t latitude = 0;
  std::int32_t longitude = 0;

  [[nodiscard]] static CoarsePosition from_degrees(GeoPosition position) {
    return {static_cast<std::int32_t>(std::lround(position.latitude * units_per_degree)),
            static_cast<std::int32_t>(std::lround(position.longitude * units_per_degree))};
  }
  [[nodiscard]] GeoPosition to_degrees() const { return {latitude / units_per_degree, longitude / units_per_degree}; }

  bool operator==(const CoarsePosition&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.latitude, self.longitude); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// The lengths of the gaps that one cause makes. All are 0 if it does not recur.
struct GapProfile {
  /// The median, p90 and p99.5.
  std::array<std::uint8_t, 3> quantiles_ms{};

  [[nodiscard]] bool is_empty() const { return quantiles_ms.back() == 0; }
  /// Returns the highest quantile that is at most gap_max, or 0.
  [[nodiscard]] Duration get_gap(Duration gap_max = learned_gap_max) const {
    Duration gap{};
    for (const std::uint8_t quantile_ms : quantiles_ms) {
      const std::chrono::milliseconds quantile(quantile_ms);
      gap = quantile <= gap_max ? std::max<Duration>(gap, quantile) : gap;
    }
    return gap;
  }

  bool operator==(const GapProfile&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.quantiles_ms); }
  static constexpr std::size_t fixed_field_count = 1;
};

/// A circle of hotspot_radius_m in which gaps recur. Only its edge and that edge's clients know it.
struct Hotspot {
  CoarsePosition center;
  GapProfile gaps;

  bool operator==(const Hotspot&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.center, self.gaps); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// From a client: one gap, or one exposure_interval.
struct StallReport {
  CoarsePosition position;
  bool is_near_boundary = false;
  std::uint8_t gap_ms = 0;  ///< 0 reports exposure.
  /// The session has had no similar gap recently or at this position, so its own radio is an unlikely cause.
  bool has_clean_history = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.position, self.is_near_boundary, self.gap_ms, self.has_clean_history);
  }
  static constexpr std::size_t fixed_field_count = 4;
};

/// The sum of some StallReports.
struct GapSample {
  std::uint16_t exposure_s = 0;
  std::vector<std::uint8_t> gaps_ms;

  static void visit_fields(auto& self, auto& visit) { visit(self.exposure_s, self.gaps_ms); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// From the log to one edge.
struct StallDigest {
  GapProfile boundary_gaps;
  /// While boundary_gaps is empty, the gaps at boundaries that stand out but have yet to recur.
  GapProfile suspected_boundary_gaps;

  static void visit_fields(auto& self, auto& visit) { visit(self.boundary_gaps, self.suspected_boundary_gaps); }
};

/// What a site tells every client, also in the reply to a probe.
struct SiteStalls {
  GapProfile site_gaps;      ///< The recurring pauses of the edge.
  GapProfile boundary_gaps;  ///< At the cell boundaries of the whole city.
  /// What most sessions of the edge meet anywhere. It is a start value for a session without its own history there.
  std::uint8_t radio_gap_ms = 0;
  /// See StallDigest. It is not sent: the edge sets StreamStatus::are_paths_long, which gives handovers slack.
  GapProfile suspected_boundary_gaps;

  bool operator==(const SiteStalls&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.site_gaps, self.boundary_gaps, self.radio_gap_ms); }
};

}  // namespace twinrender
