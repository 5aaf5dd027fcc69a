#include "edge/admission/health_monitor.h"

namespace twinrender {
namespace {

/// A smaller share of failed frames or bytes is the matter of single sessions.
constexpr double failed_share_min = 0.02;
/// Stalls that the clients' slack covers make a server slow only if they take 14% of its time.
constexpr Duration stall_time_min = 10ms;
constexpr Duration full_weight_stall_time = 400ms;
constexpr Duration score_time_constant = 10s;
/// Bounds the time that the score takes to decay.
constexpr double score_max = 2 * HealthMonitor::slow_score;
constexpr double healthy_score = HealthMonitor::slow_score / 2;
/// Outlasts the bursts in which a host is saturated, to which an evacuation would only add load.
constexpr Duration failing_time_max = 5s;
constexpr double failure_evacuation_share_per_s = 0.5;
/// Failures are consecutive if they are at most this far apart.
constexpr Duration failure_gap_max = 300ms;
/// For a server that is still slow after hold_time_min, if it loses over lasting_loss_share_max or nothing at all.
constexpr double lasting_evacuation_share_per_s = 0.05;
/// The minimum exceeds the 10 s within which a handover back counts as a return.
constexpr Duration hold_time_min = 12s;
constexpr Duration hold_time_max = 16 * hold_time_min;
constexpr double lasting_loss_share_max = 0.015;

/// Returns the share of the ticks or of the bytes that the server has lost.
double compute_loss_share(const LoadSample& sample) {
  const auto divide_counts = [](std::uint64_t lost_count, std::uint64_t total_count) {
    return static_cast<double>(lost_count) / static_cast<double>(std::max({lost_count, total_count, std::uint64_t{1}}));
  };
  const WorkTotals& work = sample.work;
  return std::max(divide_counts(work.missed_tick_count, work.missed_tick_count + work.tick_count),
                  divide_counts(sample.host.overflow_byte_count, work.sent_byte_count));
}

}  // namespace

std::optional<SlowCause> find_delivery_failure(const LoadSample& sample) {
  const auto is_significant = [](std::uint64_t failed_count, std::uint64_t total_count) {
    return static_cast<double>(failed_count) > failed_share_min * static_cast<double>(total_count);
  };
  const HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  // The frames of one tick may wait for a link that still has spare time.
  const bool is_link_saturated =
      work.link_wait_time > sample.interval / 2 && is_significant(work.missed_tick_count, work.tick_count);
  if (is_link_saturated || is_significant(host.overflow_byte_count, work.sent_byte_count)) {
    return SlowCause::egress;
  }
  if (is_significant(work.missed_tick_count, work.tick_count)) {
    return SlowCause::late_frames;
  }
  if (is_significant(host.receive_drop_count, work.tick_count)) {
    return SlowCause::receive_drops;
  }
  return std::nullopt;
}

void HealthMonitor::record_sample(const LoadSample& sample, bool has_periodic_stalls) {
  const std::optional<SlowCause> failure = find_delivery_failure(sample);
  const double stall_ratio = std::min(to_seconds(sample.stall_time) / to_seconds(full_weight_stall_time), 1.0);
  const double weight = failure ? 1 : sample.stall_time >= stall_time_min ? stall_ratio : 0;
  const double decay = to_seconds(score_time_constant) / to_seconds(score_time_constant + sample.interval);
  score_ = std::min(score_ * decay + weight, score_max);
  const double loss_share = compute_loss_share(sample);
  lasting_loss_share_ = std::lerp(loss_share, lasting_loss_share_, decay);
  recent_loss_share_ = std::lerp(loss_share, recent_loss_share_, 1 / (1 + to_seconds(sample.interval)));
  time_since_failure_ += sample.interval;
  is_failing_ = failure && time_since_failure_ <= failure_gap_max;
  time_since_failure_ = failure ? Duration{} : time_since_failure_;
  const bool has_recent_failure = time_since_failure_ <= failure_gap_max;
  failing_time_ = std::clamp(failing_time_ + (has_recent_failure ? sample.interval : -sample.interval), Duration{},
                             2 * failing_time_max);

  recovery_time_ += sample.interval;
  if (is_evacuating()) {
    if (!slow_cause_) {
      slow_cause_ = failure.value_or(SlowCause::stalls);
      ++slow_period_count_;
      // A server that is slow only under load looks healthy once its sessions have left, hence the backoff.
      hold_time_ = recovery_time_ < hold_time_ + hold_time_max
                       ? std::clamp(2 * hold_time_, hold_time_min, hold_time_max)
                       : hold_time_min;
    }
    recovery_time_ = {};
  } else if (score_ < healthy_score && recovery_time_ >= hold_time_) {
    slow_cause_.reset();
  }
  slow_time_ = slow_cause_ ? slow_time_ + sample.interval : Duration{};
  const bool has_lasting_failures = has_recent_failure && failing_time_ > failing_time_max;
  evacuation_share_ =
      has_lasting_failures && has_heavy_loss() ? failure_evacuation_share_per_s * to_seconds(sample.interval) : 0;
  // Such stalls are no burst, and shedding does not end them.
  if (has_periodic_stalls && sample.stall_interval <= failure_gap_max) {
    evacuation_share_ = 1;
  }
  // Occasional lateness would freeze most handovers, which costs the players more than staying.
  const bool should_move = lasting_loss_share_ > lasting_loss_share_max || time_since_failure_ > score_time_constant;
  if (is_evacuating() && slow_time_ > hold_time_min && should_move) {
    evacuation_share_ += lasting_evacuation_share_per_s * to_seconds(sample.interval);
  }
}

}  // namespace twinrender
