#include "client/playout/playout_controller.h"

namespace twinrender {
namespace {

constexpr Duration slack_min = 14ms;
/// The reference link's LinkEstimate::jitter stays below this. Each millisecond above widens the slack.
constexpr Duration base_jitter = 6ms;
constexpr int margin_per_jitter = 5;
/// An application that sets its pose once per refresh has a pose age of whole ticks, so the most lead for its pose age
/// is slightly less than a multiple of the tick.
constexpr Duration clean_lead_max = 2 * tick_period - 500us;
/// A site reports its median feed delay. Nearly every tick arrives within this of it.
constexpr Duration feed_margin = 5ms;
/// A round trip that exceeds the reference link's by more than this belongs to a long path. Its further hosts and
/// queues cause delays that are too rare to be learned in time, so it gets the whole latency budget near a handover.
constexpr Duration excess_round_trip_max = 3500us;
constexpr Duration long_path_memory = 3s;
/// See RequestTiming::input_latency_max. A radio with long gaps adds up to long_gap_input_latency.
constexpr Duration usual_input_latency_max = 149ms;
constexpr Duration long_gap_input_latency = 50ms;
/// No usual path bridges longer gaps within usual_input_latency_max.
constexpr Duration short_gap_max = 70ms;
/// Gaps of one cause differ by jitter and by their phase against the ticks.
constexpr Duration gap_margin = 10ms;
/// The share of the latency budget that random loss bursts get away from a handover.
constexpr double burst_budget_share = 0.75;
/// An edge waits a tick for a late pose or state, and longer as long as this much slack remains for its own stalls and
/// the downlink's. It covers nearly all stalls of a virtual CPU.
constexpr Duration downlink_margin_max = 40ms;
/// Keeps the state lag from alternating between two values.
constexpr Duration state_lag_hysteresis = 2ms;
/// The lead falls by 1 ms in this many, so that the requests never pause.
constexpr int release_time_per_lead = 4;
/// Added lead costs the edge as many extra frames, and all sessions of a slow edge add it together. There it rises by
/// 1 ms in this many.
constexpr int rise_time_per_lead = 3;
constexpr Duration overdue_time_min = 8ms;

std::int64_t count_started_ticks(Duration duration) {
  return std::max<std::int64_t>(-count_ticks(-duration), 0);
}

Duration get_jitter_margin(const LinkEstimate& link) {
  return margin_per_jitter * std::max(link.jitter - base_jitter, Duration{});
}

Duration get_downlink_margin(const LinkEstimate& link) {
  return (base_slack + get_jitter_margin(link)) * 9 / 20;
}

}  // namespace

Duration get_required_delay(const LinkEstimate& link, Duration state_transit_time) {
  return state_transit_time + feed_margin + get_downlink_margin(link);
}

void PlayoutController::record_gap(TimePoint now, const Gap& gap) {
  delays_.record_delay(now, gap.length, get_gap_max());
  if (gap.length <= get_gap_max()) {
    gaps_.record_gap(now, gap);
    gap_time_ = gap.is_late_resend ? gap_time_ : now;
  }
}

void PlayoutController::record_decode_time(Duration decode_time) {
  mean_decode_time_ += (std::min(decode_time, tick_period) - mean_decode_time_) / ticks_per_second;
}

Duration PlayoutController::get_slack_floor(const PlayoutConditions& conditions) const {
  const bool is_near = conditions.is_near_handover || conditions.is_near_boundary;
  // No frame of the source is decoded while the twin's decoder is created.
  const Duration creation_time = conditions.is_near_handover ? first_decode_time_ - base_slack / 2 : Duration{};
  return base_slack +
         std::max(std::min(std::max(conditions.budget.queueing_time, creation_time), tuning_.latency_budget),
                  is_near ? tuning_.handover_extra_lead : Duration{});
}

Duration PlayoutController::choose_slack(TimePoint now, const PlayoutConditions& conditions,
                                         const GapForecast& forecast) {
  const Duration slack_max = get_slack_max();
  const Duration measured_delay = std::max(delays_.get_length(now), conditions.edge_pause);
  const Duration gap =
      std::max(measured_delay, conditions.expected_gap <= slack_max ? conditions.expected_gap : Duration{});
  const bool needs_resends = conditions.link.has_long_bursts() && tuning_.is_retransmission_enabled;
  const Duration jitter_margin = get_jitter_margin(conditions.link);
  const bool has_recurring_delays = measured_delay > base_slack + jitter_margin;
  const bool has_long_tail = has_recurring_delays || gap > base_slack + jitter_margin || needs_resends;
  // A new path shows too few bursts before the switch to measure their length.
  has_overlap_burst_ = conditions.is_near_handover && tuning_.is_retransmission_enabled &&
                       (has_overlap_burst_ || (conditions.stream_count > 1 && conditions.link.has_unexplained_burst()));
  // An edge remembers reports that last, which those of one short disturbance must not.
  timing_.is_link_noisy = (needs_resends && conditions.link.time_since_burst < long_path_memory) ||
                          jitter_margin > Duration{} || has_overlap_burst_;
  // One gap gives no forecast, but stalls of a host tend to recur, and a handover cannot afford the second one.
  const bool has_recent_gap = now - gap_time_ < clean_interval;
  // An overlap has two decodes and a comparison per tick. Only the slack absorbs the backlog of a slower device.
  const bool is_decoder_slow = 3 * mean_decode_time_ > tick_period;
  if (conditions.is_near_handover && (has_long_tail || timing_.is_path_long || has_recent_gap || is_decoder_slow ||
                                      timing_.is_link_noisy || conditions.are_paths_long)) {
    timing_.whole_budget_time = timing_.whole_budget_time.value_or(now);
  } else {
    timing_.whole_budget_time.reset();
  }
  Duration slack{};
  if (timing_.whole_budget_time) {
    slack = slack_max;
  } else if (timing_.has_unbounded_gaps ||
             ((has_recent_gap || has_recurring_delays) && timing_.is_path_long && !conditions.link.has_recent_queue)) {
    // It takes seconds to tell random bursts from periodic ones, so a long path assumes them from its first gap on.
    slack =
        std::max(gap + gap_margin, base_slack + from_seconds(burst_budget_share * to_seconds(tuning_.latency_budget)));
  } else if (has_long_tail) {
    // The next frame reveals a burst, whose resend takes a round trip. The forecast rests on a few gaps, which may
    // have lacked the jitter of the next.
    slack = std::max(gap + gap_margin + conditions.link.jitter,
                     needs_resends ? base_slack + tick_period + conditions.round_trip : Duration{});
  } else if (timing_.is_path_long && conditions.link.loss_share >= lossy_loss_share) {
    slack = base_slack + conditions.round_trip;
  }
  // A frame that has been requested before an input cannot include it.
  const Duration lead_max = timing_.input_latency_max - tick_period - conditions.latch_time - get_decode_latency();
  slack = std::min(
      {slack, slack_max,
       std::max({lead_max - conditions.round_trip, forecast.typical_length + gap_margin, base_slack + gap_margin})});
  slack = std::max(slack, get_slack_floor(conditions));
  return slack > base_slack ? slack : Duration{};
}

const RequestTiming& PlayoutController::plan_timing(TimePoint now, const PlayoutConditions& conditions) {
  if (conditions.excess_round_trip > excess_round_trip_max) {
    long_path_time_ = now;
  }
  timing_.time_since_long_path = now - long_path_time_;
  timing_.is_path_long = timing_.time_since_long_path < long_path_memory;
  GapForecast forecast = gaps_.update_forecast(now);
  // Gaps that freeze the picture anyway are not worth a later input.
  if (forecast.typical_length > get_slack_max()) {
    forecast.typical_length = {};
  }
  timing_.has_unbounded_gaps = forecast.is_random && conditions.link.has_frequent_bursts;
  const Duration typical_gap = std::max(forecast.typical_length, conditions.typical_gap);
  const bool has_long_gaps = timing_.has_unbounded_gaps || typical_gap > short_gap_max;
  timing_.input_latency_max = usual_input_latency_max + (has_long_gaps ? long_gap_input_latency : Duration{});
  // Slack would only delay a replacement's first picture.
  const Duration elapsed_time = now - std::exchange(plan_time_, now);
  const Duration release =
      elapsed_time / release_time_per_lead + (conditions.has_source_failed ? latency_budget_max : Duration{});
  Duration slack = conditions.has_source_failed ? Duration{} : choose_slack(now, conditions, forecast);
  // A join has no earlier frames that a burst could delay.
  if ((conditions.is_edge_busy || conditions.edge_pause > Duration{}) && conditions.link.is_settled) {
    slack = std::min(slack, std::max(gap_slack_, timing_.slack) + elapsed_time / rise_time_per_lead);
  }
  gap_slack_ = std::max(slack, gap_slack_ - std::max(release, conditions.round_trip - timing_.round_trip));

  // The floor counts even beyond the budget, with the tick that rounding may add to it.
  const Duration budget =
      std::max(tuning_.latency_budget,
               tuning_.handover_extra_lead > Duration{} ? tuning_.handover_extra_lead + tick_period : Duration{});
  // The round trip includes rendering and encoding. One thread decodes every stream.
  const Duration decode_time = conditions.stream_count * mean_decode_time_ + get_decode_latency();
  const Duration round_trip = conditions.round_trip + decode_time;
  const Duration state_transit_time = conditions.state_transit_time + decode_time;
  const Duration jitter_margin = get_jitter_margin(conditions.link);
  const Duration lead_min = round_trip + slack_min + jitter_margin / 2;
  // A path that cannot have a pose age of two ticks takes the slack that three allow.
  const Duration longer_lead_max = clean_lead_max + tick_period - conditions.latch_time;
  Duration lead =
      lead_min > clean_lead_max || timing_.is_path_long
          ? longer_lead_max
          : std::min({round_trip + base_slack + jitter_margin, clean_lead_max + jitter_margin, longer_lead_max});
  timing_.second_lead = std::max(lead, lead_min);
  timing_.single_rendering_lead_max =
      get_tick_duration(count_started_ticks(std::max(timing_.second_lead, longer_lead_max)));
  if (timing_.is_path_long) {
    lead = std::max(lead, round_trip + base_slack + jitter_margin);
  }
  // Only the state lag is rounded up to whole ticks. A pose thus reaches the edge after its state, and frames become
  // due at their displays' random phases, not all at the arrival of a tick.
  lead = std::max({lead, lead_min, round_trip + gap_slack_});
  lead = std::min(lead, conditions.presentation_delay + request_prediction_time_max);
  // The edge must still wait for the state of an input, which is up to a tick late at its batch, its seal and its
  // frame.
  const Duration input_slack =
      timing_.input_latency_max - conditions.latch_time - 2 * state_transit_time - 3 * tick_period;
  const Duration gap_downlink_margin =
      std::min({std::min(gap_slack_, lead - round_trip) - tick_period, input_slack, downlink_margin_max});
  const Duration clean_downlink_margin =
      std::min(get_downlink_margin(conditions.link), std::max(lead - round_trip, slack_min) / 2);
  timing_.downlink_margin = decode_time + std::max(clean_downlink_margin, gap_downlink_margin);
  timing_.pose_lead = std::max(lead, timing_.pose_lead - release);

  const Duration required_delay = get_required_delay(conditions.link, state_transit_time);
  const auto get_state_lag = [&](Duration state_slack, Duration presentation_delay) {
    const std::int64_t clean_lag = count_started_ticks(required_delay - presentation_delay);
    const std::int64_t gap_lag = count_started_ticks(state_transit_time + state_slack - presentation_delay);
    return std::min(static_cast<TickCount>(std::clamp(gap_lag, clean_lag, clean_lag + count_ticks(budget))),
                    state_lag_max);
  };
  timing_.state_lag = std::clamp(timing_.state_lag, get_state_lag(gap_slack_, conditions.presentation_delay),
                                 get_state_lag(gap_slack_, conditions.presentation_delay - state_lag_hysteresis));
  // A handover is too short to move the percentiles of latency much, so there the typical gaps come first.
  const Duration required_slack =
      std::max(conditions.is_near_handover ? typical_gap + feed_margin : forecast.typical_length - gap_margin,
               get_slack_floor(conditions));
  timing_.state_lag_min = get_state_lag(std::min(required_slack, gap_slack_), conditions.presentation_delay);
  const Duration state_lead =
      conditions.presentation_delay + get_tick_duration(static_cast<std::int64_t>(timing_.state_lag));
  timing_.round_trip = round_trip;
  timing_.slack = std::min(timing_.pose_lead - round_trip, state_lead - state_transit_time);
  timing_.overdue_time = overdue_time_min + jitter_margin / 2;
  return timing_;
}

}  // namespace twinrender
