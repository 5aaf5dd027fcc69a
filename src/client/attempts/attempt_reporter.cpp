#include "client/attempts/attempt_reporter.h"

namespace twinrender {

void AttemptReporter::record_freeze(TimePoint now, Duration freeze) {
  std::erase_if(recent_freezes_,
                [&](const auto& entry) { return entry.second <= freeze || now - entry.first > freeze_window_lead; });
  recent_freezes_.emplace_back(now, freeze);
  attempt_freeze_ = std::max(attempt_freeze_, freeze);
  if (settling_) {
    settling_->summary.freeze = std::max(settling_->summary.freeze, freeze);
  }
}

void AttemptReporter::record_flicker(float flicker, float frame_flicker) {
  if (settling_) {
    settling_->summary.flicker = flicker;
    settling_->summary.frame_flicker = frame_flicker;
  }
}

void AttemptReporter::record_request(TimePoint now) {
  const auto freeze =
      std::ranges::find_if(recent_freezes_, [&](const auto& entry) { return now - entry.first <= freeze_window_lead; });
  attempt_freeze_ = freeze != recent_freezes_.end() ? freeze->second : Duration{};
}

void AttemptReporter::report_failure(AttemptFinished attempt) {
  attempt.summary.freeze = attempt_freeze_;
  publish_(attempt);
}

void AttemptReporter::report_switch(AttemptFinished attempt, TimePoint display_time) {
  finish_settling();
  attempt.summary.freeze = attempt_freeze_;
  settling_ = std::make_unique<AttemptFinished>(std::move(attempt));
  settling_end_time_ = display_time + settling_time;
}

void AttemptReporter::finish_settling() {
  if (const std::unique_ptr<AttemptFinished> attempt = std::move(settling_)) {
    publish_(*attempt);
  }
}

}  // namespace twinrender
