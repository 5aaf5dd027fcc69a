#pragma once

#include <absl/container/btree_map.h>

#include "protocol/commands.h"
#include "protocol/gap_statistics.h"

namespace twinrender {

/// The replicated knowledge of the city's stalls: the gaps at all cell boundaries, and each edge's hotspots. It ages by
/// log entries, so it survives an outage.
class StallRegistry {
 public:
  StallRegistry();

  void begin_entry();
  void apply_command(const ReportStallsCommand& command);
  [[nodiscard]] StallDigest get_digest(CoarsePosition site_position) const;

  void save(WireWriter& writer) const;
  void load(WireReader& reader);

 private:
  struct EdgeRecord {
    BootId boot_id = 0;
    Tick request_tick = 0;
    std::uint64_t entry_number = 0;
    std::vector<Hotspot> hotspots;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.boot_id, self.request_tick, self.entry_number, self.hotspots);
    }
  };

  std::uint64_t entry_number_ = 0;
  GapStatistics boundary_gaps_;
  GapStatistics interior_gaps_;
  absl::btree_map<BootId, EdgeRecord> records_;
};

}  // namespace twinrender
