#include "edge/restore_freeze_tracker.h"

#include "edge/instance_table.h"
#include "edge/report_receiver.h"

namespace twinrender {
namespace {

/// A later join is taken for a new visit, before which another site may have served the player.
constexpr Duration report_lifetime = 10s;

}  // namespace

void RestoreFreezeTracker::add_report(TimePoint now, SessionId session_id, std::uint32_t missed_count) {
  reports_[session_id] = {now, missed_count};
}

std::vector<SessionEvent> RestoreFreezeTracker::take_ended_freezes(TimePoint now, const InstanceTable& table) {
  std::vector<SessionEvent> freezes;
  std::erase_if(reports_, [&](const auto& entry) {
    const auto& [session_id, report] = entry;
    if (!table.has_displayed_join(session_id, report.time)) {
      return now - report.time > report_lifetime;
    }
    const std::int64_t tick_count =
        std::min(report.missed_count + count_ticks(now - report.time), count_ticks(report_age_max));
    const auto missed_count = static_cast<std::uint32_t>(std::min(tick_count, count_ticks(reported_freeze_max)));
    freezes.push_back({.session_id = session_id,
                       .report = {.start_time = now.time_since_epoch() - get_tick_duration(tick_count),
                                  .freeze = Freeze{FreezeCause::restore, missed_count},
                                  .uncounted_refresh_count = static_cast<std::uint32_t>(tick_count - missed_count)}});
    return true;
  });
  return freezes;
}

}  // namespace twinrender
