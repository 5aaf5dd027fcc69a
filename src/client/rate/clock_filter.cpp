#include "client/rate/clock_filter.h"

#include <utility>

#include "client/rate/round_trip_estimator.h"

namespace twinrender {

std::optional<Duration> ClockFilter::get_path_delay(TimePoint now, const TickClockReading& reading,
                                                    Duration round_trip) {
  if (least_round_trip_.has_value() && round_trip < least_round_trip_.get_value() - path_change_min) {
    // Until the replies to the requests in flight have arrived, a round trip has the old uplink and the new downlink.
    path_change_end_time_ = now + least_round_trip_.get_value() + tick_period;
  }
  least_round_trip_.add_sample(now, round_trip);
  const Duration least_round_trip = least_round_trip_.get_value();
  const bool is_new_epoch = std::exchange(epoch_, std::max(epoch_, reading.epoch)) < reading.epoch;
  if (now < path_change_end_time_) {
    return Duration{};
  }
  return is_new_epoch || round_trip <= least_round_trip + path_change_min ? std::optional(least_round_trip / 2)
                                                                          : std::nullopt;
}

}  // namespace twinrender
