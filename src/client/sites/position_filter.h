#pragma once

#include <array>

#include "protocol/site.h"
#include "protocol/time.h"

namespace twinrender {

/// Estimates position and velocity from samples with unknown noise and outliers.
///
/// It is an interacting multiple model (IMM) filter of two constant-velocity Kalman filters: a pedestrian's, which
/// averages over many samples, and a vehicle's, which follows acceleration. See journal/site-selection.md.
class PositionFilter {
 public:
  void add_sample(TimePoint now, PlanePosition position);

  /// Returns false for the first samples, which cannot yet tell noise and outliers from motion.
  [[nodiscard]] bool is_settled() const { return sample_count_ >= settling_sample_count; }

  /// The remaining functions need at least one sample.
  [[nodiscard]] PlanePosition get_position() const { return estimate_.position; }
  [[nodiscard]] PlanePosition predict_position(TimePoint time) const;
  /// In m/s. It is 0 while the velocity is within its own estimation error.
  [[nodiscard]] double get_speed() const { return std::sqrt(get_squared_length(significant_velocity_)); }
  /// Returns the latest sample, even if it is an outlier.
  [[nodiscard]] PlanePosition get_raw_position() const { return recent_samples_[1].position; }
  /// The standard deviation per axis of one sample.
  [[nodiscard]] double get_noise_m() const { return std::sqrt(noise_variance_); }

 private:
  static constexpr std::uint64_t settling_sample_count = 8;

  /// Both axes have the same noise, so they share one covariance matrix.
  struct Motion {
    PlanePosition position;
    PlanePosition velocity;  ///< Per second.
    double position_variance = 0;
    double covariance = 0;
    double velocity_variance = 0;

    void advance(double interval_s, double acceleration_density);
    /// Returns the logarithm of the sample's likelihood, up to a constant.
    double correct(PlanePosition sample, double noise_variance);
  };
  struct Sample {
    TimePoint time;
    PlanePosition position;
  };

  [[nodiscard]] Motion mix_models(double vehicle_weight) const;
  [[nodiscard]] bool is_outlier(const Sample& sample) const;
  void estimate_noise(const Sample& sample);
  void update_models(const Sample& sample);
  void restart_models(const Sample& sample);
  void update_estimate(TimePoint time);

  Motion pedestrian_;
  Motion vehicle_;
  double vehicle_probability_ = 0;
  Motion estimate_;
  PlanePosition significant_velocity_;
  TimePoint estimate_time_;

  std::array<Sample, 2> recent_samples_;  ///< Oldest first.
  std::uint64_t sample_count_ = 0;
  int consecutive_outlier_count_ = 0;
  double noise_variance_ = 15 * 15;
};

}  // namespace twinrender
