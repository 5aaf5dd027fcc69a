#include "client/rate/round_trip_estimator.h"

namespace twinrender {
namespace {

/// A larger rise of the least round trip is a new path, which the estimate follows at once.
constexpr Duration path_change_min = 8ms;
constexpr Duration excess_delay_min = 20ms;
constexpr std::uint32_t delayed_count_min = 6;
/// The least of n samples rarely exceeds the path's round trip by more than this divided by n.
constexpr Duration sample_error_max = 30ms;

}  // namespace

void RoundTripEstimator::add_sample(TimePoint now, Duration round_trip, bool is_queued) {
  ++sample_count_;
  recent_least_.add_sample(now, is_queued ? std::min(round_trip, get_round_trip()) : round_trip);
  if (recent_least_.get_value() > get_round_trip() + path_change_min) {
    least_.reset();
  }
  least_.add_sample(now, recent_least_.get_value());
  delayed_count_ = !is_queued && round_trip - get_round_trip() > excess_delay_min ? delayed_count_ + 1 : 0;
}

Duration RoundTripEstimator::get_lower_bound() const {
  return get_round_trip() - sample_error_max / sample_count_;
}

bool RoundTripEstimator::is_delayed() const {
  return delayed_count_ >= delayed_count_min;
}

}  // namespace twinrender
