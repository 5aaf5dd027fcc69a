#pragma once

#include <condition_variable>

#include "dashboard/demo_session.h"

namespace twinrender {

/// Plays a DemoSession on a thread of its own, only while a page asks for its state. Thread-safe.
class DemoPlayer {
 public:
  /// game and monitor must outlive the player.
  DemoPlayer(const Game& game, const ClusterMonitor& monitor);

  /// Returns the state, with frames as PNG in Base64. It omits the compared pair if that has known_pair_tick.
  [[nodiscard]] nlohmann::json watch_state(Tick known_pair_tick);
  /// See DemoSession::send_tap(). Throws InputError if too many taps wait.
  void queue_tap(double x);

 private:
  [[nodiscard]] bool is_watched() const;
  void run_sessions(const std::stop_token& stop);
  void play_session(const std::stop_token& stop);

  std::shared_ptr<const Game> game_;
  const ClusterMonitor& monitor_;
  std::mutex mutex_;
  std::condition_variable_any watch_condition_;
  TimePoint watch_deadline_;
  DemoState state_;
  std::vector<double> queued_taps_;
  std::jthread thread_;
};

}  // namespace twinrender
