#include "logic/consensus/record_frame.h"

#include <fmt/core.h>
#include <isa-l/crc.h>

#include <algorithm>

#include "protocol/vector_state.h"
#include "protocol/wire.h"

namespace twinrender {

std::uint32_t compute_record_checksum(std::uint64_t salt, ByteView body) {
  const std::uint32_t checksum = crc32_gzip_refl(static_cast<std::uint32_t>(salt), body.data(), body.size());
  clear_upper_vector_state();
  return checksum;
}

std::optional<RecordFrame> read_record_frame(ByteView input, bool is_whole_file) {
  WireReader reader(input);
  RecordHeader header;
  reader(header.marker, header.checksum, header.body_size);
  std::size_t body_size = header.body_size;
  if (is_whole_file) {
    const std::size_t remaining_size = reader.get_remainder().size();
    body_size += (remaining_size - std::min(body_size, remaining_size)) >> 32U << 32U;
  }
  const ByteView body = reader.read_raw(body_size);
  return header.marker == record_marker && !body.empty() ? std::optional(RecordFrame{header.checksum, body})
                                                         : std::nullopt;
}

std::optional<RecordFrame> read_first_record(std::uint64_t salt, ByteView file, bool is_whole_file) {
  const std::optional<RecordFrame> frame = read_record_frame(file, is_whole_file);
  if (!frame || !frame->has_valid_checksum(salt)) {
    return std::nullopt;
  }
  if (!frame->has_known_version()) {
    throw DiskError(fmt::format("the data directory has format version {}, but this program reads only up to {}",
                                frame->body.front(), current_record_version));
  }
  return frame;
}

}  // namespace twinrender
