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
/// The outlier limit grows for this many sample intervals of a gap. The first sample after a gap is often wrong.
constexpr int gap_interval_count = 3;
constexpr Duration gap_time_min = 2s;

/// An application may pass its receiver's latest fix on every refresh.
constexpr Duration repetition_interval_min = 400ms;
/// A receiver whose fixes vary delivers the next one within this time, unless it has lost its signal or stands still.
constexpr Duration fix_interval_max = 2s;

constexpr double noise_window_sample_count = 24;
/// Limits one residual, as a multiple of the variance, so that an outlier hardly raises the estimate.
constexpr double noise_residual_ratio_max = 6;
constexpr double noise_variance_min = 1;
/// A larger residual is no noise.
constexpr double noise_residual_variance_max = 400 * 400;

/// Predictions use only the share of the squared speed that exceeds this many variances of the velocity, because an
/// extrapolated estimation error moves players who stand still.
constexpr double velocity_variance_count = 6;
constexpr Duration extrapolation_max = 6s;

}  // namespace

void PositionFilter::Motion::predict_state(double interval_s, double acceleration_density) {
  const double added_variance = acceleration_density * interval_s;
  position = position + velocity * interval_s;
  position_variance += interval_s * (2 * covariance + interval_s * (velocity_variance + added_variance / 3));
  covariance += interval_s * (velocity_variance + added_variance / 2);
  velocity_variance += added_variance;
}

double PositionFilter::Motion::correct_state(PlanePosition sample, double noise_variance) {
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
  const Sample sample{now, position};
  if (sample_count_ == 0) {
    restart_models(sample);
    jump_detector_.add_inlier(sample, false);
    recent_samples_.fill(sample);
    ++sample_count_;
    return;
  }
  const Sample previous = recent_samples_[1];
  if (now <= previous.time || is_redundant(sample)) {
    return;
  }
  const bool is_repeated = position == previous.position || position == recent_samples_[0].position;
  const bool is_sample_outlier = is_outlier(sample);
  const double tolerance_m = outlier_deviation_count * std::sqrt(2 * noise_variance_) + outlier_slack_m;
  // Repeated samples would drive the estimate to 0, and the receiver's next real ones would all be outliers.
  if (sample_count_ >= recent_samples_.size() && !is_repeated && previous.position != recent_samples_[0].position) {
    estimate_noise(sample);
  }
  if (!is_sample_outlier) {
    jump_detector_.add_inlier(sample, is_repeated);
    update_models(sample);
  } else if (jump_detector_.add_outlier(sample, is_repeated, tolerance_m, get_gap_time())) {
    restart_models(sample);
    has_jumped_ = true;
  }
  change_time_ = position == previous.position ? change_time_ : now;
  sample_interval_ = std::min(now - previous.time, 2 * std::max(sample_interval_, repetition_interval_min));
  recent_samples_ = {previous, sample};
  ++sample_count_;
}

void PositionFilter::convert_positions(const PositionConversion& convert) {
  for (PlanePosition* position : {&pedestrian_.position, &vehicle_.position, &estimate_.position,
                                  &recent_samples_[0].position, &recent_samples_[1].position}) {
    *position = convert(*position);
  }
  jump_detector_.convert_positions(convert);
}

Duration PositionFilter::get_gap_time() const {
  return std::max(gap_interval_count * sample_interval_, gap_time_min);
}

bool PositionFilter::is_redundant(const Sample& sample) const {
  return sample.position == recent_samples_[1].position &&
         (sample.time - recent_samples_[1].time < repetition_interval_min ||
          (jump_detector_.has_varying_samples() && sample.time - change_time_ < fix_interval_max));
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
  expected.predict_state(to_seconds(std::min(sample.time - estimate_time_, get_gap_time())),
                         vehicle_acceleration_density);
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
  if (variance > noise_residual_variance_max) {
    return;
  }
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

  pedestrian_.predict_state(interval_s, pedestrian_acceleration_density);
  vehicle_.predict_state(interval_s, vehicle_acceleration_density);
  const double likelihood_ratio = std::exp(pedestrian_.correct_state(sample.position, noise_variance_) -
                                           vehicle_.correct_state(sample.position, noise_variance_));
  vehicle_probability_ = vehicle_prior / (vehicle_prior + (1 - vehicle_prior) * likelihood_ratio);
  update_estimate(sample.time);
}

void PositionFilter::restart_models(const Sample& sample) {
  pedestrian_ = {sample.position, {}, noise_variance_, 0, pedestrian_initial_speed * pedestrian_initial_speed};
  vehicle_ = {sample.position, {}, noise_variance_, 0, vehicle_initial_speed * vehicle_initial_speed};
  vehicle_probability_ = initial_vehicle_probability;
  update_estimate(sample.time);
}

void PositionFilter::update_estimate(TimePoint time) {
  estimate_ = mix_models(vehicle_probability_);
  estimate_time_ = time;
  const double squared_speed = get_squared_length(estimate_.velocity);
  const double squared_error = velocity_variance_count * estimate_.velocity_variance;
  significant_velocity_ = estimate_.velocity * (1 - squared_error / std::max(squared_speed, squared_error));
}

}  // namespace twinrender
