#pragma once

#include "protocol/freeze_cause.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// Adds what only the load generator knows to a client's cause of a gap: its own lag, and what the emulated radio did.
class GapEvidence {
 public:
  /// The host has run an event of the player lag after its time.
  void record_lag(TimePoint now, Duration lag) { lags_.add_sample(now, lag); }

  /// impairment_time is when the radio last dropped or held a datagram. The gap's first refresh decides.
  void record_missed_refresh(TimePoint now, Duration pose_lead, TimePoint impairment_time) {
    if (!std::exchange(is_in_gap_, true)) {
      // About half of the lead is slack, and a lag that uses half of that is the main cause.
      is_host_late_ = lags_.has_value() && lags_.get_value() > pose_lead / 4;
      is_radio_impaired_ = now - impairment_time <= pose_lead + tick_period;
    }
  }

  /// The host skips refreshes of the player.
  void record_shedding() { is_in_gap_ = is_shed_ = true; }

  /// Returns the cause of the gap that has just ended, if any.
  [[nodiscard]] std::optional<FreezeCause> finish_gap(FreezeCause client_cause) {
    if (!std::exchange(is_in_gap_, false)) {
      return std::nullopt;
    }
    const bool is_server_cause = client_cause == FreezeCause::feed || client_cause == FreezeCause::edge_late ||
                                 client_cause == FreezeCause::edge_failed;
    if (std::exchange(is_shed_, false) || (is_host_late_ && !is_server_cause)) {
      return FreezeCause::client_late;
    }
    return is_radio_impaired_ && client_cause == FreezeCause::network ? FreezeCause::radio : client_cause;
  }

 private:
  WindowedExtremum<Duration, std::greater<>> lags_{80ms};
  bool is_in_gap_ = false;
  bool is_shed_ = false;
  bool is_host_late_ = false;
  bool is_radio_impaired_ = false;
};

}  // namespace twinrender
