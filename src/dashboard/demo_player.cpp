#include "dashboard/demo_player.h"

#include <absl/strings/escaping.h>

#include "dashboard/gate_scores.h"
#include "imaging/rgb_image.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

constexpr Duration watch_timeout = 10s;
constexpr Duration step_interval = 1ms;
constexpr Duration retry_delay = 1s;
constexpr Duration frame_timeout = 500ms;
constexpr std::size_t queued_tap_count_max = 64;
constexpr std::array<std::string_view, 5> phase_names{"playing", "twin requested", "twin warming up",
                                                      "comparing frames", "switched"};

std::string encode_frame(const FrameFormat& format, ByteView frame) {
  const Bytes png = convert_frame(format, frame).encode_png();
  return absl::Base64Escape({reinterpret_cast<const char*>(png.data()), png.size()});
}

json describe_pair(const FrameFormat& format, const ComparedPair& pair) {
  return {{"tick", pair.tick},
          {"source_site_id", pair.source_site_id},
          {"twin_site_id", pair.twin_site_id},
          {"source_png", encode_frame(format, pair.source)},
          {"twin_png", encode_frame(format, pair.twin)},
          {"matched_frame_count", pair.matched_frame_count},
          {"scores", describe_gate_scores(pair.scores)}};
}

json describe_state(const FrameFormat& format, const DemoState& state, Tick known_pair_tick) {
  const bool has_frames = !state.displayed.empty() && Clock::now() - state.display_time < frame_timeout;
  json result{{"phase", has_frames ? get_enum_name(phase_names, state.phase) : "no frames"}};
  if (!state.error.empty()) {
    result["error"] = "The demo player has no session: " + state.error;
  }
  if (state.position) {
    result["position"] = {{"latitude", state.position->latitude}, {"longitude", state.position->longitude}};
  }
  if (!state.displayed.empty()) {
    result.update(
        {{"displayed_png", encode_frame(format, state.displayed)}, {"tick", state.tick}, {"site_id", state.site_id}});
  }
  if (state.pair && state.pair->tick != known_pair_tick) {
    result["pair"] = describe_pair(format, *state.pair);
  }
  if (const std::optional<DemoTap>& tap = state.tap) {
    result["tap"]["number"] = tap->number;
    if (const std::optional<InputAcknowledged>& acknowledgement = tap->acknowledgement) {
      result["tap"].update(
          {{"tick", acknowledgement->tick}, {"latency_s", to_seconds(acknowledgement->time - tap->time)}});
    }
  }
  return result;
}

}  // namespace

DemoPlayer::DemoPlayer(const Game& game, const ClusterMonitor& monitor)
    : game_(scale_game(game, monitor.get_snapshot()->frame_scale)),
      monitor_(monitor),
      thread_(std::bind_front(&DemoPlayer::run_sessions, this)) {}

json DemoPlayer::watch_state(Tick known_pair_tick) {
  std::unique_lock lock(mutex_);
  watch_deadline_ = Clock::now() + watch_timeout;
  const DemoState state = state_;
  lock.unlock();
  watch_condition_.notify_one();
  return describe_state(game_->get_profile().frame_format, state, known_pair_tick);
}

void DemoPlayer::queue_tap(double x) {
  const std::scoped_lock lock(mutex_);
  if (state_.displayed.empty()) {
    throw InputError("the demo player has no session");
  }
  if (queued_taps_.size() == queued_tap_count_max) {
    throw InputError(fmt::format("{} taps already wait for the demo player", queued_tap_count_max));
  }
  queued_taps_.push_back(x);
}

bool DemoPlayer::is_watched() const {
  return Clock::now() < watch_deadline_;
}

void DemoPlayer::run_sessions(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (watch_condition_.wait(lock, stop, [this] { return is_watched(); }) && !stop.stop_requested()) {
    lock.unlock();
    std::string error_text;
    try {
      play_session(stop);
    } catch (const std::exception& error) {
      error_text = error.what();
    }
    lock.lock();
    state_ = {.error = error_text};
    queued_taps_.clear();
    watch_condition_.wait_for(lock, stop, retry_delay, [] { return false; });
  }
}

void DemoPlayer::play_session(const std::stop_token& stop) {
  DemoSession session(*game_, *monitor_.get_snapshot());
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(step_interval);
    if (session.run_step(*monitor_.get_snapshot())) {
      const std::scoped_lock lock(mutex_);
      if (!is_watched()) {
        return;
      }
      for (const double x : std::exchange(queued_taps_, {})) {
        session.send_tap(x);
      }
      state_ = session.get_state();
    }
  }
}

}  // namespace twinrender
