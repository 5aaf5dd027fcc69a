#pragma once

#include "protocol/identifiers.h"

namespace twinrender {

/// Returns crc32(digest, le64(sequence) + le64(tick) + payload) with zlib's CRC-32. A session's digest starts at 0.
[[nodiscard]] std::uint32_t update_input_digest(std::uint32_t digest, InputSequence sequence, Tick tick,
                                                ByteView payload);

}  // namespace twinrender
