#pragma once

#include <cmath>

#include "edge/edge_view.h"
#include "edge/replica/feed_client.h"
#include "protocol/handover.h"

namespace twinrender {

/// Tells whether a site's feed is current enough for a session, and for a twin. See journal/update-flood.md.
class FeedLagMonitor {
 public:
  FeedLagMonitor(const FeedClient& feed, const EdgeView& view) : feed_(feed), view_(view) {}

  /// Call it at a fixed interval.
  void sample_lag(TimePoint now) {
    if (!view_.versions.empty()) {
      lagging_share_ = std::lerp(lagging_share_, get_lag(now) > twin_lag_max ? 1.0 : 0.0, sample_weight);
    }
  }

  /// Returns the age of the newest committed tick here, or Duration::max() before the first.
  [[nodiscard]] Duration get_lag(TimePoint now) const {
    const TickClock& clock = feed_.get_clock();
    return clock.get_epoch() == 0 || view_.versions.empty() ? Duration::max()
                                                            : now - clock.get_seal_time(view_.get_state_tick());
  }

  [[nodiscard]] bool can_render(TimePoint now) const {
    return get_lag(now) <= get_tick_duration(prediction_tick_count_max);
  }

  [[nodiscard]] bool is_current(TimePoint now) const { return get_lag(now) <= twin_lag_max; }

  [[nodiscard]] bool can_match_source(TimePoint now) const {
    return is_current(now) && lagging_share_ <= lagging_share_max && view_.feed_delay <= slow_feed_delay;
  }

 private:
  static constexpr Duration twin_lag_max = get_tick_duration(10);
  /// A feed that skips to snapshots is current after each, so its recent past counts too. A failover stays below this.
  static constexpr double lagging_share_max = 0.3;
  static constexpr double sample_weight = 0.025;

  const FeedClient& feed_;
  const EdgeView& view_;
  double lagging_share_ = 0;
};

}  // namespace twinrender
