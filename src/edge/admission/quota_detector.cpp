#include "edge/admission/quota_detector.h"

#include <cmath>
#include <utility>

#include "edge/admission/resource_estimator.h"

namespace twinrender {
namespace {

/// This many stalls measure a quota. If three more follow in spite of pacing, they do not depend on the load.
constexpr int measuring_stall_count = 6;
constexpr int paced_stall_count_max = measuring_stall_count + 3;
constexpr Duration stall_interval_tolerance = 10ms;
/// A quota with a period of 100 ms answers this excess with a stall of 9 ms, which grows in each further period.
constexpr double load_ratio = 1.1;
/// A step fails at a stall that is longer than those of the preceding pause and than this. After a pause with
/// contention_stall_time, it fails only at one that no time slice explains.
constexpr Duration stall_threshold_min = 4ms;
/// A step also spends what the sessions have left of the quota's current period, which adds up to this ratio.
constexpr double carryover_ratio = 1.03;
constexpr double success_ratio = 1.06;
/// After this many successful steps in a row the limit has probably ended, so the load ratio grows with each further
/// one.
constexpr int slow_step_count = 3;
constexpr Duration step_time = 300ms;
/// Each failed step lengthens the pause by pause_time_min.
constexpr Duration pause_time_min = 500ms;
constexpr int failed_step_count_max = 10;
/// Other processes may take a part of a step's load, so each inconclusive step adds this share of the quota to the
/// next.
constexpr double compensation_share = 0.05;
constexpr int inconclusive_step_count_max = 8;
/// The stall that load_ratio causes. A retest follows contended_pause_count_min pauses with such a stall.
constexpr Duration contention_stall_time = 9ms;
constexpr int contended_pause_count_min = 3;
constexpr int confirming_step_count_min = 2;
constexpr double retest_load_ratio = 2;
/// A retest must receive this share of its demand above the quota. A real quota grants at most a third, because
/// step_time overlaps four of its periods.
constexpr double retest_success_share = 0.4;
/// A retest fails early after this time in long stalls, which a real quota reaches in two periods.
constexpr Duration retest_throttled_time_max = 70ms;
constexpr Duration retest_backoff_min = 10s;
constexpr Duration retest_backoff_max = 160s;

}  // namespace

void QuotaDetector::record_sample(const LoadSample& sample, double session_load, bool has_heavy_loss) {
  elapsed_time_ += sample.interval;
  step_.add_sample(sample);
  if (retest_load_min_) {
    advance_retest();
  } else if (is_retest_due_) {
    start_retest(sample, session_load);
  } else if (std::isfinite(quota_)) {
    advance_probe(sample, session_load);
  }
  backlog_load_ = retest_load_min_ ? 0 : session_load * to_seconds(sample.stall_time) / to_seconds(sample.interval);
  record_stalls(sample, has_heavy_loss);
}

bool QuotaDetector::RetestBackoff::try_restart(Duration time) {
  if (time < end_time) {
    return false;
  }
  duration = std::clamp(4 * duration, retest_backoff_min, retest_backoff_max);
  start_time = time;
  end_time = time + duration;
  return true;
}

void QuotaDetector::RetestBackoff::shorten_to_minimum() {
  end_time = std::min(end_time, start_time + retest_backoff_min);
}

void QuotaDetector::request_retest(bool is_recovery) {
  const bool is_confirmed =
      stall_count_ >= measuring_stall_count || confirming_step_count_ >= confirming_step_count_min;
  if (std::isfinite(quota_) && !is_confirmed && !is_retest_due_) {
    is_retest_due_ = is_recovery ? requested_retest_backoff_.try_restart(elapsed_time_)
                                 : !std::exchange(has_join_requested_retest_, true);
  }
}

double QuotaDetector::get_probe_load() const {
  if (!probe_load_) {
    return 0;
  }
  const double remaining_ramp_share = is_ramping_ ? 1 - to_seconds(step_.time) / to_seconds(step_time) : 0;
  return std::max(*probe_load_ - backlog_load_ - remaining_ramp_share * (load_ratio - 1) * quota_, 0.0);
}

bool QuotaDetector::is_pacing_ineffective() const {
  return stall_count_ >= paced_stall_count_max;
}

void QuotaDetector::record_stalls(const LoadSample& sample, bool has_heavy_loss) {
  series_.add_sample(sample);
  time_since_stall_ += sample.interval;
  if (sample.stall_time < throttling_stall_time_min || sample.stall_interval == Duration{}) {
    stall_count_ = time_since_stall_ / 2 > stall_interval_ ? 0 : stall_count_;
    return;
  }
  time_since_stall_ = {};
  const Duration previous_interval = std::exchange(stall_interval_, sample.stall_interval);
  const Duration difference = abs(stall_interval_ - previous_interval);
  // A process that has overrun its quota loses a whole period, which doubles the interval.
  const Duration deviation = std::min(difference, abs(difference - std::min(stall_interval_, previous_interval)));
  if (stall_count_ == 0 || deviation > stall_interval_tolerance) {
    series_ = {};
    // The previous stall belongs to the new series.
    stall_count_ = std::min(stall_count_, 1);
  }
  if (++stall_count_ >= measuring_stall_count && (has_heavy_loss || std::isfinite(quota_))) {
    quota_ = series_.get_load();
    failed_step_count_ = contended_pause_count_ = confirming_step_count_ = 0;
    start_pause();
  }
}

double QuotaDetector::get_supply(const LoadSample& sample) const {
  return std::min(worker_count_, sample.host.core_count);
}

void QuotaDetector::start_pause() {
  step_ = {};
  successful_step_count_ = inconclusive_step_count_ = 0;
  probe_load_.reset();
  is_ramping_ = true;
  is_retest_due_ = is_retest_repeated_ = false;
  retest_load_min_.reset();
}

void QuotaDetector::discard_quota() {
  quota_ = std::numeric_limits<double>::infinity();
  requested_retest_backoff_ = contention_retest_backoff_ = {};
  has_join_requested_retest_ = false;
  start_pause();
}

void QuotaDetector::start_retest(const LoadSample& sample, double session_load) {
  const double demand = std::max(std::min(retest_load_ratio * quota_, get_supply(sample)), quota_);
  step_ = {};
  is_ramping_ = false;
  probe_load_ = demand - session_load;
  retest_load_min_ = std::lerp(quota_, demand, retest_success_share);
}

void QuotaDetector::advance_retest() {
  const bool is_complete = step_.time >= step_time;
  if (is_complete && step_.get_load() >= retest_load_min_) {
    discard_quota();
  } else if (is_complete || step_.throttled_time >= retest_throttled_time_max) {
    // A quota stalls the process in each period, so a single stall is inconclusive.
    if (step_.long_stall_count == 1 && !std::exchange(is_retest_repeated_, true)) {
      step_ = {};
    } else {
      start_pause();
    }
  }
}

bool QuotaDetector::evaluate_step(double received_load, bool has_stalled) {
  if (has_stalled) {
    confirming_step_count_ = usual_stall_time_ <= stall_threshold_min ? confirming_step_count_ + 1 : 0;
    failed_step_count_ = std::min(failed_step_count_ + 1, failed_step_count_max);
    return false;
  }
  if (std::exchange(is_ramping_, false)) {
    return true;
  }
  confirming_step_count_ = 0;
  if (received_load < success_ratio * quota_) {
    return ++inconclusive_step_count_ <= inconclusive_step_count_max;
  }
  quota_ = received_load / carryover_ratio;
  failed_step_count_ = 0;
  ++successful_step_count_;
  contention_retest_backoff_.shorten_to_minimum();
  return true;
}

void QuotaDetector::advance_probe(const LoadSample& sample, double session_load) {
  if (!probe_load_) {
    // The first stalls of a pause still stem from the step.
    usual_stall_time_ = step_.time > step_time ? std::max(usual_stall_time_, sample.stall_time) : Duration{};
  }
  const Duration stall_threshold =
      contended_pause_count_ > 0 ? throttling_stall_time_min : std::max(usual_stall_time_, stall_threshold_min);
  const bool has_stalled = probe_load_ && sample.stall_time > stall_threshold;
  if (!has_stalled && step_.time < (probe_load_ ? step_time : (failed_step_count_ + 1) * pause_time_min)) {
    return;
  }
  // session_load is a median, which is below the mean if frames cluster in some samples.
  session_load = std::max(session_load, step_.get_session_load());
  const double received_load = std::exchange(step_, {}).get_load();
  if (!probe_load_) {
    contended_pause_count_ = usual_stall_time_ >= contention_stall_time ? contended_pause_count_ + 1 : 0;
    is_retest_due_ =
        contended_pause_count_ >= contended_pause_count_min && contention_retest_backoff_.try_restart(elapsed_time_);
  } else if (!evaluate_step(received_load, has_stalled)) {
    start_pause();
    return;
  }
  const double supply = get_supply(sample);
  const bool has_limit_ended = successful_step_count_ >= slow_step_count && session_load < low_load_share * quota_;
  // Near the stated supply, the measured quota hardly limits admission, and no probe could exceed it.
  if (has_limit_ended || load_ratio * quota_ > supply) {
    discard_quota();
    return;
  }
  const double ratio = std::pow(load_ratio, 1 + 2 * std::max(successful_step_count_ + 1 - slow_step_count, 0)) +
                       compensation_share * inconclusive_step_count_;
  probe_load_ = std::min(ratio * quota_, supply) - session_load;
}

}  // namespace twinrender
