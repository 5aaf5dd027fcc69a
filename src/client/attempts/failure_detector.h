#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/attempts/silence_detector.h"

namespace twinrender {

/// Declares the source failed once a witness has been ahead of it for one timeout. A witness is a twin or a probed
/// site, so an outage of the radio or the logic tier, which stops all of them, fails no source. A lag
/// that other servers share is tolerated until the picture has stopped, since moving its players would spread it.
/// See journal/thrashing.md.
class FailureDetector {
 public:
  /// state_tick is 0 if unknown. current_tick is the tick that the leader is sealing. round_trip includes queues.
  /// Only a witness with is_queue_free, which rules out a queue on the radio, shows that the source is starved.
  void record_witness(TimePoint now, Tick state_tick, Tick current_tick, Duration round_trip = {},
                      bool is_queue_free = false);
  /// Records whether another server has a feed. While servers resume one after another after a restart of the logic
  /// tier, the source may be the next.
  void record_feed_status(TimePoint now, const std::string& site_id, bool has_feed);
  /// The source is starved again only after new rounds of probes.
  void discard_starvation_evidence();
  /// current_tick is the tick that the leader was sealing when the source sent source.state_tick, so a slow path does
  /// not make a state look stale.
  SourceHealth assess_health(TimePoint now, const SourceSample& source, Tick current_tick);

  /// Returns the time at which assess_health() changes its result unless a datagram arrives.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  /// Returns the state tick that the replacement of a lagging source must have reached, or 0.
  [[nodiscard]] Tick get_required_state_tick() const { return lead_ ? lead_->required_state_tick : 0; }
  /// True if another server has recently lagged with the source, or the logic tier has just restarted.
  [[nodiscard]] bool is_lag_shared(TimePoint now) const {
    return now < std::max(shared_lag_end_time_, backlog_end_time_);
  }
  [[nodiscard]] SilenceDetector& get_silence() { return silence_; }
  [[nodiscard]] const SilenceDetector& get_silence() const { return silence_; }
  /// Call it when another stream becomes the source. The hedges' token bucket keeps its balance.
  void reset_source();

 private:
  /// A witness's state that the source has not reached.
  struct Lead {
    Tick witness_state_tick = 0;
    Tick required_state_tick = 0;
    TimePoint deadline;
  };

  SourceHealth assess_lag(TimePoint now, const SourceSample& source, Tick current_tick);
  SourceHealth assess_frames(TimePoint now, const SourceSample& source, Tick current_tick);
  /// Returns the time before which a lag fails no source, whatever a witness's lead.
  [[nodiscard]] TimePoint get_lag_tolerance_end_time(TimePoint now) const;

  TimePoint deadline_ = never;
  SilenceDetector silence_;
  BurstAllowance hedge_allowance_{damping_window};
  /// When the lack of timely frames became suspect, and when a prompt witness with a current state was first heard.
  TimePoint starvation_suspicion_time_ = never;
  std::optional<TimePoint> starvation_witness_time_;
  Tick timely_tick_ = 0;
  Tick witness_state_tick_ = 0;
  std::optional<Lead> lead_;
  Tick source_state_tick_ = 0;
  TimePoint progress_time_;   ///< When the source's state last advanced or was current.
  TimePoint rendering_time_;  ///< When the source's state was last new enough for a frame.
  bool is_source_behind_ = false;
  bool is_starvation_confirmed_ = false;
  std::uint64_t clock_epoch_ = 0;
  TimePoint shared_lag_end_time_ = distant_past;
  std::optional<TimePoint> lagging_witness_time_;  ///< The latest, during the current lag of the source.
  TimePoint restart_end_time_ = distant_past;
  /// When each server last replied without a feed, during the source's wait for a restarted logic tier.
  std::map<std::string, TimePoint> missing_feed_times_;
  TimePoint resumption_time_ = distant_past;  ///< Another server's feed has resumed after this time.
  TimePoint backlog_end_time_ = distant_past;
};

}  // namespace twinrender
