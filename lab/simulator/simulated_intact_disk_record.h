#pragma once

#include "logic/consensus/intact_disk_record.h"

namespace twinrender {

/// It outlives the node, like its SimulatedDisk. Call reboot_machine() for a power loss, but not for a killed process.
/// Assigning an earlier copy makes it stale.
class SimulatedIntactDiskRecord final : public IntactDiskRecord {
 public:
  /// confirms_any_disk plants a bug: an old disk then skips the full rejoin gate, also after a reboot.
  explicit SimulatedIntactDiskRecord(bool confirms_any_disk = false) : confirms_any_disk_(confirms_any_disk) {}

  [[nodiscard]] std::optional<RecordContents> load_contents(const DiskState& loaded) override {
    return confirms_any_disk_ && contents_ ? RecordContents{loaded, contents_->freshness} : contents_;
  }
  void store_contents(const RecordContents& contents) override { contents_ = contents; }
  void erase_contents(const DiskState& /*loaded*/) override { contents_.reset(); }

  void reboot_machine() { contents_ = confirms_any_disk_ ? contents_ : std::nullopt; }

 private:
  bool confirms_any_disk_;
  std::optional<RecordContents> contents_;
};

}  // namespace twinrender
