#pragma once

#include <fmt/core.h>

#include "protocol/wire.h"

namespace twinrender {

/// Describes the encoding of a type with all its optional parts and alternatives. Names do not affect the description.
class LayoutWriter {
 public:
  void operator()(const auto&... values) { (describe_value(values), ...); }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  template <typename Value>
  void describe_value(const Value& value) {
    if constexpr (WireScalar<Value>) {
      text_ += fmt::format("{}{} ", std::is_floating_point_v<Value> ? "float" : "integer", sizeof value);
    } else if constexpr (WireFixedSize<Value>) {
      describe_group(fmt::format("array{}", value.size()), value.front());
    } else if constexpr (std::ranges::sized_range<Value>) {
      describe_group("list", std::ranges::range_value_t<Value>{});
    } else {
      Value::visit_fields(value, *this);
    }
  }

  template <typename Value>
  void describe_value(const std::optional<Value>& /*value*/) {
    describe_group("optional", Value{});
  }

  template <typename... Alternatives>
  void describe_value(const std::variant<Alternatives...>& /*value*/) {
    (describe_group("alternative", Alternatives{}), ...);
  }

  template <typename Value>
  void describe_value(Compact<Value> field) {
    describe_group("compact", field.value);
  }

  template <typename Value, typename Base>
  void describe_value(CompactBefore<Value, Base> field) {
    describe_group("compact_before", field.value);
  }

  void describe_value(Varint /*number*/) { text_ += "varint "; }

  void describe_group(const std::string& kind, const auto& value) {
    text_ += kind + "(";
    describe_value(value);
    text_ += ") ";
  }

  std::string text_;
};

template <typename... Messages>
[[nodiscard]] std::string describe_layout() {
  LayoutWriter writer;
  // GCC 12 falsely reports an uninitialized read in the destructor of a temporary.
  static const std::variant<Messages...> message;
  writer(message);
  return writer.get_text();
}

}  // namespace twinrender
