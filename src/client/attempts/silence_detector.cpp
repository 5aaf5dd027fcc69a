#include "client/attempts/silence_detector.h"

#include <utility>

namespace twinrender {
namespace {

/// The default lease of an instance whose client is silent.
constexpr Duration instance_lease = 6s;
/// The silence before a switch if no crash is likely, or no token is left. It outlasts a pause of 200 ms.
constexpr Duration stall_timeout = 230ms;

}  // namespace

void SilenceDetector::record_probe_reply(TimePoint now, Duration round_trip, bool is_from_source) {
  record_twin_datagram(now, round_trip);
  if (witness_ && now - round_trip < suspicion_time_ + retransmission_interval) {
    (is_from_source ? witness_->is_server_alive : witness_->is_radio_clear) = true;
  }
}

void SilenceDetector::record_twin_datagram(TimePoint now, Duration round_trip) {
  if (!witness_ && now >= suspicion_time_) {
    witness_ = {now, round_trip};
  }
}

SourceHealth SilenceDetector::assess_health(TimePoint now, const SourceSample& source,
                                            BurstAllowance& hedge_allowance) {
  const TimePoint previous_suspicion_time =
      std::exchange(suspicion_time_, source.activity_time + missing_frame_timeout);
  if (witness_ && witness_->time < suspicion_time_) {
    if (witness_->is_radio_clear) {
      silence_sum_.add_stall(now, std::min(now - previous_suspicion_time, attempt_timeout));
    }
    witness_.reset();
  }
  if (!witness_) {
    deadline_ = now < suspicion_time_ ? suspicion_time_ : never;
    return now < suspicion_time_ ? SourceHealth::healthy : SourceHealth::suspect;
  }
  const TimePoint failure_time = get_failure_time(source, *witness_);
  // Silences that the stated stalls do not explain have another cause, which waiting does not end.
  const Duration unexplained_sum = get_stall_sum(now, source.stall_sum) - source.stall_sum;
  // The further hosts and queues of a long path stall without a precursor, and far more often than a server crashes.
  const Duration expected_stall_length =
      std::max(source.stall_sum - unexplained_sum, Duration{}) + (source.is_path_long ? stall_timeout : Duration{});
  const TimePoint stall_end_time = source.activity_time + std::min(expected_stall_length, attempt_timeout);
  const bool is_crash_likely = witness_->is_radio_clear && !witness_->is_server_alive;
  switch_time_ = std::max({failure_time, source.activity_time + stall_timeout, stall_end_time});
  const TimePoint hedge_time = is_crash_likely ? std::max(witness_->time, stall_end_time - reply_timeout)
                                               : std::max(failure_time, switch_time_ - reply_timeout);
  // A hedge costs an admission and two commands in the log, so it has the rate limit of handovers.
  const Duration token = damping_window / AttemptLimiter::attempt_count_max;
  if (now >= hedge_time && now < switch_time_ && !source.has_overlap && !witness_->has_hedge_token &&
      hedge_allowance.get_balance(now) >= token) {
    hedge_allowance.spend(now, token);
    witness_->has_hedge_token = true;
  }
  const bool may_hedge = source.has_overlap || witness_->has_hedge_token;
  if (may_hedge && is_crash_likely) {
    switch_time_ = std::max(source.activity_time + (source.has_overlap ? 2 * missing_frame_timeout : reply_timeout),
                            stall_end_time);
  }
  deadline_ = may_hedge || now < hedge_time ? hedge_time : switch_time_;
  return now >= deadline_ ? SourceHealth::silent : SourceHealth::suspect;
}

TimePoint SilenceDetector::get_failure_time(const SourceSample& source, const Witness& witness) {
  if (witness.time - source.activity_time > instance_lease) {
    return witness.time;
  }
  // After a radio outage or an address change, the source resumes one round trip later than a probe's reply.
  // The source's delays were measured before its silence, and the witness shows how much of them can remain.
  const Duration return_delay = std::min(source.round_trip + std::max(source.queueing_delay, Duration{}),
                                         std::min(witness.round_trip, attempt_timeout) + long_round_trip);
  return std::max(witness.time + silence_timeout + return_delay, source.activity_time + reply_timeout);
}

}  // namespace twinrender
