#pragma once

#include "edge/renderers/renderer_driver.h"
#include "edge/work_totals.h"

namespace twinrender {

/// Gives each pooled renderer a thread for its whole life, since a graphics context belongs to the thread that creates
/// it, and only a thread can be left behind in a call that never returns. Thread-safe.
class RendererThreads {
 public:
  /// The threads keep game alive. The destructor waits for at most exit_timeout until they have ended, and abandons
  /// the others.
  explicit RendererThreads(std::shared_ptr<const Game> game, Duration exit_timeout = 5s);
  RendererThreads(const RendererThreads&) = delete;
  RendererThreads& operator=(const RendererThreads&) = delete;
  ~RendererThreads();

  /// See EdgeHost::start_renderer().
  [[nodiscard]] std::unique_ptr<RendererExecutor> start_thread(std::unique_ptr<RendererDriver> driver);
  /// Measures the memory again, as each load does at its end. It may block. With inline renderers it does nothing.
  void reload_memory();
  [[nodiscard]] HostMemory get_memory() const;

 private:
  struct SharedState;
  class Thread;

  Duration exit_timeout_;
  std::shared_ptr<SharedState> state_;
};

/// True if a thread may still run the game's code. The process must then end without running destructors.
[[nodiscard]] bool has_abandoned_renderer_threads();

}  // namespace twinrender
