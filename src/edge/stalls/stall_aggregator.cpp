#include "edge/stalls/stall_aggregator.h"

#include <limits>
#include <utility>

namespace twinrender {
namespace {

/// These gaps cost every player of the site latency all the time, so they must be frequent and are soon forgotten.
constexpr RecurrenceTest site_test{.decay_shift = 5, .episode_count_min = 3, .exposure_per_gap_max_s = 50};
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
  const std::chrono::milliseconds gap(report.gap_ms);
  const bool is_gap = report.gap_ms != 0;
  if (is_gap && !encode_gap(gap)) {
    return;
  }
  // A gap that the city's boundaries explain makes no hotspot, and one that a hotspot explains raises no site's lead.
  if (!is_gap || !report.is_near_boundary || gap > stalls_.boundary_gaps.get_gap()) {
    hotspot_finder_.add_report(stall);
  }
  if (!report.is_near_boundary && hotspot_finder_.is_in_hotspot(report.position)) {
    return;
  }
  Region& region = report.is_near_boundary ? boundary_ : interior_;
  if (!is_gap) {
    region.sample.exposure_s = static_cast<std::uint16_t>(std::min<std::int64_t>(
        region.sample.exposure_s + exposure_interval.count(), std::numeric_limits<std::uint16_t>::max()));
  } else if (region.sample.gaps_ms.size() < gaps_per_sample_max && region.reporters.try_accept(stall.session_id)) {
    region.sample.gaps_ms.push_back(report.gap_ms);
  }
}

std::optional<ReportStallsCommand> StallAggregator::take_command(TimePoint now, Tick state_tick) {
  if (state_tick == 0 || now < command_time_.value_or(now)) {
    return std::nullopt;
  }
  command_time_ = advance_on_grid(command_time_.value_or(now), command_interval, now);
  pauses_.add_exposure(1);
  pauses_.finish_second();
  interior_gaps_.add_sample(interior_.sample);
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
  // Gaps that occur anywhere differ by radio, and each session soon knows its own, so it starts from their median.
  const std::uint8_t median_ms = interior_gaps_.get_profile().quantiles_ms.front();
  GapProfile profile = pauses_.get_profile();
  for (std::uint8_t& quantile_ms : profile.quantiles_ms) {
    quantile_ms = std::max(quantile_ms, median_ms);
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
