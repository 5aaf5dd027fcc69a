#pragma once

#include <array>

#include "client/sites/jump_detector.h"

namespace twinrender {

/// The longest time ahead for which the velocity predicts a position.
inline constexpr Duration prediction_horizon = 2500ms;

/// Estimates position and velocity from samples with unknown noise, outliers, repetitions and gaps.
///
/// It is an interacting multiple model (IMM) filter of two constant-velocity Kalman filters: a pedestrian's, which
/// averages over many samples, and a vehicle's, which follows acceleration. See journal/site-selection.md.
class PositionFilter {
 public:
  void add_sample(TimePoint now, PlanePosition position);
  /// convert must keep short distances, unless the track has just jumped.
  void convert_positions(const PositionConversion& convert);

  /// Returns false for the first samples, which cannot yet tell noise and outliers from motion.
  [[nodiscard]] bool is_settled() const { return sample_count_ >= settling_sample_count || has_jumped_; }

  /// The remaining functions need at least one sample.
  [[nodiscard]] PlanePosition get_position() const { return estimate_.position; }
  [[nodiscard]] PlanePosition predict_position(TimePoint time) const;
  /// Returns now, or if samples are missing, the time after which nothing supports a further extrapolation.
  [[nodiscard]] TimePoint limit_to_evidence(TimePoint now) const {
    return std::min(now, estimate_time_ + sample_interval_ * 3 / 2);
  }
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

    void predict_state(double interval_s, double acceleration_density);
    /// Returns the logarithm of the sample's likelihood, up to a constant.
    double correct_state(PlanePosition sample, double noise_variance);
  };
  using Sample = PositionSample;

  [[nodiscard]] Motion mix_models(double vehicle_weight) const;
  /// Returns the shortest pause of the samples that is a gap.
  [[nodiscard]] Duration get_gap_time() const;
  /// True if sample repeats an earlier one too soon to show that the player stands still.
  [[nodiscard]] bool is_redundant(const Sample& sample) const;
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
  TimePoint change_time_;  ///< Of the latest sample that differed from its predecessor.
  /// The recent interval between samples. One gap at most doubles it.
  Duration sample_interval_ = 1s;
  JumpDetector jump_detector_;
  bool has_jumped_ = false;
  double noise_variance_ = 15 * 15;
};

}  // namespace twinrender
