// The build links one of two implementations.
#pragma once

#include <initializer_list>

#include "protocol/token.h"

namespace twinrender {

/// Hashes the concatenation of parts, and leaves no copy of them in memory.
[[nodiscard]] SecretKey compute_sha256(std::initializer_list<ByteView> parts);

/// Zeroes secret, which the compiler must not omit.
void erase_secret(MutableByteView secret);

}  // namespace twinrender
