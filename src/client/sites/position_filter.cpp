#include "client/sites/position_filter.h"

#include <algorithm>

namespace twinrender {
namespace {

/// Spectral densities of white acceleration noise, in m²/s³.
constexpr double pedestrian_acceleration_density = 0.03;
constexpr double vehicle_acceleration_density = 4;
/// How often a player changes from one model to the other.
constexpr double model_change_rate_per_s = 0.01;
/// A sample is an outlier beyond this many standard deviations.
constexpr double outlier_deviation_count = 5;

/// A receiver whose fixes vary delivers the next one within this time, unless it has lost its signal or stands still.
constexpr Duration fix_interval_max = 2s;

constexpr double noise_window_sample_count = 24;
/// A receiver's smoothing hides a part of its error from the estimate.
constexpr double noise_variance_min = 4 * 4;
/// A square that exceeds this many variances is not explained by them.
constexpr double significant_variance_count = 6;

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
  const double tolerance_m = outlier_deviation_count * std::sqrt(2 * noise_variance_);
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
  sample_interval_ = std::min(now - previous.time, 2 * std::max(sample_interval_, fix_interval_min));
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
  return sample_interval_ + fix_interval_max;
}

bool PositionFilter::is_redundant(const Sample& sample) const {
  return sample.position == recent_samples_[1].position &&
         (sample.time - recent_samples_[1].time < fix_interval_min ||
          (jump_detector_.has_varying_samples() && sample.time - change_time_ < fix_interval_max));
}

PlanePosition PositionFilter::predict_position(TimePoint time) const {
  return estimate_.position +
         significant_velocity_ * to_seconds(std::min(time - estimate_time_, get_gap_time() + prediction_horizon));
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
  // The limit stops growing in a gap, since the first sample after one is often wrong.
  Motion expected = vehicle_;
  expected.predict_state(to_seconds(std::min(sample.time - estimate_time_, get_gap_time())),
                         vehicle_acceleration_density);
  return get_distance_m(sample.position, expected.position) >
         outlier_deviation_count * std::sqrt(expected.position_variance + noise_variance_);
}

/// Uses the middle sample's distance from the line through its neighbors, which does not depend on the velocity.
void PositionFilter::estimate_noise(const Sample& sample) {
  const auto& [first, middle] = recent_samples_;
  const double fraction = to_seconds(middle.time - first.time) / to_seconds(sample.time - first.time);
  const PlanePosition residual = middle.position - first.position - (sample.position - first.position) * fraction;
  const double variance =
      get_squared_length(residual) / (2 * (1 + fraction * fraction + (1 - fraction) * (1 - fraction)));
  if (variance > position_error_max_m * position_error_max_m) {
    return;
  }
  const double weight = 1 / std::min(static_cast<double>(sample_count_), noise_window_sample_count);
  // The limit keeps an outlier from raising the estimate much.
  noise_variance_ += weight * (std::min(variance, significant_variance_count * noise_variance_) - noise_variance_);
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
  pedestrian_ = vehicle_ = {.position = sample.position, .position_variance = noise_variance_};
  // No possible speed is an outlier.
  vehicle_.velocity_variance = std::pow(speed_max_m_per_s / outlier_deviation_count, 2);
  // The stationary probability, since model_change_rate_per_s applies in both directions.
  vehicle_probability_ = 0.5;
  update_estimate(sample.time);
}

void PositionFilter::update_estimate(TimePoint time) {
  estimate_ = mix_models(vehicle_probability_);
  estimate_time_ = time;
  const double squared_speed = get_squared_length(estimate_.velocity);
  // An extrapolated estimation error would move players who stand still.
  const double squared_error = significant_variance_count * estimate_.velocity_variance;
  significant_velocity_ = estimate_.velocity * (1 - squared_error / std::max(squared_speed, squared_error));
}

}  // namespace twinrender
