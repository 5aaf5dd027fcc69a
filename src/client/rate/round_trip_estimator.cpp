#include "client/rate/round_trip_estimator.h"

namespace twinrender {
namespace {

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
}

Duration RoundTripEstimator::get_lower_bound() const {
  return get_round_trip() - sample_error_max / sample_count_;
}

}  // namespace twinrender
