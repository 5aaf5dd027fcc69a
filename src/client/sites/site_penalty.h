#pragma once

#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// The least penalty for a failure, and the delay after a refusal that names none.
inline constexpr Duration failure_penalty = 2s;
/// For a cause that is likely to recur. It lasts until the player has tried several other sites.
inline constexpr Duration lasting_failure_penalty = 6s;
/// The longest penalty, and the half-life of every penalty.
inline constexpr Duration penalty_max = 64s;

/// How long a player avoids one site. Each failure doubles the penalty, and it decays between failures.
class SitePenalty {
 public:
  /// Returns the new penalty, which is at least penalty_min.
  Duration add_failure(TimePoint now, Duration penalty_min) {
    const double half_life_count = to_seconds(now - std::exchange(failure_time_, now)) / to_seconds(penalty_max);
    penalty_ =
        std::clamp(from_seconds(2 * to_seconds(penalty_) * std::exp2(-half_life_count)), penalty_min, penalty_max);
    return penalty_;
  }

 private:
  Duration penalty_{};
  TimePoint failure_time_ = distant_past;
};

}  // namespace twinrender
