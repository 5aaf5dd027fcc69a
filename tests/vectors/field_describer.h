#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "protocol/wire.h"

namespace twinrender {

inline std::string format_bytes(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

/// Describes a value as its type and its content, without encoding it. wire_decoder.py lists the types.
class FieldDescriber {
 public:
  using Json = nlohmann::ordered_json;

  /// It omits the fields of later versions.
  explicit FieldDescriber(FormatVersion format_version) : format_version_(format_version) {}

  void operator()(const auto&... fields) { (add_field(fields), ...); }

  template <typename Value>
  [[nodiscard]] Json describe_value(const Value& value) const {
    if constexpr (std::is_same_v<Value, Duration>) {
      return describe_value(value.count());
    } else if constexpr (std::is_enum_v<Value>) {
      return describe_value(static_cast<std::underlying_type_t<Value>>(value));
    } else if constexpr (std::is_arithmetic_v<Value>) {
      const char kind = std::is_floating_point_v<Value> ? 'f' : (std::is_signed_v<Value> ? 'i' : 'u');
      return Json::array({fmt::format("{}{}", kind, 8 * sizeof value), +value});
    } else if constexpr (std::is_same_v<Value, Varint>) {
      return Json::array({"varint", value.value});
    } else if constexpr (VarintField<Value>) {
      return describe_value(value.get_value());
    } else if constexpr (BytesField<Value>) {
      return Json::array(
          {WireFixedSize<Value> ? "fixed_bytes" : "bytes", format_bytes(Bytes(value.begin(), value.end()))});
    } else if constexpr (std::ranges::sized_range<Value>) {
      Json elements = Json::array({WireFixedSize<Value> ? "array" : "list"});
      for (const auto& element : value) {
        elements.push_back(describe_value(element));
      }
      return elements;
    } else {
      FieldDescriber describer(format_version_);
      describer.fields_ = Json::array({"struct", get_fixed_field_count<Value>()});
      Value::visit_fields(value, describer);
      return describer.fields_;
    }
  }

  template <typename Value>
  [[nodiscard]] Json describe_value(const std::optional<Value>& value) const {
    return Json::array({"optional", describe_value(value.value())});
  }

  template <typename... Alternatives>
  [[nodiscard]] Json describe_value(const std::variant<Alternatives...>& value) const {
    return Json::array({"variant", value.index(),
                        std::visit([this](const auto& chosen) { return this->describe_value(chosen); }, value)});
  }

  template <typename Value>
  [[nodiscard]] Json describe_value(Compact<Value> field) const {
    return Json::array({"compact", describe_value(field.value)});
  }

  template <typename Value, typename Base>
  [[nodiscard]] Json describe_value(CompactBefore<Value, Base> field) const {
    return describe_value(Varint{field.base - field.value});
  }

  template <typename Value>
  [[nodiscard]] Json describe_value(Remainder<Value> field) const {
    return Json::array({"remainder", format_bytes(field.value)});
  }

  [[nodiscard]] static Json describe_value(Reserved /*field*/) { return Json::array({"reserved"}); }

 private:
  void add_field(const auto& field) { fields_.push_back(describe_value(field)); }

  template <typename Value>
  void add_field(Since<Value> field) {
    if (field.format_version <= format_version_) {
      add_field(field.value);
    }
  }

  FormatVersion format_version_;
  Json fields_;
};

}  // namespace twinrender
