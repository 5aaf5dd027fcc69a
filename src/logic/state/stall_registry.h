#pragma once

#include <absl/container/btree_map.h>

#include "protocol/commands.h"
#include "protocol/gap_statistics.h"

namespace twinrender {

/// The replicated statistics of the gaps at all cell boundaries. They age by log entries, so they survive an outage.
class StallRegistry {
 public:
  StallRegistry();

  void begin_entry();
  void apply_command(const ReportStallsCommand& command);
  [[nodiscard]] StallDigest get_digest() const;

  void save(WireWriter& writer) const;
  void load(WireReader& reader, std::uint32_t snapshot_version);

 private:
  struct EdgeRecord {
    BootId boot_id = 0;
    Tick request_tick = 0;
    std::uint64_t entry_number = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.boot_id, self.request_tick, self.entry_number); }
  };

  std::uint64_t entry_number_ = 0;
  GapStatistics boundary_gaps_;
  GapStatistics interior_gaps_;
  absl::btree_map<BootId, EdgeRecord> records_;
};

}  // namespace twinrender
