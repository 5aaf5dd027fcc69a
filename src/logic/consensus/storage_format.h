// The files of a data directory. docs/storage.md specifies them.
#pragma once

#include "logic/consensus/log_entry.h"

namespace twinrender {

using SegmentNumber = std::uint64_t;
/// A random secret that never leaves its data directory. 0 in the segments of releases up to 0.6.0.
using SegmentKey = std::uint64_t;
/// Ends each record of a segment with a key, and proves that the log has written it at that offset.
using RecordTag = std::uint64_t;

inline constexpr const char* snapshot_file_name = "snapshot";
inline constexpr const char* identity_file_name = "node-identity";
inline constexpr const char* incarnation_file_name = "incarnation";
inline constexpr const char* peer_positions_file_name = "peer-positions";

struct TermRecord {
  Term term = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.term); }
};

/// Replaces the entries after previous.
struct EntryRecord {
  LogPosition previous;
  LogIndex commit_index = 0;  ///< At most previous.index.
  EntryView entry;
  /// It follows the visited fields in the file, unless it is 0.
  EntryHash previous_hash = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.previous, self.commit_index, self.entry); }
};

/// Starts every segment.
struct SegmentHeader {
  NodeIdentity identity;
  Term term = 0;
  LogIndex last_index = 0;  ///< Of the log before this segment.

  static void visit_fields(auto& self, auto& visit) { visit(self.identity, self.term, self.last_index); }
};

using LogRecord = std::variant<TermRecord, EntryRecord, SegmentHeader>;

/// Outlasts the loss of the segments, and so reveals it.
struct IdentityFile {
  NodeIdentity identity;
  SegmentNumber segment_number = 0;  ///< A segment that was durable before this file.

  static void visit_fields(auto& self, auto& visit) { visit(self.identity, self.segment_number); }
};

/// Why a log may lack entries that its node has acknowledged.
enum class LogDefect : std::uint8_t { none, empty, copy, damaged };

/// One run of `recover` that has concerned a directory.
struct Fence {
  ClusterId successor_id = 0;
  NodeId founder_id = 0;  ///< The node whose log that cluster continues, or 0 if release 0.6.0 wrote the fence.

  static void visit_fields(auto& self, auto& visit) { visit(self.successor_id, self.founder_id); }
};

/// Exists once `recover` has concerned the directory or created its cluster, or the node has repaired a LogDefect.
struct IncarnationFile {
  /// The id that the recovery drew, and the term of its FoundingEntry. Both are 0 for a cluster that was bootstrapped.
  ClusterId cluster_id = 0;
  Term founding_term = 0;
  /// Files with these ids belong to cluster_id, which has continued their log.
  std::vector<ClusterId> replaced_ids;
  /// Nonzero if the directory is fenced: its node may only join that cluster, and without this log.
  ClusterId successor_id = 0;
  /// These follow the visited fields in the file, except in release 0.6.0. The last fence is that of successor_id.
  std::vector<Fence> fences;
  /// It outlasts the writes that erase its other signs, until the node has copied what it lacks.
  LogDefect defect = LogDefect::none;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.founding_term, self.replaced_ids, self.successor_id);
  }
};

/// A committed entry that another node has reported as durable, so its current directory cannot end earlier.
struct PeerPosition {
  NodeId node_id = 0;
  LogPosition position;

  static void visit_fields(auto& self, auto& visit) { visit(self.node_id, self.position); }
};

struct PeerPositionsFile {
  ClusterId cluster_id = 0;
  std::vector<PeerPosition> positions;

  static void visit_fields(auto& self, auto& visit) { visit(self.cluster_id, self.positions); }
};

/// What the earlier segments tell about one whose header is invalid.
struct SegmentPredecessor {
  SegmentKey key = 0;
  LogIndex last_index = 0;
};

struct SegmentContents {
  SegmentKey key = 0;
  /// The valid records up to the first invalid one. They point into the file's bytes.
  std::vector<LogRecord> records;
  std::size_t valid_size = 0;  ///< Of those records.
  bool has_invalid_record = false;
  /// A valid record follows an invalid one, so the damage may be more than a torn tail.
  bool has_gap = false;
  /// The highest commit index in the records after the gap. A sole voter had synced the entries up to it.
  LogIndex commit_index_after_gap = 0;
};

[[nodiscard]] std::string format_segment_name(SegmentNumber number);
[[nodiscard]] std::optional<SegmentNumber> parse_segment_name(std::string_view name);

[[nodiscard]] RecordTag compute_record_tag(SegmentKey key, SegmentNumber number, std::size_t offset, std::size_t size);
/// offset is the record's in the segment. Without a key, the record has no tag.
[[nodiscard]] Bytes encode_log_record(SegmentNumber number, const LogRecord& record, SegmentKey key = 0,
                                      std::size_t offset = 0);
[[nodiscard]] Bytes encode_snapshot(const SnapshotView& snapshot);
[[nodiscard]] Bytes encode_identity_file(const IdentityFile& file);
[[nodiscard]] Bytes encode_incarnation_file(const IncarnationFile& file);
[[nodiscard]] Bytes encode_peer_positions_file(const PeerPositionsFile& file);

/// Encodes a snapshot whose state arrives in parts. No call takes time in proportion to the whole state.
class SnapshotFileBuilder {
 public:
  /// Ignores snapshot.state.
  explicit SnapshotFileBuilder(const SnapshotView& snapshot);

  void append_state(ByteView part);
  [[nodiscard]] ByteRope finish_file();

 private:
  Bytes header_;  ///< What precedes the state.
  ByteRope remainder_;
  std::uint32_t remainder_checksum_ = 0;
  SnapshotView description_;  ///< Only what follows the state.
};

/// The decoders throw DiskError if a file's first record has a valid checksum and an unknown format version.
[[nodiscard]] SegmentContents decode_segment(SegmentNumber number, ByteView file,
                                             const SegmentPredecessor& predecessor = {});
[[nodiscard]] std::optional<SnapshotView> decode_snapshot(ByteView file);
[[nodiscard]] std::optional<IdentityFile> decode_identity_file(ByteView file);
[[nodiscard]] std::optional<IncarnationFile> decode_incarnation_file(ByteView file);
[[nodiscard]] std::optional<PeerPositionsFile> decode_peer_positions_file(ByteView file);

}  // namespace twinrender
