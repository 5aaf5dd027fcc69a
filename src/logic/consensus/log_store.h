#pragma once

#include <array>
#include <map>

#include "logic/consensus/disk_monitor.h"
#include "logic/consensus/memory_log.h"
#include "logic/consensus/storage_format.h"

namespace twinrender {

/// Returns an empty one if the file is absent, and nothing if it is damaged.
[[nodiscard]] std::optional<IncarnationFile> read_incarnation_file(const Disk& disk);

/// The identity, the term, the log and the snapshot. A change takes effect in memory at once, and becomes durable
/// later. Votes are not stored: a node that starts in a term assumes that it has already voted in it.
class LogStore {
 public:
  /// Loads the valid part of disk, and writes nothing. Throws InputError if the files have different identities.
  explicit LogStore(Disk& disk);

  [[nodiscard]] const MemoryLog& get_log() const { return log_; }
  /// Its ids are 0 if the disk is empty or has format version 1.
  [[nodiscard]] const NodeIdentity& get_identity() const { return identity_; }
  /// Throws InputError if the files belong to another node.
  void check_node_id(NodeId node_id) const;
  [[nodiscard]] const IncarnationFile& get_incarnation() const { return incarnation_; }
  [[nodiscard]] const std::vector<PeerPosition>& get_peer_positions() const { return peer_positions_; }
  /// Returns a checksum of the data that was loaded without an identity.
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] Term get_term() const { return term_; }
  /// Returns the contents of the snapshot file, or nothing.
  [[nodiscard]] const ByteRope& get_encoded_snapshot() const { return encoded_snapshot_; }
  [[nodiscard]] std::size_t get_segment_count_since_snapshot() const { return segment_count_since_snapshot_; }
  /// Returns the files that failed their checksum when they were loaded.
  [[nodiscard]] const std::vector<std::string>& get_damaged_files() const { return damaged_files_; }
  /// The directory is a copy of the one that a node last wrote, so that node may have written more since.
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  /// Loading found damage that an interrupted last write does not explain.
  [[nodiscard]] bool has_lost_entries() const { return has_lost_entries_; }
  /// Describes the files whose absence shortened the loaded log. Empty if none is known.
  [[nodiscard]] const std::string& get_missing_files() const { return missing_files_; }

  /// Returns what this start or an earlier one has found, until clear_defect().
  [[nodiscard]] LogDefect get_defect() const { return defect_; }

  [[nodiscard]] LogPosition get_durable_position() const;
  [[nodiscard]] WriteCounter get_durable_counter() const { return durable_counter_; }
  [[nodiscard]] WriteCounter get_submitted_counter() const { return submitted_counter_; }
  /// The records that wait for a copied snapshot do not count.
  [[nodiscard]] bool has_pending_write() const {
    return !pending_records_.empty() &&
           (deferred_operations_.empty() || pending_records_.front().sequence < deferred_operations_.front().first);
  }
  [[nodiscard]] bool has_pending_operation() const { return submitted_sequences_ != completed_sequences_; }
  [[nodiscard]] bool is_identity_durable() const { return get_completed_log_sequence() >= identity_sequence_; }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  [[nodiscard]] bool is_term_durable() const { return get_completed_log_sequence() >= term_sequence_; }
  /// The term and all entries are durable.
  [[nodiscard]] bool is_log_durable() const { return is_term_durable() && pending_entries_.empty(); }
  [[nodiscard]] bool is_snapshot_durable() const { return snapshot_sequence_ == 0; }

  /// Only for a store without an identity. The term counts as durable only once the identity is.
  void set_identity(const NodeIdentity& identity);
  /// It changes get_identity() only when the directory is loaded again. get_defect() replaces incarnation.defect.
  void put_incarnation(IncarnationFile incarnation);
  /// Returns whether the next start is sure to know get_defect(), and otherwise writes it. The first write of a copied
  /// or damaged directory does that too.
  bool try_persist_defect();
  /// Call it once the log is durable and holds every commit. It takes effect on disk with put_incarnation() or
  /// try_persist_defect().
  void clear_defect() { defect_ = LogDefect::none; }
  /// For a defect that the files cannot show. It needs try_persist_defect() too.
  void set_defect(LogDefect defect) { defect_ = defect; }
  /// Stores peer if its index has reached index_min and the stored one of that node has not. It forgets the nodes that
  /// are no members. Nothing waits for the write.
  void put_peer_position(const PeerPosition& peer, LogIndex index_min);
  /// Removes the term, the log and the snapshot. Only before the first write.
  void discard_log();
  /// Has no effect if term is not higher than the current one.
  void advance_term(Term term);
  void advance_commit_index(LogIndex index) { log_.advance_commit_index(index); }
  /// Removes the entries from index on, and appends entry there.
  void put_entry(LogIndex index, const EntryView& entry);
  /// Removes the entries after index, which is above the base index. Of those, only barriers may be committed.
  void truncate_log(LogIndex index);
  /// snapshot describes encoded_snapshot. See MemoryLog::compact_to() for trailing_count.
  void put_snapshot(const SnapshotView& snapshot, ByteRope encoded_snapshot, std::size_t trailing_count);
  /// Throws DiskError if completion has an error.
  void handle_completion(const DiskCompletion& completion);

 private:
  struct Segment {
    SegmentNumber number = 0;
    LogIndex index_max = 0;
    /// The size of a loaded segment's records and padding, unless it is damaged or has been truncated.
    std::optional<std::size_t> used_size;
  };
  struct PendingEntry {
    std::uint64_t sequence = 0;
    LogIndex index = 0;
  };
  struct PendingRecord {
    std::uint64_t sequence = 0;
    WriteCounter counter;
  };

  [[nodiscard]] std::uint64_t get_completed_log_sequence() const {
    return completed_sequences_[static_cast<std::size_t>(DiskQueue::log)];
  }
  void load_snapshot();
  void load_identity_file();
  void load_identity(const std::string& file_name, NodeIdentity identity);
  void rebuild_incarnation();
  void load_peer_positions();
  void find_missing_files();
  [[nodiscard]] LogDefect find_defect() const;
  void compute_fingerprint();
  /// Returns the file's contents if it is damaged.
  std::optional<Bytes> load_segment(SegmentNumber number);
  void load_entry(const EntryRecord& record);
  void write_last_entry();
  void shrink_loaded_segments();
  void start_segment(LogIndex last_index);
  std::uint64_t append_record(const LogRecord& record);
  std::uint64_t write_record(const LogRecord& record);
  std::uint64_t submit_operation(DiskQueue queue, DiskOperation operation);
  void remove_obsolete_segments();

  Disk& disk_;
  MemoryLog log_;
  NodeIdentity identity_;
  IncarnationFile incarnation_;
  /// The term of each loaded FoundingEntry, by its predecessor_id.
  std::map<ClusterId, Term> founding_terms_;
  std::vector<PeerPosition> peer_positions_;
  std::uint64_t fingerprint_ = 0;
  Term term_ = 0;
  ByteRope encoded_snapshot_;
  std::vector<std::string> damaged_files_;
  /// They wait for the first write, since the directory may still prove foreign.
  std::vector<ReplaceFile> damaged_copies_;
  bool has_lost_entries_ = false;
  bool is_copy_ = false;
  LogDefect defect_ = LogDefect::none;
  LogIndex commit_index_after_gap_ = 0;
  SegmentNumber last_readable_segment_number_ = 0;
  std::string missing_files_;
  /// The log's last index when the last loaded record was written.
  LogIndex written_index_ = 0;
  /// The snapshot has since replaced that last entry by one of a later term.
  bool is_written_entry_obsolete_ = false;
  SegmentNumber identity_file_segment_number_ = 0;

  std::deque<Segment> segments_;
  /// That of the last readable segment. The next one keeps it, so that its records can be verified without its header.
  SegmentKey segment_key_ = 0;
  /// The size of the last segment, or 0 if it belongs to an earlier start and takes no more records.
  std::size_t open_segment_size_ = 0;
  std::size_t segment_count_since_snapshot_ = 0;

  std::uint64_t last_sequence_ = 0;
  /// The last ones of each DiskQueue.
  std::array<std::uint64_t, disk_queue_count> submitted_sequences_{};
  std::array<std::uint64_t, disk_queue_count> completed_sequences_{};
  std::uint64_t identity_sequence_ = 0;
  std::uint64_t incarnation_sequence_ = 0;
  std::uint64_t term_sequence_ = 0;
  std::uint64_t snapshot_sequence_ = 0;  ///< 0 if no snapshot is being written.
  std::deque<PendingEntry> pending_entries_;
  LogIndex durable_index_ = 0;
  WriteCounter submitted_counter_;
  std::deque<PendingRecord> pending_records_;
  WriteCounter durable_counter_;
  /// While a copied snapshot is being written: the last position that is durable without it, and the log queue's
  /// operations, whose records would not attach to the log on disk.
  std::optional<LogPosition> position_before_copy_;
  std::vector<std::pair<std::uint64_t, DiskOperation>> deferred_operations_;
};

}  // namespace twinrender
