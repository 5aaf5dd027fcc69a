#pragma once

#include "client/client_settings.h"
#include "client/rate/rate_controller.h"

namespace twinrender {

struct StreamConditions {
  Duration round_trip{};  ///< Of the slowest stream.
  Duration latch_time{};
  std::size_t stream_count = 1;
  bool is_in_handover = false;
  bool is_handover_expected = false;
  bool is_near_boundary = false;
};

/// How the client asks for the next frames.
struct RequestPlan {
  /// How long before a frame's arrival deadline its pose is sent.
  Duration pose_lead{};
  /// How much earlier than necessary a frame leaves the edge, at the least.
  Duration downlink_margin{};
  std::uint8_t parity_count = 0;
  /// Less than parity_count if bandwidth is short, since a twin's lost frame only delays the gate.
  std::uint8_t twin_parity_count = 0;
  /// How long before its arrival deadline a missing frame is requested again. Absent if it is not.
  std::optional<Duration> resend_lead;
  /// How long one frame occupies the downlink.
  Duration transmission_time{};
};

/// Learns the radio's jitter, loss and bandwidth over the whole session, because a twin's few frames cannot show their
/// tails, and derives the timing margins and the loss protection of every stream. See journal/loss-recovery.md.
class LinkEstimator {
 public:
  LinkEstimator(const ClientTuning& tuning, const RateController& rate) : tuning_(tuning), bandwidth_(rate) {}

  /// queueing_delay is one round trip minus the path's least.
  void record_queueing_delay(Duration queueing_delay);
  /// Records how many datagrams one stream has lost in one tick.
  void record_losses(TimePoint now, std::uint64_t loss_count);

  [[nodiscard]] RequestPlan plan_requests(TimePoint now, const StreamConditions& conditions) const;
  /// Returns the presentation delay with which the frames of a site need no prediction.
  [[nodiscard]] Duration get_required_delay(Duration feed_delay, Duration round_trip) const;
  /// False if a second stream would overload the downlink even with one parity shard between them.
  [[nodiscard]] bool can_carry_twin() const { return bandwidth_.get_spare_shard_count(2) >= 1; }
  [[nodiscard]] std::uint64_t get_lost_datagram_count() const { return lost_datagram_count_; }

 private:
  [[nodiscard]] Duration get_jitter_margin() const;
  [[nodiscard]] Duration get_downlink_margin() const;

  const ClientTuning& tuning_;
  const RateController& bandwidth_;
  Duration mean_queueing_delay_{};
  TimePoint parity_exhaustion_time_ = distant_past;
  TimePoint burst_time_ = distant_past;
  std::uint64_t lost_datagram_count_ = 0;
};

}  // namespace twinrender
