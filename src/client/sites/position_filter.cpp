#include "client/sites/position_filter.h"

#include <algorithm>

namespace twinrender {
namespace {

/// Spectral densities of white acceleration noise, in m²/s³.
constexpr double pedestrian_acceleration_density = 0.03;
constexpr double vehicle_acceleration_density = 4;
/// How often a player changes from one model to the other.
constexpr double model_change_rate_per_s = 0.01;
/// Standard deviations per axis of the velocity before any is measured, in m/s.
constexpr double pedestrian_initial_speed = 1;
constexpr double vehicle_initial_speed = 12;
constexpr double initial_vehicle_probability = 0.3;

/// A sample is an outlier beyond outlier_deviation_count standard deviations plus outlier_slack_m.
constexpr double outlier_deviation_count = 4;
constexpr double outlier_slack_m = 25;
/// This many consecutive outliers are a real jump.
constexpr int jump_sample_count = 3;

constexpr double noise_window_sample_count = 24;
/// Limits one residual, as a multiple of the variance, so that an outlier hardly raises the estimate.
constexpr double noise_residual_ratio_max = 6;
constexpr double noise_variance_min = 1;

/// Predictions use only the share of the squared speed that exceeds this many variances of the velocity, because an
/// extrapolated estimation error moves players who stand still.
constexpr double velocity_variance_count = 6;
constexpr Duration extrapolation_max = 6s;

}  // namespace

void PositionFilter::Motion::advance(double interval_s, double acceleration_density) {
  const double added_variance = acceleration_density * interval_s;
  position = position + velocity * interval_s;
  position_variance += interval_s * (2 * covariance + interval_s * (velocity_variance + added_variance / 3));
  covariance += interval_s * (velocity_variance + added_variance / 2);
  velocity_variance += added_variance;
}

double PositionFilter::Motion::correct(PlanePosition sample, double noise_variance) {
  const PlanePosition innovation = sample - position;
  const double innovation_variance = position_variance + noise_variance;
  const double position_gain = position_variance / innovation_variance;
  const double velocity_gain = covariance / innovation_variance;
  position = position + innovation * position_gain;
  velocity = velocity + innovation * velocity_gain;
  velocity_variance -= velocity_gain * covariance;
  covariance *= 1 - position_gain;
  position_variance *= 1 - position_gain;
  return -get_squared_length(innovation) / (2 * innovation_variance) - std::log(innovation_variance);
}

void PositionFilter::add_sample(TimePoint now, PlanePosition position) {
  if (sample_count_ > 0 && now <= recent_samples_[1].time) {
    return;
  }
  const Sample sample{now, position};
  consecutive_outlier_count_ = sample_count_ > 0 && is_outlier(sample) ? consecutive_outlier_count_ + 1 : 0;
  if (sample_count_ >= recent_samples_.size()) {
    estimate_noise(sample);
  }
  if (sample_count_ == 0 || consecutive_outlier_count_ == jump_sample_count) {
    restart_models(sample);
  } else if (consecutive_outlier_count_ == 0) {
    update_models(sample);
  }
  recent_samples_ = {recent_samples_[1], sample};
  ++sample_count_;
}

PlanePosition PositionFilter::predict_position(TimePoint time) const {
  return estimate_.position + significant_velocity_ * to_seconds(std::min(time - estimate_time_, extrapolation_max));
}

PositionFilter::Motion PositionFilter::mix_models(double vehicle_weight) const {
  const PlanePosition position_offset = vehicle_.position - pedestrian_.position;
  const PlanePosition velocity_offset = vehicle_.velocity - pedestrian_.velocity;
  // The models' disagreement adds to the covariance, averaged over the two axes.
  const auto mix_moment = [&](double Motion::* moment, PlanePosition first, PlanePosition second) {
    return pedestrian_.*moment + vehicle_weight * (vehicle_.*moment - pedestrian_.*moment) +
           vehicle_weight * (1 - vehicle_weight) * (first.east_m * second.east_m + first.north_m * second.north_m) / 2;
  };
  return {pedestrian_.position + position_offset * vehicle_weight,
          pedestrian_.velocity + velocity_offset * vehicle_weight,
          mix_moment(&Motion::position_variance, position_offset, position_offset),
          mix_moment(&Motion::covariance, position_offset, velocity_offset),
          mix_moment(&Motion::velocity_variance, velocity_offset, velocity_offset)};
}

bool PositionFilter::is_outlier(const Sample& sample) const {
  Motion expected = vehicle_;
  expected.advance(to_seconds(sample.time - estimate_time_), vehicle_acceleration_density);
  return get_distance_m(sample.position, expected.position) >
         outlier_deviation_count * std::sqrt(expected.position_variance + noise_variance_) + outlier_slack_m;
}

/// Uses the middle sample's distance from the line through its neighbors, which does not depend on the velocity.
void PositionFilter::estimate_noise(const Sample& sample) {
  const auto& [first, middle] = recent_samples_;
  const double fraction = to_seconds(middle.time - first.time) / to_seconds(sample.time - first.time);
  const PlanePosition residual = middle.position - first.position - (sample.position - first.position) * fraction;
  const double variance =
      get_squared_length(residual) / (2 * (1 + fraction * fraction + (1 - fraction) * (1 - fraction)));
  const double weight = 1 / std::min(static_cast<double>(sample_count_), noise_window_sample_count);
  noise_variance_ += weight * (std::min(variance, noise_residual_ratio_max * noise_variance_) - noise_variance_);
  noise_variance_ = std::max(noise_variance_, noise_variance_min);
}

void PositionFilter::update_models(const Sample& sample) {
  const double interval_s = to_seconds(sample.time - estimate_time_);
  const double change_probability = std::min(model_change_rate_per_s * interval_s, 0.5);
  const double vehicle_remains = vehicle_probability_ * (1 - change_probability);
  const double vehicle_prior = vehicle_remains + (1 - vehicle_probability_) * change_probability;
  const Motion pedestrian = mix_models(vehicle_probability_ * change_probability / (1 - vehicle_prior));
  vehicle_ = mix_models(vehicle_remains / vehicle_prior);
  pedestrian_ = pedestrian;

  pedestrian_.advance(interval_s, pedestrian_acceleration_density);
  vehicle_.advance(interval_s, vehicle_acceleration_density);
  const double likelihood_ratio = std::exp(pedestrian_.correct(sample.position, noise_variance_) -
                                           vehicle_.correct(sample.position, noise_variance_));
  vehicle_probability_ = vehicle_prior / (vehicle_prior + (1 - vehicle_prior) * likelihood_ratio);
  update_estimate(sample.time);
}

void PositionFilter::restart_models(const Sample& sample) {
  pedestrian_ = {sample.position, {}, noise_variance_, 0, pedestrian_initial_speed * pedestrian_initial_speed};
  vehicle_ = {sample.position, {}, noise_variance_, 0, vehicle_initial_speed * vehicle_initial_speed};
  vehicle_probability_ = initial_vehicle_probability;
  update_estimate(sample.time);
  consecutive_outlier_count_ = 0;
}

void PositionFilter::update_estimate(TimePoint time) {
  estimate_ = mix_models(vehicle_probability_);
  estimate_time_ = time;
  const double squared_speed = get_squared_length(estimate_.velocity);
  const double squared_error = velocity_variance_count * estimate_.velocity_variance;
  significant_velocity_ = estimate_.velocity * (1 - squared_error / std::max(squared_speed, squared_error));
}

}  // namespace twinrender
