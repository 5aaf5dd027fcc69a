#pragma once

#include <algorithm>
#include <functional>
#include <string_view>

#include "protocol/token.h"
#include "protocol/wire.h"

namespace twinrender {

/// The first 32 bytes of HKDF-Expand with SHA-256 (RFC 5869). secret is uniformly random.
[[nodiscard]] SecretKey expand_key(const SecretKey& secret, ByteView info);

/// Derives an independent key for each label and each value of fields. Every label has one fixed list of fields.
[[nodiscard]] SecretKey derive_key(const SecretKey& secret, std::string_view label, const auto&... fields) {
  Bytes info;
  info.reserve(64);
  WireWriter{info}(label, fields...);
  return expand_key(secret, info);
}

/// Returns the SHA-256 of secret and sample. With an input of one fixed size, that is a pseudorandom function at a
/// quarter of the cost of expand_key().
[[nodiscard]] SecretKey compute_mask(const SecretKey& secret, std::span<const std::uint8_t, 16> sample);

/// XORs the first bytes of mask into data, which is no longer than mask.
inline void apply_mask(const SecretKey& mask, MutableByteView data) {
  std::ranges::transform(data, mask, data.begin(), std::bit_xor<>{});
}

}  // namespace twinrender
