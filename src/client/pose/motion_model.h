#pragma once

#include <array>

#include "protocol/time.h"

namespace twinrender {

/// A linear predictor of one coordinate's future mean velocity from its past mean velocities. It fits its weights to
/// the session's own motion by ridge regression, so it extrapolates a smooth motion far and a noisy or erratic one
/// little. See journal/pose-prediction.md.
class MotionModel {
 public:
  static constexpr std::array<Duration, 4> baselines{17ms, 34ms, 67ms, 134ms};
  static constexpr std::array<Duration, 3> horizons{34ms, 100ms, 200ms};

  /// The mean velocity over each of baselines, in units per second.
  using PastVelocities = std::array<double, baselines.size()>;
  /// The mean velocity over each of horizons.
  using FutureVelocities = std::array<double, horizons.size()>;
  using Weights = PastVelocities;

  /// The initial weights count as much as one observation at prior_velocity.
  explicit MotionModel(double prior_velocity) : prior_weight_(prior_velocity * prior_velocity) {}

  void add_observation(const PastVelocities& past, const FutureVelocities& future);
  /// Reduces the weight of the observations so far.
  void age_observations(Duration elapsed_time);
  /// The inner product of the result with PastVelocities is the expected mean velocity over horizon.
  [[nodiscard]] Weights compute_weights(Duration horizon) const;

 private:
  using Matrix = std::array<PastVelocities, baselines.size()>;

  double prior_weight_;
  Matrix covariance_{};
  std::array<PastVelocities, horizons.size()> cross_covariance_{};
};

}  // namespace twinrender
