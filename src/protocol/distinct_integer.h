#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <limits>
#include <utility>

namespace twinrender {

/// An unsigned integer that neither converts to nor compares with that of another Tag. It converts from plain integers
/// and to Integer, which the public interfaces use.
template <typename Tag, std::unsigned_integral Integer, bool is_position = false>
class DistinctInteger {
 public:
  constexpr DistinctInteger() = default;
  constexpr DistinctInteger(std::integral auto value) : value_(static_cast<Integer>(value)) {}

  template <typename Number>
    requires std::is_arithmetic_v<Number>
  constexpr explicit(!std::is_same_v<Number, Integer>) operator Number() const {
    return static_cast<Number>(value_);
  }
  [[nodiscard]] constexpr Integer get_value() const { return value_; }

  friend constexpr bool operator==(DistinctInteger, DistinctInteger) = default;
  friend constexpr auto operator<=>(DistinctInteger, DistinctInteger) = default;
  friend constexpr bool operator==(DistinctInteger first, std::integral auto second) {
    return first.value_ == static_cast<Integer>(second);
  }
  friend constexpr auto operator<=>(DistinctInteger first, std::integral auto second) {
    return first.value_ <=> static_cast<Integer>(second);
  }

  /// A position in a sequence moves by a count, and two positions differ by one. An identifier has no arithmetic.
  friend constexpr DistinctInteger operator+(DistinctInteger position, std::integral auto count)
    requires is_position
  {
    return position.value_ + count;
  }
  friend constexpr DistinctInteger operator-(DistinctInteger position, std::integral auto count)
    requires is_position
  {
    return position.value_ - count;
  }
  friend constexpr Integer operator-(DistinctInteger first, DistinctInteger second)
    requires is_position
  {
    return first.value_ - second.value_;
  }
  /// Returns position - count, or 0 if that is negative.
  friend constexpr DistinctInteger subtract_saturated(DistinctInteger position, Integer count)
    requires is_position
  {
    return position.value_ > count ? position.value_ - count : 0;
  }
  friend constexpr Integer operator%(DistinctInteger value, std::integral auto divisor) {
    return value.value_ % divisor;
  }
  constexpr DistinctInteger& operator+=(std::integral auto count) { return *this = *this + count; }
  constexpr DistinctInteger& operator-=(std::integral auto count) { return *this = *this - count; }
  /// Also enumerates identifiers.
  constexpr DistinctInteger& operator++() { return *this = value_ + 1; }

  constexpr DistinctInteger operator++(int) { return std::exchange(*this, value_ + 1); }

  static void visit_fields(auto& self, auto& visit) { visit(self.value_); }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, DistinctInteger value) {  // NOLINT(readability-identifier-naming): Abseil's name
    return Hash::combine(std::move(hash), value.value_);
  }
  friend void to_json(auto& json, DistinctInteger value) { json = value.value_; }
  friend void from_json(const auto& json, DistinctInteger& value) { json.get_to(value.value_); }
  template <typename Stream>
    requires requires(Stream stream) { stream.flush(); }
  friend Stream& operator<<(Stream& stream, DistinctInteger value) {
    stream << value.value_;
    return stream;
  }

 private:
  Integer value_ = 0;
};

}  // namespace twinrender

template <typename Tag, typename Integer, bool is_position>
struct std::numeric_limits<twinrender::DistinctInteger<Tag, Integer, is_position>> : std::numeric_limits<Integer> {};

template <typename Tag, typename Integer, bool is_position>
struct fmt::formatter<twinrender::DistinctInteger<Tag, Integer, is_position>> : fmt::formatter<Integer> {
  auto format(twinrender::DistinctInteger<Tag, Integer, is_position> value, auto& context) const {
    return fmt::formatter<Integer>::format(value.get_value(), context);
  }
};
