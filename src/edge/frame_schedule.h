#pragma once

#include "protocol/stream_messages.h"

namespace twinrender {

/// The next tick of an instance. A worker scans these compact values without touching the instances.
struct PendingFrame {
  /// When the frame is rendered at the latest, with an older pose or a predicted state.
  TimePoint deadline = never;
  Tick tick = 0;
  bool has_pose = false;
  bool is_handing_over = false;

  [[nodiscard]] bool is_due(TimePoint now, Tick state_tick, Duration poll_interval) const;
};

/// Decides which tick an instance renders next, when, and with which pose. A frame is rendered as soon as its pose and
/// its state have both arrived, so the uplink margin that the pose did not need protects the downlink.
class FrameSchedule {
 public:
  void add_update(TimePoint now, const StreamUpdate& update, Duration poll_interval);
  [[nodiscard]] PendingFrame get_pending_frame() const;
  /// Skips ticks that can no longer reach their refresh.
  void skip_late_ticks(TimePoint now, Duration poll_interval);
  /// Returns the pose for the pending tick. If that is lost, it returns the next later one, or else the latest.
  [[nodiscard]] const PoseSample& get_pose() const;
  void finish_tick(bool is_rendered);

 private:
  struct NamedPose {
    Tick tick = 0;
    PoseSample sample;
  };

  [[nodiscard]] TimePoint get_deadline(Tick tick) const;

  std::array<NamedPose, 16> poses_{};
  std::optional<std::uint8_t> timeline_id_;
  /// The deadline of tick origin_tick_.
  WindowedMinimum<TimePoint> origin_deadline_{250ms};
  Tick origin_tick_ = 0;
  /// When an update last made the deadlines advance.
  TimePoint advance_time_ = distant_past;
  Tick newest_pose_tick_ = 0;
  Tick next_tick_ = 0;
  Tick rendered_tick_ = 0;
};

}  // namespace twinrender
