#include "protocol/pixel_checksum.h"

#include <isa-l/crc.h>

#include "protocol/vector_state.h"

namespace twinrender {

std::uint32_t compute_pixel_checksum(ByteView pixels) {
  const std::uint32_t checksum = crc32_gzip_refl(0, pixels.data(), pixels.size());
  clear_upper_vector_state();
  return checksum;
}

}  // namespace twinrender
