#include "logic/consensus/entry_applier.h"

#include <algorithm>
#include <utility>

namespace twinrender {
namespace {

/// Entries kept in memory before the snapshot, so that a peer that lags slightly needs no copy of it.
constexpr std::uint64_t trailing_entry_count_max = 256;
/// Large entries force a snapshot before the interval ends, which bounds memory, disk use and the time to restart.
constexpr std::size_t segment_count_limit = 16;
constexpr std::size_t segment_count_spread = 8;
/// So do expensive entries. The members' limits differ, like their phases.
constexpr Duration apply_time_limit = 1s;
constexpr Duration apply_time_step = 50ms;
/// For a large state, all three limits grow with its size. Snapshots then write at most 8 MB/s or as much as the log
/// does, and a restart's replay takes up to about three times as long as loading the snapshot.
constexpr std::size_t snapshot_size_per_entry = std::size_t{128} << 10U;
constexpr Duration apply_time_per_snapshot_byte = 10ns;
/// A restart also replays the entries that are applied during a snapshot, so expensive ones make it finish earlier.
constexpr Duration apply_time_per_part = 5ms;
/// A longer backlog is a replay, which is faster without a turn of the event loop for each entry.
constexpr LogIndex prepared_backlog_max = 64;
constexpr std::size_t applied_size_limit = std::size_t{128} << 10U;
constexpr Duration applied_time_limit = 25ms;

}  // namespace

void EntryApplier::apply_entries(TimePoint now) {
  const MemoryLog& log = context_.log;
  const LogIndex last_index = log.get_commit_index();
  if (applied_position_.index < log.get_snapshot_position().index) {
    Bytes buffer;
    const SnapshotView snapshot = decode_snapshot(context_.store.get_encoded_snapshot().flatten(buffer)).value();
    partial_snapshot_.reset();
    state_machine_.restore_snapshot(snapshot.state);
    applied_position_ = snapshot.position;
    snapshot_apply_time_ = state_machine_.get_total_apply_time();
  }
  if (postponed_index_ == last_index && applied_position_.index < last_index) {
    return;
  }
  bool is_waiting = false;
  const Duration end_apply_time = state_machine_.get_total_apply_time() + applied_time_limit;
  for (std::size_t size = 0; !is_halted_ && applied_position_.index < last_index && size < applied_size_limit &&
                             state_machine_.get_total_apply_time() < end_apply_time;) {
    prepare_next_entry();
    is_waiting = state_machine_.should_postpone_entry(now);
    if (is_waiting) {
      break;
    }
    const bool could_start_snapshot = state_machine_.can_start_snapshot();
    applied_position_ = log.get_position(applied_position_.index + 1);
    if (const EntryView entry = log.get_entry(applied_position_.index); entry.kind == EntryKind::command) {
      size += entry.data.size();
      state_machine_.apply_entry(now, entry.data);
    } else if (const std::optional<FoundingEntry> founding = decode_founding_entry(entry)) {
      state_machine_.apply_recovery(founding->predecessor_id, founding->abandoned_id);
    }
    // The next entry may end the only state in this batch at which a snapshot can start.
    if (!could_start_snapshot && !partial_snapshot_ && is_snapshot_due()) {
      break;
    }
  }
  deadline_ = applied_position_.index < last_index && !is_waiting ? now : never;
  postponed_index_ = deadline_ != never ? last_index : 0;
  prepare_next_entry();
}

void EntryApplier::prepare_next_entry() {
  const MemoryLog& log = context_.log;
  const LogIndex index = applied_position_.index + 1;
  if (is_halted_ || index > log.get_last_index() || index + prepared_backlog_max < log.get_commit_index() ||
      std::exchange(prepared_position_, log.get_position(index)) == log.get_position(index)) {
    return;
  }
  if (const EntryView entry = log.get_entry(index); entry.kind == EntryKind::command) {
    state_machine_.prepare_entry(entry.data);
  }
}

void EntryApplier::rewind_to(LogIndex index) {
  if (partial_snapshot_ && partial_snapshot_->description.position.index > index) {
    partial_snapshot_->is_obsolete = true;
  }
  applied_position_ = std::min(applied_position_, context_.log.get_position(index));
}

bool EntryApplier::advance_snapshot(TimePoint now) {
  const LogIndex applied_index = applied_position_.index;
  if (!partial_snapshot_ && is_snapshot_due()) {
    snapshot_apply_time_ = state_machine_.get_total_apply_time();
    const std::span<const TermStart> term_starts = context_.log.get_term_starts(applied_index);
    partial_snapshot_ = PartialSnapshot{{.position = applied_position_,
                                         .membership = context_.log.get_membership_at(applied_index),
                                         .term_starts = {term_starts.begin(), term_starts.end()},
                                         .link = context_.log.get_link(applied_index)}};
    partial_snapshot_->last_part_apply_time = snapshot_apply_time_;
  }
  if (!partial_snapshot_ || std::exchange(partial_snapshot_->last_part_index, applied_index) == applied_index ||
      !append_due_parts(*partial_snapshot_) || is_halted_) {
    return false;
  }
  if (partial_snapshot_->is_obsolete || !state_machine_.is_snapshot_verified()) {
    partial_snapshot_.reset();
    return false;
  }
  const LogIndex index = partial_snapshot_->description.position.index;
  // libraft must still know an entry when it is told that the entry is durable.
  const std::uint64_t trailing_count = std::max(
      std::min(trailing_entry_count_max, context_.settings.snapshot_interval_entry_count),
      index - std::min(context_.copy_server.update_retained_index(now, index), context_.store.get_durable_index()));
  context_.store.put_snapshot(partial_snapshot_->description, partial_snapshot_->builder.finish_file(), trailing_count);
  partial_snapshot_.reset();
  return true;
}

bool EntryApplier::append_due_parts(PartialSnapshot& snapshot) {
  const Duration total_apply_time = state_machine_.get_total_apply_time();
  const Duration apply_time = total_apply_time - std::exchange(snapshot.last_part_apply_time, total_apply_time);
  for (std::int64_t count = std::max<std::int64_t>(apply_time / apply_time_per_part, 1); count > 0; --count) {
    part_.clear();
    const bool is_complete = state_machine_.append_snapshot_part(part_);
    snapshot.builder.append_state(part_);
    if (is_complete) {
      return true;
    }
  }
  return false;
}

/// Serializing the state slows a node, so each member has its own phase within the interval.
bool EntryApplier::is_snapshot_due() const {
  const MemoryLog& log = context_.log;
  const LogIndex snapshot_index = log.get_snapshot_position().index;
  const LogIndex index = applied_position_.index;
  if (index <= snapshot_index || index > log.get_commit_index() || !context_.store.is_snapshot_durable() ||
      !state_machine_.can_start_snapshot()) {
    return false;
  }
  const Membership& members = log.get_latest_members();
  const std::size_t rank = std::ranges::find(members, context_.settings.node_id, &Member::id) - members.begin();
  const std::uint64_t interval = context_.settings.snapshot_interval_entry_count;
  const std::uint64_t phase = interval / members.size() * rank;
  const std::size_t size = state_machine_.estimate_snapshot_size();
  const std::size_t spread = rank % segment_count_spread;
  // A phase within an interval that grows would shift, so the limits of a large state differ between the members.
  const std::size_t spread_size = size + size / (2 * segment_count_spread) * spread;
  const bool has_interval_ended = (index + phase) / interval > (snapshot_index + phase) / interval &&
                                  index - snapshot_index >= spread_size / snapshot_size_per_entry;
  return (has_interval_ended && !state_machine_.should_postpone_snapshot()) ||
         state_machine_.get_total_apply_time() - snapshot_apply_time_ >=
             std::max(apply_time_limit + apply_time_step * static_cast<int>(spread),
                      apply_time_per_snapshot_byte * static_cast<std::int64_t>(spread_size)) ||
         context_.store.get_segment_count_since_snapshot() >=
             std::max(segment_count_limit + spread, spread_size / log_segment_size);
}

}  // namespace twinrender
