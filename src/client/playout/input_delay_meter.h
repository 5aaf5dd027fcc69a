#pragma once

#include "client/playout/presentation_timeline.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Measures the mean time from the creation of an input to the seal of its tick, on one input at a time.
class InputDelayMeter {
 public:
  void record_input(TimePoint now, InputSequence sequence) {
    if (sequence_ == 0) {
      sequence_ = sequence;
      creation_time_ = now;
    }
  }

  void record_status(TimePoint now, const StreamStatus& status, const PresentationTimeline& timeline) {
    if (sequence_ == 0 || sequence_ >= status.first_acknowledged_sequence + status.acknowledged_ticks.size()) {
      return;
    }
    const InputSequence index = std::exchange(sequence_, 0) - status.first_acknowledged_sequence;
    if (index >= status.acknowledged_ticks.size() || !timeline.is_started() ||
        timeline.get_current_tick(now) - status.acknowledged_ticks[index] > prediction_tick_count_max) {
      return;
    }
    // An input that has waited for the join or for a failover says little about the next ones.
    const Duration delay = timeline.get_seal_time(status.acknowledged_ticks[index]) - creation_time_;
    mean_delay_ += std::clamp<Duration>(delay - mean_delay_, -2 * tick_period, 2 * tick_period) / sample_count;
  }

  [[nodiscard]] Duration get_mean_delay() const { return mean_delay_; }

 private:
  static constexpr int sample_count = 8;

  InputSequence sequence_ = 0;
  TimePoint creation_time_;
  Duration mean_delay_ = tick_period;
};

}  // namespace twinrender
