#include "edge/restore_freeze_tracker.h"

#include "edge/instance_table.h"

namespace twinrender {
namespace {

/// A later join is taken for a new visit, before which another site may have served the player.
constexpr Duration report_lifetime = 10s;

}  // namespace

void RestoreFreezeTracker::add_report(TimePoint now, SessionId session_id, std::uint32_t missed_count) {
  reports_[session_id] = {now, missed_count};
}

std::vector<Freeze> RestoreFreezeTracker::take_ended_freezes(TimePoint now, const InstanceTable& table) {
  std::vector<Freeze> freezes;
  std::erase_if(reports_, [&](const auto& entry) {
    const auto& [session_id, report] = entry;
    if (!table.has_displayed_join(session_id, report.time)) {
      return now - report.time > report_lifetime;
    }
    const std::int64_t missed_count = report.missed_count + count_ticks(now - report.time);
    freezes.push_back(
        {FreezeCause::restore, static_cast<std::uint32_t>(std::min(missed_count, count_ticks(reported_freeze_max)))});
    return true;
  });
  return freezes;
}

}  // namespace twinrender
