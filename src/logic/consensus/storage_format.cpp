#include "logic/consensus/storage_format.h"

#include <fmt/core.h>
#include <zlib.h>

#include <algorithm>
#include <charconv>

#include "logic/consensus/record_frame.h"
#include "protocol/wire.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr SegmentNumber whole_file_salt = 0;
/// LEB128 permits leading zeros, so a 64-bit length that is not known yet can take this many bytes.
constexpr std::size_t padded_length_size = 10;

Bytes start_record(const auto& payload, std::size_t data_size, std::uint8_t version = current_record_version) {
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
  RecordHeader header{record_marker, compute_record_checksum(salt, body),
                      static_cast<std::uint32_t>(body.size() + remainder_size)};
  if (remainder_size > 0) {
    header.checksum = crc32_combine64(header.checksum, remainder_checksum, static_cast<z_off64_t>(remainder_size));
  }
  std::memcpy(record.data(), &header, sizeof header);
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

bool is_well_formed(const PeerPositionsFile& file) {
  return file.cluster_id != 0;
}

Bytes encode_file(const auto& payload) {
  Bytes output = start_record(payload, 0);
  finish_record(whole_file_salt, output);
  return output;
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
  if constexpr (std::is_same_v<Payload, IncarnationFile>) {
    if (!reader.get_remainder().empty()) {
      reader(payload.fences, payload.defect);
    } else if (payload.successor_id != 0) {
      payload.fences = {{payload.successor_id}};
    }
  }
  return reader.is_valid() ? std::optional(std::move(payload)) : std::nullopt;
}

template <typename Payload>
std::optional<Payload> decode_file(ByteView file) {
  // A snapshot is the only record of its file, whose size therefore supplies the upper bits.
  const std::optional<RecordFrame> frame =
      read_first_record(whole_file_salt, file, std::is_same_v<Payload, SnapshotView>);
  std::optional<Payload> payload = frame ? decode_payload<Payload>(frame->get_payload()) : std::nullopt;
  return payload && is_well_formed(*payload) ? payload : std::nullopt;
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

RecordTag compute_record_tag(SegmentKey key, SegmentNumber number, std::size_t offset, std::size_t size) {
  return extend_hash(extend_hash(extend_hash(key, number), offset), size);
}

Bytes encode_log_record(SegmentNumber number, const LogRecord& record, SegmentKey key, std::size_t offset) {
  const auto* entry_record = std::get_if<EntryRecord>(&record);
  const bool is_header = std::holds_alternative<SegmentHeader>(record);
  const bool has_hash = entry_record != nullptr && (entry_record->previous_hash != 0 || key != 0);
  Bytes output = start_record(record, entry_record == nullptr ? 0 : entry_record->entry.data.size(),
                              has_hash || is_header ? current_record_version : first_record_version);
  if (has_hash) {
    WireWriter{output}(entry_record->previous_hash);
  }
  if (key != 0) {
    if (is_header) {
      WireWriter{output}(key);
    }
    WireWriter{output}(compute_record_tag(key, number, offset, output.size() + sizeof(RecordTag)));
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
  return encode_file(file);
}

Bytes encode_peer_positions_file(const PeerPositionsFile& file) {
  return encode_file(file);
}

Bytes encode_incarnation_file(const IncarnationFile& file) {
  Bytes output = start_record(file, 0);
  WireWriter{output}(file.fences, file.defect);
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
  remainder_checksum_ = compute_record_checksum(remainder_checksum_, part);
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

std::optional<IdentityFile> decode_identity_file(ByteView file) {
  return decode_file<IdentityFile>(file);
}

std::optional<IncarnationFile> decode_incarnation_file(ByteView file) {
  return decode_file<IncarnationFile>(file);
}

std::optional<PeerPositionsFile> decode_peer_positions_file(ByteView file) {
  return decode_file<PeerPositionsFile>(file);
}

std::optional<SnapshotView> decode_snapshot(ByteView file) {
  return decode_file<SnapshotView>(file);
}

}  // namespace twinrender
