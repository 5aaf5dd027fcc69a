// One field in the wire format of Protocol Buffers.
#pragma once

#include "twinrender/types.h"

namespace twinrender {

enum class WireType : std::uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };

struct TaggedField {
  std::uint32_t number = 0;
  WireType type = WireType::length_delimited;
  std::uint64_t scalar = 0;  ///< For every type but length_delimited.
  ByteView bytes;
};

void append_field(Bytes& output, const TaggedField& field);
/// Replaces the length 0 that precedes body_offset by the number of bytes from there to the end of output.
void update_length(Bytes& output, std::size_t body_offset);
/// Removes the first field from input, which must not be empty. Returns false if it is malformed.
[[nodiscard]] bool take_field(ByteView& input, TaggedField& field);

}  // namespace twinrender
