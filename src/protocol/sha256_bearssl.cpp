#include <bearssl.h>

#include "protocol/sha256.h"

namespace twinrender {

static_assert(SecretKey{}.size() == br_sha256_SIZE);

SecretKey compute_sha256(std::initializer_list<ByteView> parts) {
  br_sha256_context context;
  br_sha256_init(&context);
  for (const ByteView part : parts) {
    br_sha256_update(&context, part.data(), part.size());
  }
  SecretKey hash{};
  br_sha256_out(&context, hash.data());
  erase_secret({reinterpret_cast<std::uint8_t*>(&context), sizeof context});
  return hash;
}

SecretKey compute_single_block_sha256(const SecretKey& secret, std::span<const std::uint8_t, 16> sample) {
  return compute_sha256({secret, sample});
}

void erase_secret(MutableByteView secret) {
  // Neither BearSSL nor C++20 has such a function.
  for (volatile std::uint8_t& byte : secret) {
    byte = 0;
  }
}

}  // namespace twinrender
