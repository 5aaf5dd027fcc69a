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
/// Outlasts the dead time of StallReportLimiter.
constexpr Duration reporter_timeout = 12s;
/// One session adds at most one gap per interval to the city's statistics. Its exposure is dropped meanwhile.
constexpr Duration sample_interval = 60s;
constexpr std::chrono::seconds radio_gap_lifetime(1U << site_test.decay_shift);

Duration sum_gaps(const SiteStalls& stalls, const std::vector<Hotspot>& hotspots) {
  // A suspicion counts less, so that its confirmation is sent at once.
  Duration sum =
      stalls.radio_gap_ms * 1ms + 2 * stalls.boundary_gaps.get_gap() + stalls.suspected_boundary_gaps.get_gap();
  for (const Hotspot& hotspot : hotspots) {
    sum += hotspot.gaps.get_gap();
  }
  return sum;
}

}  // namespace

StallAggregator::StallAggregator(GeoPosition site_position, BootId boot_id, Duration poll_interval)
    : boot_id_(boot_id),
      poll_interval_(poll_interval),
      interior_gaps_(site_test),
      hotspot_finder_(site_position, reporters_) {}

void StallAggregator::record_poll(TimePoint now, Duration worker_delay) {
  const TimePoint previous_time = std::exchange(poll_time_, now).value_or(now);
  // A pause also delays the requests that were waiting for the next poll.
  delays_.record_delay(now, std::max(now - previous_time, worker_delay + poll_interval_),
                       learned_gap_max + poll_interval_);
  pause_length_ = delays_.get_length(now);
}

void StallAggregator::add_report(TimePoint now, const ReportedStall& stall) {
  const StallReport& report = stall.report;
  const Duration gap = report.gap_ms * 1ms;
  const bool is_gap = report.gap_ms != 0;
  if (is_gap && !encode_gap(gap)) {
    return;
  }
  Reporter& reporter = reporters_.try_emplace(stall.session_id, Reporter{.first_report_time = now}).first->second;
  reporter.last_report_time = now;
  reporter.position = report.position;

  // Gaps of one cause differ by up to a tick. Those that occur all over the site say nothing about a position.
  const bool is_local = gap > std::max<Duration>(pause_length_, stalls_.radio_gap_ms * 1ms) + tick_period;
  if (!is_gap || (is_local && (!report.is_near_boundary || gap > stalls_.boundary_gaps.get_gap()))) {
    hotspot_finder_.add_report(stall);
  }
  const std::uint16_t exposure_s = is_gap ? 0 : exposure_interval.count();
  if (!report.is_near_boundary) {
    // A hotspot's gaps must not raise the lead of the whole site.
    if (hotspot_finder_.is_in_hotspot(report.position)) {
      return;
    }
    interior_gaps_.add_exposure(exposure_s);
    interior_gaps_.add_gap(report.gap_ms);
  }
  if (is_gap && (!report.is_near_boundary || !report.has_clean_history)) {
    reporter.gap_time = now;
    reporter.gap_ms = report.gap_ms;
  }
  if (report.has_clean_history && now - reporter.sample_time >= sample_interval) {
    GapSample& sample = report.is_near_boundary ? boundary_sample_ : interior_sample_;
    sample.exposure_s = static_cast<std::uint16_t>(
        std::min<int>(sample.exposure_s + exposure_s, std::numeric_limits<std::uint16_t>::max()));
    if (is_local && sample.gaps_ms.size() < gaps_per_sample_max) {
      sample.gaps_ms.push_back(report.gap_ms);
      reporter.sample_time = now;
    }
  }
}

std::optional<ReportStallsCommand> StallAggregator::take_command(TimePoint now, Tick state_tick) {
  if (state_tick == 0 || now < command_time_.value_or(now)) {
    return std::nullopt;
  }
  command_time_ = advance_on_grid(command_time_.value_or(now), command_interval, now);
  pause_length_ = delays_.get_length(now);
  interior_gaps_.finish_second();
  absl::erase_if(reporters_, [&](const auto& entry) { return now - entry.second.last_report_time > reporter_timeout; });
  hotspot_finder_.finish_second();
  return ReportStallsCommand{boot_id_, state_tick, std::exchange(boundary_sample_, {}),
                             std::exchange(interior_sample_, {})};
}

std::uint8_t StallAggregator::get_radio_gap_ms(TimePoint now) const {
  const int recurring_gap_ms = interior_gaps_.get_profile().quantiles_ms.front();
  if (recurring_gap_ms == 0) {
    return 0;
  }
  std::vector<int> gaps_ms;
  for (const auto& [session_id, reporter] : reporters_) {
    // A shorter history says little, and one device could fill the table with such sessions.
    if (reporter.last_report_time - reporter.first_report_time >= reporter_timeout / 2) {
      gaps_ms.push_back(now - reporter.gap_time < radio_gap_lifetime ? reporter.gap_ms : 0);
    }
  }
  if (gaps_ms.size() < reporter_count_min) {
    return 0;
  }
  const auto median =
      gaps_ms.begin() + static_cast<std::ptrdiff_t>(std::max(gaps_ms.size() / 2, reporter_count_min - 1));
  std::ranges::nth_element(gaps_ms, median, std::greater{});
  return static_cast<std::uint8_t>(std::max(std::min(*median, recurring_gap_ms) - start_value_discount_ms, 0));
}

bool StallAggregator::handle_digest(TimePoint now, StallDigest digest) {
  const SiteStalls stalls{{}, digest.boundary_gaps, get_radio_gap_ms(now), digest.suspected_boundary_gaps};
  std::vector<Hotspot> hotspots = hotspot_finder_.get_hotspots();
  if ((stalls == stalls_ && hotspots == hotspots_) ||
      (sum_gaps(stalls, hotspots) <= sum_gaps(stalls_, hotspots_) && now - change_time_ < relaxation_interval)) {
    return false;
  }
  stalls_ = stalls;
  hotspots_ = std::move(hotspots);
  change_time_ = now;
  return true;
}

}  // namespace twinrender
