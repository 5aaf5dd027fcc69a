#include "logic/consensus/log_branches.h"

#include <algorithm>

namespace twinrender {

LogTail describe_tail(const MemoryLog& log) {
  LogTail tail{log.get_last_position()};
  for (LogIndex index = log.get_commit_index(); index <= log.get_last_index(); ++index) {
    tail.hashes.push_back(log.find_hash(index));
  }
  return tail;
}

std::optional<LogIndex> find_divergence(const MemoryLog& log, const LogTail& tail) {
  for (LogIndex index = tail.get_commit_index(); index <= tail.last_position.index; ++index) {
    if (do_hashes_conflict(log.find_hash(index), tail.get_hash(index))) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<LogPosition> find_divergence(const MemoryLog& log, const EntryBatch& batch) {
  LogPosition position = batch.previous;
  ChainLink link{batch.previous_hash};
  for (auto entry = batch.entries.begin(); position.index <= log.get_last_index(); ++entry) {
    if (position.index >= log.get_base_index() && !log.has_entry(position, link.hash)) {
      return position;
    }
    if (entry == batch.entries.end() || position.index == log.get_last_index()) {
      break;
    }
    link = extend_chain(position, link, *entry);
    position = {entry->term, position.index + 1};
  }
  return std::nullopt;
}

void NamedEntries::add_entry(LogPosition position, EntryHash hash) {
  if (position.index > matched_index_ && pending_entries_.size() < pending_entry_count_max) {
    pending_entries_[position] = hash;
  }
}

LogIndex NamedEntries::update_matched_index(const MemoryLog& log) {
  while (!pending_entries_.empty() && pending_entries_.begin()->first <= log.get_last_position()) {
    const auto [position, hash] = *pending_entries_.begin();
    if (log.has_entry(position, hash)) {
      matched_index_ = std::max(matched_index_, position.index);
    }
    pending_entries_.erase(pending_entries_.begin());
  }
  return matched_index_;
}

}  // namespace twinrender
