#include "logic/consensus/memory_log.h"

#include <algorithm>

#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {

LogPosition MemoryLog::get_position(LogIndex index) const {
  return index == base_position_.index ? base_position_ : LogPosition{get_entry(index).term, index};
}

bool MemoryLog::has_position(LogPosition position) const {
  return position.index >= get_base_index() && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

ChainLink MemoryLog::get_link(LogIndex index) const {
  return index == get_base_index() ? base_link_ : entries_.at(index - get_base_index() - 1).link;
}

EntryHash MemoryLog::find_hash(LogIndex index) const {
  return index >= get_base_index() && index <= get_last_index() ? get_link(index).hash : 0;
}

bool MemoryLog::has_entry(LogPosition position, EntryHash hash) const {
  return has_position(position) && !do_hashes_conflict(find_hash(position.index), hash);
}

EntryView MemoryLog::get_entry(LogIndex index) const {
  check_invariant(index > get_base_index() && index <= get_last_index(),
                  "index={} must be above base_index={} and at most last_index={}", index, get_base_index(),
                  get_last_index());
  const Entry& entry = entries_[index - get_base_index() - 1];
  return {entry.term, entry.kind, entry.data};
}

EntryBatch MemoryLog::get_batch(LogIndex previous_index, LogIndex last_index) const {
  EntryBatch batch{.previous = get_position(previous_index), .previous_hash = find_hash(previous_index)};
  std::size_t size = 0;
  for (LogIndex index = previous_index + 1; index <= last_index && size < batch_size_limit; ++index) {
    const EntryView entry = get_entry(index);
    if (entry.kind == EntryKind::membership && !batch.entries.empty()) {
      break;
    }
    batch.entries.push_back(entry);
    size += sizeof entry + entry.data.size();
  }
  return batch;
}

const IndexedMembership& MemoryLog::get_membership_at(LogIndex index) const {
  return *std::prev(
      std::ranges::upper_bound(memberships_.begin() + 1, memberships_.end(), index, {}, &IndexedMembership::index));
}

std::span<const TermStart> MemoryLog::get_term_starts(LogIndex index) const {
  return {term_starts_.begin(), std::ranges::upper_bound(term_starts_, index, {}, &TermStart::index)};
}

void MemoryLog::advance_commit_index(LogIndex index) {
  check_invariant(index <= get_last_index(), "commit_index={} exceeds last_index={}", index, get_last_index());
  commit_index_ = std::max(commit_index_, index);
}

void MemoryLog::erase_entries(const EntryIterator& first, const EntryIterator& last) {
  std::for_each(first, last, [this](const Entry& entry) { data_size_ -= entry.data.size(); });
  entries_.erase(first, last);
}

void MemoryLog::rewind_to(LogIndex index) {
  erase_entries(entries_.begin() + (index - get_base_index()), entries_.end());
  term_starts_.resize(get_term_starts(index).size());
  while (memberships_.back().index > index) {
    memberships_.pop_back();
  }
  commit_index_ = std::min(commit_index_, index);
}

void MemoryLog::put_entry(LogIndex index, const EntryView& entry) {
  check_invariant(index > commit_index_ && index <= get_last_index() + 1,
                  "index={} must be above commit_index={} and at most one above last_index={}", index, commit_index_,
                  get_last_index());
  rewind_to(index - 1);
  if (entry.term > get_last_position().term) {
    const ByteView tag = entry.kind == EntryKind::barrier ? entry.data : ByteView{};
    term_starts_.push_back({entry.term, index, decode_message<std::uint32_t>(tag).value_or(0)});
  }
  entries_.push_back({entry.term, entry.kind, Bytes(entry.data.begin(), entry.data.end()),
                      extend_chain(get_last_position(), get_link(index - 1), entry)});
  data_size_ += entry.data.size();
  if (entry.kind == EntryKind::membership) {
    // A leader appends a membership only after the previous one has committed.
    advance_commit_index(memberships_.back().index);
    memberships_.push_back({index, decode_message<Membership>(entry.data).value()});
  }
}

void MemoryLog::compact_to(const SnapshotView& snapshot, std::size_t trailing_count) {
  const LogIndex index = snapshot.position.index;
  check_invariant(index >= snapshot_position_.index, "snapshot_index={} precedes the current one, {}", index,
                  snapshot_position_.index);
  if (has_entry(snapshot.position, snapshot.link.hash)) {
    const std::size_t removed_count = index - get_base_index() - std::min(trailing_count, index - get_base_index());
    base_link_ = get_link(get_base_index() + removed_count);
    base_position_ = get_position(get_base_index() + removed_count);
    erase_entries(entries_.begin(), entries_.begin() + removed_count);
    std::erase_if(memberships_, [&](const IndexedMembership& membership) { return membership.index <= index; });
    const std::ptrdiff_t excess_count = std::ssize(get_term_starts(index)) - compacted_term_count_max;
    term_starts_.erase(term_starts_.begin(), term_starts_.begin() + std::max<std::ptrdiff_t>(excess_count, 0));
  } else {
    check_invariant(index > commit_index_, "snapshot_index={} conflicts with the log, whose commit_index={}", index,
                    commit_index_);
    base_position_ = snapshot.position;
    base_link_ = snapshot.link;
    erase_entries(entries_.begin(), entries_.end());
    memberships_.clear();
    term_starts_ = snapshot.term_starts;
    if (term_starts_.empty()) {
      term_starts_.push_back({snapshot.position.term, index});
    }
  }
  memberships_.push_front(snapshot.membership);
  snapshot_position_ = snapshot.position;
  advance_commit_index(index);
}

}  // namespace twinrender
