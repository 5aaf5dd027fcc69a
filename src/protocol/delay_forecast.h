#pragma once

#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Predicts the longest delay of the next frames from the lengths and intervals of past delays, whatever their cause.
/// An edge passes it the waits of all its frames, and a client the delays of its own. See journal/delay-forecast.md.
///
/// A length counts once two delays have reached it. The shorter it is, the sooner it must recur, so jitter predicts
/// nothing, and a host that slows down is noticed from delays that do not miss a refresh yet.
class DelayForecast {
 public:
  /// Records a delay that has just ended. Delays that overlap in time count as one. One above length_max predicts
  /// nothing.
  void record_delay(TimePoint now, Duration length, Duration length_max);
  /// Returns 0 without recurring delays.
  [[nodiscard]] Duration get_length(TimePoint now) const;

 private:
  struct Delay {
    Duration length{};
    TimePoint end_time = distant_past;
  };

  struct Prediction {
    Duration length{};
    TimePoint start_time;  ///< Since then, a delay of at least length has been predicted without interruption.
    TimePoint expiry_time;
  };

  /// Two delays of at least length have ended interval apart, the second at now.
  void record_recurrence(TimePoint now, Duration length, Duration interval);

  Delay latest_;
  /// The delays before latest_ that no later one has reached, so the lengths descend.
  std::vector<Delay> earlier_;
  /// None is both shorter than another and expires sooner.
  std::vector<Prediction> predictions_;
};

}  // namespace twinrender
