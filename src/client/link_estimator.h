#pragma once

#include "client/client_settings.h"

namespace twinrender {

/// Learns the radio's jitter and loss over the whole session, because a twin's few frames cannot show their tails, and
/// derives the timing margins and the loss protection of every stream.
class LinkEstimator {
 public:
  explicit LinkEstimator(const ClientTuning& tuning) : tuning_(tuning) {}

  /// queueing_delay is one round trip minus the path's least.
  void record_queueing_delay(Duration queueing_delay);
  /// Records how many shards of a frame's first transmission had not arrived by its refresh.
  void record_frame(TimePoint now, std::size_t missing_shard_count);

  /// Returns how long before a frame's arrival deadline its pose is sent, on a path with this round trip.
  [[nodiscard]] Duration get_pose_lead(TimePoint now, Duration round_trip, Duration latch_time) const;
  /// Returns how much earlier than necessary a frame leaves the edge, at the least.
  [[nodiscard]] Duration get_downlink_margin() const;
  [[nodiscard]] std::uint8_t get_parity_count(TimePoint now, bool is_in_handover) const;
  [[nodiscard]] bool should_request_resends(TimePoint now) const;

 private:
  [[nodiscard]] bool is_lossy(TimePoint now) const;
  [[nodiscard]] Duration get_jitter_margin() const;

  const ClientTuning& tuning_;
  Duration mean_queueing_delay_{};
  TimePoint parity_exhaustion_time_ = distant_past;
  TimePoint burst_time_ = distant_past;
};

}  // namespace twinrender
