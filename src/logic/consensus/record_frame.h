// The framing that all records of a data directory share. docs/storage.md specifies it.
#pragma once

#include <array>
#include <optional>

#include "logic/consensus/disk.h"

namespace twinrender {

inline constexpr std::array<std::uint8_t, 4> record_marker{'T', 'W', 'R', 'L'};
/// Terms and entries without a hash have first_record_version. The first record of each file has
/// current_record_version, so that an earlier program refuses the file instead of taking it for damage.
inline constexpr std::uint8_t first_record_version = 1;
inline constexpr std::uint8_t current_record_version = 3;

struct RecordHeader {
  std::array<std::uint8_t, 4> marker = record_marker;
  std::uint32_t checksum = 0;
  std::uint32_t body_size = 0;  ///< Modulo 2^32.
};
static_assert(sizeof(RecordHeader) == 12 && sizeof(RecordHeader) <= append_padding_size);

/// The salt invalidates the records that a reused file holds from its earlier segment.
[[nodiscard]] std::uint32_t compute_record_checksum(std::uint64_t salt, ByteView body);

/// Bytes that have a record's marker and fit their file. Nothing else is verified.
struct RecordFrame {
  std::uint32_t checksum = 0;
  ByteView body;  ///< The format version and the payload. It is not empty.

  [[nodiscard]] std::size_t get_size() const { return sizeof(RecordHeader) + body.size(); }
  [[nodiscard]] ByteView get_payload() const { return body.subspan(1); }
  [[nodiscard]] bool has_valid_checksum(std::uint64_t salt) const {
    return compute_record_checksum(salt, body) == checksum;
  }
  [[nodiscard]] bool has_known_version() const {
    return body.front() >= first_record_version && body.front() <= current_record_version;
  }
};

/// Returns the frame at the start of input, in constant time. If is_whole_file, input.size() supplies the upper bits
/// of the body's size.
[[nodiscard]] std::optional<RecordFrame> read_record_frame(ByteView input, bool is_whole_file = false);
/// Returns the frame at the start of file if its checksum is valid. Throws DiskError if its version is unknown.
[[nodiscard]] std::optional<RecordFrame> read_first_record(std::uint64_t salt, ByteView file,
                                                           bool is_whole_file = false);

}  // namespace twinrender
