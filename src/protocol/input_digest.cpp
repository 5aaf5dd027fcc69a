#include "protocol/input_digest.h"

#include <isa-l/crc.h>

#include <array>

namespace twinrender {

std::uint32_t update_input_digest(std::uint32_t digest, InputSequence sequence, Tick tick, ByteView payload) {
  const std::array<std::uint64_t, 2> prefix{sequence, tick};
  digest = crc32_gzip_refl(digest, reinterpret_cast<const std::uint8_t*>(prefix.data()), sizeof prefix);
  return crc32_gzip_refl(digest, payload.data(), payload.size());
}

}  // namespace twinrender
