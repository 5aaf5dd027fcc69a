#include "protocol/pixel_checksum.h"

#include <isa-l/crc.h>

namespace twinrender {

std::uint32_t compute_pixel_checksum(ByteView pixels) {
  return crc32_gzip_refl(0, pixels.data(), pixels.size());
}

}  // namespace twinrender
