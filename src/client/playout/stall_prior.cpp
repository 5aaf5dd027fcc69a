#include "client/playout/stall_prior.h"

#include "client/playout/stall_locator.h"

namespace twinrender {
namespace {

constexpr std::size_t site_record_count_max = 16;
constexpr Duration surroundings_interval = 200ms;
/// Covers surroundings_interval and the time that the lead takes to rise.
constexpr Duration forecast_horizon = 1s;

}  // namespace

void StallPrior::set_site_stalls(const std::string& site_id, const SiteStalls& stalls) {
  std::erase_if(sites_, [&](const SiteRecord& record) { return record.site_id == site_id; });
  if (stalls == SiteStalls{}) {
    return;
  }
  if (sites_.size() == site_record_count_max) {
    sites_.erase(sites_.begin());
  }
  sites_.push_back({site_id, stalls});
}

SiteStalls StallPrior::get_site_stalls(std::string_view site_id) const {
  const auto record = std::ranges::find(sites_, site_id, &SiteRecord::site_id);
  return record != sites_.end() ? record->stalls : SiteStalls{};
}

Duration StallPrior::get_expected_gap(TimePoint now, Duration gap_max, std::string_view site_id,
                                      std::string_view other_site_id) {
  if (sites_.empty() && hotspots_.empty()) {
    return {};
  }
  if (now - surroundings_time_ >= surroundings_interval) {
    update_surroundings(now);
  }
  Duration gap{};
  for (const SiteStalls& stalls : {get_site_stalls(site_id), get_site_stalls(other_site_id)}) {
    gap = std::max(
        {gap, stalls.site_gaps.get_gap(gap_max), is_near_boundary_ ? stalls.boundary_gaps.get_gap(gap_max) : 0ns});
  }
  for (const GapProfile& profile : nearby_hotspot_gaps_) {
    gap = std::max(gap, profile.get_gap(gap_max));
  }
  return gap;
}

void StallPrior::update_surroundings(TimePoint now) {
  surroundings_time_ = now;
  nearby_hotspot_gaps_.clear();
  if (!selector_.has_position()) {
    is_near_boundary_ = true;
    return;
  }
  const StallLocator locator(selector_, now, forecast_horizon);
  is_near_boundary_ = locator.is_near_boundary();
  for (const Hotspot& hotspot : hotspots_) {
    if (locator.is_near_hotspot(hotspot)) {
      nearby_hotspot_gaps_.push_back(hotspot.gaps);
    }
  }
}

std::optional<StallReport> StallPrior::create_report(TimePoint now, std::uint8_t gap_ms) const {
  if (!selector_.has_position()) {
    return std::nullopt;
  }
  const StallLocator locator(selector_, now, {});
  return StallReport{locator.get_position(), locator.is_near_boundary(), gap_ms};
}

void StallPrior::record_gap(TimePoint now, Duration gap) {
  if (const std::optional<std::uint8_t> gap_ms = encode_gap(gap)) {
    gap_report_ = create_report(now, *gap_ms);
  }
}

std::optional<StallReport> StallPrior::take_report(TimePoint now) {
  if (gap_report_) {
    return std::exchange(gap_report_, std::nullopt);
  }
  if (!exposure_time_) {
    exposure_time_ = now + exposure_interval / 2;
  }
  if (now < *exposure_time_) {
    return std::nullopt;
  }
  exposure_time_ = advance_on_grid(*exposure_time_, exposure_interval, now);
  return create_report(now, 0);
}

}  // namespace twinrender
