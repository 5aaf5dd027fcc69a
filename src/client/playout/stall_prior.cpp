#include "client/playout/stall_prior.h"

#include "client/playout/stall_locator.h"
#include "protocol/gap_history.h"

namespace twinrender {
namespace {

constexpr Duration location_interval = 200ms;
/// Covers location_interval and the time that the lead takes to rise.
constexpr Duration forecast_horizon = 1s;
/// Replaces clean_interval for a session that has never had a gap.
constexpr Duration initial_clean_interval = 5s;

bool is_much_longer(Duration gap, Duration other_gap) {
  return 2 * gap > 3 * other_gap;
}

}  // namespace

void StallPrior::set_site_stalls(const std::string& site_id, const SiteStalls& stalls) {
  std::erase_if(sites_, [&](const SiteRecord& record) { return record.site_id == site_id; });
  if (stalls == SiteStalls{}) {
    return;
  }
  sites_.push_back({site_id, stalls});
}

SiteStalls StallPrior::get_site_stalls(std::string_view site_id) const {
  const auto record = std::ranges::find(sites_, site_id, &SiteRecord::site_id);
  return record != sites_.end() ? record->stalls : SiteStalls{};
}

Duration StallPrior::get_expected_gap(TimePoint now, Duration gap_max, std::string_view site_id,
                                      std::string_view other_site_id) {
  if (site_id != serving_site_id_) {
    const std::string previous_site_id = std::exchange(serving_site_id_, site_id);
    if (!selector_.are_siblings(previous_site_id, serving_site_id_)) {
      clean_start_time_ = now;
    }
  }
  typical_gap_ms_ = 0;
  std::erase_if(sites_,
                [&](const SiteRecord& record) { return record.site_id != site_id && record.site_id != other_site_id; });
  if (sites_.empty() && hotspots_.empty()) {
    return {};
  }
  if (now - location_time_ >= location_interval) {
    locate_nearby_stalls(now);
  }
  const bool has_clean_history = now - clean_start_time_ >= clean_interval;
  Duration gap = 1ms * std::max<int>(has_clean_history ? 0 : get_site_stalls(site_id).radio_gap_ms,
                                     get_site_stalls(other_site_id).radio_gap_ms);
  const auto add_local_gaps = [&](const GapProfile& profile) {
    // The stalls of loaded hosts lengthen the tail, so it counts only as far as the bulk of the gaps supports it.
    const auto [median_ms, p90_ms, tail_ms] = profile.quantiles_ms;
    gap = std::max(gap, std::min<Duration>(profile.get_gap(gap_max), (2 * p90_ms - median_ms) * 1ms));
    typical_gap_ms_ = std::max<int>(typical_gap_ms_, median_ms);
  };
  for (const SiteStalls& stalls : {get_site_stalls(site_id), get_site_stalls(other_site_id)}) {
    add_local_gaps(is_near_boundary_ || is_near_handover_ ? stalls.boundary_gaps : GapProfile{});
  }
  std::ranges::for_each(nearby_hotspot_gaps_, add_local_gaps);
  return gap;
}

void StallPrior::locate_nearby_stalls(TimePoint now) {
  location_time_ = now;
  nearby_hotspot_gaps_.clear();
  if (!selector_.has_position()) {
    is_near_boundary_ = true;
    return;
  }
  const StallLocator locator(selector_, now, forecast_horizon);
  // Before the filter has settled and while positions are missing, the player may be anywhere.
  const bool is_position_unknown =
      !selector_.get_filter().is_settled() || selector_.get_filter().limit_to_evidence(now) < now;
  is_near_boundary_ = is_position_unknown || locator.is_near_boundary();
  for (const Hotspot& hotspot : hotspots_) {
    if (is_position_unknown || locator.is_near_hotspot(hotspot)) {
      nearby_hotspot_gaps_.push_back(hotspot.gaps);
    }
  }
}

std::optional<StallReport> StallPrior::create_report(TimePoint now, std::uint8_t gap_ms, bool is_repeated) const {
  if (!selector_.has_position()) {
    return std::nullopt;
  }
  const StallLocator locator(selector_, now, {});
  // A young session must not lengthen a known profile, but after a cluster's start there are no other sessions.
  const bool is_too_young = now - start_time_.value_or(now) < initial_clean_interval &&
                            !get_site_stalls(serving_site_id_).boundary_gaps.is_empty();
  return StallReport{locator.get_position(), locator.is_near_boundary(), gap_ms, !is_repeated && !is_too_young};
}

void StallPrior::record_gap(TimePoint now, Duration gap) {
  if (gap < learned_gap_min || !selector_.has_position()) {
    return;
  }
  clean_start_time_ = now;
  const PlanePosition position = selector_.get_filter().predict_position(now);
  const bool is_repeated = !is_much_longer(gap, previous_gap_.length) &&
                           (now - previous_gap_.time < clean_interval ||
                            get_distance_m(position, previous_gap_.position) < hotspot_radius_m);
  if (!is_repeated || !is_much_longer(previous_gap_.length, gap)) {
    previous_gap_ = {now, gap, position};
  }
  if (const std::optional<std::uint8_t> gap_ms = encode_gap(gap)) {
    gap_report_ = create_report(now, *gap_ms, is_repeated);
  }
}

std::optional<StallReport> StallPrior::take_report(TimePoint now) {
  if (gap_report_) {
    return std::exchange(gap_report_, std::nullopt);
  }
  if (!exposure_time_) {
    start_time_ = now;
    exposure_time_ = now + exposure_interval / 2;
  }
  if (now < *exposure_time_) {
    return std::nullopt;
  }
  exposure_time_ = advance_on_grid(*exposure_time_, exposure_interval, now);
  return create_report(now, 0, now - previous_gap_.time < clean_interval);
}

}  // namespace twinrender
