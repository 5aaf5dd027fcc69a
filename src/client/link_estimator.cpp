#include "client/link_estimator.h"

#include <algorithm>
#include <utility>

#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

/// Covers the jitter of both directions, the edge's poll interval and scheduling stalls, on the reference link.
constexpr Duration base_margin = 26ms;
constexpr Duration margin_min = 14ms;
/// The reference link's mean queueing delay stays below this. Each millisecond above widens the margin.
constexpr Duration base_queueing_delay = 6ms;
constexpr int margin_per_queueing_delay = 5;
/// A longer sample is a stall or a radio blackout, which says nothing about jitter.
constexpr Duration queueing_delay_max = 30ms;
constexpr int averaging_sample_count = 128;
/// The margin yields to this bound on pose age, unless jitter needs it.
constexpr Duration pose_age_max = 49ms;

constexpr std::uint8_t base_parity_count = 2;
constexpr std::uint8_t lossy_parity_count = 4;
constexpr std::uint8_t lossy_handover_parity_count = 6;
/// A link counts as lossy for this long after a frame has lost more than the base parity.
constexpr Duration loss_memory = 20s;

}  // namespace

void LinkEstimator::record_queueing_delay(Duration queueing_delay) {
  mean_queueing_delay_ +=
      (std::min(queueing_delay, queueing_delay_max) - mean_queueing_delay_) / averaging_sample_count;
}

void LinkEstimator::record_frame(TimePoint now, std::size_t missing_shard_count) {
  if (missing_shard_count < base_parity_count) {
    return;
  }
  // Independent losses occasionally use up the parity of one frame, but rarely of two.
  if (now - std::exchange(parity_exhaustion_time_, now) < loss_memory || missing_shard_count > base_parity_count) {
    burst_time_ = now;
  }
}

bool LinkEstimator::is_lossy(TimePoint now) const {
  return now - burst_time_ < loss_memory;
}

Duration LinkEstimator::get_jitter_margin() const {
  return margin_per_queueing_delay * std::max(mean_queueing_delay_ - base_queueing_delay, Duration{});
}

Duration LinkEstimator::get_pose_lead(TimePoint now, Duration round_trip, Duration latch_time) const {
  const Duration bounded_lead = pose_age_max - latch_time;
  const Duration preferred_lead = should_request_resends(now) ? std::max(bounded_lead, round_trip + base_margin)
                                                              : round_trip + base_margin + get_jitter_margin();
  return std::max(std::min(preferred_lead, bounded_lead), round_trip + margin_min + get_jitter_margin() / 2);
}

Duration LinkEstimator::get_downlink_margin() const {
  return (base_margin + get_jitter_margin()) * 9 / 20;
}

std::uint8_t LinkEstimator::get_parity_count(TimePoint now, bool is_in_handover) const {
  if (!tuning_.is_adaptive_parity_enabled || !is_lossy(now)) {
    return base_parity_count;
  }
  return is_in_handover ? lossy_handover_parity_count : lossy_parity_count;
}

bool LinkEstimator::should_request_resends(TimePoint now) const {
  return tuning_.is_retransmission_enabled && is_lossy(now);
}

}  // namespace twinrender
