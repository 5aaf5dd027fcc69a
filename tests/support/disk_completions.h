#pragma once

#include "simulator/simulated_disk.h"

namespace twinrender {

/// Passes every completion that is due to node, a LogicNode or a Consensus.
void deliver_disk_completions(TimePoint now, SimulatedDisk& disk, auto& node) {
  while (const std::optional<DiskCompletion> completion = disk.take_completion()) {
    node.handle_disk_completion(now, *completion);
  }
}

}  // namespace twinrender
