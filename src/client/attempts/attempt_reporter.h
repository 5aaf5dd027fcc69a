#pragma once

#include <functional>
#include <memory>

#include "client/api/client_events.h"

namespace twinrender {

/// The window of an attempt's freeze, before its request and after its switch. See docs/definitions.md.
inline constexpr Duration freeze_window_lead = 500ms;
inline constexpr Duration settling_time = 1s;

/// Measures the freeze and the flicker of each attempt, and publishes its summary at the end of its window.
class AttemptReporter {
 public:
  using PublishFunction = std::function<void(const AttemptFinished&)>;

  explicit AttemptReporter(PublishFunction publish) : publish_(std::move(publish)) {}

  /// Records that the displayed image has been frozen for freeze.
  void record_freeze(TimePoint now, Duration freeze);
  /// Records the flicker of the latest switch so far, outside the masks and in the whole frame.
  void record_flicker(float flicker, float frame_flicker);

  void record_request(TimePoint now);
  /// These two end the attempt of the last record_request(). A switch is published once it has settled.
  void report_failure(AttemptFinished attempt);
  void report_switch(AttemptFinished attempt, TimePoint display_time);
  /// Publishes the settling switch, if there is one. Call it at get_deadline().
  void finish_settling();

  [[nodiscard]] TimePoint get_deadline() const { return settling_ ? settling_end_time_ : never; }
  /// Returns the kind of the switch whose window has not ended, if any.
  [[nodiscard]] std::optional<AttemptKind> get_settling_kind() const {
    return settling_ ? std::optional(settling_->summary.kind) : std::nullopt;
  }

 private:
  PublishFunction publish_;
  /// The freezes that may precede the next request within its window, by end time, with decreasing lengths.
  std::vector<std::pair<TimePoint, Duration>> recent_freezes_;
  Duration attempt_freeze_{};
  std::unique_ptr<AttemptFinished> settling_;
  TimePoint settling_end_time_;
};

}  // namespace twinrender
