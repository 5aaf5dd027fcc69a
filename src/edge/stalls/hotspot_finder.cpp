#include "edge/stalls/hotspot_finder.h"

#include <ranges>

namespace twinrender {
namespace {

/// Two vehicles suffice, and they may be many minutes apart.
constexpr RecurrenceTest hotspot_test{.decay_shift = 10, .episode_count_min = 2, .exposure_per_gap_max_s = 100};
/// A further cluster replaces the last one.
constexpr std::size_t cluster_count_max = 32;

bool is_in_radius(PlanePosition position, PlanePosition center) {
  return get_squared_length(position - center) <= hotspot_radius_m * hotspot_radius_m;
}

}  // namespace

void HotspotFinder::add_report(const ReportedStall& stall) {
  const PlanePosition position = projection_.project(stall.report.position.to_degrees());
  if (stall.report.gap_ms != 0) {
    if (!stall.report.has_clean_history) {
      return;
    }
    add_gap(stall, position);
  }
  const bool is_baseline = !is_in_hotspot(stall.report.position);
  const std::uint64_t exposure_s = stall.report.gap_ms == 0 ? exposure_interval.count() : 0;
  for (Cluster& cluster : clusters_) {
    if (is_in_radius(position, cluster.center)) {
      cluster.statistics.add_exposure(exposure_s);
      cluster.remaining_visit_s = exposure_interval.count() + 1;
    } else if (is_baseline && cluster.remaining_visit_s > 0) {
      cluster.baseline.add_exposure(exposure_s);
      cluster.baseline.add_gap(stall.report.gap_ms);
    }
  }
}

void HotspotFinder::add_gap(const ReportedStall& stall, PlanePosition position) {
  auto cluster =
      std::ranges::find_if(clusters_, [&](const Cluster& other) { return is_in_radius(position, other.center); });
  if (cluster == clusters_.end()) {
    if (clusters_.size() == cluster_count_max) {
      clusters_.pop_back();
    }
    cluster = clusters_.insert(
        clusters_.end(),
        {.center = position, .statistics = GapStatistics(hotspot_test), .baseline = GapStatistics(hotspot_test)});
  }
  if (cluster->session_ids.insert(stall.session_id).second) {
    const double weight = 1 / static_cast<double>(cluster->statistics.get_gap_count() + 1);
    cluster->center = cluster->center + (position - cluster->center) * weight;
    cluster->statistics.add_gap(stall.report.gap_ms);
    cluster->session_start_time =
        std::min(cluster->session_start_time, reporters_.at(stall.session_id).first_report_time);
  }
}

bool HotspotFinder::do_sessions_confirm(const Cluster& cluster) const {
  std::size_t stalled_count = 0;
  std::size_t clean_count = 0;
  for (const auto& [session_id, other] : reporters_) {
    if (other.last_report_time < cluster.session_start_time) {
      continue;
    }
    if (cluster.session_ids.contains(session_id)) {
      ++stalled_count;
    } else if (is_in_radius(projection_.project(other.position.to_degrees()), cluster.center)) {
      ++clean_count;
    }
  }
  return stalled_count >= std::max(reporter_count_min, clean_count);
}

void HotspotFinder::finish_second() {
  for (Cluster& cluster : clusters_) {
    cluster.statistics.finish_second();
    cluster.baseline.finish_second();
    cluster.remaining_visit_s = std::max(cluster.remaining_visit_s - 1, 0);
    absl::erase_if(cluster.session_ids, [&](SessionId session_id) { return !reporters_.contains(session_id); });
    cluster.is_confirmed =
        cluster.is_confirmed || (cluster.session_start_time != never && do_sessions_confirm(cluster));
    cluster.session_start_time = never;
    cluster.profile = cluster.is_confirmed ? cluster.statistics.get_profile(&cluster.baseline) : GapProfile{};
  }
  std::erase_if(clusters_, [](const Cluster& cluster) { return cluster.statistics.get_gap_count() == 0; });
  std::ranges::stable_sort(clusters_, std::greater{}, [](const Cluster& cluster) {
    return std::pair(!cluster.profile.is_empty(), cluster.statistics.get_gap_count());
  });
}

bool HotspotFinder::is_in_hotspot(CoarsePosition position) const {
  const PlanePosition projected = projection_.project(position.to_degrees());
  return std::ranges::any_of(clusters_ | std::views::take(hotspots_per_site_max), [&](const Cluster& cluster) {
    return !cluster.profile.is_empty() && is_in_radius(projected, cluster.center);
  });
}

std::vector<Hotspot> HotspotFinder::get_hotspots() const {
  std::vector<Hotspot> hotspots;
  for (const Cluster& cluster : clusters_ | std::views::take(hotspots_per_site_max)) {
    if (!cluster.profile.is_empty()) {
      hotspots.push_back({CoarsePosition::from_degrees(projection_.unproject(cluster.center)), cluster.profile});
    }
  }
  return hotspots;
}

}  // namespace twinrender
