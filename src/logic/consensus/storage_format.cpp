#include "logic/consensus/storage_format.h"

#include <fmt/core.h>
#include <isa-l/crc.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "protocol/vector_state.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

constexpr std::array<std::uint8_t, 4> record_marker{'T', 'W', 'R', 'L'};
constexpr SegmentNumber whole_file_salt = 0;
/// Terms and entries without a hash have first_version. The first record of each file has current_version, so that an
/// earlier program refuses the file instead of taking it for damage.
constexpr std::uint8_t first_version = 1;
constexpr std::uint8_t current_version = 3;
/// LEB128 permits leading zeros, so a 64-bit length that is not known yet can take this many bytes.
constexpr std::size_t padded_length_size = 10;

struct RecordHeader {
  std::array<std::uint8_t, 4> marker = record_marker;
  std::uint32_t checksum = 0;
  std::uint32_t body_size = 0;  ///< Modulo 2^32. The body is the format version and the payload.
};
static_assert(sizeof(RecordHeader) == 12 && sizeof(RecordHeader) <= append_padding_size);

/// The salt invalidates the records that a reused file holds from its earlier segment.
std::uint32_t compute_checksum(SegmentNumber salt, ByteView body) {
  const std::uint32_t checksum = crc32_gzip_refl(static_cast<std::uint32_t>(salt), body.data(), body.size());
  clear_upper_vector_state();
  return checksum;
}

Bytes start_record(const auto& payload, std::size_t data_size, std::uint8_t version = current_version) {
  constexpr std::size_t metadata_size_estimate = 4096;
  Bytes output;
  output.reserve(data_size + std::min(data_size, metadata_size_estimate));
  output.resize(sizeof(RecordHeader));
  WireWriter{output}(version, payload);
  return output;
}

/// The body continues after record with remainder_size bytes, whose own checksum is remainder_checksum.
void finish_record(SegmentNumber salt, Bytes& record, std::size_t remainder_size = 0,
                   std::uint32_t remainder_checksum = 0) {
  const ByteView body = ByteView(record).subspan(sizeof(RecordHeader));
  RecordHeader header{record_marker, compute_checksum(salt, body),
                      static_cast<std::uint32_t>(body.size() + remainder_size)};
  if (remainder_size > 0) {
    header.checksum = crc32_combine64(header.checksum, remainder_checksum, static_cast<z_off64_t>(remainder_size));
  }
  std::memcpy(record.data(), &header, sizeof header);
}

bool is_well_formed(const LogRecord& record) {
  const auto* entry_record = std::get_if<EntryRecord>(&record);
  return entry_record == nullptr || EntryBatch{entry_record->previous, {entry_record->entry}}.is_well_formed();
}

bool is_well_formed(const SnapshotView& snapshot) {
  return snapshot.is_well_formed();
}

bool is_well_formed(const IncarnationFile& file) {
  return (file.cluster_id == 0) == (file.founding_term == 0);
}

bool is_well_formed(const IdentityFile& file) {
  return file.identity.node_id != 0 && file.identity.cluster_id != 0;
}

void append_snapshot_trailer(Bytes& file, const SnapshotView& snapshot) {
  if (!snapshot.term_starts.empty() || snapshot.link.hash != 0) {
    WireWriter{file}(snapshot.term_starts);
  }
  if (snapshot.link.hash != 0) {
    WireWriter{file}(snapshot.link);
  }
}

template <typename Payload>
std::optional<Payload> decode_payload(ByteView input) {
  Payload payload;
  WireReader reader(input);
  if constexpr (std::is_same_v<Payload, SnapshotView>) {
    Varint state_size;
    reader(payload.position, payload.membership, state_size);
    payload.state = reader.read_raw(state_size.value);
    if (!reader.get_remainder().empty()) {
      reader(payload.term_starts);
    }
    if (!reader.get_remainder().empty()) {
      reader(payload.link);
    }
  } else {
    reader(payload);
  }
  if constexpr (std::is_same_v<Payload, LogRecord>) {
    if (auto* record = std::get_if<EntryRecord>(&payload); record != nullptr && !reader.get_remainder().empty()) {
      reader(record->previous_hash);
    }
  }
  return reader.is_valid() ? std::optional(std::move(payload)) : std::nullopt;
}

/// Advances input past the record if it is valid.
template <typename Payload>
std::optional<Payload> decode_record(SegmentNumber salt, ByteView& input) {
  WireReader reader(input);
  RecordHeader header;
  reader(header.marker, header.checksum, header.body_size);
  std::size_t body_size = header.body_size;
  if constexpr (std::is_same_v<Payload, SnapshotView>) {
    // A snapshot is the only record of its file, whose size therefore supplies the upper bits.
    const std::size_t remaining_size = reader.get_remainder().size();
    body_size += (remaining_size - std::min(body_size, remaining_size)) >> 32U << 32U;
  }
  const ByteView body = reader.read_raw(body_size);
  if (header.marker != record_marker || body.empty() || compute_checksum(salt, body) != header.checksum) {
    return std::nullopt;
  }
  if (body.front() < first_version || body.front() > current_version) {
    throw DiskError(fmt::format("the data directory has format version {}, but this program reads only up to {}",
                                body.front(), current_version));
  }
  std::optional<Payload> payload = decode_payload<Payload>(body.subspan(1));
  if (!payload || !is_well_formed(*payload)) {
    return std::nullopt;
  }
  input = reader.get_remainder();
  return payload;
}

/// input starts at the first invalid record. Most of a segment is preallocated zeros, which memchr() passes with SIMD
/// instructions.
void scan_records_after_gap(SegmentNumber number, ByteView input, SegmentContents& contents) {
  while (input.size() > 1) {
    const void* candidate = std::memchr(&input[1], record_marker.front(), input.size() - 1);
    if (candidate == nullptr) {
      return;
    }
    input = input.subspan(static_cast<const std::uint8_t*>(candidate) - input.data());
    while (const std::optional<LogRecord> record = decode_record<LogRecord>(number, input)) {
      contents.has_gap = true;
      if (const auto* entry_record = std::get_if<EntryRecord>(&*record)) {
        contents.commit_index_after_gap = std::max(contents.commit_index_after_gap, entry_record->commit_index);
      }
    }
  }
}

}  // namespace

std::string format_segment_name(SegmentNumber number) {
  return fmt::format("{}{:012}", log_segment_prefix, number);
}

std::optional<SegmentNumber> parse_segment_name(std::string_view name) {
  SegmentNumber number = 0;
  std::from_chars(name.data() + std::min(name.size(), log_segment_prefix.size()), name.data() + name.size(), number);
  return name == format_segment_name(number) ? std::optional(number) : std::nullopt;
}

Bytes encode_log_record(SegmentNumber number, const LogRecord& record) {
  const auto* entry_record = std::get_if<EntryRecord>(&record);
  const bool has_hash = entry_record != nullptr && entry_record->previous_hash != 0;
  Bytes output =
      start_record(record, entry_record == nullptr ? 0 : entry_record->entry.data.size(),
                   has_hash || std::holds_alternative<SegmentHeader>(record) ? current_version : first_version);
  if (has_hash) {
    WireWriter{output}(entry_record->previous_hash);
  }
  finish_record(number, output);
  return output;
}

Bytes encode_snapshot(const SnapshotView& snapshot) {
  Bytes file = start_record(snapshot, snapshot.state.size());
  append_snapshot_trailer(file, snapshot);
  finish_record(whole_file_salt, file);
  return file;
}

Bytes encode_identity_file(const IdentityFile& file) {
  Bytes output = start_record(file, 0);
  finish_record(whole_file_salt, output);
  return output;
}

Bytes encode_incarnation_file(const IncarnationFile& file) {
  Bytes output = start_record(file, 0);
  finish_record(whole_file_salt, output);
  return output;
}

SnapshotFileBuilder::SnapshotFileBuilder(const SnapshotView& snapshot)
    : header_(start_record(SnapshotView{snapshot.position, snapshot.membership}, 0)),
      description_{.term_starts = snapshot.term_starts, .link = snapshot.link} {
  // The empty state's length is the last byte.
  header_.pop_back();
}

void SnapshotFileBuilder::append_state(ByteView part) {
  remainder_checksum_ = compute_checksum(remainder_checksum_, part);
  remainder_.append_bytes(part);
}

ByteRope SnapshotFileBuilder::finish_file() {
  for (std::size_t length = remainder_.size(), count = 1; count <= padded_length_size; ++count, length >>= 7U) {
    header_.push_back((length & 0x7FU) | (count < padded_length_size ? 0x80U : 0U));
  }
  Bytes trailer;
  append_snapshot_trailer(trailer, description_);
  append_state(trailer);
  finish_record(whole_file_salt, header_, remainder_.size(), remainder_checksum_);
  ByteRope file(std::move(header_));
  file.append_rope(remainder_);
  return file;
}

SegmentContents decode_segment(SegmentNumber number, ByteView file) {
  SegmentContents contents;
  const std::size_t file_size = file.size();
  while (std::optional<LogRecord> record = decode_record<LogRecord>(number, file)) {
    contents.records.push_back(*record);
  }
  contents.valid_size = file_size - file.size();
  scan_records_after_gap(number, file, contents);
  contents.has_invalid_record =
      contents.has_gap || std::ranges::any_of(file.first(std::min(file.size(), append_padding_size)), std::identity{});
  return contents;
}

std::optional<IdentityFile> decode_identity_file(ByteView file) {
  return decode_record<IdentityFile>(whole_file_salt, file);
}

std::optional<IncarnationFile> decode_incarnation_file(ByteView file) {
  return decode_record<IncarnationFile>(whole_file_salt, file);
}

std::optional<SnapshotView> decode_snapshot(ByteView file) {
  return decode_record<SnapshotView>(whole_file_salt, file);
}

}  // namespace twinrender
