#include "logic/consensus/log_store.h"

#include <algorithm>
#include <utility>

namespace twinrender {

LogStore::LogStore(Disk& disk) : disk_(disk) {
  const std::vector<std::string> names = disk_.list_files();
  std::vector<ReplaceFile> damaged_copies;
  if (std::ranges::find(names, snapshot_file_name) != names.end()) {
    load_snapshot();
    if (!damaged_files_.empty()) {
      damaged_copies.push_back({"damaged-snapshot", std::exchange(encoded_snapshot_, std::make_shared<Bytes>())});
    }
  }
  std::optional<Bytes> damaged_segment;
  for (const std::string& name : names) {
    if (const std::optional<SegmentNumber> number = parse_segment_name(name)) {
      if (std::optional<Bytes> file = load_segment(*number)) {
        damaged_segment = std::move(file);
        damaged_files_.push_back(name);
      }
    }
  }
  if (damaged_segment) {
    damaged_copies.push_back({"damaged-log", std::make_shared<Bytes>(std::move(*damaged_segment))});
  }
  for (ReplaceFile& copy : damaged_copies) {
    submit_operation(DiskQueue::background, std::move(copy));
  }
  term_ = std::max(term_, log_.get_last_position().term);
  durable_index_ = log_.get_last_index();
}

void LogStore::load_snapshot() {
  encoded_snapshot_ = std::make_shared<Bytes>(disk_.read_file(snapshot_file_name));
  if (const std::optional<SnapshotView> snapshot = decode_snapshot(*encoded_snapshot_)) {
    log_.compact_to(*snapshot, 0);
  } else {
    damaged_files_.emplace_back(snapshot_file_name);
    has_lost_entries_ = true;
  }
}

std::optional<Bytes> LogStore::load_segment(SegmentNumber number) {
  Bytes file = disk_.read_file(format_segment_name(number));
  const SegmentContents contents = decode_segment(number, file);
  Segment& segment = segments_.emplace_back(Segment{number});
  for (const LogRecord& record : contents.records) {
    if (const auto* entry_record = std::get_if<EntryRecord>(&record)) {
      segment.index_max = std::max(segment.index_max, entry_record->previous.index + 1);
      load_entry(*entry_record);
    } else {
      term_ = std::max(term_, std::get<TermRecord>(record).term);
    }
  }
  segment_count_since_snapshot_ += segment.index_max > log_.get_snapshot_position().index ? 1 : 0;
  has_lost_entries_ = has_lost_entries_ || contents.has_gap;
  return contents.has_invalid_record ? std::optional(std::move(file)) : std::nullopt;
}

/// An entry counts only if the log holds its predecessor. Whatever records are missing, the result is therefore a
/// prefix of some leader's log.
void LogStore::load_entry(const EntryRecord& record) {
  const LogIndex snapshot_index = log_.get_snapshot_position().index;
  if (record.previous.index < snapshot_index) {
    log_.rewind_to(snapshot_index);
  } else if (log_.has_position(record.previous)) {
    log_.rewind_to(record.previous.index);
    log_.put_entry(record.previous.index + 1, record.entry);
    log_.advance_commit_index(record.commit_index);
  } else {
    has_lost_entries_ = true;
  }
}

void LogStore::advance_term(Term term) {
  if (term > term_) {
    term_ = term;
    term_sequence_ = append_record(TermRecord{term});
  }
}

void LogStore::put_entry(LogIndex index, const EntryView& entry) {
  log_.put_entry(index, entry);
  std::erase_if(pending_entries_, [&](const PendingEntry& pending) { return pending.index >= index; });
  durable_index_ = std::min(durable_index_, index - 1);
  const EntryRecord record{log_.get_position(index - 1), log_.get_commit_index(), entry};
  pending_entries_.push_back({append_record(record), index});
  segments_.back().index_max = std::max(segments_.back().index_max, index);
}

void LogStore::put_snapshot(const SnapshotView& snapshot, Bytes&& encoded_snapshot, std::size_t trailing_count) {
  if (!log_.has_position(snapshot.position)) {
    pending_entries_.clear();
    durable_index_ = snapshot.position.index;
  }
  log_.compact_to(snapshot, trailing_count);
  encoded_snapshot_ = std::make_shared<Bytes>(std::move(encoded_snapshot));
  snapshot_sequence_ = submit_operation(DiskQueue::background, ReplaceFile{snapshot_file_name, encoded_snapshot_});
  start_segment();
  segment_count_since_snapshot_ = 0;
}

void LogStore::handle_completion(const DiskCompletion& completion) {
  if (!completion.error.empty()) {
    throw DiskError(completion.error);
  }
  if (completion.queue == DiskQueue::log) {
    completed_log_sequence_ = completion.sequence;
    while (!pending_entries_.empty() && pending_entries_.front().sequence <= completion.sequence) {
      durable_index_ = pending_entries_.front().index;
      pending_entries_.pop_front();
    }
  } else if (snapshot_sequence_ != 0 && completion.sequence >= snapshot_sequence_) {
    snapshot_sequence_ = 0;
    remove_obsolete_segments();
  }
}

/// Every segment starts with the term, so that removing earlier ones cannot lose it.
void LogStore::start_segment() {
  segments_.push_back({segments_.empty() ? 1 : segments_.back().number + 1});
  ++segment_count_since_snapshot_;
  Bytes data = encode_log_record(segments_.back().number, TermRecord{term_});
  open_segment_size_ = data.size();
  submit_operation(DiskQueue::log, AppendToFile{format_segment_name(segments_.back().number), std::move(data)});
}

std::uint64_t LogStore::append_record(const LogRecord& record) {
  // Room for the largest expected entry keeps the segment within its preallocated size.
  constexpr std::size_t reserved_size = std::size_t{512} << 10U;
  if (open_segment_size_ == 0 || open_segment_size_ + reserved_size > log_segment_size) {
    start_segment();
  }
  Bytes data = encode_log_record(segments_.back().number, record);
  open_segment_size_ += data.size();
  return submit_operation(DiskQueue::log, AppendToFile{format_segment_name(segments_.back().number), std::move(data)});
}

std::uint64_t LogStore::submit_operation(DiskQueue queue, DiskOperation operation) {
  disk_.submit_operation(queue, ++last_sequence_, std::move(operation));
  return last_sequence_;
}

void LogStore::remove_obsolete_segments() {
  while (segments_.size() > 1 && segments_.front().index_max <= log_.get_snapshot_position().index) {
    // The log queue orders the removal after the segment's own writes and after the next segment's term.
    submit_operation(DiskQueue::log, RemoveFile{format_segment_name(segments_.front().number)});
    segments_.pop_front();
  }
}

}  // namespace twinrender
