#include "edge/stalls/freeze_quorum.h"

namespace twinrender {
namespace {

/// The reports of one stall arrive within this time. A gap counts from half of it on.
constexpr Duration report_lifetime = 100ms;
/// A quorum has at least this many sessions, and this share of all.
constexpr std::size_t quorum_size_min = 3;
constexpr std::size_t quorum_percent = 5;

}  // namespace

void FreezeQuorum::record_gap(TimePoint now, SessionId session_id, const StallReport& report) {
  // The riders of one vehicle meet a boundary's blackout together.
  if (report.gap_ms * 1ms >= report_lifetime / 2 && !report.is_near_boundary) {
    record_freeze(now, session_id, report.gap_ms * 1ms);
  }
}

Duration FreezeQuorum::take_shared_delay(TimePoint now, std::size_t session_count) {
  absl::erase_if(reports_, [&](const auto& entry) { return now - entry.second.time >= report_lifetime; });
  const std::size_t quorum_size = std::max(quorum_size_min, session_count * quorum_percent / 100);
  if (reports_.size() < quorum_size) {
    return {};
  }
  std::vector<Duration> freezes;
  for (const auto& [session_id, report] : std::exchange(reports_, {})) {
    freezes.push_back(report.freeze);
  }
  std::ranges::sort(freezes, std::greater{});
  // The delay has also used up the playout delay.
  return freezes[quorum_size - 1] + tick_period;
}

}  // namespace twinrender
