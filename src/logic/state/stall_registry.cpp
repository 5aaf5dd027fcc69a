#include "logic/state/stall_registry.h"

#include "world/site_table.h"

namespace twinrender {
namespace {

/// Most players near a boundary do not cross it, so the least rate is low.
constexpr RecurrenceTest boundary_test{.decay_shift = 7, .episode_count_min = 3, .exposure_per_gap_max_s = 200};
/// The hotspots of an edge that has stopped stay this long, while its successor learns them again.
constexpr std::uint64_t record_entry_count = 600 * ticks_per_second;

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
  records_[command.boot_id] = {command.boot_id, command.request_tick, entry_number_, command.hotspots};
  boundary_gaps_.add_sample(command.boundary_sample);
  interior_gaps_.add_sample(command.interior_sample);
}

StallDigest StallRegistry::get_digest(CoarsePosition site_position) const {
  const Projection projection(site_position.to_degrees());
  std::vector<std::pair<double, const Hotspot*>> candidates;
  for (const auto& [boot_id, record] : records_) {
    for (const Hotspot& hotspot : record.hotspots) {
      candidates.emplace_back(get_squared_length(projection.project(hotspot.center.to_degrees())), &hotspot);
    }
  }
  std::vector<std::pair<double, const Hotspot*>> nearest(std::min(candidates.size(), hotspots_per_digest_max));
  const auto get_distance = [](const auto& candidate) { return candidate.first; };
  std::ranges::partial_sort_copy(candidates, nearest, {}, get_distance, get_distance);

  StallDigest digest{.boundary_gaps = boundary_gaps_.get_profile(&interior_gaps_)};
  for (const auto& [squared_distance, hotspot] : nearest) {
    digest.hotspots.push_back(*hotspot);
  }
  return digest;
}

void StallRegistry::save(WireWriter& writer) const {
  writer(entry_number_, boundary_gaps_, interior_gaps_, Varint{records_.size()});
  for (const auto& [boot_id, record] : records_) {
    writer(record);
  }
}

void StallRegistry::load(WireReader& reader) {
  std::vector<EdgeRecord> records;
  reader(entry_number_, boundary_gaps_, interior_gaps_, records);
  records_.clear();
  for (const EdgeRecord& record : records) {
    records_.emplace(record.boot_id, record);
  }
}

}  // namespace twinrender
