// Big-endian fields and the 4-byte alignment that STUN and SCTP share.
#pragma once

#include <concepts>

#include "protocol/errors.h"
#include "twinrender/types.h"

namespace twinrender {

template <std::unsigned_integral Value>
[[nodiscard]] Value load_big_endian(ByteView input, std::size_t offset) {
  check_invariant(offset + sizeof(Value) <= input.size(), "offset={} is beyond input_size={}", offset, input.size());
  Value value = 0;
  for (const std::uint8_t byte : input.subspan(offset, sizeof(Value))) {
    value = value << 8U | byte;
  }
  return value;
}

template <std::unsigned_integral... Values>
void append_big_endian(Bytes& output, Values... values) {
  const auto append_value = [&](auto value) {
    for (std::size_t index = sizeof value; index-- > 0;) {
      output.push_back(static_cast<std::uint8_t>(value >> (8 * index)));
    }
  };
  (append_value(values), ...);
}

[[nodiscard]] constexpr std::size_t get_padded_size(std::size_t size) {
  return (size + 3) / 4 * 4;
}

}  // namespace twinrender
