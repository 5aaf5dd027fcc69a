#pragma once

#include <optional>

#include "client/attempts/source_health.h"
#include "client/sites/attempt_limiter.h"
#include "client/sites/probe_scheduler.h"
#include "protocol/burst_allowance.h"
#include "protocol/stall_sum.h"

namespace twinrender {

/// Decides when a silent source's replacement is requested, and when it is displayed. A silence counts only once a
/// witness, which is a probed server or a twin, shows that the radio works. A request before the switch time is a
/// hedge, which the source's return cancels. Both times are earliest if the first round of probes shows a crash.
/// A source may also be silent for the StallSum that it states, less the silences that this sum does not explain,
/// and on a long path for a stall more.
/// See journal/hedged-recovery.md and journal/starved-servers.md.
class SilenceDetector {
 public:
  /// round_trip includes queues.
  void record_probe_reply(TimePoint now, Duration round_trip, bool is_from_source = false);
  void record_twin_datagram(TimePoint now, Duration round_trip);

  /// Returns healthy, suspect, or silent once a replacement is due. A hedge spends a token of hedge_allowance.
  SourceHealth assess_health(TimePoint now, const SourceSample& source, BurstAllowance& hedge_allowance);
  /// Returns the time at which assess_health() changes its result unless a datagram arrives.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  /// Returns the time until which a silent source may still return.
  [[nodiscard]] TimePoint get_switch_time() const { return switch_time_; }
  /// Returns stated_sum, or the sum of the source's silences if that is larger. Its edge cannot see its network stall.
  [[nodiscard]] Duration get_stall_sum(TimePoint now, Duration stated_sum) const {
    return std::max(stated_sum, silence_sum_.get_sum(now));
  }
  [[nodiscard]] bool has_witness() const { return witness_.has_value(); }

 private:
  /// The first datagram of another server during the current silence.
  struct Witness {
    TimePoint time;
    Duration round_trip{};
    /// Another server, and the source's, has answered the first round of probes. A blackout or a queue of the radio
    /// would have affected that round too.
    bool is_radio_clear = false;
    bool is_server_alive = false;
    bool has_hedge_token = false;
  };

  /// Returns the time by which a working source would have followed witness.
  [[nodiscard]] static TimePoint get_failure_time(const SourceSample& source, const Witness& witness);

  TimePoint suspicion_time_ = never;
  std::optional<Witness> witness_;
  /// Of the silences that had looked like a crash, each from its suspicion on.
  StallSum silence_sum_;
  TimePoint deadline_ = never;
  TimePoint switch_time_ = distant_past;
};

}  // namespace twinrender
