// A leader that is rolled back or cloned appends different entries at one position. Their logs are branches.
#pragma once

#include <map>

#include "logic/consensus/memory_log.h"

namespace twinrender {

/// The part of a log that another log can contradict without a fork of committed entries.
struct LogTail {
  LogPosition last_position;
  /// Of the last committed entry, and of each later one.
  std::vector<EntryHash> hashes;

  [[nodiscard]] bool is_well_formed() const { return hashes.size() <= last_position.index + 1; }
  [[nodiscard]] LogIndex get_commit_index() const { return last_position.index + 1 - hashes.size(); }
  [[nodiscard]] EntryHash get_hash(LogIndex index) const { return hashes.at(index - get_commit_index()); }
  static void visit_fields(auto& self, auto& visit) { visit(self.last_position, self.hashes); }
};

[[nodiscard]] LogTail describe_tail(const MemoryLog& log);
/// Returns the first index at which the hashes of log and tail conflict.
[[nodiscard]] std::optional<LogIndex> find_divergence(const MemoryLog& log, const LogTail& tail);
/// Returns the first position of batch, including the previous one, at whose index log holds another entry.
[[nodiscard]] std::optional<LogPosition> find_divergence(const MemoryLog& log, const EntryBatch& batch);

/// The entries that one peer has named, which count only once this log holds them. They may arrive before the entries.
class NamedEntries {
 public:
  void add_entry(LogPosition position, EntryHash hash);
  /// Returns the index of the last named entry that log has held, or 0.
  LogIndex update_matched_index(const MemoryLog& log);
  [[nodiscard]] LogIndex get_matched_index() const { return matched_index_; }

 private:
  static constexpr std::size_t pending_entry_count_max = 512;

  std::map<LogPosition, EntryHash> pending_entries_;
  LogIndex matched_index_ = 0;
};

}  // namespace twinrender
