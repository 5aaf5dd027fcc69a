#pragma once

#include "client/client_settings.h"
#include "client/playout/gap_history.h"
#include "client/playout/loss_model.h"

namespace twinrender {

/// What the rate controller leaves for loss protection.
struct ProtectionBudget {
  /// Shards per tick beside the data shards of all streams, and beside twice as many.
  int spare_shard_count = std::numeric_limits<std::uint8_t>::max();
  int resend_spare_shard_count = std::numeric_limits<std::uint8_t>::max();
  /// How long one frame occupies the downlink.
  Duration transmission_time{};
  /// How much later than usual a frame may arrive, because it is large or follows a large one.
  Duration queueing_time{};
  bool is_congested = false;
};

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
  bool is_edge_late = false;  ///< At any stream.
  bool is_codec_lossless = true;
  /// The gap that other sessions' reports predict here, or 0.
  Duration expected_gap{};
  ProtectionBudget budget;
};

/// How the client asks for the next frames.
struct RequestPlan {
  /// How long before a frame's arrival deadline it is requested.
  Duration pose_lead{};
  /// By how many ticks a frame's state precedes the frame.
  TickCount state_lag = 0;
  /// How much earlier than necessary a frame leaves the edge, at the least.
  Duration downlink_margin{};
  /// 0 on a clean link whose slack leaves time for a resend.
  std::uint8_t parity_count = 0;
  /// Less than parity_count if bandwidth is short, since a twin's lost frame only delays the gate.
  std::uint8_t twin_parity_count = 0;
  /// How long after its earliest possible arrival a missing frame is requested again. Absent if it is not.
  std::optional<Duration> overdue_time;
  /// True if losses are frequent enough to send each new input several times.
  bool should_repeat_inputs = false;
  /// True if each request is sent twice, since a lost one adds a tick to its frame's pose age.
  bool should_repeat_requests = false;
  /// See EncoderControl.
  std::uint8_t unacknowledged_tick_count_max = 0;
};

/// Chooses the lead, the state lag, the parity and the resends of every stream of a session.
///
/// A frame's slack is its lead minus the round trip. A gap is a run of frames that each arrived more than the base
/// slack late, and its length is the largest of those delays. Stalls, blackouts and repaired loss bursts are all
/// measured that way, and the slack follows their forecast. See journal/playout.md.
class PlayoutController {
 public:
  /// Covers the jitter of both directions, the edge's poll interval and scheduling stalls, on the reference link.
  static constexpr Duration base_slack = 26ms;

  explicit PlayoutController(const ClientTuning& tuning) : tuning_(tuning) {}

  /// queueing_delay is one round trip minus the path's least.
  void record_queueing_delay(Duration queueing_delay);
  void record_frame(std::size_t data_shard_count);
  /// Records how many datagrams one stream has lost in one tick.
  void record_losses(TimePoint now, std::uint64_t loss_count);
  void record_gap(TimePoint now, Duration length);
  void record_decode_time(Duration decode_time);

  /// Lead is added at once and given back gradually, so call it at least once per tick.
  const RequestPlan& plan_requests(TimePoint now, const PlayoutConditions& conditions);

  /// Returns the presentation delay with which the frames of a site need no state lag on a clean link.
  [[nodiscard]] Duration get_required_delay(Duration state_transit_time) const;
  [[nodiscard]] const RequestPlan& get_plan() const { return plan_; }
  [[nodiscard]] std::uint64_t get_lost_datagram_count() const { return lost_datagram_count_; }

 private:
  /// Returns the slack that bridges the expected gaps, or 0.
  [[nodiscard]] Duration choose_gap_slack(TimePoint now, const PlayoutConditions& conditions);
  /// Returns the least slack of a path that is longer or noisier than the reference link, or 0.
  [[nodiscard]] Duration choose_path_slack(TimePoint now, const PlayoutConditions& conditions);
  /// True if the settings and the spare bandwidth allow resends.
  [[nodiscard]] bool may_resend(const PlayoutConditions& conditions) const;
  void plan_timing(TimePoint now, const PlayoutConditions& conditions);
  void plan_protection(TimePoint now, const PlayoutConditions& conditions);
  [[nodiscard]] Duration get_jitter_margin() const;
  [[nodiscard]] Duration get_downlink_margin() const;

  const ClientTuning& tuning_;
  GapHistory gaps_;
  LossModel losses_;
  Duration mean_queueing_delay_{};
  std::uint64_t lost_datagram_count_ = 0;
  TimePoint burst_time_ = distant_past;      ///< Of the latest loss of several datagrams in one tick.
  TimePoint long_path_time_ = distant_past;  ///< When the path was last longer than the reference link.
  TimePoint edge_lateness_time_ = distant_past;
  TimePoint bottleneck_time_ = distant_past;  ///< When the spare bandwidth was last too little for a resend.
  std::uint64_t frame_count_ = 0;
  Duration mean_decode_time_{};
  Duration gap_slack_{};
  RequestPlan plan_;
  TimePoint plan_time_ = distant_past;
};

/// Returns the least round trip of the reference link: 3 ms each way, and 3 ms more per kilometer.
[[nodiscard]] inline Duration get_reference_round_trip(double distance_m) {
  return 6ms + from_seconds(6e-6 * distance_m);
}

/// Returns the time from the seal of a tick until its frame can reach the client.
[[nodiscard]] inline Duration get_state_transit_time(Duration feed_delay, Duration round_trip) {
  return std::clamp<Duration>(feed_delay, {}, 1s) + round_trip / 2;
}

}  // namespace twinrender
