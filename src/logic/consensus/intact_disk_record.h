#pragma once

#include <compare>
#include <cstdint>

namespace twinrender {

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

/// A node's last DiskState, kept outside its data directory in memory that survives the process but not the machine.
/// It proves to the next start that the disk was not rolled back. Losing it is always safe.
class IntactDiskRecord {
 public:
  virtual ~IntactDiskRecord() = default;

  /// Returns whether a state was stored since this machine booted, and loaded covers it.
  [[nodiscard]] virtual bool confirm_state(const DiskState& loaded) = 0;
  /// Once it returns, no start can see an earlier state. Throws DiskError otherwise.
  virtual void store_state(const DiskState& state) = 0;
  /// Removes the stored state of the cluster and node that loaded names.
  virtual void erase_state(const DiskState& loaded) = 0;
};

}  // namespace twinrender
