#pragma once

#include <cmath>

#include "protocol/time.h"

namespace twinrender {

/// The total length of the stalls of about the last 20 s, which is the time for which a rider stays on a server. Edges
/// and clients judge a server by it. See journal/starved-servers.md.
class StallSum {
 public:
  static constexpr Duration time_constant = 20s;

  void add_stall(TimePoint now, Duration length) {
    if (length > Duration{}) {
      sum_ = get_sum(now) + length;
      time_ = now;
    }
  }

  [[nodiscard]] Duration get_sum(TimePoint now) const {
    return sum_ > Duration{}
               ? from_seconds(to_seconds(sum_) * std::exp(to_seconds(time_ - now) / to_seconds(time_constant)))
               : Duration{};
  }

 private:
  Duration sum_{};
  TimePoint time_;
};

}  // namespace twinrender
