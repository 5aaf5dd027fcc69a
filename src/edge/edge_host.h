#pragma once

#include "edge/renderers/renderer_driver.h"
#include "edge/work_totals.h"
#include "protocol/address.h"
#include "protocol/errors.h"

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
  /// Runs on worker 0's thread.
  [[nodiscard]] virtual HostMemory get_memory() const { return {}; }
  /// Returns whether the gateway relays a browser from source. Runs on worker 0's thread.
  [[nodiscard]] virtual bool is_gateway_path(const Address& /*source*/) const { return false; }
  /// Attaches driver to its slot, and runs its steps outside the workers until the last. Throws std::system_error if
  /// resources are lacking. Runs on worker 0's thread, and never for a game with inline renderers.
  [[nodiscard]] virtual std::unique_ptr<RendererExecutor> start_renderer(std::unique_ptr<RendererDriver> /*driver*/) {
    throw InvariantError("this host requires GameProfile::has_inline_renderers");
  }
  /// Has the worker call EdgeNode::send_completed_frame() without waiting for its next poll. Runs on any thread.
  virtual void wake_worker(std::size_t /*worker_index*/) {}
};

}  // namespace twinrender
