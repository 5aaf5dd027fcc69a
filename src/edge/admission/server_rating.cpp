#include "edge/admission/server_rating.h"

#include "protocol/handshake_messages.h"

namespace twinrender {
namespace {

/// About the time for which a rider stays on a server.
constexpr Duration time_constant = 20s;
/// Exceeds the 10 s within which a handover back counts as a return. Four relapses double it.
constexpr Duration hold_time_min = 12s;
constexpr int hold_time_ratio_max = 16;

}  // namespace

void ServerRating::record_sample(TimePoint now, const LoadSample& sample, bool is_throttled) {
  const std::optional<SlowCause> failure = find_delivery_failure(sample);
  const double decay = to_seconds(time_constant) / to_seconds(time_constant + sample.interval);
  score_ = std::min(decay * score_ + (failure ? 1 : 0), 2 * slow_score);
  // More playout delay may cover a stall, so this evidence only justifies the choice of a sibling. One pause must not
  // outweigh several.
  constexpr auto lateness_max = site_lateness_tolerance_ms * 1ms;
  // The least playout delay covers a stall of one tick.
  const Duration delay = std::max(sample.stall_time - tick_period, sample.network_stall_time);
  const Duration added_delay = std::clamp<Duration>(delay, failure ? tick_period : Duration{}, lateness_max / 3);
  lateness_ = std::min<Duration>(from_seconds(decay * to_seconds(lateness_)) + added_delay, lateness_max);

  if (is_throttled || (failure && score_ >= slow_score)) {
    if (!slow_cause_) {
      slow_cause_ = failure.value_or(SlowCause::stalls);
      ++slow_period_count_;
      // A server that is slow only under load looks healthy once its sessions have left, hence the backoff.
      const Duration hold_time_max = hold_time_ratio_max * hold_time_min;
      hold_time_ =
          now - evidence_time_ < hold_time_ + hold_time_max ? std::min(2 * hold_time_, hold_time_max) : hold_time_min;
    }
    evidence_time_ = now;
  } else if (now - evidence_time_ >= hold_time_) {
    slow_cause_.reset();
  }
}

std::uint16_t ServerRating::get_lateness_ms() const {
  return slow_cause_ ? lateness_max_ms : static_cast<std::uint16_t>(lateness_ / 1ms);
}

}  // namespace twinrender
