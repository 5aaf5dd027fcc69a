#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// A record of another version confirms nothing.
inline constexpr std::uint8_t intact_disk_record_version = 3;

/// Counts the records of a node's log. Each start begins a new segment, so the counter never repeats.
struct WriteCounter {
  std::uint64_t segment_number = 0;
  std::uint64_t record_count = 0;

  auto operator<=>(const WriteCounter&) const = default;
};

/// What is durable in a data directory.
struct DiskState {
  std::uint64_t cluster_id = 0;
  std::uint64_t node_id = 0;
  std::uint64_t term = 0;
  WriteCounter write_counter;
  std::uint64_t last_entry_term = 0;
  std::uint64_t last_entry_index = 0;

  /// Returns whether this disk holds every promise of recorded. It may hold later writes: the node made no promise that
  /// depends on them, since it would have recorded them first.
  [[nodiscard]] bool covers_state(const DiskState& recorded) const {
    return cluster_id == recorded.cluster_id && node_id == recorded.node_id && term >= recorded.term &&
           write_counter >= recorded.write_counter &&
           (last_entry_term > recorded.last_entry_term ||
            (last_entry_term == recorded.last_entry_term && last_entry_index >= recorded.last_entry_index));
  }
};

/// Identifies one record of a node. A node that cannot continue its record starts a later generation, and tells the
/// voters before it makes a promise. They then refuse the records that it has left with other users or machines.
struct RecordGeneration {
  std::uint64_t number = 0;  ///< 0 if there is no record.
  std::uint64_t random_bits = 0;

  auto operator<=>(const RecordGeneration&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.number, self.random_bits); }
};

struct NodeGeneration {
  std::uint64_t node_id = 0;
  RecordGeneration generation;

  static void visit_fields(auto& self, auto& visit) { visit(self.node_id, self.generation); }
};

/// The latest known generation of each node.
using GenerationTable = std::vector<NodeGeneration>;

/// Bounds a peer's monotonic clock minus this machine's.
struct PeerClockOffset {
  std::uint64_t node_id = 0;
  Duration measurement_time{};
  Duration offset_min{};
  Duration offset_max{};

  static void visit_fields(auto& self, auto& visit) {
    visit(self.node_id, self.measurement_time, self.offset_min, self.offset_max);
  }
};

/// Other clocks minus this machine's monotonic clock. See LostTimeDetector.
struct ClockOffsets {
  Duration wall_clock_offset{};
  std::vector<PeerClockOffset> peers;
  Duration activity_time{};  ///< When the node last ran, on the monotonic clock.

  static void visit_fields(auto& self, auto& visit) { visit(self.wall_clock_offset, self.peers, self.activity_time); }
};

/// What shows that a record is its node's latest, and that the peers' records are theirs.
struct RecordFreshness {
  RecordGeneration generation;
  GenerationTable known_generations;
  ClockOffsets clock_offsets;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.generation, self.known_generations, self.clock_offsets);
  }
};

struct RecordContents {
  DiskState disk_state;
  RecordFreshness freshness;
};

/// A node's last DiskState, kept outside its data directory in memory that survives the process but not the machine.
/// Unless it is stale, it proves to the next start that the disk was not rolled back. Losing it is always safe.
class IntactDiskRecord {
 public:
  virtual ~IntactDiskRecord() = default;

  /// Returns what was stored since this machine booted for the cluster and node that loaded names.
  [[nodiscard]] virtual std::optional<RecordContents> load_contents(const DiskState& loaded) = 0;
  /// Once it returns, no start can see earlier contents. Throws DiskError otherwise.
  virtual void store_contents(const RecordContents& contents) = 0;
  /// Removes the contents for the cluster and node that loaded names.
  virtual void erase_contents(const DiskState& loaded) = 0;
};

}  // namespace twinrender
