#pragma once

#include <optional>

#include "logic/consensus/intact_disk_record.h"

namespace twinrender {

/// It outlives the node, like its SimulatedDisk. Call reboot_machine() for a power loss, but not for a killed process.
class SimulatedIntactDiskRecord final : public IntactDiskRecord {
 public:
  /// confirms_any_disk plants a bug: an old or empty disk then skips the full rejoin gate.
  explicit SimulatedIntactDiskRecord(bool confirms_any_disk = false) : confirms_any_disk_(confirms_any_disk) {}

  [[nodiscard]] bool confirm_state(const DiskState& loaded) override {
    return confirms_any_disk_ || (state_ && loaded.covers_state(*state_));
  }
  void store_state(const DiskState& state) override { state_ = state; }
  void erase_state(const DiskState& /*loaded*/) override { state_.reset(); }

  void reboot_machine() { state_.reset(); }

 private:
  bool confirms_any_disk_;
  std::optional<DiskState> state_;
};

}  // namespace twinrender
