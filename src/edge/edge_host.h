#pragma once

#include "edge/work_totals.h"
#include "twinrender/game.h"

namespace twinrender {

/// The measurements and threads that only the host of an EdgeNode has. The defaults describe unlimited resources.
class EdgeHost {
 public:
  virtual ~EdgeHost() = default;

  /// Runs on worker 0's thread.
  [[nodiscard]] virtual HostSample take_sample() const { return {}; }
  /// Returns HostSample::cpu_time. Runs on any worker's thread.
  [[nodiscard]] virtual Duration read_cpu_time() const { return {}; }
  /// Returns a time that advances while the calling worker runs the game's code. Runs on any worker's thread.
  [[nodiscard]] virtual TimePoint read_work_clock() const { return {}; }
  /// Passes the worker's datagrams to the kernel, and returns how many bytes wait there. Runs on that worker's thread.
  [[nodiscard]] virtual std::uint64_t measure_send_queue(std::size_t /*worker_index*/) { return 0; }
  /// Returns a renderer of game, which may load on another thread. Runs on the thread of the worker that will call it.
  [[nodiscard]] virtual std::unique_ptr<Renderer> create_renderer(const Game& game, const RendererSettings& settings) {
    return game.create_renderer(settings);
  }
};

}  // namespace twinrender
