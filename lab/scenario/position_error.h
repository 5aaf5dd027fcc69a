#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "scenario/scenario.h"

namespace twinrender {

/// The error of one receiver's fixes: a first-order Gauss-Markov process with the time constant position_correlation_s.
class PositionError {
 public:
  /// Returns the error at time_s. noise is an independent normal sample with position_noise_m per axis.
  PlanePosition advance_to(double time_s, PlanePosition noise, const LinkParameters& link) {
    const std::optional<double> previous_time_s = std::exchange(time_s_, time_s);
    const double correlation = previous_time_s && link.position_correlation_s > 0
                                   ? std::exp(-std::abs(time_s - *previous_time_s) / link.position_correlation_s)
                                   : 0;
    error_ = error_ * correlation + noise * std::sqrt(1 - correlation * correlation);
    return error_;
  }

 private:
  std::optional<double> time_s_;
  PlanePosition error_;
};

}  // namespace twinrender
