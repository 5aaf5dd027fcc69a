#include "client/sites/jump_detector.h"

#include <algorithm>

namespace twinrender {
namespace {

/// A jump that no vehicle can make means that the track or the outliers are wrong. They must then last as long as the
/// track has, up to this.
constexpr Duration implausible_jump_time_max = 8s;

bool is_reachable(const PositionSample& start, const PositionSample& end, double tolerance_m) {
  return get_distance_m(start.position, end.position) <=
         tolerance_m + speed_max_m_per_s * to_seconds(end.time - start.time);
}

}  // namespace

void JumpDetector::add_inlier(const PositionSample& sample, bool is_repeated) {
  if (!is_repeated) {
    has_varying_samples_ = has_varying_samples_ || track_start_time_;
    track_start_time_ = track_start_time_.value_or(sample.time);
    last_measurement_ = sample;
  }
  // A cached fix may alternate with real ones.
  if (!is_repeated || (outliers_ && outliers_->distinct_sample_count < outliers_->sample_count)) {
    outliers_.reset();
  }
}

bool JumpDetector::add_outlier(const PositionSample& sample, bool is_repeated, double tolerance_m, Duration timeout) {
  if (!outliers_ || sample.time - outliers_->last.time > timeout ||
      !is_reachable(outliers_->last, sample, tolerance_m)) {
    outliers_ = OutlierRun{sample, sample};
    return false;
  }
  outliers_->last = sample;
  ++outliers_->sample_count;
  outliers_->distinct_sample_count += is_repeated ? 0 : 1;
  has_varying_samples_ = has_varying_samples_ || !is_repeated;
  if (!is_confirmed(*outliers_)) {
    return false;
  }
  track_start_time_ = outliers_->first.time;
  last_measurement_ = sample;
  outliers_.reset();
  return true;
}

bool JumpDetector::is_confirmed(const OutlierRun& run) const {
  const Duration duration = run.last.time - run.first.time;
  if (has_varying_samples_ && run.distinct_sample_count < jump_sample_count) {
    // A receiver repeats a cached fix, but also that of a player who stands still.
    return duration >= implausible_jump_time_max;
  }
  const Duration track_age = last_measurement_.time - track_start_time_.value_or(last_measurement_.time);
  return run.sample_count >= jump_sample_count && duration >= (jump_sample_count - 1) * fix_interval_min &&
         (is_reachable(last_measurement_, run.first, position_error_max_m) ||
          duration >= std::min(track_age, implausible_jump_time_max));
}

void JumpDetector::convert_positions(const PositionConversion& convert) {
  last_measurement_.position = convert(last_measurement_.position);
  outliers_.reset();
}

}  // namespace twinrender
