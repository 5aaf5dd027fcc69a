// Removal of zero bytes. values.size() is a multiple of vector_size_max, and both functions access up to that many
// bytes past the packed ones.
#pragma once

#include "twinrender/types.h"

namespace twinrender {

inline constexpr std::size_t vector_size_max = 64;

/// Sets one bit of masks per nonzero byte of values, copies those bytes to packed and returns their count.
std::size_t pack_nonzero(ByteView values, std::uint8_t* masks, std::uint8_t* packed);
/// The inverse of pack_nonzero. Returns the number of packed bytes that it consumed.
std::size_t unpack_nonzero(const std::uint8_t* masks, const std::uint8_t* packed, MutableByteView values);

}  // namespace twinrender
