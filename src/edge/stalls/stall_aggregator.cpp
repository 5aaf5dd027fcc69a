#include "edge/stalls/stall_aggregator.h"

#include <limits>
#include <utility>

namespace twinrender {
namespace {

/// These gaps cost every player of the site latency all the time, so they must be frequent and are soon forgotten.
constexpr RecurrenceTest site_test{.decay_shift = 5, .episode_count_min = 3, .exposure_per_gap_max_s = 50};
/// A client adds this much more margin to an expected gap than to its own gaps, which the start value must not exceed.
constexpr int start_value_discount_ms = 8;
constexpr Duration command_interval = 1s;
/// Each change is sent to every client, so one that only shortens, moves or removes something waits this long.
constexpr Duration relaxation_interval = 10s;

Duration sum_gaps(const SiteStalls& stalls, const std::vector<Hotspot>& hotspots) {
  Duration sum = stalls.site_gaps.get_gap() + stalls.boundary_gaps.get_gap();
  for (const Hotspot& hotspot : hotspots) {
    sum += hotspot.gaps.get_gap();
  }
  return sum;
}

}  // namespace

StallAggregator::StallAggregator(GeoPosition site_position, BootId boot_id, Duration poll_interval)
    : site_position_(CoarsePosition::from_degrees(site_position)),
      boot_id_(boot_id),
      poll_interval_(poll_interval),
      interior_gaps_(site_test),
      pauses_(site_test),
      hotspot_finder_(site_position) {}

void StallAggregator::record_poll(TimePoint now) {
  const TimePoint previous_time = std::exchange(poll_time_, now).value_or(now);
  if (const std::optional<std::uint8_t> gap_ms = encode_gap(now - previous_time - poll_interval_)) {
    pauses_.add_gap(*gap_ms);
  }
}

void StallAggregator::add_report(const ReportedStall& stall) {
  const StallReport& report = stall.report;
  if (report.gap_ms == 0) {
    add_exposure(stall);
  } else if (encode_gap(std::chrono::milliseconds(report.gap_ms))) {
    add_gap(stall);
  }
}

void StallAggregator::add_exposure(const ReportedStall& stall) {
  hotspot_finder_.add_report(stall);
  if (Region* region = find_region(stall.report)) {
    region->sample.exposure_s = static_cast<std::uint16_t>(std::min<std::int64_t>(
        region->sample.exposure_s + exposure_interval.count(), std::numeric_limits<std::uint16_t>::max()));
    interior_gaps_.add_exposure(region == &interior_ ? exposure_interval.count() : 0);
  }
}

void StallAggregator::add_gap(const ReportedStall& stall) {
  const StallReport& report = stall.report;
  const std::chrono::milliseconds gap(report.gap_ms);
  // Gaps of one cause differ by up to a tick. Those that occur all over the site say nothing about a position.
  const bool is_site_wide = gap <= stalls_.site_gaps.get_gap() + tick_period;
  if (!is_site_wide && (!report.is_near_boundary || gap > stalls_.boundary_gaps.get_gap())) {
    hotspot_finder_.add_report(stall);
  }
  Region* region = find_region(report);
  if (region == nullptr || !region->reporters.try_accept(stall.session_id)) {
    return;
  }
  if (region == &interior_) {
    interior_gaps_.add_gap(report.gap_ms);
  }
  if (!is_site_wide && region->sample.gaps_ms.size() < gaps_per_sample_max) {
    region->sample.gaps_ms.push_back(report.gap_ms);
  }
}

StallAggregator::Region* StallAggregator::find_region(const StallReport& report) {
  if (report.is_near_boundary) {
    return &boundary_;
  }
  return hotspot_finder_.is_in_hotspot(report.position) ? nullptr : &interior_;
}

std::optional<ReportStallsCommand> StallAggregator::take_command(TimePoint now, Tick state_tick) {
  if (state_tick == 0 || now < command_time_.value_or(now)) {
    return std::nullopt;
  }
  command_time_ = advance_on_grid(command_time_.value_or(now), command_interval, now);
  pauses_.add_exposure(1);
  pauses_.finish_second();
  interior_gaps_.finish_second();
  hotspot_finder_.finish_second();
  return ReportStallsCommand{.boot_id = boot_id_,
                             .request_tick = state_tick,
                             .site_position = site_position_,
                             .boundary_sample = std::exchange(boundary_.sample, {}),
                             .interior_sample = std::exchange(interior_.sample, {}),
                             .hotspots = hotspot_finder_.get_hotspots()};
}

GapProfile StallAggregator::get_site_gaps() const {
  // Gaps that occur anywhere differ by radio, and each session soon knows its own, so this is only a start value.
  const int median_ms = interior_gaps_.get_profile().quantiles_ms.front();
  GapProfile profile = pauses_.get_profile();
  for (std::uint8_t& quantile_ms : profile.quantiles_ms) {
    quantile_ms = static_cast<std::uint8_t>(std::max<int>(quantile_ms, median_ms - start_value_discount_ms));
  }
  return profile;
}

bool StallAggregator::handle_digest(TimePoint now, StallDigest digest) {
  const SiteStalls stalls{get_site_gaps(), digest.boundary_gaps};
  digest.hotspots.resize(std::min(digest.hotspots.size(), hotspots_per_digest_max));
  if ((stalls == stalls_ && digest.hotspots == hotspots_) ||
      (sum_gaps(stalls, digest.hotspots) <= sum_gaps(stalls_, hotspots_) && now - change_time_ < relaxation_interval)) {
    return false;
  }
  stalls_ = stalls;
  hotspots_ = std::move(digest.hotspots);
  change_time_ = now;
  return true;
}

}  // namespace twinrender
