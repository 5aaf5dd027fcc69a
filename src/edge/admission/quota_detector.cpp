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
/// A step fails at a stall that is longer than those of the preceding pause, within these bounds.
constexpr Duration stall_threshold_min = 4ms;
constexpr Duration stall_threshold_max = 15ms;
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

}  // namespace

void QuotaDetector::record_sample(const LoadSample& sample, double session_load, bool has_heavy_loss) {
  advance_probe(sample, session_load);
  record_stalls(sample, has_heavy_loss);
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
    step_ = {};
    failed_step_count_ = successful_step_count_ = 0;
    probe_load_.reset();
  }
}

void QuotaDetector::advance_probe(const LoadSample& sample, double session_load) {
  step_.add_sample(sample);
  if (!probe_load_) {
    // The first stalls of a pause still stem from the step.
    usual_stall_time_ = step_.time > step_time ? std::max(usual_stall_time_, sample.stall_time) : Duration{};
  }
  const bool has_stalled =
      probe_load_ && sample.stall_time > std::clamp(usual_stall_time_, stall_threshold_min, stall_threshold_max);
  if (!has_stalled && step_.time < (probe_load_ ? step_time : (failed_step_count_ + 1) * pause_time_min)) {
    return;
  }
  const double received_load = std::exchange(step_, {}).get_load();
  const bool has_probed = std::exchange(probe_load_, std::nullopt).has_value();
  const bool has_succeeded = !has_stalled && received_load >= success_ratio * quota_;
  successful_step_count_ = has_succeeded ? successful_step_count_ + 1 : 0;
  if (has_succeeded) {
    quota_ = received_load / carryover_ratio;
    failed_step_count_ = 0;
  } else if (has_probed) {
    // Only a stall is evidence of a quota. A step also fails if other processes take a part of its load.
    failed_step_count_ = std::min(failed_step_count_ + (has_stalled ? 1 : 0), failed_step_count_max);
    return;
  }
  const double supply = std::min(worker_count_, sample.host.core_count);
  const bool has_limit_ended = successful_step_count_ >= slow_step_count && session_load < low_load_share * quota_;
  // Near the stated supply, the measured quota hardly limits admission, and no probe could exceed it.
  if (has_limit_ended || load_ratio * quota_ > supply) {
    quota_ = std::numeric_limits<double>::infinity();
    return;
  }
  const double ratio = std::pow(load_ratio, 1 + 2 * std::max(successful_step_count_ + 1 - slow_step_count, 0));
  probe_load_ = std::max(std::min(ratio * quota_, supply) - session_load, 0.0);
}

}  // namespace twinrender
