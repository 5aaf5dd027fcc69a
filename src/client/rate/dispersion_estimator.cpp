#include "client/rate/dispersion_estimator.h"

namespace twinrender {
namespace {

constexpr Duration time_constant = 500ms;
constexpr double weight_min = 6;
constexpr double standard_error_count = 2.5;

}  // namespace

double DispersionEstimator::get_retained_share(TimePoint now) const {
  return 1 / (1 + to_seconds(now - sample_time_) / to_seconds(time_constant));
}

void DispersionEstimator::add_sample(TimePoint now, double ns_per_byte) {
  const double retained_share = get_retained_share(now);
  sample_time_ = now;
  weight_ = retained_share * weight_ + 1;
  sum_ = retained_share * sum_ + ns_per_byte;
  square_sum_ = retained_share * square_sum_ + ns_per_byte * ns_per_byte;
}

std::optional<double> DispersionEstimator::get_ns_per_byte(TimePoint now) const {
  if (weight_ * get_retained_share(now) < weight_min) {
    return std::nullopt;
  }
  const double mean = sum_ / weight_;
  const double variance = std::max(square_sum_ / weight_ - mean * mean, 0.0);
  return std::max(mean - standard_error_count * std::sqrt(variance / weight_), 0.0);
}

}  // namespace twinrender
