#include "client/transport/link_estimator.h"

#include <algorithm>
#include <utility>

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
/// A site reports its median feed delay. Nearly every tick arrives within this of it.
constexpr Duration feed_margin = 5ms;

constexpr int base_parity_count = 2;
constexpr int parity_step = 2;
/// A link counts as lossy for this long after a frame has lost more than the base parity.
constexpr Duration loss_memory = 20s;
/// The margin of a resend covers the edge's poll interval and the jitter of both directions.
constexpr Duration resend_margin = 9ms;
/// A frame that is less overdue than this is usually still in flight.
constexpr Duration overdue_time_min = 6ms;

}  // namespace

void LinkEstimator::record_queueing_delay(Duration queueing_delay) {
  mean_queueing_delay_ +=
      (std::min(queueing_delay, queueing_delay_max) - mean_queueing_delay_) / averaging_sample_count;
}

void LinkEstimator::record_losses(TimePoint now, std::uint64_t loss_count) {
  lost_datagram_count_ += loss_count;
  if (loss_count < base_parity_count) {
    return;
  }
  // Independent losses occasionally use up the parity of one frame, but rarely of two.
  if (now - std::exchange(parity_exhaustion_time_, now) < loss_memory || loss_count > base_parity_count) {
    burst_time_ = now;
  }
}

Duration LinkEstimator::get_jitter_margin() const {
  return margin_per_queueing_delay * std::max(mean_queueing_delay_ - base_queueing_delay, Duration{});
}

Duration LinkEstimator::get_downlink_margin() const {
  return (base_margin + get_jitter_margin()) * 9 / 20;
}

Duration LinkEstimator::get_required_delay(Duration feed_delay, Duration round_trip) const {
  return std::clamp<Duration>(feed_delay, {}, 1s) + feed_margin + round_trip / 2 + get_downlink_margin() +
         tuning_.handover_extra_lead;
}

RequestPlan LinkEstimator::plan_requests(TimePoint now, const StreamConditions& conditions) const {
  const bool is_lossy = now - burst_time_ < loss_memory;
  const Duration round_trip = conditions.round_trip;
  const auto stream_count = static_cast<int>(conditions.stream_count);

  // Parity and resends use only spare bandwidth, so a loss that congestion has caused does not add to it.
  const int spare_count = bandwidth_.get_spare_shard_count(stream_count);
  const bool may_resend = tuning_.is_retransmission_enabled &&
                          bandwidth_.get_spare_shard_count(2 * stream_count) >=
                              stream_count * (base_parity_count + static_cast<int>(resend_extra_shard_count));

  const Duration lead_min = round_trip + margin_min + get_jitter_margin() / 2;
  const Duration lead_max = std::max(pose_age_max - conditions.latch_time, lead_min);
  const Duration resend_lead = round_trip + resend_margin;
  const Duration resendable_lead = resend_lead + overdue_time_min + round_trip;
  const Duration blackout_lead =
      conditions.is_in_handover || conditions.is_near_boundary ? tuning_.handover_extra_lead : Duration{};
  const Duration base_lead = std::min(round_trip + base_margin + get_jitter_margin(), lead_max);
  const Duration lead =
      is_lossy && may_resend && lead_max >= resendable_lead ? std::max(base_lead, lead_max - blackout_lead) : base_lead;

  // A loss and a handover each call for one more protection: first resends, which cost least, and then parity.
  const int risk_count =
      (is_lossy ? 1 : 0) +
      (conditions.is_in_handover || conditions.is_handover_expected || blackout_lead > Duration{} ? 1 : 0);
  const bool should_resend = may_resend && risk_count > 0 && lead + blackout_lead >= resendable_lead;
  const int parity_step_count = tuning_.is_adaptive_parity_enabled ? risk_count - (should_resend ? 1 : 0) : 0;
  const int preferred_parity_count = base_parity_count + parity_step_count * parity_step;
  const int parity_count = std::clamp((spare_count + stream_count - 1) / stream_count, 0, preferred_parity_count);
  const int twin_parity_count = std::clamp(spare_count - parity_count, 0, preferred_parity_count);
  // A frame may wait in the radio's queue behind the other stream's.
  const Duration transmission_time = bandwidth_.get_transmission_time(parity_count);
  const Duration extra_lead = blackout_lead + (stream_count - 1) * transmission_time;
  return {.pose_lead = lead + extra_lead,
          .downlink_margin = std::min(get_downlink_margin(), (lead - round_trip) / 2) + extra_lead,
          .parity_count = static_cast<std::uint8_t>(parity_count),
          .twin_parity_count = static_cast<std::uint8_t>(twin_parity_count),
          .resend_lead = should_resend ? std::optional(resend_lead) : std::nullopt,
          .transmission_time = transmission_time};
}

}  // namespace twinrender
