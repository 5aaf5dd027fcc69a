#pragma once

#include "protocol/wire.h"

namespace twinrender {

/// Gives every field of a message another value that needs its whole width, and enumerates its variants' alternatives.
class SampleFiller {
 public:
  /// It skips the fields of later versions.
  explicit SampleFiller(FormatVersion format_version) : format_version_(format_version) {}

  void fill_message(auto& message) {
    field_count_ = 0;
    choice_count_ = 0;
    fill_value(message);
  }

  void operator()(auto&&... fields) { (fill_value(fields), ...); }

  /// Returns the index of each variant's alternative, such as "/9/1".
  [[nodiscard]] std::string format_choices() const {
    std::string text;
    for (const Choice& choice : choices_) {
      text += "/" + std::to_string(choice.index);
    }
    return text;
  }

  /// Returns false after the last combination.
  [[nodiscard]] bool select_next_choices() {
    while (!choices_.empty() && ++choices_.back().index == choices_.back().count) {
      choices_.pop_back();
    }
    return !choices_.empty();
  }

 private:
  struct Choice {
    std::size_t index = 0;
    std::size_t count = 0;
  };

  template <typename Value>
  void fill_value(Value& value) {
    if constexpr (std::is_same_v<Value, bool>) {
      value = true;
    } else if constexpr (std::is_floating_point_v<Value>) {
      value = static_cast<Value>(++field_count_) / 4;
    } else if constexpr (std::is_same_v<Value, char>) {
      value = static_cast<char>('a' + ++field_count_ % 26);
    } else if constexpr (std::is_same_v<Value, Duration> || std::is_signed_v<Value>) {
      value = static_cast<Value>(-static_cast<std::int64_t>(draw_number(sizeof value) / 2));
    } else if constexpr (WireScalar<Value>) {
      value = static_cast<Value>(draw_number(sizeof value));
    } else if constexpr (std::is_same_v<Value, Varint>) {
      value.value = 300 + ++field_count_;
    } else if constexpr (std::is_same_v<Value, ByteView>) {
      static constexpr std::array<std::uint8_t, 3> bytes{1, 2, 3};
      value = bytes;
    } else if constexpr (std::ranges::sized_range<Value>) {
      fill_range(value);
    } else {
      Value::visit_fields(value, *this);
    }
  }

  template <typename Range>
  void fill_range(Range& range) {
    if constexpr (!WireFixedSize<Range>) {
      // Each further variant would multiply the samples.
      range.resize(WireScalar<typename Range::value_type> ? 2 : 1);
    }
    for (auto& element : range) {
      fill_value(element);
    }
  }

  template <typename Value>
  void fill_value(std::optional<Value>& value) {
    fill_value(value.emplace());
  }

  template <typename... Alternatives>
  void fill_value(std::variant<Alternatives...>& value) {
    if (choice_count_ == choices_.size()) {
      choices_.push_back({0, sizeof...(Alternatives)});
    }
    const std::size_t chosen_index = choices_[choice_count_++].index;
    std::size_t index = 0;
    ((index++ == chosen_index ? fill_value(value.template emplace<Alternatives>()) : void()), ...);
  }

  template <typename Value>
  void fill_value(Compact<Value>& field) {
    fill_value(field.value);
  }

  template <typename Value, typename Base>
  void fill_value(CompactBefore<Value, Base>& field) {
    fill_value(field.value);
  }

  template <typename Value>
  void fill_value(Remainder<Value>& field) {
    fill_value(field.value);
  }

  template <typename Value>
  void fill_value(Since<Value>& field) {
    if (field.format_version <= format_version_) {
      fill_value(field.value);
    }
  }

  void fill_value(Reserved& /*field*/) {}

  std::uint64_t draw_number(std::size_t byte_count) {
    return (~std::uint64_t{0} >> (64 - 8 * byte_count)) - ++field_count_ % 100;
  }

  FormatVersion format_version_;
  std::uint64_t field_count_ = 0;
  std::vector<Choice> choices_;
  std::size_t choice_count_ = 0;
};

}  // namespace twinrender
