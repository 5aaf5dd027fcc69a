#include "client/attempts/handover_planner.h"

#include "client/api/client_settings.h"
#include "client/sites/lateness_penalty.h"

namespace twinrender {
namespace {

/// A player who has left the cell this long ago without a proposal stands near the boundary.
constexpr Duration announcement_timeout = 5s;

}  // namespace

void HandoverPlanner::record_wakeup(TimePoint now) {
  if (now - std::exchange(wakeup_time_, now) > silence_timeout) {
    device_stall_time_ = now;
  }
}

Departure HandoverPlanner::get_departure(TimePoint now, const HandoverConditions& conditions) const {
  if (conditions.should_leave || conditions.is_feed_slow) {
    return Departure::forced;
  }
  // A device that stalls would freeze on any server.
  const bool is_device_late = now - device_stall_time_ < freeze_window_lead;
  return conditions.should_evacuate && !is_device_late ? Departure::evacuation : Departure::none;
}

std::optional<HandoverPlan> HandoverPlanner::find_destination(TimePoint now, Departure departure,
                                                              std::uint16_t source_lateness_ms) const {
  const std::optional<SiteDescriptor> site = selector_.propose_handover(now, departure, source_lateness_ms);
  return site ? std::optional(HandoverPlan{site->position, departure}) : std::nullopt;
}

void HandoverPlanner::follow_drain_deadline(TimePoint now, const HandoverConditions& conditions) {
  const Duration remaining_time = conditions.should_leave ? conditions.drain_remaining_time : Duration{};
  if (remaining_time >= backoff_end_remaining_time_) {
    backoff_end_remaining_time_ = std::max(backoff_end_remaining_time_, remaining_time / 2);
    return;
  }
  backoff_end_remaining_time_ = remaining_time / 2;
  if (remaining_time > Duration{}) {
    selector_.end_backoff(now);
  }
}

bool HandoverPlanner::try_confirm_sibling(TimePoint now, bool is_sibling_healthy) {
  if (!is_sibling_healthy) {
    sibling_probe_time_ = now + failure_penalty;
  }
  const bool should_start = is_sibling_healthy && has_healthy_sibling_;
  has_healthy_sibling_ = is_sibling_healthy && !should_start;
  return should_start;
}

std::optional<HandoverPlan> HandoverPlanner::plan_precaution(TimePoint now, const HandoverConditions& conditions) {
  // Only the radio can have delayed the frames of a server that states no lateness.
  if (!conditions.is_at_risk || conditions.lateness_ms == 0 || now < precaution_time_ || conditions.is_settling ||
      conditions.is_display_paused || !conditions.can_carry_twin || get_departure(now, conditions) != Departure::none) {
    return std::nullopt;
  }
  precaution_time_ = now + 2 * selection_interval;
  const std::optional<HandoverPlan> plan = find_destination(now, Departure::evacuation, lateness_max_ms);
  return plan ? std::optional(HandoverPlan{.site_position = plan->site_position, .is_precaution = true}) : std::nullopt;
}

std::optional<HandoverPlan> HandoverPlanner::plan_handover(TimePoint now, const HandoverConditions& conditions) {
  follow_drain_deadline(now, conditions);
  const Departure departure = get_departure(now, conditions);
  const bool is_forced = departure == Departure::forced;
  const bool may_leave =
      conditions.should_leave || (!conditions.is_display_paused && (is_forced || conditions.can_carry_twin));
  std::optional<HandoverPlan> plan;
  if (may_leave) {
    // A closer site comes before an evacuation, which may search for a healthy server without end.
    plan = find_destination(now, is_forced ? departure : Departure::none, conditions.lateness_ms);
    if (!plan && departure == Departure::evacuation) {
      plan = find_destination(now, departure, conditions.lateness_ms);
    }
  }
  if (plan || !may_leave || !is_starved(conditions.stall_sum)) {
    has_healthy_sibling_ = false;
  } else if (now >= sibling_probe_time_) {
    if (const std::optional<GeoPosition> position = selector_.propose_sibling_handover(now)) {
      plan = {.site_position = *position, .needs_healthy_sibling = true};
    }
    if (plan && !has_healthy_sibling_) {
      return plan;
    }
  }
  const bool is_leaving = plan || selector_.is_leaving_cell(now);
  if (!is_leaving) {
    announcement_time_ = now + selection_interval;
  } else if (plan && now - announcement_time_ >= announcement_timeout) {
    announcement_time_ = now;
  }
  is_handover_announced_ = may_leave && is_leaving && now - announcement_time_ < announcement_timeout;
  // Added lead protects only the frames that are requested from then on, and a starved source stalls meanwhile.
  const Duration announcement_lead =
      freeze_window_lead + (is_starved(conditions.stall_sum) ? latency_budget_max : Duration{});
  // A slow feed may soon be too old for the gate.
  const bool is_due = conditions.is_feed_slow || now - announcement_time_ >= announcement_lead;
  return is_due && !conditions.is_settling ? plan : std::nullopt;
}

}  // namespace twinrender
