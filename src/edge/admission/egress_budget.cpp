#include "edge/admission/egress_budget.h"

#include <algorithm>
#include <utility>

#include "edge/admission/delivery_failure.h"

namespace twinrender {
namespace {

/// Exceeds the probe interval of a waiting client, and lets a probe of the link succeed within the 2 s of a recovery.
constexpr Duration urgent_hold_time = 2 * CongestionController::hold_time_min;

/// A smaller loss may be the radios', or the lag of the reports behind a load that falls after a measurement.
constexpr double heavy_loss_ratio = 1.0 / 3;

/// A link is full before frames are late if a worker has waited for it at nearly every poll. Waits for the pacer would
/// only confirm the estimate that they stem from.
bool is_backlogged(const LoadSample& sample) {
  LoadSample unpaced_sample{.interval = sample.interval, .work = sample.work, .host = sample.host};
  unpaced_sample.work.link_wait_time -= sample.work.pacing_wait_time;
  return find_delivery_failure(unpaced_sample) == SlowCause::egress ||
         std::ranges::any_of(sample.worker_work, [&](const WorkTotals& work) {
           return work.link_wait_time - work.pacing_wait_time > link_utilization_max * sample.interval;
         });
}

}  // namespace

bool EgressBudget::should_withhold_parity() const {
  return is_saturated() || (controller_.is_holding() &&
                            controller_.get_time_since_saturation() < CongestionController::demand_hold_time_max);
}

bool EgressBudget::has_recent_limit() const {
  return should_withhold_resends() ||
         controller_.get_time_since_saturation() < CongestionController::idle_hold_time_max;
}

bool EgressBudget::has_recent_drops(TimePoint now) const {
  return now - drop_time_ < CongestionController::idle_hold_time_max;
}

std::optional<double> EgressBudget::get_pacing_bytes_per_s() const {
  return needs_pacing_ && controller_.is_limited() ? std::optional(controller_.get_bytes_per_s()) : std::nullopt;
}

void EgressBudget::request_probe(TimePoint now, AttemptKind kind) {
  if (kind == AttemptKind::recovery) {
    recovery_request_time_ = now;
  } else if (now - std::exchange(join_request_time_, now) > CongestionController::demand_hold_time_max) {
    first_join_request_time_ = now;
  }
}

Duration EgressBudget::get_hold_time_max(TimePoint now, bool is_overloaded) const {
  if (now - recovery_request_time_ < urgent_hold_time) {
    return urgent_hold_time;
  }
  if (now - join_request_time_ < CongestionController::demand_hold_time_max) {
    // A failed probe costs the active sessions frames, so joins that keep waiting back off.
    return std::clamp(now - first_join_request_time_, urgent_hold_time, CongestionController::demand_hold_time_max);
  }
  return is_overloaded ? CongestionController::demand_hold_time_max : CongestionController::idle_hold_time_max;
}

void EgressBudget::record_sample(TimePoint now, LoadSample& sample, double median_loss_ratio, bool is_overloaded) {
  HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  const bool has_backlog = is_backlogged(sample);
  const bool had_backlog = now - backlog_time_ <= sample.interval;
  backlog_time_ = has_backlog ? now : backlog_time_;
  // The losses of a minority are those of their own paths. The kernel's count is only a lower bound.
  const bool is_loss_shared = median_loss_ratio > failed_ratio_min;
  const std::uint64_t reported_size =
      work.lossy_sent_byte_count - std::min(work.lossy_sent_byte_count, work.lossy_received_byte_count);
  const std::uint64_t lost_size = std::max(host.overflow_byte_count, is_loss_shared ? reported_size : 0);
  const std::uint64_t offered_size = work.sent_byte_count + sample.previous_queued_byte_count;
  DeliverySample delivery{
      .interval = sample.interval,
      .delivered_size = static_cast<double>(offered_size - std::min(offered_size, lost_size + host.queued_byte_count)),
      .has_standing_queue = had_backlog && has_backlog && host.queued_byte_count + host.overflow_byte_count > 0};
  // After the load has fallen, the reported losses are those of the earlier load, and may exceed offered_size.
  if (lost_size > host.overflow_byte_count) {
    delivery.delivered_size = std::max(delivery.delivered_size, static_cast<double>(work.lossy_received_byte_count));
  }
  const double delivered_bytes_per_s = delivery.delivered_size / to_seconds(sample.interval);
  // A queue that outlasts the sample and exceeds the bytes of one poll confirms a known limit before the workers wait.
  // An unresolved neighbor's queue stands at any rate.
  delivery.has_standing_queue |=
      delivered_bytes_per_s > link_utilization_max * controller_.get_measured_bytes_per_s() &&
      static_cast<double>(std::min(sample.previous_queued_byte_count, host.queued_byte_count)) >
          delivered_bytes_per_s * to_seconds(default_edge_poll_interval);
  const auto has_lost = [&](double ratio) {
    return delivery.delivered_size < (1 - ratio) * static_cast<double>(offered_size);
  };
  const bool is_loss_heavy = has_lost(heavy_loss_ratio);
  // The feedback lags the socket, so it may report the drops of a limit that has ended.
  if (is_loss_shared && now - backlog_time_ > CongestionController::hold_time_min) {
    // The median outlasts its cause. A sample with hardly any loss has the rate of the load, and not of the link.
    const bool is_settling = controller_.get_time_since_saturation() < CongestionController::hold_time_min;
    const bool is_lossy = is_settling ? is_loss_heavy : has_lost(failed_ratio_min);
    delivery.losses = {.tail_loss_count = is_lossy ? static_cast<int>(work.tail_loss_count) : 0,
                       .head_loss_count = static_cast<int>(work.head_loss_count)};
  }
  // Repairs that have doubled the load stop at once. A radio that loses as much takes heads too.
  has_tail_losses_ = delivery.losses.tail_loss_count > 2 * delivery.losses.head_loss_count &&
                     (has_tail_losses_ || 2 * lost_size > offered_size);
  // The link idles while the edge stalls, and queues the burst that follows, so only the rest of the interval counts.
  // The losses remain evidence, since their repairs may be the cause of the stall.
  if (sample.stall_time > 2 * default_edge_poll_interval) {
    delivery.has_standing_queue = false;
    if (delivery.losses.tail_loss_count > 0) {
      const double burst_bytes_per_s =
          delivery.delivered_size /
          to_seconds(std::max(sample.interval - sample.stall_time, default_edge_poll_interval));
      // A policer's bucket or a queue passes a burst at any rate, so only a whole interval bounds that of the link.
      delivery.delivered_size = to_seconds(sample.interval) *
                                std::max(delivered_bytes_per_s, std::min(burst_bytes_per_s, stall_free_bytes_per_s_));
    }
  } else {
    stall_free_bytes_per_s_ = delivered_bytes_per_s;
  }
  // Frame rates follow the estimate with a delay, and a probe that runs ahead of them would end without a result.
  const bool is_probe_ahead = is_overloaded && controller_.get_bytes_per_s() >
                                                   2 * static_cast<double>(offered_size) / to_seconds(sample.interval);
  const bool was_limited = controller_.is_limited();
  controller_.record_sample(
      delivery, is_probe_ahead ? CongestionController::idle_hold_time_max : get_hold_time_max(now, is_overloaded));
  if (controller_.get_time_since_saturation() == Duration{}) {
    needs_pacing_ =
        !delivery.has_standing_queue && (is_loss_heavy || has_tail_losses_ || (needs_pacing_ && was_limited));
  }
  // A queue that is long enough to make the workers wait needs no other order of their frames.
  if (has_tail_losses_ || get_pacing_bytes_per_s() ||
      (host.overflow_byte_count > 0 && work.link_wait_time == Duration{})) {
    drop_time_ = now;
  }
  // Later losses may be those of the radios.
  if (controller_.is_holding() && controller_.get_time_since_saturation() < 2 * urgent_hold_time) {
    host.overflow_byte_count = lost_size;
  }
  host.link_bytes_per_s = std::min(host.link_bytes_per_s, controller_.get_bytes_per_s());
  had_failure_ = std::exchange(has_failure_, find_delivery_failure(sample) == SlowCause::egress);
}

}  // namespace twinrender
