#include "edge/admission/lateness_meter.h"

#include "edge/admission/health_monitor.h"
#include "protocol/handshake_messages.h"

namespace twinrender {
namespace {

/// About the time for which a rider stays on a server.
constexpr Duration time_constant = 20s;
/// The most that one sample adds, so a single pause diverts arrivals only to siblings.
constexpr Duration delay_max = 50ms;
/// The reports of one stall arrive within this time.
constexpr Duration report_lifetime = 100ms;
/// A quorum has at least this many sessions, and this share of all.
constexpr std::size_t quorum_size_min = 3;
constexpr std::size_t quorum_percent = 5;

}  // namespace

void LatenessMeter::record_gap(SessionId session_id, const StallReport& report) {
  // The riders of one vehicle meet a boundary's blackout together.
  if (report.gap_ms * 1ms >= delay_max && !report.is_near_boundary) {
    record_freeze(session_id, report.gap_ms * 1ms);
  }
}

void LatenessMeter::record_sample(const LoadSample& sample, std::size_t session_count) {
  const double decay = to_seconds(time_constant) / to_seconds(time_constant + sample.interval);
  const auto add_delay = [&](Duration& lateness, Duration delay, Duration lateness_max) {
    lateness = std::min(from_seconds(decay * to_seconds(lateness)) + std::min(delay, delay_max), lateness_max);
  };
  // The least slack covers a stall of one tick.
  const Duration stall_delay = sample.stall_time - tick_period;
  add_delay(failure_lateness_, find_delivery_failure(sample) ? std::max(stall_delay, tick_period) : Duration{},
            lateness_max_ms * 1ms);
  // More slack may cover a stall, and a radio that the site's players share may cause the reports.
  add_delay(sibling_lateness_, std::max(stall_delay, take_shared_delay(session_count)),
            site_lateness_tolerance_ms * 1ms);
  time_ += sample.interval;
  absl::erase_if(reports_, [&](const auto& entry) { return time_ - entry.second.time >= report_lifetime; });
}

Duration LatenessMeter::take_shared_delay(std::size_t session_count) {
  const std::size_t quorum_size = std::max(quorum_size_min, session_count * quorum_percent / 100);
  if (reports_.size() < quorum_size) {
    return {};
  }
  std::vector<Duration> freezes;
  for (const auto& [session_id, report] : std::exchange(reports_, {})) {
    freezes.push_back(report.freeze);
  }
  std::ranges::sort(freezes, std::greater{});
  // The delay has also used up the slack.
  return freezes[quorum_size - 1] + tick_period;
}

std::uint16_t LatenessMeter::get_lateness_ms() const {
  return static_cast<std::uint16_t>(std::max(failure_lateness_, sibling_lateness_) / 1ms);
}

}  // namespace twinrender
