#include "protocol/key_derivation.h"

// OpenSSL's EVP interface uses global state, which its exit handler frees while a client's threads may still run. The
// older SHA-256 functions have none.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <array>

namespace twinrender {
namespace {

static_assert(SecretKey{}.size() == SHA256_DIGEST_LENGTH);

/// One of the two passes of HMAC (RFC 2104), over the padded secret and then parts.
SecretKey compute_keyed_hash(const SecretKey& secret, std::uint8_t padding, std::initializer_list<ByteView> parts) {
  std::array<std::uint8_t, SHA256_CBLOCK> block{};
  block.fill(padding);
  apply_mask(secret, MutableByteView(block).first(secret.size()));
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, block.data(), block.size());
  for (const ByteView part : parts) {
    SHA256_Update(&context, part.data(), part.size());
  }
  SecretKey hash{};
  SHA256_Final(hash.data(), &context);
  OPENSSL_cleanse(block.data(), block.size());
  OPENSSL_cleanse(&context, sizeof(context));
  return hash;
}

}  // namespace

SecretKey compute_mask(const SecretKey& secret, std::span<const std::uint8_t, 16> sample) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, secret.data(), secret.size());
  SHA256_Update(&context, sample.data(), sample.size());
  SecretKey mask{};
  SHA256_Final(mask.data(), &context);
  return mask;
}

SecretKey expand_key(const SecretKey& secret, ByteView info) {
  constexpr std::uint8_t inner_padding = 0x36;
  constexpr std::uint8_t outer_padding = 0x5c;
  constexpr std::array<std::uint8_t, 1> block_index{1};
  return compute_keyed_hash(secret, outer_padding, {compute_keyed_hash(secret, inner_padding, {info, block_index})});
}

}  // namespace twinrender
