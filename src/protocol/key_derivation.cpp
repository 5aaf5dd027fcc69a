#include "protocol/key_derivation.h"

#include <array>

#include "protocol/sha256.h"

namespace twinrender {
namespace {

constexpr std::size_t sha256_block_size = 64;

/// One of the two passes of HMAC (RFC 2104), over the padded secret, text and suffix.
SecretKey compute_keyed_hash(const SecretKey& secret, std::uint8_t padding, ByteView text, ByteView suffix = {}) {
  std::array<std::uint8_t, sha256_block_size> block{};
  block.fill(padding);
  apply_mask(secret, MutableByteView(block).first(secret.size()));
  const SecretKey hash = compute_sha256({block, text, suffix});
  erase_secret(block);
  return hash;
}

}  // namespace

SecretKey compute_mask(const SecretKey& secret, std::span<const std::uint8_t, 16> sample) {
  return compute_single_block_sha256(secret, sample);
}

SecretKey expand_key(const SecretKey& secret, ByteView info) {
  constexpr std::uint8_t inner_padding = 0x36;
  constexpr std::uint8_t outer_padding = 0x5c;
  constexpr std::array<std::uint8_t, 1> block_index{1};
  return compute_keyed_hash(secret, outer_padding, compute_keyed_hash(secret, inner_padding, info, block_index));
}

}  // namespace twinrender
