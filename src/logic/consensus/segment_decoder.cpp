// Finds the records of a segment. Entries hold the bytes of players and backends verbatim, and a reused file holds
// those of an earlier segment, so a valid checksum does not prove that the log has written a record. Its tag does.
#include <algorithm>
#include <cstring>

#include "logic/consensus/record_frame.h"
#include "logic/consensus/storage_format.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// That of an entry without data and without a hash.
constexpr std::size_t entry_record_size_min = 48;

/// Returns the offset of the first record_marker from offset on, or file.size().
std::size_t find_marker(ByteView file, std::size_t offset) {
  const ByteView input = file.subspan(std::min(offset, file.size()));
  // Most of a segment is preallocated zeros, which memchr() passes with SIMD instructions.
  const void* match = input.empty() ? nullptr : std::memchr(input.data(), record_marker.front(), input.size());
  return match == nullptr ? file.size() : static_cast<const std::uint8_t*>(match) - file.data();
}

bool starts_with_padding(ByteView input) {
  return std::ranges::none_of(input.first(std::min(input.size(), append_padding_size)), std::identity{});
}

/// Stores the key in contents if the record is a header that has one.
std::optional<LogRecord> decode_log_record(const RecordFrame& frame, SegmentContents& contents) {
  LogRecord record;
  WireReader reader(frame.get_payload());
  reader(record);
  auto* entry_record = std::get_if<EntryRecord>(&record);
  if (entry_record != nullptr && !reader.get_remainder().empty()) {
    reader(entry_record->previous_hash);
  }
  if (!frame.has_known_version() || !reader.is_valid() ||
      (entry_record != nullptr && !EntryBatch{entry_record->previous, {entry_record->entry}}.is_well_formed())) {
    return std::nullopt;
  }
  if (std::holds_alternative<SegmentHeader>(record)) {
    if (contents.valid_size != 0) {
      return std::nullopt;
    }
    contents.key = decode_message<SegmentKey>(reader.get_remainder()).value_or(0);
  }
  return record;
}

/// Returns false if no release writes next after last. Between the write of a record and that of its padding, the
/// earlier contents of the file follow the record directly.
bool can_follow(const EntryRecord& last, const EntryRecord& next) {
  if (last.previous_hash == 0 || last.entry.term != last.previous.term || last.entry.kind == EntryKind::barrier) {
    return true;
  }
  if (next.previous == LogPosition{last.entry.term, last.previous.index + 1}) {
    return next.previous_hash == extend_chain(last.previous, {last.previous_hash}, last.entry).hash;
  }
  // LogStore::truncate_log() may write the last committed entry again.
  return next.previous.index <= last.previous.index && next.previous.index + 1 >= last.commit_index &&
         (next.previous_hash != 0 || next.previous.term < last.entry.term);
}

class SegmentDecoder {
 public:
  SegmentDecoder(SegmentNumber number, ByteView file, const SegmentPredecessor& predecessor)
      : number_(number), file_(file), key_(predecessor.key), last_index_(predecessor.last_index) {}

  SegmentContents decode_file() && {
    std::optional<RecordFrame> frame = read_first_record(number_, file_);
    while (frame && add_record(*frame)) {
      frame = read_verified_frame(contents_.valid_size);
    }
    key_ != 0 ? scan_tagged_records() : scan_untagged_records();
    contents_.has_invalid_record = contents_.has_gap || !starts_with_padding(file_.subspan(contents_.valid_size));
    return std::move(contents_);
  }

 private:
  /// The tag comes first, so an imitation costs constant time whichever size it announces.
  [[nodiscard]] std::optional<RecordFrame> read_verified_frame(std::size_t offset) const {
    const std::optional<RecordFrame> frame = read_record_frame(file_.subspan(offset));
    const auto has_valid_tag = [&] {
      return frame->body.size() > sizeof(RecordTag) && decode_message<RecordTag>(frame->body.last(sizeof(RecordTag))) ==
                                                           compute_record_tag(key_, number_, offset, frame->get_size());
    };
    return frame && (key_ == 0 || has_valid_tag()) && frame->has_valid_checksum(number_) ? frame : std::nullopt;
  }

  bool add_record(const RecordFrame& frame) {
    const std::optional<LogRecord> record = decode_log_record(frame, contents_);
    if (!record) {
      return false;
    }
    key_ = contents_.key;
    if (const auto* entry_record = std::get_if<EntryRecord>(&*record)) {
      if (key_ == 0 && last_entry_record_ && !can_follow(*last_entry_record_, *entry_record)) {
        return false;
      }
      last_entry_record_ = *entry_record;
      last_index_ = entry_record->previous.index + 1;
    } else if (const auto* header = std::get_if<SegmentHeader>(&*record)) {
      last_index_ = header->last_index;
    }
    contents_.records.push_back(*record);
    contents_.valid_size += frame.get_size();
    return true;
  }

  void add_record_after_gap(const RecordFrame& frame) {
    SegmentContents unused;
    if (const std::optional<LogRecord> record = decode_log_record(frame, unused)) {
      contents_.has_gap = true;
      if (const auto* entry_record = std::get_if<EntryRecord>(&*record)) {
        contents_.commit_index_after_gap = std::max(contents_.commit_index_after_gap, entry_record->commit_index);
      }
    }
  }

  void scan_tagged_records() {
    for (std::size_t offset = contents_.valid_size + 1; (offset = find_marker(file_, offset)) < file_.size();) {
      const std::optional<RecordFrame> frame = read_verified_frame(offset);
      if (frame) {
        add_record_after_gap(*frame);
      }
      offset += frame ? frame->get_size() : 1;
    }
  }

  /// Returns the entry's previous index if its fields fill frame, in constant time.
  static std::optional<LogIndex> read_previous_index(const RecordFrame& frame) {
    std::uint8_t type = 0;
    EntryRecord record;
    WireReader reader(frame.get_payload());
    reader(type, record);
    const bool is_entry = frame.has_known_version() && type == LogRecord(record).index() && reader.is_valid() &&
                          reader.get_remainder().size() <= sizeof(EntryHash) + sizeof(RecordTag) &&
                          record.commit_index <= record.previous.index;
    return is_entry ? std::optional(record.previous.index) : std::nullopt;
  }

  /// Returns whether the zeros after the valid records stand for erased ones: the first entry behind them continues the
  /// log, after no more missing entries than they and one cut entry can hold. Otherwise they are the padding.
  [[nodiscard]] bool are_records_erased() const {
    const ByteView tail = file_.subspan(contents_.valid_size);
    const auto zero_count = static_cast<std::size_t>(std::ranges::find_if(tail, std::identity{}) - tail.begin());
    for (std::size_t offset = contents_.valid_size; (offset = find_marker(file_, offset)) < file_.size(); ++offset) {
      const std::optional<RecordFrame> frame = read_record_frame(file_.subspan(offset));
      if (const std::optional<LogIndex> index = frame ? read_previous_index(*frame) : std::nullopt) {
        return *index >= last_index_ && *index - last_index_ <= zero_count / entry_record_size_min + 1 &&
               frame->has_valid_checksum(number_);
      }
    }
    return false;
  }

  /// For the segments of releases up to 0.6.0. It skips the data of every entry that is still whole, and so reads and
  /// checksums each byte once. In the remainder of an overwritten entry, it accepts only an entry that continues the
  /// log, after no more missing entries than the gap can hold.
  void scan_untagged_records() {
    if (contents_.valid_size != 0 && starts_with_padding(file_.subspan(contents_.valid_size)) &&
        !are_records_erased()) {
      return;
    }
    std::size_t gap_offset = contents_.valid_size;
    for (std::size_t offset = gap_offset; (offset = find_marker(file_, offset)) < file_.size();) {
      const std::optional<RecordFrame> frame = read_record_frame(file_.subspan(offset));
      const std::optional<LogIndex> index = frame ? read_previous_index(*frame) : std::nullopt;
      if (!index) {
        ++offset;
        continue;
      }
      const std::size_t end_offset = offset + frame->get_size();
      if (*index >= last_index_ &&
          (last_index_ == 0 || *index - last_index_ <= (offset - gap_offset) / entry_record_size_min)) {
        if (offset != contents_.valid_size && frame->has_valid_checksum(number_)) {
          add_record_after_gap(*frame);
          last_index_ = *index + 1;
          gap_offset = end_offset;
        }
        offset = end_offset;
      } else if (read_record_frame(file_.subspan(end_offset))) {
        offset = end_offset;
      } else {
        // An earlier segment has ended here, so the bytes before were not overwritten.
        gap_offset = *index < last_index_ && starts_with_padding(file_.subspan(end_offset)) ? offset : gap_offset;
        ++offset;
      }
    }
  }

  const SegmentNumber number_;
  const ByteView file_;
  SegmentKey key_;
  LogIndex last_index_;
  std::optional<EntryRecord> last_entry_record_;
  SegmentContents contents_;
};

}  // namespace

SegmentContents decode_segment(SegmentNumber number, ByteView file, const SegmentPredecessor& predecessor) {
  return SegmentDecoder(number, file, predecessor).decode_file();
}

}  // namespace twinrender
