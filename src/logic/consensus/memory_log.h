#pragma once

#include <deque>

#include "logic/consensus/log_entry.h"

namespace twinrender {

/// The entries after the snapshot, some trailing entries before it, and the memberships that they define.
class MemoryLog {
 public:
  [[nodiscard]] LogPosition get_snapshot_position() const { return snapshot_position_; }
  /// Returns the index that precedes the first entry.
  [[nodiscard]] LogIndex get_base_index() const { return base_position_.index; }
  [[nodiscard]] LogIndex get_last_index() const { return base_position_.index + entries_.size(); }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_index()); }
  /// index is from get_base_index() to get_last_index().
  [[nodiscard]] LogPosition get_position(LogIndex index) const;
  [[nodiscard]] bool has_position(LogPosition position) const;
  /// index is from get_base_index() to get_last_index().
  [[nodiscard]] ChainLink get_link(LogIndex index) const;
  /// Returns 0 for an index outside that range.
  [[nodiscard]] EntryHash find_hash(LogIndex index) const;
  [[nodiscard]] EntryHash get_last_hash() const { return find_hash(get_last_index()); }
  [[nodiscard]] bool has_entry(LogPosition position, EntryHash hash) const;
  /// The view is valid until the entry is removed.
  [[nodiscard]] EntryView get_entry(LogIndex index) const;
  /// Returns the mean size of the entries' data.
  [[nodiscard]] std::size_t get_mean_entry_size() const { return entries_.empty() ? 0 : data_size_ / entries_.size(); }
  /// Returns entries after previous_index up to last_index. It stops once their data reaches batch_size_limit, and
  /// before a membership entry that would not come first: libraft records one under its batch's first index.
  [[nodiscard]] EntryBatch get_batch(LogIndex previous_index, LogIndex last_index) const;

  /// Returns the membership in force at index, or at the snapshot if that is later. It is empty for an empty log.
  [[nodiscard]] const IndexedMembership& get_membership_at(LogIndex index) const;
  [[nodiscard]] const Membership& get_latest_members() const { return memberships_.back().members; }

  /// Returns the known starts of terms up to index, including those before the snapshot.
  [[nodiscard]] std::span<const TermStart> get_term_starts(LogIndex index) const;

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  /// Has no effect if index is lower than the commit index.
  void advance_commit_index(LogIndex index);

  /// Removes the entries after index and lowers the commit index to it. Only the replay of records may do the latter.
  void rewind_to(LogIndex index);
  /// Removes the entries from index on, and appends entry there.
  void put_entry(LogIndex index, const EntryView& entry);
  /// Adopts a later snapshot. If the log contains its last entry, trailing_count entries up to it and all later ones
  /// remain. Otherwise none does.
  void compact_to(const SnapshotView& snapshot, std::size_t trailing_count);

  static constexpr std::size_t batch_size_limit = std::size_t{256} << 10U;

 private:
  static constexpr std::ptrdiff_t compacted_term_count_max = 16384;

  struct Entry {
    Term term = 0;
    EntryKind kind = EntryKind::command;
    Bytes data;
    ChainLink link;
  };

  using EntryIterator = std::deque<Entry>::const_iterator;

  void erase_entries(const EntryIterator& first, const EntryIterator& last);

  LogPosition snapshot_position_;
  LogPosition base_position_;
  ChainLink base_link_;
  std::deque<Entry> entries_;
  std::size_t data_size_ = 0;  ///< Of entries_.
  /// The snapshot's membership, followed by that of each later membership entry.
  std::deque<IndexedMembership> memberships_{IndexedMembership{}};
  std::vector<TermStart> term_starts_;
  LogIndex commit_index_ = 0;
};

}  // namespace twinrender
