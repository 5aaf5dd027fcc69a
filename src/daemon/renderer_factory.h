#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <mutex>

#include "twinrender/game.h"

namespace twinrender {

class RendererThread;

/// Keeps a slow Game::create_renderer() from blocking a worker's other sessions. A renderer may be bound to the thread
/// that creates it, so a slow one gets its own thread for its whole life, and the worker waits for each call.
/// Thread-safe. See journal/bugs/edge/slow-renderer-creation.md.
class RendererFactory {
 public:
  RendererFactory();
  /// Waits for the renderers' threads. It requires that every result of create_renderer() has been destroyed.
  ~RendererFactory();

  /// Measures the creation of game's renderers on the calling thread, before any session exists.
  /// At most three renderers, and at most renderer_count_max, exist at once.
  void measure_creation(const Game& game, const RendererSettings& settings, std::size_t renderer_count_max);
  /// A renderer with its own thread is not ready until it has been created, and throws a failure of that from
  /// is_ready(). game outlives this object.
  [[nodiscard]] std::unique_ptr<Renderer> create_renderer(const Game& game, const RendererSettings& settings);

 private:
  [[nodiscard]] std::unique_ptr<Renderer> create_timed_renderer(const Game& game, const RendererSettings& settings);

  std::mutex mutex_;  ///< Guards changes of the other members.
  /// The duration of the slow creations, less a share for each fast one that has followed.
  std::chrono::nanoseconds unamortized_time_{};
  /// Since unamortized_time_ was last 0, up to the count from which renderers get their own threads.
  std::atomic<int> slow_creation_count_ = 0;
  std::list<RendererThread> threads_;
};

}  // namespace twinrender
