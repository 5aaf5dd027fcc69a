#include "client/playout/playout_controller.h"

namespace twinrender {
namespace {

constexpr Duration slack_min = 14ms;
/// The reference link's LinkEstimate::jitter stays below this. Each millisecond above widens the slack.
constexpr Duration base_jitter = 6ms;
constexpr int margin_per_jitter = 5;
/// On a clean link the slack yields to this bound, unless jitter needs it.
constexpr Duration pose_age_max = 49ms;
/// An application that sets its pose once per refresh has a pose age of whole ticks, so the most lead for its pose age
/// is slightly less than a multiple of the tick.
constexpr Duration clean_lead_max = 2 * tick_period - 500us;
/// A site reports its median feed delay. Nearly every tick arrives within this of it.
constexpr Duration feed_margin = 5ms;
/// A round trip that exceeds the reference link's by more than this, decoding included, belongs to a long path.
constexpr Duration excess_round_trip_max = 3500us;
constexpr Duration long_path_memory = 3s;
/// The further hosts and queues of a long or noisy path cause delays that are too rare to be learned in time. Such a
/// path gets this much more slack, and three times as much near a handover.
constexpr Duration path_margin = 20ms;
/// Slack against rare delays keeps the mean time from an input to its display within these, away from a handover and
/// near one, so that 99% of the inputs take at most 150 ms.
constexpr Duration input_latency_max = 120ms;
constexpr Duration handover_input_latency_max = 136ms;
/// No usual path bridges longer gaps within those limits. If they are typical, only the latency budget applies.
constexpr Duration short_gap_max = 70ms;
/// Covers the jitter between two gaps of one cause. It also keeps the state lag from alternating between two values.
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
constexpr Duration overdue_time_min = 8ms;
/// Most loss bursts are repaired without a gap, so the gaps would show only much later that some need a series of
/// resends, which takes this long.
constexpr Duration burst_repair_time = 35ms;

std::int64_t count_started_ticks(Duration duration) {
  return std::max<std::int64_t>(-count_ticks(-duration), 0);
}

Duration get_jitter_margin(const LinkEstimate& link) {
  return margin_per_jitter * std::max(link.jitter - base_jitter, Duration{});
}

Duration get_downlink_margin(const LinkEstimate& link) {
  return (base_slack + get_jitter_margin(link)) * 9 / 20;
}

/// Returns the most slack that the limits on input latency allow. They yield to typical gaps.
Duration get_affordable_slack(const PlayoutConditions& conditions, const GapForecast& forecast) {
  if (conditions.link.has_frequent_bursts ||
      std::max(forecast.typical_length + handover_gap_margin, conditions.typical_gap) > short_gap_max) {
    return Duration::max();
  }
  const bool is_near = conditions.is_near_handover;
  // Rounding the state lag up adds up to a tick.
  const Duration other_latency =
      conditions.input_delay + conditions.state_transit_time + conditions.latch_time + tick_period;
  return std::max({(is_near ? handover_input_latency_max : input_latency_max) - other_latency,
                   base_slack + path_margin / 4, forecast.typical_length + gap_margin,
                   is_near ? conditions.typical_gap - tick_period / 2 : Duration{}});
}

}  // namespace

Duration get_required_delay(const LinkEstimate& link, Duration state_transit_time) {
  return state_transit_time + feed_margin + get_downlink_margin(link);
}

void PlayoutController::record_gap(TimePoint now, Duration length, bool has_loss_bursts, bool is_edge_pause) {
  if (length <= base_slack + tuning_.latency_budget) {
    gaps_.record_gap(now, length, has_loss_bursts, is_edge_pause);
  }
}

void PlayoutController::record_decode_time(Duration decode_time) {
  mean_decode_time_ += (std::min(decode_time, tick_period) - mean_decode_time_) / ticks_per_second;
}

Duration PlayoutController::get_learned_slack(const PlayoutConditions& conditions, const GapForecast& forecast) const {
  const bool is_near = conditions.is_near_handover;
  Duration slack{};
  if (forecast.recurring_length > Duration{}) {
    // Handovers take a small share of the time, so their slack moves the percentiles of latency least.
    const double share = is_near ? handover_extrapolation_budget_share : extrapolation_budget_share;
    slack = std::min(is_near ? forecast.extreme_length + handover_gap_margin : forecast.rare_length,
                     base_slack + from_seconds(share * to_seconds(tuning_.latency_budget)));
    if (!forecast.is_unbounded) {
      slack = std::max(slack, forecast.recurring_length + (is_near ? handover_gap_margin : gap_margin));
    }
  }
  if (conditions.expected_gap > Duration{} && conditions.expected_gap <= base_slack + tuning_.latency_budget) {
    // Unless the session has met such gaps itself, their phase against its ticks is unknown.
    const bool is_confirmed = !is_near && forecast.recurring_length + tick_period >= conditions.expected_gap;
    slack = std::max(slack, conditions.expected_gap + (is_confirmed ? gap_margin : handover_gap_margin));
  }
  return slack;
}

Duration PlayoutController::choose_slack(const PlayoutConditions& conditions, const GapForecast& forecast,
                                         bool is_path_long) const {
  Duration slack = get_learned_slack(conditions, forecast);
  const bool is_path_noisy =
      forecast.recurring_length > base_slack || (conditions.expected_gap > Duration{} && slack > Duration{});
  if (is_path_long || is_path_noisy || (conditions.are_paths_long && conditions.is_near_handover)) {
    slack = std::max(slack, base_slack + (conditions.is_near_handover ? 3 : 1) * path_margin);
  }
  if (conditions.link.has_long_bursts() && tuning_.is_retransmission_enabled) {
    slack = std::max(slack, overdue_time_min + conditions.round_trip + burst_repair_time);
  }
  slack = std::min(slack, get_affordable_slack(conditions, forecast));
  slack = std::min(std::max(slack, base_slack + conditions.budget.queueing_time), base_slack + tuning_.latency_budget);
  if (conditions.is_near_handover || conditions.is_near_boundary) {
    slack = std::max(slack, base_slack + tuning_.handover_extra_lead);
  }
  return slack > base_slack ? slack : Duration{};
}

const RequestTiming& PlayoutController::plan_timing(TimePoint now, const PlayoutConditions& conditions) {
  if (conditions.excess_round_trip + mean_decode_time_ > excess_round_trip_max) {
    long_path_time_ = now;
  }
  const bool is_path_long = now - long_path_time_ < long_path_memory;
  const GapForecast& forecast = gaps_.update_forecast(now);
  // Slack would only delay a replacement's first picture.
  const Duration release = (now - std::exchange(plan_time_, now)) / release_time_per_lead +
                           (conditions.has_source_failed ? latency_budget_max : Duration{});
  gap_slack_ = std::max(conditions.has_source_failed ? Duration{} : choose_slack(conditions, forecast, is_path_long),
                        gap_slack_ - release);

  // The floor counts even beyond the budget, with the tick that rounding may add to it.
  const Duration budget =
      std::max(tuning_.latency_budget,
               tuning_.handover_extra_lead > Duration{} ? tuning_.handover_extra_lead + tick_period : Duration{});
  // The round trip includes rendering and encoding. One thread decodes every stream.
  const Duration decode_time = conditions.stream_count * mean_decode_time_;
  const Duration round_trip = conditions.round_trip + decode_time;
  const Duration state_transit_time = conditions.state_transit_time + decode_time;
  const Duration jitter_margin = get_jitter_margin(conditions.link);
  const Duration lead_min = round_trip + slack_min + jitter_margin / 2;
  Duration lead = std::min(round_trip + base_slack + jitter_margin, pose_age_max - conditions.latch_time);
  if (lead_min <= clean_lead_max) {
    lead = std::min(lead, clean_lead_max + jitter_margin);
  }
  // Only the state lag is rounded up to whole ticks. A pose thus reaches the edge after its state, and frames become
  // due at their displays' random phases, not all at the arrival of a tick.
  // The few sessions near a handover use that rounding as slack.
  const Duration rounding_time =
      conditions.is_near_handover && gap_slack_ >= base_slack + path_margin / 4 ? tick_period : held_request_time;
  lead = std::max({lead, lead_min, round_trip + std::min(gap_slack_ + rounding_time, base_slack + budget)});
  lead = std::min(lead, conditions.presentation_delay + request_prediction_time_max);
  const Duration downlink_margin = get_downlink_margin(conditions.link) + (is_path_long ? path_margin / 2 : Duration{});
  timing_.downlink_margin = decode_time + std::min(downlink_margin, std::max(lead - round_trip, slack_min) / 2);
  timing_.pose_lead = std::max(lead, timing_.pose_lead - release);

  // A gap without loss includes the held request's way to the edge. A frame does not depend on that, since the edge
  // renders with an older pose at its deadline, so the state can be later.
  const bool is_held = !conditions.link.has_loss_bursts && gap_slack_ > short_gap_max &&
                       gap_slack_ > conditions.expected_gap + gap_margin && tuning_.handover_extra_lead == Duration{};
  const Duration state_slack = gap_slack_ - (is_held ? held_request_time : Duration{});
  const Duration required_delay = get_required_delay(conditions.link, state_transit_time);
  const auto get_state_lag = [&](Duration presentation_delay) {
    const std::int64_t clean_lag = count_started_ticks(required_delay - presentation_delay);
    const std::int64_t gap_lag = count_started_ticks(state_transit_time + state_slack - presentation_delay);
    return std::min(static_cast<TickCount>(std::clamp(gap_lag, clean_lag, clean_lag + count_ticks(budget))),
                    state_lag_max);
  };
  timing_.state_lag = std::clamp(timing_.state_lag, get_state_lag(conditions.presentation_delay),
                                 get_state_lag(conditions.presentation_delay - gap_margin));
  const Duration state_lead =
      conditions.presentation_delay + get_tick_duration(static_cast<std::int64_t>(timing_.state_lag));
  timing_.slack = std::min(timing_.pose_lead - round_trip, state_lead - state_transit_time);
  timing_.overdue_time = overdue_time_min + jitter_margin / 2;
  timing_.is_path_long = is_path_long;
  timing_.has_unbounded_gaps = forecast.is_unbounded;
  return timing_;
}

}  // namespace twinrender
