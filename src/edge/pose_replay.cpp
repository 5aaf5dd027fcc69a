#include "edge/pose_replay.h"

namespace twinrender {
namespace {

constexpr TickCount replayed_tick_count_max = pose_history_count_max * pose_history_stride;

}  // namespace

void advance_without_state(InstanceRenderer& renderer, Scene scene) {
  Entity avatar = *scene.avatar;
  avatar.position_tick = std::min(avatar.position_tick, scene.state_tick);
  scene.avatar = &avatar;
  renderer.advance(scene, nullptr);
}

void ReplayBudget::refill(TimePoint now, const EdgeHost& host) {
  host_ = &host;
  // A busy worker polls again after each batch of frames.
  if (now - refill_time_ >= poll_interval_ / 2) {
    refill_time_ = now;
    balance_ = poll_interval_ / 4;
  }
}

void ReplayBudget::advance_renderer(InstanceRenderer& renderer, const Scene& scene) {
  const TimePoint start_time = host_->read_work_clock();
  advance_without_state(renderer, scene);
  balance_ -= host_->read_work_clock() - start_time;
}

PoseReplay::PoseReplay(const PoseHistory& history) {
  for (const ViewPose& pose : history.poses) {
    poses_.insert(poses_.end(), pose_history_stride, pose);
  }
}

void PoseReplay::follow_scene(const Scene& scene) {
  if (tick_ != 0 && !has_ended()) {
    poses_.insert(poses_.end(), std::min<TickCount>(Tick(scene.tick) - tick_, replayed_tick_count_max), pose_);
  }
  while (poses_.size() > std::min<TickCount>(scene.tick, replayed_tick_count_max)) {
    poses_.pop_front();
  }
  tick_ = scene.tick;
  state_tick_ = scene.state_tick;
  content_version_ = scene.content_version;
  pose_ = scene.pose;
  avatar_ = *scene.avatar;
}

void PoseReplay::advance_renderer(InstanceRenderer& renderer, ReplayBudget& budget) {
  for (; tick_ != 0 && !has_ended() && !budget.is_exhausted() && renderer.can_advance(); poses_.pop_front()) {
    const Tick tick = tick_ - poses_.size();
    budget.advance_renderer(renderer,
                            {tick, std::min(tick, state_tick_), poses_.front(), &avatar_, {}, content_version_});
  }
}

}  // namespace twinrender
