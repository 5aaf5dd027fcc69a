#pragma once

#include <deque>

#include "edge/edge_host.h"
#include "edge/renderers/instance_renderer.h"
#include "protocol/stream_messages.h"
#include "twinrender/game.h"

namespace twinrender {

/// Passes renderer a past scene whose state the edge lacks. It has no entities, and scene.avatar is a later state.
void advance_without_state(InstanceRenderer& renderer, Scene scene);

/// The time that a worker's PoseReplays may take between two polls, so that they do not delay its frames.
class ReplayBudget {
 public:
  explicit ReplayBudget(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// Call it at the start of each poll. host outlives that poll.
  void refill(TimePoint now, const EdgeHost& host);
  [[nodiscard]] bool is_exhausted() const { return balance_ <= Duration{}; }
  /// Calls advance_without_state(), and deducts its time.
  void advance_renderer(InstanceRenderer& renderer, const Scene& scene);

 private:
  Duration poll_interval_;
  const EdgeHost* host_ = nullptr;
  TimePoint refill_time_ = distant_past;
  Duration balance_{};
};

/// The past poses that a new renderer has yet to advance through, one per tick.
class PoseReplay {
 public:
  explicit PoseReplay(const PoseHistory& history);

  /// Makes the poses end before scene.tick, which must not decrease. The ticks since the previous call get that call's
  /// pose, unless the replay has ended.
  void follow_scene(const Scene& scene);
  /// Passes the oldest poses to renderer while budget lasts and renderer keeps up. It has no effect before the first
  /// follow_scene().
  void advance_renderer(InstanceRenderer& renderer, ReplayBudget& budget);
  [[nodiscard]] bool has_ended() const { return poses_.empty(); }

 private:
  std::deque<ViewPose> poses_;
  /// Of the last follow_scene().
  Tick tick_ = 0;
  Tick state_tick_ = 0;
  ContentVersion content_version_ = 0;
  ViewPose pose_;
  Entity avatar_;
};

}  // namespace twinrender
