#pragma once

#include "edge/renderers/renderer_driver.h"
#include "simulator/scheduler.h"
#include "simulator/simulated_process.h"

namespace twinrender {

/// Runs a RendererDriver in virtual time, as a thread of process would. It takes no CPU time.
class SimulatedRendererThread final : public RendererExecutor {
 public:
  /// Returns how long a step blocks before it takes effect.
  using StepTime = std::function<Duration(RendererStep)>;

  /// The first three arguments outlive this object.
  SimulatedRendererThread(SimulatedProcess& process, Scheduler& scheduler, const StepTime& step_time,
                          std::unique_ptr<RendererDriver> driver);

 private:
  void schedule_action(Duration delay, std::function<void()> action);
  void wake_up();
  void start_step();

  SimulatedProcess& process_;
  Scheduler& scheduler_;
  const StepTime& step_time_;
  /// Scheduled actions hold a weak pointer, since a crash destroys this object.
  std::shared_ptr<RendererDriver> driver_;
  bool is_busy_ = false;
};

}  // namespace twinrender
