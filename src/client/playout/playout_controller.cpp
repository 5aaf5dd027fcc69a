#include "client/playout/playout_controller.h"

#include "protocol/stream_messages.h"

namespace twinrender {
namespace {

constexpr Duration slack_min = 14ms;
/// The reference link's mean queueing delay stays below this. Each millisecond above widens the slack.
constexpr Duration base_queueing_delay = 6ms;
constexpr int margin_per_queueing_delay = 5;
/// A longer sample belongs to a gap, which says nothing about jitter.
constexpr Duration queueing_delay_max = 30ms;
constexpr int averaging_sample_count = 128;
/// On a clean link the slack yields to this bound, unless jitter needs it.
constexpr Duration pose_age_max = 49ms;
/// An application that sets its pose once per refresh has a pose age of whole ticks, so the most lead for its pose age
/// is this much less than a multiple of the tick.
constexpr Duration pose_sampling_time = 500us;
constexpr Duration clean_lead_max = 2 * tick_period - pose_sampling_time;
constexpr Duration predictable_time = get_tick_duration(prediction_tick_count_max - 6);
/// A site reports its median feed delay. Nearly every tick arrives within this of it.
constexpr Duration feed_margin = 5ms;
/// A round trip that exceeds the reference link's by more than this, decoding included, belongs to a long path.
constexpr Duration excess_round_trip_max = 3500us;
constexpr Duration long_path_memory = 3s;
/// The further hosts and queues of a long or noisy path cause delays that are too rare to be learned in time. Such a
/// path gets this much more slack, and twice as much near a handover.
constexpr Duration path_margin = 20ms;
/// Covers the jitter between two gaps of one cause.
constexpr Duration gap_margin = 2ms;
/// A handover changes the path, and with it a gap's phase against the ticks.
constexpr Duration handover_gap_margin = 10ms;
/// About the least time from the end of a stall until the edge has read a request that it held.
constexpr Duration held_request_time = 3ms;
/// The shares of the latency budget that an extrapolation may spend, away from a handover and near one. Rounding to
/// whole ticks takes about the rest.
constexpr double extrapolation_budget_share = 0.7;
constexpr double handover_extrapolation_budget_share = 0.85;
/// The lead falls by 1 ms in this many, so that the requests never pause.
constexpr int release_time_per_lead = 4;
/// Keeps the state lag from alternating between two values.
constexpr Duration state_lag_hysteresis = 2ms;

/// A frame that is less late than this is usually still in flight.
constexpr Duration overdue_time_min = 8ms;
/// The loss shares that are assumed at the least, and above which a link is lossy. Loss can start at any time, so
/// a handover is protected as on a lossy link.
constexpr double clean_loss_share = 0.001;
constexpr double lossy_loss_share = 0.005;
/// After a loss burst, the link counts as lossy for this long.
constexpr Duration burst_memory = 12s;
/// Most loss bursts are repaired without a gap, so the gaps would show only much later that some need a series of
/// resends, which takes this long.
constexpr Duration burst_repair_time = 35ms;
/// The shares of the frames that parity may fail to repair.
constexpr double residual_share = 1e-4;
constexpr double handover_residual_share = 1e-6;
/// A resend that fits into the slack repairs all but about one in this many of those.
constexpr double resend_gain = 10;
/// An edge gets no optional work for this long after it was late.
constexpr Duration edge_lateness_memory = 3s;
/// The spacing of a frame's shards measures the capacity, so a session's first frames have parity, and so have those
/// within bottleneck_memory of a lack of bandwidth.
constexpr std::uint64_t probe_frame_count = 20;
constexpr Duration bottleneck_memory = 10s;
constexpr std::uint8_t chain_tick_count_max = 60;

std::int64_t count_started_ticks(Duration duration) {
  return std::max<std::int64_t>(-count_ticks(-duration), 0);
}

}  // namespace

void PlayoutController::record_queueing_delay(Duration queueing_delay) {
  mean_queueing_delay_ +=
      (std::min(queueing_delay, queueing_delay_max) - mean_queueing_delay_) / averaging_sample_count;
}

void PlayoutController::record_frame(std::size_t data_shard_count) {
  ++frame_count_;
  losses_.record_frame(data_shard_count);
}

void PlayoutController::record_losses(TimePoint now, std::uint64_t loss_count) {
  burst_time_ = loss_count > 1 ? now : burst_time_;
  lost_datagram_count_ += loss_count;
  losses_.record_losses(loss_count, plan_.parity_count);
}

void PlayoutController::record_gap(TimePoint now, Duration length) {
  if (length <= base_slack + tuning_.latency_budget) {
    gaps_.record_gap(now, length, now - burst_time_ < burst_memory);
  }
}

void PlayoutController::record_decode_time(Duration decode_time) {
  mean_decode_time_ += (std::min(decode_time, tick_period) - mean_decode_time_) / averaging_sample_count;
}

Duration PlayoutController::get_jitter_margin() const {
  return margin_per_queueing_delay * std::max(mean_queueing_delay_ - base_queueing_delay, Duration{});
}

Duration PlayoutController::get_downlink_margin() const {
  return (base_slack + get_jitter_margin()) * 9 / 20;
}

Duration PlayoutController::get_required_delay(Duration state_transit_time) const {
  return state_transit_time + feed_margin + get_downlink_margin();
}

const RequestPlan& PlayoutController::plan_requests(TimePoint now, const PlayoutConditions& conditions) {
  edge_lateness_time_ = conditions.is_edge_late ? now : edge_lateness_time_;
  if (std::cmp_less_equal(conditions.budget.spare_shard_count, 2 * resend_extra_shard_count)) {
    bottleneck_time_ = now;
  }
  plan_timing(now, conditions);
  plan_protection(now, conditions);
  return plan_;
}

Duration PlayoutController::choose_path_slack(TimePoint now, const PlayoutConditions& conditions) {
  if (conditions.excess_round_trip + mean_decode_time_ > excess_round_trip_max) {
    long_path_time_ = now;
  }
  const bool is_noisy =
      gaps_.update_forecast(now).recurring_length > base_slack ||
      (conditions.expected_gap > Duration{} && conditions.expected_gap <= base_slack + tuning_.latency_budget);
  return is_noisy || now - long_path_time_ < long_path_memory
             ? base_slack + (conditions.is_near_handover ? 2 : 1) * path_margin
             : Duration{};
}

Duration PlayoutController::choose_gap_slack(TimePoint now, const PlayoutConditions& conditions) {
  const Duration slack_max = base_slack + tuning_.latency_budget;
  const GapForecast& forecast = gaps_.update_forecast(now);
  Duration slack{};
  if (forecast.recurring_length > Duration{}) {
    // Handovers take a small share of the time, so their slack moves the percentiles of latency least.
    const bool is_near = conditions.is_near_handover;
    const double share = is_near ? handover_extrapolation_budget_share : extrapolation_budget_share;
    slack = std::min(is_near ? forecast.extreme_length + handover_gap_margin : forecast.rare_length,
                     base_slack + from_seconds(share * to_seconds(tuning_.latency_budget)));
    if (!forecast.is_unbounded) {
      slack = std::max(slack, forecast.recurring_length + (is_near ? handover_gap_margin : gap_margin));
    }
  }
  if (conditions.expected_gap > Duration{} && conditions.expected_gap <= slack_max) {
    // Unless the session has met such gaps itself, their phase against its ticks is unknown.
    const bool is_confirmed =
        !conditions.is_near_handover && forecast.recurring_length + tick_period >= conditions.expected_gap;
    slack = std::max(slack, conditions.expected_gap + (is_confirmed ? gap_margin : handover_gap_margin));
  }
  if (now - burst_time_ < burst_memory && losses_.is_bursty() && may_resend(conditions)) {
    slack = std::max(slack, overdue_time_min + conditions.round_trip + burst_repair_time);
  }
  slack = std::min(std::max({slack, base_slack + conditions.budget.queueing_time, choose_path_slack(now, conditions)}),
                   slack_max);
  if (conditions.is_near_handover || conditions.is_near_boundary) {
    slack = std::max(slack, base_slack + tuning_.handover_extra_lead);
  }
  return slack > base_slack ? slack : Duration{};
}

void PlayoutController::plan_timing(TimePoint now, const PlayoutConditions& conditions) {
  const Duration release = (now - std::exchange(plan_time_, now)) / release_time_per_lead;
  gap_slack_ = std::max(choose_gap_slack(now, conditions), gap_slack_ - release);

  // The floor counts even beyond the budget, with the tick that rounding may add to it.
  const Duration budget =
      std::max(tuning_.latency_budget,
               tuning_.handover_extra_lead > Duration{} ? tuning_.handover_extra_lead + tick_period : Duration{});
  // The round trip includes rendering and encoding. One thread decodes every stream.
  const Duration decode_time = conditions.stream_count * mean_decode_time_;
  const Duration round_trip = conditions.round_trip + decode_time;
  const Duration state_transit_time = conditions.state_transit_time + decode_time;
  const Duration jitter_margin = get_jitter_margin();
  const Duration lead_min = round_trip + slack_min + jitter_margin / 2;
  Duration lead = std::min(round_trip + base_slack + jitter_margin, pose_age_max - conditions.latch_time);
  if (lead_min <= clean_lead_max) {
    lead = std::min(lead, clean_lead_max + jitter_margin);
  }
  // Only the state lag is rounded up to whole ticks. A pose thus reaches the edge after its state, and frames become
  // due at their displays' random phases, not all at the arrival of a tick.
  lead = std::max({lead, lead_min, round_trip + std::min(gap_slack_ + held_request_time, base_slack + budget)});
  // On a very long path, a late frame is better than a request that the edge cannot predict.
  lead = std::min(lead, conditions.presentation_delay + predictable_time);
  const Duration downlink_margin =
      get_downlink_margin() + (now - long_path_time_ < long_path_memory ? path_margin / 2 : Duration{});
  plan_.downlink_margin = decode_time + std::min(downlink_margin, std::max(lead - round_trip, slack_min) / 2);
  plan_.pose_lead = std::max(lead, plan_.pose_lead - release);

  // A gap without loss includes the held request's way to the edge. A frame does not depend on that, since the edge
  // renders with an older pose at its deadline, so the state can be later.
  const bool is_held = now - burst_time_ >= burst_memory && gap_slack_ > conditions.expected_gap + gap_margin &&
                       tuning_.handover_extra_lead == Duration{};
  const Duration state_slack = gap_slack_ - (is_held ? held_request_time : Duration{});
  const auto get_state_lag = [&](Duration presentation_delay) {
    const std::int64_t clean_lag = count_started_ticks(get_required_delay(state_transit_time) - presentation_delay);
    const std::int64_t gap_lag = count_started_ticks(state_transit_time + state_slack - presentation_delay);
    return std::min(static_cast<TickCount>(std::clamp(gap_lag, clean_lag, clean_lag + count_ticks(budget))),
                    state_lag_max);
  };
  plan_.state_lag = std::clamp(plan_.state_lag, get_state_lag(conditions.presentation_delay),
                               get_state_lag(conditions.presentation_delay - state_lag_hysteresis));
}

bool PlayoutController::may_resend(const PlayoutConditions& conditions) const {
  return tuning_.is_retransmission_enabled &&
         conditions.budget.resend_spare_shard_count >=
             conditions.stream_count * (2 + static_cast<int>(resend_extra_shard_count));
}

void PlayoutController::plan_protection(TimePoint now, const PlayoutConditions& conditions) {
  // Parity and resends use only spare bandwidth, so a loss that congestion has caused does not add to it.
  const ProtectionBudget& budget = conditions.budget;
  const int stream_count = conditions.stream_count;
  const bool is_edge_busy = now - edge_lateness_time_ < edge_lateness_memory;
  const double loss_share = std::max(is_edge_busy ? 0 : losses_.get_loss_share(),
                                     conditions.is_near_handover ? lossy_loss_share : clean_loss_share);
  const bool has_bursts = now - burst_time_ < burst_memory && !is_edge_busy;
  const bool is_lossy = has_bursts || loss_share >= lossy_loss_share;
  const bool has_spare_bandwidth = frame_count_ >= probe_frame_count && now - bottleneck_time_ >= bottleneck_memory;

  const Duration overdue_time = overdue_time_min + get_jitter_margin() / 2 + budget.transmission_time;
  const Duration resend_time = overdue_time + conditions.round_trip;
  const bool should_resend = may_resend(conditions) &&
                             (has_spare_bandwidth || is_lossy || conditions.expected_gap > Duration{}) &&
                             plan_.pose_lead - conditions.round_trip >= resend_time;
  plan_.overdue_time = should_resend ? std::optional(overdue_time) : std::nullopt;
  plan_.should_repeat_inputs = should_resend && is_lossy;
  plan_.should_repeat_requests =
      loss_share >= lossy_loss_share && has_spare_bandwidth && !is_edge_busy && gap_slack_ == Duration{};

  const Duration state_lead =
      conditions.presentation_delay + get_tick_duration(static_cast<std::int64_t>(plan_.state_lag));
  const Duration slack = std::min(plan_.pose_lead - conditions.round_trip, state_lead - conditions.state_transit_time);
  // A resend is as late as a first transmission may be.
  const bool needs_parity = !should_resend || !tuning_.is_adaptive_parity_enabled || !has_spare_bandwidth ||
                            slack < resend_time + overdue_time || has_bursts ||
                            losses_.get_lost_frame_share(loss_share) >= lossy_loss_share;
  const int preferred_count =
      !needs_parity ? 0
      : tuning_.is_adaptive_parity_enabled
          ? losses_.get_parity_count(loss_share,
                                     (conditions.is_near_handover ? handover_residual_share : residual_share) *
                                         (should_resend ? resend_gain : 1))
          : losses_.get_parity_count(clean_loss_share, residual_share);
  const int parity_count = std::clamp((budget.spare_shard_count + stream_count - 1) / stream_count, 0, preferred_count);
  plan_.parity_count = static_cast<std::uint8_t>(parity_count);
  plan_.twin_parity_count =
      static_cast<std::uint8_t>(std::clamp(budget.spare_shard_count - parity_count, 0, preferred_count));

  // A lost frame takes its successors with it unless a resend is in time, so under such loss each frame references an
  // acknowledged one. Behind a queue, older references would enlarge the frames and prolong it.
  const bool has_unrepaired_loss = should_resend
                                       ? conditions.is_codec_lossless && gaps_.update_forecast(now).is_unbounded
                                       : losses_.get_loss_share() >= lossy_loss_share;
  const bool should_chain =
      !has_unrepaired_loss || is_edge_busy || budget.is_congested || budget.spare_shard_count <= 0;
  plan_.unacknowledged_tick_count_max = should_chain ? chain_tick_count_max : 0;
}

}  // namespace twinrender
