#include "edge/admission/cpu_supply.h"

#include <algorithm>
#include <ranges>

namespace twinrender {
namespace {

/// Exceeds the time slices of a few processes that share a core.
constexpr Duration long_stall_min = 20ms;
/// A series of long stalls measures a quota. Once its period is known, a series of any stalls confirms it, before they
/// outgrow the clients' playout delay.
constexpr int measuring_stall_count = 6;
constexpr int confirming_stall_count = 3;
constexpr std::size_t stall_count_max = 64;
/// A load that stays above this ratio of the limit disproves it.
constexpr double disproof_ratio = 1.07;
/// Lets sessions exceed disproof_ratio, although admission keeps headroom within the allowance.
constexpr double allowance_ratio_max = 1.2;
/// The allowance takes this long to reach its maximum, so that it exceeds a quota only slightly before that shows.
constexpr Duration growth_time = 6s;
/// A failed trial may cost each session a refresh, so the first ones double the interval to the next.
constexpr Duration trial_interval_min = 10s;
constexpr int trial_doubling_count_max = 2;
/// A handover can wait, so it tests only a limit that has not shown for this long.
constexpr Duration handover_trial_interval = 180s;

}  // namespace

CpuSupply::StallSeries CpuSupply::find_series(Duration period, Duration length_min) const {
  const Stall* first = &stalls_.back();
  int stall_count = 0;
  std::int64_t period_count = 0;
  for (const Stall& stall : stalls_ | std::views::reverse) {
    // A process that has overrun its quota loses whole periods.
    const std::int64_t count = stall_count == 0 ? 0 : 1 + first->length / period;
    if (stall.length >= length_min && abs(first->end_time - count * period - stall.end_time) <= length_min / 2) {
      first = &stall;
      ++stall_count;
      period_count += count;
    }
  }
  if (period_count == 0) {
    return {};
  }
  const Duration time = stalls_.back().end_time - first->end_time;
  return {stall_count, time / period_count, to_seconds(stalls_.back().cpu_time - first->cpu_time) / to_seconds(time)};
}

void CpuSupply::record_stall(const Stall& stall, bool is_late) {
  const auto previous =
      std::find_if(stalls_.rbegin(), stalls_.rend(), [](const Stall& other) { return other.length >= long_stall_min; });
  const Duration interval = stall.end_time - (previous != stalls_.rend() ? previous->end_time : distant_past);
  stalls_.push_back(stall);
  if (stalls_.size() > stall_count_max) {
    stalls_.pop_front();
  }
  if (stall.length >= long_stall_min && interval > Duration{} && interval <= quota_period_max &&
      (is_late || limit_ || are_stalls_persistent(stall.end_time))) {
    if (const StallSeries series = find_series(interval, long_stall_min); series.stall_count >= measuring_stall_count) {
      set_limit(stall.end_time, series.load, series.period);
      if (series.stall_count >= measuring_stall_count + confirming_stall_count) {
        persistent_stall_time_ = stall.end_time;
        // No quota stalls a process that uses half of it.
        if (get_recent_load() < series.load / 2) {
          discard_limit();
        }
      }
      return;
    }
  }
  if (limit_) {
    // Random stalls form such a series now and then, at any load.
    const StallSeries series = find_series(limit_->period, default_edge_poll_interval / 2);
    if (series.stall_count >= confirming_stall_count && disproof_ratio * series.load > limit_->core_count) {
      set_limit(stall.end_time, std::max(series.load, paced_quota_ratio * limit_->core_count), limit_->period);
    }
  }
}

void CpuSupply::set_limit(TimePoint now, double core_count, Duration period) {
  limit_ = limit_.value_or(Limit{});
  limit_->core_count = core_count;
  allowance_ = paced_quota_ratio * core_count;
  limit_->time = limit_->fitting_time = now;
  limit_->period = period;
  if (is_trial_running()) {
    trial_state_ = TrialState::failed;
    limit_->next_trial_time =
        now + trial_interval_min * (1U << std::min(limit_->failed_trial_count++, trial_doubling_count_max));
  }
}

void CpuSupply::discard_limit() {
  limit_.reset();
  allowance_ = std::numeric_limits<double>::infinity();
  trial_state_ = trial_state_ == TrialState::running ? TrialState::passed : trial_state_;
}

double CpuSupply::get_recent_load() const {
  Duration time{};
  Duration cpu_time{};
  for (const auto& [interval, used_time] : usage_ | std::views::reverse) {
    if (time < quota_period_max) {
      time += interval;
      cpu_time += used_time;
    }
  }
  return to_seconds(cpu_time) / to_seconds(std::max(time, quota_period_max));
}

double CpuSupply::get_allowance_max(double session_load) const {
  // Whole sessions must be able to exceed a small limit.
  return std::max(allowance_ratio_max * limit_->core_count, limit_->core_count + 3 * session_load);
}

void CpuSupply::record_sample(TimePoint now, Duration interval, Duration cpu_time, const SessionLoad& sessions) {
  usage_.emplace_back(interval, cpu_time);
  if (std::ssize(usage_) > count_ticks(quota_period_max)) {
    usage_.pop_front();
  }
  if (!limit_) {
    return;
  }
  const double load = get_recent_load();
  // Between a quota's stalls, the load of a window exceeds the quota.
  limit_->fitting_time = load > disproof_ratio * limit_->core_count ? limit_->fitting_time : now;
  if (now - limit_->fitting_time > std::max(limit_->period, quota_period_max / 2)) {
    discard_limit();
  } else if (trial_state_ == TrialState::running && now >= trial_end_time_) {
    // Arrivals that are too few to disprove the limit may still fit.
    const double demand = sessions.load * static_cast<double>(sessions.instance_count);
    if (demand > disproof_ratio * limit_->core_count + sessions.load) {
      set_limit(now, limit_->core_count, limit_->period);
    } else {
      trial_state_ = TrialState::passed;
      allowance_ = std::max(limit_->core_count, demand / utilization_max_);
    }
  } else if (const double allowance_max = get_allowance_max(sessions.load);
             sessions.are_limited && allowance_ < allowance_max) {
    allowance_ += (allowance_max - limit_->core_count) * to_seconds(interval) / to_seconds(growth_time);
  }
}

void CpuSupply::start_trial(TimePoint now, AttemptKind kind, double session_load) {
  if (!limit_ || trial_state_ == TrialState::running || now < limit_->next_trial_time ||
      now - limit_->time <= (kind == AttemptKind::handover ? handover_trial_interval : quota_period_max)) {
    return;
  }
  allowance_ = get_allowance_max(session_load);
  trial_state_ = TrialState::running;
  trial_start_time_ = now;
  extend_trial(now);
}

void CpuSupply::extend_trial(TimePoint now) {
  trial_end_time_ = std::min(now, trial_start_time_ + 2 * quota_period_max) + 2 * quota_period_max;
}

double CpuSupply::get_paced_core_count(TimePoint now) const {
  if (!limit_ || are_stalls_persistent(now)) {
    return std::numeric_limits<double>::infinity();
  }
  return paced_quota_ratio * std::max(allowance_, limit_->core_count);
}

bool CpuSupply::are_stalls_persistent(TimePoint now) const {
  return now - persistent_stall_time_ <= quota_period_max;
}

}  // namespace twinrender
