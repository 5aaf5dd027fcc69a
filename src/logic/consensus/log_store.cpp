#include "logic/consensus/log_store.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {

std::optional<IncarnationFile> read_incarnation_file(const Disk& disk) {
  return std::ranges::count(disk.list_files(), incarnation_file_name) == 0
             ? IncarnationFile{}
             : decode_incarnation_file(disk.read_file(incarnation_file_name));
}

LogStore::LogStore(Disk& disk) : disk_(disk) {
  const std::vector<std::string> names = disk_.list_files();
  if (std::ranges::find(names, snapshot_file_name) != names.end()) {
    load_snapshot();
    if (!damaged_files_.empty()) {
      damaged_copies_.push_back({"damaged-snapshot", std::exchange(encoded_snapshot_, {})});
    }
  }
  if (std::optional<IncarnationFile> incarnation = read_incarnation_file(disk_)) {
    incarnation_ = std::move(*incarnation);
    // A node that has just joined has no identity file yet.
    is_copy_ = std::ranges::count(names, incarnation_file_name) > 0 && disk_.is_copied_file(incarnation_file_name);
  } else {
    damaged_files_.emplace_back(incarnation_file_name);
  }
  if (std::ranges::find(names, identity_file_name) != names.end()) {
    load_identity_file();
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
    damaged_copies_.push_back({"damaged-log", std::move(*damaged_segment)});
  }
  rebuild_incarnation();
  if (std::ranges::count(names, peer_positions_file_name) > 0) {
    load_peer_positions();
  }
  term_ = std::max(term_, log_.get_last_position().term);
  durable_index_ = log_.get_last_index();
  durable_counter_ = submitted_counter_;
  has_lost_entries_ = has_lost_entries_ || commit_index_after_gap_ > log_.get_last_index();
  find_missing_files();
  is_copy_ = is_copy_ || incarnation_.defect == LogDefect::copy;
  defect_ = find_defect();
  if (identity_.cluster_id == 0) {
    compute_fingerprint();
  }
}

void LogStore::load_identity_file() {
  if (const std::optional<IdentityFile> file = decode_identity_file(disk_.read_file(identity_file_name))) {
    load_identity(identity_file_name, file->identity);
    identity_file_segment_number_ = file->segment_number;
    is_copy_ = is_copy_ || disk_.is_copied_file(identity_file_name);
  } else {
    damaged_files_.emplace_back(identity_file_name);
  }
}

void LogStore::load_identity(const std::string& file_name, NodeIdentity identity) {
  if (std::ranges::count(incarnation_.replaced_ids, identity.cluster_id) > 0) {
    identity = {identity.node_id, incarnation_.cluster_id};
  } else if (identity_.cluster_id != 0 && identity.cluster_id != identity_.cluster_id &&
             identity.node_id == identity_.node_id && incarnation_.founding_term == 0) {
    // A lost incarnation file listed the ids of the segments from before a recovery. See rebuild_incarnation().
    if (founding_terms_.contains(identity_.cluster_id)) {
      std::swap(identity_, identity);
    }
    incarnation_.cluster_id = identity_.cluster_id;
    incarnation_.replaced_ids.push_back(identity.cluster_id);
    return;
  }
  if (identity_.cluster_id != 0 &&
      (identity.cluster_id != identity_.cluster_id || identity.node_id != identity_.node_id)) {
    throw InputError(fmt::format(
        "{} belongs to node {} of cluster {:016x}, but other files in the data directory to node {} of cluster {:016x}",
        file_name, identity.node_id, identity.cluster_id, identity_.node_id, identity_.cluster_id));
  }
  identity_ = std::move(identity);
}

/// Files with two cluster ids belong together if a FoundingEntry or a damaged incarnation file shows a recovery. The
/// hash chain still rejects foreign entries.
void LogStore::rebuild_incarnation() {
  if (incarnation_.founding_term != 0) {
    return;
  }
  for (const ClusterId id : incarnation_.replaced_ids) {
    if (const auto founding = founding_terms_.find(id); founding != founding_terms_.end()) {
      incarnation_.founding_term = std::max(incarnation_.founding_term, founding->second);
    } else if (std::ranges::count(damaged_files_, incarnation_file_name) == 0) {
      throw InputError(fmt::format(
          "a log segment belongs to node {0} of cluster {1:016x}, but other files in the data directory to node {0} of "
          "cluster {2:016x}",
          identity_.node_id, id, identity_.cluster_id));
    }
  }
}

void LogStore::load_peer_positions() {
  std::optional<PeerPositionsFile> file = decode_peer_positions_file(disk_.read_file(peer_positions_file_name));
  if (!file) {
    damaged_files_.emplace_back(peer_positions_file_name);
  } else if (file->cluster_id == identity_.cluster_id) {
    peer_positions_ = std::move(file->positions);
  }
}

void LogStore::check_node_id(NodeId node_id) const {
  if (identity_.cluster_id != 0 && identity_.node_id != node_id) {
    throw InputError(fmt::format("the data directory belongs to node {} of cluster {:016x}, but this is node {}",
                                 identity_.node_id, identity_.cluster_id, node_id));
  }
}

void LogStore::find_missing_files() {
  if (submitted_counter_.segment_number < identity_file_segment_number_) {
    missing_files_ = fmt::format("log segment {}", format_segment_name(identity_file_segment_number_));
  } else if (last_readable_segment_number_ < identity_file_segment_number_) {
    missing_files_ = fmt::format("every record of log segment {}", format_segment_name(identity_file_segment_number_));
  } else if (segments_.empty() && !encoded_snapshot_.empty()) {
    missing_files_ = "every log segment";
  } else if (log_.get_last_index() < written_index_ && !is_written_entry_obsolete_) {
    missing_files_ = fmt::format("the snapshot or the log segment with entry {}", log_.get_last_index() + 1);
  }
}

LogDefect LogStore::find_defect() const {
  if (log_.get_last_index() == 0 || incarnation_.defect == LogDefect::empty) {
    return LogDefect::empty;
  }
  if (is_copy_) {
    return LogDefect::copy;
  }
  return has_lost_entries_ || !missing_files_.empty() ? LogDefect::damaged : incarnation_.defect;
}

void LogStore::compute_fingerprint() {
  const auto add_bytes = [this](ByteView bytes) {
    fingerprint_ = crc64_ecma_refl(fingerprint_, bytes.data(), bytes.size());
  };
  add_bytes(encode_message(log_.get_last_position()));
  encoded_snapshot_.visit_pieces(add_bytes);
  for (LogIndex index = log_.get_base_index() + 1; index <= log_.get_last_index(); ++index) {
    add_bytes(encode_message(log_.get_entry(index)));
  }
}

void LogStore::load_snapshot() {
  encoded_snapshot_ = disk_.read_file(snapshot_file_name);
  if (const std::optional<SnapshotView> snapshot = decode_snapshot(encoded_snapshot_.get_piece(0))) {
    log_.compact_to(*snapshot, 0);
  } else {
    damaged_files_.emplace_back(snapshot_file_name);
    has_lost_entries_ = true;
  }
}

std::optional<Bytes> LogStore::load_segment(SegmentNumber number) {
  Bytes file = disk_.read_file(format_segment_name(number));
  const SegmentContents contents = decode_segment(number, file, {segment_key_, log_.get_last_index()});
  Segment& segment = segments_.emplace_back(Segment{number});
  for (const LogRecord& record : contents.records) {
    if (const auto* entry_record = std::get_if<EntryRecord>(&record)) {
      segment.index_max = std::max(segment.index_max, entry_record->previous.index + 1);
      written_index_ = entry_record->previous.index + 1;
      is_written_entry_obsolete_ = entry_record->entry.term < log_.get_snapshot_position().term;
      load_entry(*entry_record);
      if (const std::optional<FoundingEntry> founding = decode_founding_entry(entry_record->entry)) {
        founding_terms_[founding->predecessor_id] = entry_record->entry.term;
      }
    } else if (const auto* header = std::get_if<SegmentHeader>(&record)) {
      load_identity(format_segment_name(number), header->identity);
      term_ = std::max(term_, header->term);
      is_written_entry_obsolete_ = is_written_entry_obsolete_ && header->last_index == written_index_;
      written_index_ = header->last_index;
    } else {
      term_ = std::max(term_, std::get<TermRecord>(record).term);
    }
  }
  submitted_counter_ = {number, contents.records.size()};
  segment_count_since_snapshot_ += segment.index_max > log_.get_snapshot_position().index ? 1 : 0;
  commit_index_after_gap_ = std::max(commit_index_after_gap_, contents.commit_index_after_gap);
  if (!contents.records.empty()) {
    last_readable_segment_number_ = number;
    segment_key_ = contents.key;
  }
  if (!contents.has_invalid_record) {
    segment.used_size = contents.valid_size + append_padding_size;
  }
  return contents.has_invalid_record ? std::optional(std::move(file)) : std::nullopt;
}

/// An entry counts only if the log holds its predecessor. Whatever records are missing, the result is therefore a
/// prefix of some leader's log.
void LogStore::load_entry(const EntryRecord& record) {
  const LogIndex snapshot_index = log_.get_snapshot_position().index;
  if (record.previous.index < snapshot_index || record.entry.term < log_.get_snapshot_position().term) {
    log_.rewind_to(snapshot_index);
  } else if (log_.has_entry(record.previous, record.previous_hash)) {
    log_.rewind_to(record.previous.index);
    log_.put_entry(record.previous.index + 1, record.entry);
    log_.advance_commit_index(record.commit_index);
    if (decode_founding_entry(record.entry)) {
      // The operator has accepted the log up to here as complete.
      has_lost_entries_ = false;
      commit_index_after_gap_ = 0;
    }
  } else {
    has_lost_entries_ = true;
  }
}

LogPosition LogStore::get_durable_position() const {
  return position_before_copy_.value_or(log_.get_position(std::max(durable_index_, log_.get_base_index())));
}

void LogStore::set_identity(const NodeIdentity& identity) {
  identity_ = identity;
  start_segment(log_.get_last_index());
  identity_sequence_ = term_sequence_ = last_sequence_;
}

void LogStore::put_incarnation(IncarnationFile incarnation) {
  incarnation_ = std::move(incarnation);
  incarnation_.defect = defect_;
  incarnation_sequence_ = submit_operation(DiskQueue::log, ReplaceFile{.name = incarnation_file_name,
                                                                       .data = encode_incarnation_file(incarnation_),
                                                                       .has_origin_stamp = true});
}

bool LogStore::try_persist_defect() {
  if (incarnation_.defect != defect_) {
    put_incarnation(incarnation_);
  }
  return get_completed_log_sequence() >= incarnation_sequence_;
}

void LogStore::put_peer_position(const PeerPosition& peer, LogIndex index_min) {
  const auto stored = std::ranges::find(peer_positions_, peer.node_id, &PeerPosition::node_id);
  const auto is_member = [this](NodeId id) { return find_member(log_.get_latest_members(), id) != nullptr; };
  if (peer.position.index < index_min || !is_member(peer.node_id) ||
      (stored != peer_positions_.end() && stored->position.index >= index_min)) {
    return;
  }
  std::erase_if(peer_positions_,
                [&](const PeerPosition& other) { return other.node_id == peer.node_id || !is_member(other.node_id); });
  peer_positions_.push_back(peer);
  submit_operation(
      DiskQueue::background,
      ReplaceFile{peer_positions_file_name, encode_peer_positions_file({identity_.cluster_id, peer_positions_})});
}

void LogStore::discard_log() {
  if (segments_.empty() && !encoded_snapshot_.empty()) {
    // Nothing shows the cluster of this snapshot, so it may be the only copy of another world.
    submit_operation(DiskQueue::log, ReplaceFile{"damaged-snapshot", encoded_snapshot_});
  }
  for (const Segment& segment : std::exchange(segments_, {})) {
    submit_operation(DiskQueue::log, RemoveFile{format_segment_name(segment.number)});
  }
  if (!encoded_snapshot_.empty()) {
    submit_operation(DiskQueue::log, RemoveFile{snapshot_file_name});
  }
  encoded_snapshot_ = {};
  log_ = {};
  defect_ = LogDefect::empty;
  term_ = durable_index_ = segment_count_since_snapshot_ = 0;
}

void LogStore::advance_term(Term term) {
  if (term > term_) {
    term_ = term;
    term_sequence_ = append_record(TermRecord{term});
  }
}

void LogStore::put_entry(LogIndex index, const EntryView& entry) {
  log_.put_entry(index, entry);
  write_last_entry();
}

void LogStore::truncate_log(LogIndex index) {
  log_.rewind_to(index);
  write_last_entry();
}

void LogStore::write_last_entry() {
  const LogIndex index = log_.get_last_index();
  std::erase_if(pending_entries_, [&](const PendingEntry& pending) { return pending.index >= index; });
  durable_index_ = std::min(durable_index_, index - 1);
  const EntryRecord record{log_.get_position(index - 1), std::min(log_.get_commit_index(), index - 1),
                           log_.get_entry(index), log_.find_hash(index - 1)};
  pending_entries_.push_back({append_record(record), index});
  segments_.back().index_max = std::max(segments_.back().index_max, index);
}

void LogStore::put_snapshot(const SnapshotView& snapshot, ByteRope encoded_snapshot, std::size_t trailing_count) {
  const bool has_last_entry = log_.has_entry(snapshot.position, snapshot.link.hash);
  if (!has_last_entry || snapshot.position.index > durable_index_ + trailing_count) {
    position_before_copy_ = get_durable_position();
  }
  if (!has_last_entry) {
    pending_entries_.clear();
    durable_index_ = snapshot.position.index;
  }
  log_.compact_to(snapshot, trailing_count);
  encoded_snapshot_ = std::move(encoded_snapshot);
  snapshot_sequence_ = submit_operation(DiskQueue::background, ReplaceFile{snapshot_file_name, encoded_snapshot_});
  start_segment(log_.get_last_index());
  segment_count_since_snapshot_ = 0;
}

void LogStore::handle_completion(const DiskCompletion& completion) {
  if (!completion.error.empty()) {
    throw DiskError(completion.error);
  }
  completed_sequences_.at(static_cast<std::size_t>(completion.queue)) = completion.sequence;
  if (completion.queue == DiskQueue::log) {
    while (!pending_entries_.empty() && pending_entries_.front().sequence <= completion.sequence) {
      durable_index_ = pending_entries_.front().index;
      pending_entries_.pop_front();
    }
    while (!pending_records_.empty() && pending_records_.front().sequence <= completion.sequence) {
      durable_counter_ = pending_records_.front().counter;
      pending_records_.pop_front();
    }
    // A loaded segment may have no record, if its process was killed just after it had created the file.
    if (identity_.cluster_id != 0 && is_identity_durable() && durable_counter_.record_count > 0 &&
        durable_counter_.segment_number > identity_file_segment_number_) {
      identity_file_segment_number_ = durable_counter_.segment_number;
      Bytes file = encode_identity_file({identity_, identity_file_segment_number_});
      submit_operation(DiskQueue::background,
                       ReplaceFile{.name = identity_file_name, .data = std::move(file), .has_origin_stamp = true});
    }
  } else if (snapshot_sequence_ != 0 && completion.sequence >= snapshot_sequence_) {
    snapshot_sequence_ = 0;
    position_before_copy_.reset();
    for (auto& [sequence, operation] : std::exchange(deferred_operations_, {})) {
      disk_.submit_operation(DiskQueue::log, sequence, std::move(operation));
    }
    remove_obsolete_segments();
  }
}

/// Each start opens a preallocated segment, and only a snapshot frees one, so a restart loop would fill the disk.
void LogStore::shrink_loaded_segments() {
  for (auto segment = segments_.begin(); segment != segments_.end();) {
    const std::optional<std::size_t> used_size = std::exchange(segment->used_size, std::nullopt);
    if (used_size && segment->index_max == 0 && segment->number < last_readable_segment_number_) {
      submit_operation(DiskQueue::log, RemoveFile{format_segment_name(segment->number)});
      segment = segments_.erase(segment);
      continue;
    }
    if (used_size && *used_size < log_segment_size / 2) {
      submit_operation(DiskQueue::log, TruncateFile{format_segment_name(segment->number), *used_size});
    }
    ++segment;
  }
}

/// Every segment starts with the identity and the term, so that removing earlier ones cannot lose them.
void LogStore::start_segment(LogIndex last_index) {
  if (defect_ != LogDefect::empty) {
    // A new segment renews the identity file, which shows a copy or a missing segment. An empty log shows itself.
    try_persist_defect();
  }
  shrink_loaded_segments();
  submitted_counter_ = {std::max(submitted_counter_.segment_number, identity_file_segment_number_) + 1};
  segments_.push_back({submitted_counter_.segment_number});
  ++segment_count_since_snapshot_;
  open_segment_size_ = 0;
  if (segment_key_ == 0) {
    segment_key_ = std::max<SegmentKey>(disk_.generate_secret(), 1);
  }
  write_record(SegmentHeader{identity_, term_, last_index});
}

std::uint64_t LogStore::append_record(const LogRecord& record) {
  // Room for the largest expected entry keeps the segment within its preallocated size.
  constexpr std::size_t reserved_size = std::size_t{512} << 10U;
  if (open_segment_size_ == 0 || open_segment_size_ + reserved_size > log_segment_size) {
    // An entry is in the log before its record is written.
    const auto* entry_record = std::get_if<EntryRecord>(&record);
    start_segment(entry_record == nullptr ? log_.get_last_index() : entry_record->previous.index);
  }
  return write_record(record);
}

std::uint64_t LogStore::write_record(const LogRecord& record) {
  Bytes data = encode_log_record(segments_.back().number, record, segment_key_, open_segment_size_);
  open_segment_size_ += data.size();
  ++submitted_counter_.record_count;
  const std::uint64_t sequence =
      submit_operation(DiskQueue::log, AppendToFile{format_segment_name(segments_.back().number), std::move(data)});
  pending_records_.push_back({sequence, submitted_counter_});
  return sequence;
}

std::uint64_t LogStore::submit_operation(DiskQueue queue, DiskOperation operation) {
  for (ReplaceFile& copy : std::exchange(damaged_copies_, {})) {
    disk_.submit_operation(DiskQueue::background, ++last_sequence_, std::move(copy));
    submitted_sequences_.at(static_cast<std::size_t>(DiskQueue::background)) = last_sequence_;
  }
  if (queue == DiskQueue::log && position_before_copy_) {
    deferred_operations_.emplace_back(++last_sequence_, std::move(operation));
  } else {
    disk_.submit_operation(queue, ++last_sequence_, std::move(operation));
  }
  return submitted_sequences_.at(static_cast<std::size_t>(queue)) = last_sequence_;
}

void LogStore::remove_obsolete_segments() {
  while (segments_.size() > 1 && segments_.front().index_max <= log_.get_snapshot_position().index) {
    // The log queue orders the removal after the segment's own writes and after the next segment's term.
    submit_operation(DiskQueue::log, RemoveFile{format_segment_name(segments_.front().number)});
    segments_.pop_front();
  }
}

}  // namespace twinrender
