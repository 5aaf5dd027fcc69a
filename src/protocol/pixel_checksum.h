#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// Returns zlib's CRC-32 of pixels.
[[nodiscard]] std::uint32_t compute_pixel_checksum(ByteView pixels);

}  // namespace twinrender
