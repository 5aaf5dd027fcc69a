#pragma once

#include <functional>
#include <list>

#include "scenario/scenario.h"
#include "simulator/simulated_server.h"

namespace twinrender {

/// The scenario's faults that are in effect, so that the end of one leaves those that overlap it in place.
class ActiveFaults {
 public:
  /// What one fault does to one server.
  struct Effect {
    const Fault* fault = nullptr;
    SimulatedServer* server = nullptr;
    std::function<void()> end;
    /// Restores a setting that a restart or another fault's end has reset. Empty if the fault has none.
    std::function<void()> reapply;
  };

  void add_effect(Effect effect) { effects_.push_back(std::move(effect)); }
  void end_fault(const Fault& fault);

 private:
  void end_effect(const Effect& ended);

  std::list<Effect> effects_;  ///< In the order of their starts.
};

}  // namespace twinrender
