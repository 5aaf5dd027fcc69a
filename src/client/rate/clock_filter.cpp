#include "client/rate/clock_filter.h"

#include <utility>

namespace twinrender {
namespace {

constexpr Duration round_trip_tolerance = 8ms;

}  // namespace

std::optional<Duration> ClockFilter::get_path_delay(TimePoint now, const TickClockReading& reading,
                                                    Duration round_trip) {
  if (least_round_trip_.has_value() && round_trip < least_round_trip_.get_value() - round_trip_tolerance) {
    // Until the replies to the requests in flight have arrived, a round trip has the old uplink and the new downlink.
    path_change_end_time_ = now + least_round_trip_.get_value() + tick_period;
  }
  least_round_trip_.add_sample(now, round_trip);
  const Duration least_round_trip = least_round_trip_.get_value();
  const bool is_new_epoch = std::exchange(epoch_, std::max(epoch_, reading.epoch)) < reading.epoch;
  if (now < path_change_end_time_) {
    return Duration{};
  }
  return is_new_epoch || round_trip <= least_round_trip + round_trip_tolerance ? std::optional(least_round_trip / 2)
                                                                               : std::nullopt;
}

}  // namespace twinrender
