// What a struct declares about its encoding. docs/protocol.md specifies the bytes.
//
// A struct lists its fields once, in a single call:
//   static void visit_fields(auto& self, auto& visit) { visit(self.first, self.second); }
// It may also declare that its first fields are positional in every encoding, and never change:
//   static constexpr std::size_t fixed_field_count = 2;
#pragma once

#include <bit>
#include <ranges>
#include <tuple>
#include <type_traits>

#include "protocol/identifiers.h"
#include "protocol/time.h"

namespace twinrender {

static_assert(std::endian::native == std::endian::little);

enum class Encoding : std::uint8_t {
  positional,  ///< Neither the value nor anything in it can get another field.
  tagged,      ///< Fields and alternatives can be appended at every depth. The value extends to the end of the input.
  delimited,   ///< A length and the tagged encoding.
};

/// Specialize it directly after the outermost type of a message.
template <typename Message>
inline constexpr Encoding message_encoding = Encoding::positional;

enum class DecodeStatus : std::uint8_t {
  valid,
  unknown_type,  ///< A tagged variant holds an alternative of a later release.
  malformed,
};

/// The version of the log's entries, commands and snapshots that a cluster has activated.
using FormatVersion = std::uint8_t;

template <typename Value>
concept WireScalar = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration>;

template <typename Value>
concept WireFixedSize = requires { std::tuple_size<Value>::value; };

template <typename Value>
concept HasFixedFields = requires { Value::fixed_field_count; };

/// A number that is encoded as unsigned LEB128.
struct Varint {
  std::uint64_t value = 0;
};

/// A positional field that is usually small: an unsigned integer as a Varint, and a Duration as its zigzag code.
template <typename Value>
struct Compact {
  explicit Compact(Value& field) : value(field) {}

  Value& value;
};

/// A positional tick that is usually just below base, as a Varint of the difference modulo 2^64. base must precede it
/// in the message.
template <typename Value, typename Base>
struct CompactBefore {
  CompactBefore(Value& field, Base& base_field) : value(field), base(base_field) {}

  Value& value;
  Base& base;
};

/// Positional bytes that extend to the end of their message, which therefore cannot get another field.
template <typename Value>
struct Remainder {
  explicit Remainder(Value& field) : value(field) {}

  Value& value;
};

/// A tagged field of a stored message, which is written only while the log has activated format_version or a later one.
template <typename Value>
struct Since {
  Since(FormatVersion version, Value& field) : format_version(version), value(field) {}

  FormatVersion format_version;
  Value& value;
};

/// Keeps the number of a tagged field that has been removed.
struct Reserved {};

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1U ^ (value < 0 ? ~std::uint64_t{0} : 0);
}

constexpr std::int64_t decode_zigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1U ^ (0 - (code & 1U)));
}

template <typename Value>
constexpr std::size_t get_fixed_field_count() {
  if constexpr (HasFixedFields<Value>) {
    return Value::fixed_field_count;
  }
  return 0;
}

/// Calls visit once with the first count fields.
template <std::size_t count>
void visit_first_fields(auto&& visit, auto&... fields) {
  [&]<std::size_t... indexes>(std::index_sequence<indexes...>) {
    visit(std::get<indexes>(std::tie(fields...))...);
  }(std::make_index_sequence<count>());
}

}  // namespace twinrender
