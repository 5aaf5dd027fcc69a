#include "logic/state/stall_registry.h"

#include "world/site_table.h"

namespace twinrender {
namespace {

/// Most players near a boundary do not cross it, so the least rate is low.
constexpr RecurrenceTest boundary_test{.decay_shift = 7, .episode_count_min = 3, .exposure_per_gap_max_s = 200};
/// An edge's record only rejects duplicate commands, which arrive sooner than this.
constexpr std::uint64_t record_entry_count = 30 * ticks_per_second;

}  // namespace

StallRegistry::StallRegistry() : boundary_gaps_(boundary_test), interior_gaps_(boundary_test) {}

void StallRegistry::begin_entry() {
  if (++entry_number_ % ticks_per_second == 0) {
    boundary_gaps_.finish_second();
    interior_gaps_.finish_second();
    absl::erase_if(records_,
                   [&](const auto& entry) { return entry_number_ - entry.second.entry_number >= record_entry_count; });
  }
}

void StallRegistry::apply_command(const ReportStallsCommand& command) {
  const auto entry = records_.find(command.boot_id);
  if (entry != records_.end() ? command.request_tick <= entry->second.request_tick
                              : records_.size() >= site_count_max) {
    return;
  }
  records_[command.boot_id] = {command.boot_id, command.request_tick, entry_number_};
  boundary_gaps_.add_sample(command.boundary_sample);
  interior_gaps_.add_sample(command.interior_sample);
}

StallDigest StallRegistry::get_digest() const {
  const GapProfile profile = boundary_gaps_.get_profile(&interior_gaps_);
  return {profile, profile.is_empty() ? boundary_gaps_.get_suspected_profile(interior_gaps_) : GapProfile{}};
}

void StallRegistry::save(WireWriter& writer) const {
  writer(entry_number_, boundary_gaps_, interior_gaps_, Varint{records_.size()});
  for (const auto& [boot_id, record] : records_) {
    writer(record);
  }
}

void StallRegistry::load(WireReader& reader, std::uint32_t snapshot_version) {
  Varint record_count;
  reader(entry_number_, boundary_gaps_, interior_gaps_, record_count);
  records_.clear();
  for (std::uint64_t index = 0; index < record_count.value && reader.is_valid(); ++index) {
    EdgeRecord record;
    reader(record);
    if (snapshot_version == 3) {
      std::vector<Hotspot> discarded_hotspots;
      reader(discarded_hotspots);
    }
    records_.emplace(record.boot_id, record);
  }
}

}  // namespace twinrender
