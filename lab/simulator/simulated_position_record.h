#pragma once

#include "logic/consensus/position_record.h"

namespace twinrender {

/// It outlives the node, like its SimulatedDisk. Call reboot_machine() for a power loss, but not for a killed process.
/// Assigning an earlier copy makes it stale.
class SimulatedPositionRecord final : public PositionRecord {
 public:
  [[nodiscard]] std::optional<LogPosition> load_position(const RecordedPosition& loaded) override {
    return recorded_.cluster_id == loaded.cluster_id ? std::optional(recorded_.position) : std::nullopt;
  }
  void store_position(const RecordedPosition& recorded) override { recorded_ = recorded; }

  void reboot_machine() { recorded_ = {}; }

 private:
  RecordedPosition recorded_;
};

}  // namespace twinrender
