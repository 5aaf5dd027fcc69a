#include "edge/admission/server_rating.h"

#include "protocol/handshake_messages.h"

namespace twinrender {
namespace {

/// Exceeds the 10 s within which a handover back counts as a return. Four relapses double it.
constexpr Duration hold_time_min = 12s;
constexpr int hold_time_ratio_max = 16;
/// A rider who meets a brief slowdown can wait this long, and the client's memory of it, without becoming overdue.
constexpr Duration recovery_time = 1500ms;

}  // namespace

void ServerRating::record_sample(TimePoint now, const LoadSample& sample, bool is_throttled) {
  const std::optional<SlowCause> failure = find_delivery_failure(sample);
  const double decay = to_seconds(StallSum::time_constant) / to_seconds(StallSum::time_constant + sample.interval);
  score_ = std::min(decay * score_ + (failure ? 1 : 0), 2 * slow_score);
  // The least playout delay covers a stall of one tick. One pause of any length stays within the tolerance.
  const Duration length_max = site_lateness_tolerance_ms * 1ms;
  const Duration stall_length = std::min(sample.stall_time - tick_period, length_max);
  stall_sum_.add_stall(now, stall_length);
  // The radios of a few sessions may explain a stall of the network, so it counts less.
  delay_sum_.add_stall(now, std::max({stall_length, std::min(sample.network_stall_time, length_max / 3),
                                      failure ? tick_period : Duration{}}));
  sample_time_ = now;
  load_ = (load_ + static_cast<double>(sample.work.tick_count)) /
          (1 + to_seconds(sample.interval) / to_seconds(recovery_time / 2));

  // A starved server loses no frames once its sessions have left.
  const bool is_still_starved = slow_cause_ && stall_length > Duration{} && stall_sum_.get_sum(now) > 3 * length_max;
  if (is_throttled || is_still_starved || (failure && score_ >= slow_score)) {
    if (!slow_cause_) {
      slow_cause_ = failure.value_or(SlowCause::stalls);
      ++slow_period_count_;
      slow_load_ = 0;
      // A server that is slow only under load looks healthy once its sessions have left, hence the backoff.
      const Duration hold_time_max = hold_time_ratio_max * hold_time_min;
      hold_time_ =
          now - evidence_time_ < hold_time_ + hold_time_max ? std::min(2 * hold_time_, hold_time_max) : hold_time_min;
    }
    evidence_time_ = now;
    slow_load_ = std::max(slow_load_, load_);
    should_divert_arrivals_ = true;
  } else if (now - evidence_time_ >= hold_time_) {
    slow_cause_.reset();
    should_divert_arrivals_ = false;
  } else if (now - evidence_time_ >= recovery_time && 2 * load_ > slow_load_) {
    // It is healthy with most of the load under which it was slow.
    should_divert_arrivals_ = false;
  }
}

std::uint16_t ServerRating::get_lateness_ms() const {
  // More playout delay may cover a stall, so that evidence only justifies the choice of a sibling.
  return should_divert_arrivals_ ? lateness_max_ms
                                 : std::min<std::uint32_t>(get_delay_sum_ms(), site_lateness_tolerance_ms);
}

}  // namespace twinrender
