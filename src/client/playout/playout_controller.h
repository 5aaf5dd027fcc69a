#pragma once

#include "client/api/client_settings.h"
#include "client/playout/decode_latency_meter.h"
#include "client/rate/rate_controller.h"
#include "protocol/delay_forecast.h"
#include "protocol/gap_history.h"

namespace twinrender {

/// Covers the jitter of both directions, the edge's poll interval and scheduling stalls, on the reference link.
inline constexpr Duration base_slack = 26ms;

struct PlayoutConditions {
  /// These two are the largest among the streams. state_transit_time is the feed delay plus the downlink's delay.
  Duration round_trip{};
  Duration state_transit_time{};
  /// The most by which a stream's round trip exceeds that of the reference link to its site.
  Duration excess_round_trip{};
  Duration presentation_delay{};
  Duration latch_time{};
  int stream_count = 1;
  /// True in and shortly before the window in which a freeze counts against a handover.
  bool is_near_handover = false;
  bool is_near_boundary = false;
  bool has_source_failed = false;
  bool is_edge_busy = false;    ///< See StreamStatus::is_edge_late.
  bool are_paths_long = false;  ///< See StreamStatus.
  bool is_codec_lossless = true;
  /// The gap that other sessions' reports predict here, or 0.
  Duration expected_gap{};
  Duration edge_pause{};   ///< The largest StreamStatus::pause_ms of the streams.
  Duration typical_gap{};  ///< See StallPrior::get_typical_gap().
  LinkEstimate link;
  ByteBudget budget;
};

/// When the client asks for the next frames.
struct RequestTiming {
  /// How long before a frame's arrival deadline it is requested.
  Duration pose_lead{};
  /// The same for a second rendering, which has no added slack.
  Duration second_lead{};
  /// A tick that was requested with more lead than this gains from a second rendering. It is whole ticks, as pose ages
  /// are.
  Duration single_rendering_lead_max{};
  Duration round_trip{};  ///< The part of pose_lead that is no slack.
  /// By how many ticks a frame's state precedes the frame.
  TickCount state_lag = 0;
  /// An input is displayed within this time of its creation, unless that needs less state lag than state_lag_min. See
  /// InputDeadlines.
  Duration input_latency_max{};
  TickCount state_lag_min = 0;
  /// How much later than at the earliest a frame may arrive, given pose_lead and state_lag.
  Duration slack{};
  /// How much earlier than necessary a frame leaves the edge, at the least.
  Duration downlink_margin{};
  /// A small frame that is less late than this is usually still in flight.
  Duration overdue_time{};
  /// True if the gaps come from random loss bursts, whose lengths have no upper bound.
  bool has_unbounded_gaps = false;
  bool is_path_long = false;
  Duration time_since_long_path = Duration::max();
  /// The path has had jitter or loss bursts that the slack of a clean link does not cover.
  bool is_link_noisy = false;
  /// Since when a handover has had all of the latency budget. Empty if it does not have it.
  std::optional<TimePoint> whole_budget_time;
};

/// Chooses the lead and the state lag of every stream of a session.
///
/// A frame's slack is its lead minus the round trip. Stalls, blackouts and repaired loss bursts are all measured as
/// gaps, and the slack follows their forecast. See journal/playout.md.
class PlayoutController {
 public:
  explicit PlayoutController(const ClientTuning& tuning) : tuning_(tuning) {}

  void record_gap(TimePoint now, const Gap& gap);
  void record_decode_time(Duration decode_time);
  /// decode_time includes the creation of the stream's decoder.
  void record_first_decode_time(Duration decode_time) { first_decode_time_ = decode_time; }
  [[nodiscard]] Duration get_first_decode_time() const { return first_decode_time_; }
  [[nodiscard]] Duration get_decode_time() const { return mean_decode_time_; }
  /// The time that an asynchronous decoder holds a frame. Unlike the decode time, it overlaps with other frames'.
  void record_decode_latency(Duration latency) { decode_latency_.add_sample(latency); }
  [[nodiscard]] Duration get_decode_latency() const { return decode_latency_.get_latency(); }

  /// The lead changes gradually, so call it at least once per tick.
  const RequestTiming& plan_timing(TimePoint now, const PlayoutConditions& conditions);
  [[nodiscard]] const RequestTiming& get_timing() const { return timing_; }

 private:
  [[nodiscard]] Duration get_slack_max() const { return base_slack + tuning_.latency_budget; }
  /// The whole budget would not even halve the freeze of a longer gap.
  [[nodiscard]] Duration get_gap_max() const { return 2 * get_slack_max(); }
  /// Returns the slack that even the frame of an input keeps.
  [[nodiscard]] Duration get_slack_floor(const PlayoutConditions& conditions) const;
  /// Returns the slack if base_slack is too little, and otherwise 0. Sets is_link_noisy and whole_budget_time.
  [[nodiscard]] Duration choose_slack(TimePoint now, const PlayoutConditions& conditions, const GapForecast& forecast);

  const ClientTuning& tuning_;
  DelayForecast delays_;
  GapHistory gaps_;
  TimePoint long_path_time_ = distant_past;  ///< When the path was last longer than the reference link.
  TimePoint gap_time_ = distant_past;        ///< Of the latest entry of gaps_ that may be a stall.
  Duration mean_decode_time_{};
  Duration first_decode_time_{};
  DecodeLatencyMeter decode_latency_;
  Duration gap_slack_{};
  bool has_overlap_burst_ = false;  ///< In the current handover.
  RequestTiming timing_;
  TimePoint plan_time_ = distant_past;
};

/// Returns the presentation delay with which the frames of a site need no state lag on a clean link.
[[nodiscard]] Duration get_required_delay(const LinkEstimate& link, Duration state_transit_time);

/// Returns the least round trip of the reference link: 3 ms each way, and 3 ms more per kilometer.
[[nodiscard]] inline Duration get_reference_round_trip(double distance_m) {
  return 6ms + from_seconds(6e-6 * distance_m);
}

/// Returns the time from the seal of a tick until its frame can reach the client. status is a SiteStatus or a
/// StreamStatus.
[[nodiscard]] inline Duration get_state_transit_time(const auto& status, Duration round_trip) {
  return std::clamp<Duration>(status.feed_delay, {}, 1s) + status.render_latency_ms * 1ms + round_trip / 2;
}

}  // namespace twinrender
