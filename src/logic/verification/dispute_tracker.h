#pragma once

#include "logic/verification/checkpoint_history.h"

namespace twinrender {

/// Follows the disagreements of nodes about a checkpoint, until the log holds a quorum's hash of it or a later one.
class DisputeTracker {
 public:
  /// Two nodes have computed different hashes of tick.
  void record_disagreement(Tick tick) {
    last_disputed_tick_ = std::max(last_disputed_tick_, tick);
    if (tick > settled_tick_) {
      first_open_tick_ = std::min(first_open_tick_.value_or(tick), tick);
    }
  }

  /// A quorum of the voters agree on the state of tick.
  void record_settlement(Tick tick) {
    settled_tick_ = std::max(settled_tick_, tick);
    if (first_open_tick_ <= settled_tick_) {
      first_open_tick_.reset();
      record_disagreement(last_disputed_tick_);
    }
  }

  /// Returns true if a disagreement is still open, and at least 1 s older than state_tick.
  [[nodiscard]] bool is_undecided(Tick state_tick) const {
    return first_open_tick_ && state_tick >= *first_open_tick_ + ticks_per_second;
  }

  /// Returns 0 without an open disagreement.
  [[nodiscard]] Tick get_first_open_tick() const { return first_open_tick_.value_or(0); }
  /// Returns 0 without any disagreement.
  [[nodiscard]] Tick get_last_disputed_tick() const { return last_disputed_tick_; }

  /// See FeedUpdate::corrected_tick. A diverged node that reaches another checkpoint causes another disagreement.
  [[nodiscard]] Tick get_corrected_tick() const {
    return first_open_tick_ || last_disputed_tick_ == 0 ? Tick{0} : last_disputed_tick_ + checkpoint_tick_interval;
  }

 private:
  Tick settled_tick_ = 0;
  Tick last_disputed_tick_ = 0;
  std::optional<Tick> first_open_tick_;
};

}  // namespace twinrender
