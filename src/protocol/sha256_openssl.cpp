// OpenSSL's EVP interface uses global state, which its exit handler frees while a client's threads may still run. The
// older SHA-256 functions have none.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <bit>
#include <cstring>

#include "protocol/sha256.h"

namespace twinrender {

static_assert(SecretKey{}.size() == SHA256_DIGEST_LENGTH);

SecretKey compute_sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) {
    SHA256_Update(&context, part.data(), part.size());
  }
  SecretKey hash{};
  SHA256_Final(hash.data(), &context);
  OPENSSL_cleanse(&context, sizeof context);
  return hash;
}

SecretKey compute_single_block_sha256(const SecretKey& secret, std::span<const std::uint8_t, 16> sample) {
  constexpr std::size_t input_size = SecretKey{}.size() + decltype(sample)::extent;
  std::array<std::uint8_t, SHA256_CBLOCK> block{};
  std::memcpy(block.data(), secret.data(), secret.size());
  std::memcpy(&block[secret.size()], sample.data(), sample.size());
  // The padding of FIPS 180-4: one set bit, and the input's bit count in big-endian order.
  block[input_size] = 0x80;
  block[block.size() - 2] = 8 * input_size / 256;
  block[block.size() - 1] = 8 * input_size % 256;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Transform(&context, block.data());
  erase_secret(MutableByteView(block).first(secret.size()));
  SecretKey hash{};
  for (std::size_t index = 0; index < std::size(context.h); ++index) {
    static_assert(std::endian::native == std::endian::little);
    const std::uint32_t word = __builtin_bswap32(context.h[index]);
    std::memcpy(&hash[index * sizeof word], &word, sizeof word);
  }
  return hash;
}

void erase_secret(MutableByteView secret) {
  OPENSSL_cleanse(secret.data(), secret.size());
}

}  // namespace twinrender
