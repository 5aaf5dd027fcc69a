#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Detects a bottleneck beyond the edge's socket, whose loss the clients take for that of their radios. Their repairs
/// raise a bottleneck's loss and not a radio's, so only a bottleneck's loss falls in a trial without repairs and then
/// returns. See journal/bugs/edge/repairs-on-a-congested-path.md.
class CongestionDetector {
 public:
  /// loss_share is that of the median session.
  void record_loss(TimePoint now, double loss_share);
  /// A saturated socket explains the loss, so its fall does not repeat a trial.
  void record_socket_saturation(TimePoint now) {
    reference_loss_time_ = distant_past;
    saturation_time_ = now;
  }

  [[nodiscard]] bool should_withhold_repairs() const { return trial_end_time_ != never; }
  /// Returns the share of the sent bytes that count as an overflow of the link. It is 0 except just after a trial.
  [[nodiscard]] double get_overflow_share() const { return overflow_share_; }

 private:
  void update_reference_loss(TimePoint now, double loss_share);

  /// The start and the peak of a heavy loss that has not fallen since.
  TimePoint loss_start_time_ = never;
  double peak_loss_share_ = 0;
  TimePoint trial_end_time_ = never;
  TimePoint next_trial_time_ = distant_past;
  TimePoint congestion_time_ = distant_past;  ///< When the last trial found a bottleneck, if it did.
  /// A loss above this share before confirmation_end_time_ starts the second trial.
  double returned_loss_share_ = 0;
  TimePoint confirmation_end_time_ = distant_past;
  bool is_second_trial_ = false;
  bool is_trial_extended_ = false;
  double overflow_share_ = 0;
  /// The highest loss since the start of the recent trials, and when a trial last ended or the loss was last near it.
  double reference_loss_share_ = 0;
  TimePoint reference_loss_time_ = distant_past;
  TimePoint saturation_time_ = distant_past;
  double mean_loss_share_ = 0;
  TimePoint sample_time_ = distant_past;
};

}  // namespace twinrender
