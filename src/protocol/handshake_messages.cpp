#include "protocol/handshake_messages.h"

#include <isa-l/crc.h>

namespace twinrender {

std::uint32_t compute_codec_id(std::string_view codec_name) {
  return crc32_gzip_refl(0, reinterpret_cast<const std::uint8_t*>(codec_name.data()), codec_name.size());
}

}  // namespace twinrender
