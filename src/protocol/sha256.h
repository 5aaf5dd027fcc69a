// The build links one of two implementations.
#pragma once

#include <initializer_list>

#include "protocol/token.h"

namespace twinrender {

/// Hashes the concatenation of parts, and leaves no copy of them in memory.
[[nodiscard]] SecretKey compute_sha256(std::initializer_list<ByteView> parts);

/// Equals compute_sha256({secret, sample}). Each datagram needs several of these hashes, whose input is one block.
[[nodiscard]] SecretKey compute_single_block_sha256(const SecretKey& secret, std::span<const std::uint8_t, 16> sample);

/// Zeroes secret, which the compiler must not omit.
void erase_secret(MutableByteView secret);

}  // namespace twinrender
