#include "client/pose/motion_model.h"

#include <algorithm>
#include <cmath>

namespace twinrender {
namespace {

constexpr Duration observation_lifetime = 30s;
/// A constant velocity over the second baseline.
constexpr MotionModel::Weights initial_weights{0, 1, 0, 0};

}  // namespace

void MotionModel::add_observation(const PastVelocities& past, const FutureVelocities& future) {
  for (std::size_t column = 0; column < past.size(); ++column) {
    for (std::size_t row = 0; row < past.size(); ++row) {
      covariance_[row][column] += past[row] * past[column];
    }
    for (std::size_t row = 0; row < future.size(); ++row) {
      cross_covariance_[row][column] += future[row] * past[column];
    }
  }
}

void MotionModel::age_observations(Duration elapsed_time) {
  const double factor = 1 / (1 + to_seconds(elapsed_time) / to_seconds(observation_lifetime));
  const auto scale_rows = [factor](auto& rows) {
    for (PastVelocities& row : rows) {
      for (double& value : row) {
        value *= factor;
      }
    }
  };
  scale_rows(covariance_);
  scale_rows(cross_covariance_);
}

MotionModel::Weights MotionModel::compute_weights(Duration horizon) const {
  const std::size_t index = horizon < horizons[1] ? 0 : 1;
  const double fraction =
      std::min(to_seconds(horizon - horizons[index]) / to_seconds(horizons[index + 1] - horizons[index]), 1.0);
  Matrix matrix = covariance_;
  Weights weights;
  for (std::size_t row = 0; row < weights.size(); ++row) {
    matrix[row][row] += prior_weight_;
    weights[row] = std::lerp(cross_covariance_[index][row], cross_covariance_[index + 1][row], fraction) +
                   prior_weight_ * initial_weights[row];
  }
  // Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting.
  for (std::size_t pivot = 0; pivot < weights.size(); ++pivot) {
    for (std::size_t row = 0; row < weights.size(); ++row) {
      if (row != pivot) {
        const double factor = matrix[row][pivot] / matrix[pivot][pivot];
        for (std::size_t column = pivot; column < weights.size(); ++column) {
          matrix[row][column] -= factor * matrix[pivot][column];
        }
        weights[row] -= factor * weights[pivot];
      }
    }
  }
  for (std::size_t row = 0; row < weights.size(); ++row) {
    weights[row] /= matrix[row][row];
  }
  return weights;
}

}  // namespace twinrender
