#pragma once

#include <map>

#include "protocol/wire.h"

namespace twinrender {

/// Writes or reads integers as small differences, with those of one meaning side by side, where they compress well.
/// Both directions make the same calls in the same order. Columns are stored in the order of their first use.
class NumberColumns {
 public:
  /// Writes.
  NumberColumns() = default;
  /// Reads what get_output() has returned.
  explicit NumberColumns(const std::vector<ByteView>& input) : is_reading_(true), input_(input.begin(), input.end()) {}

  /// Stores or loads value. Value is an integer, an enum or a Tick.
  template <typename Value>
  void code_number(std::string_view column_name, Value& value, std::type_identity_t<Value> expected_value = {}) {
    const std::size_t index = indexes_.try_emplace(column_name, indexes_.size()).first->second;
    const auto base = static_cast<std::uint64_t>(expected_value);
    // Compact gives a Duration the zigzag code.
    Duration difference(static_cast<std::uint64_t>(value) - base);
    if (is_reading_) {
      input_.resize(std::max(input_.size(), index + 1), WireReader({}));
      input_[index](Compact(difference));
      value = static_cast<Value>(base + static_cast<std::uint64_t>(difference.count()));
      is_valid_ = is_valid_ && input_[index].is_valid();
    } else {
      output_.resize(indexes_.size());
      WireWriter{output_[index]}(Compact(difference));
    }
  }

  /// Codes the size of elements, and then calls code_element(element, previous_element), which must code a number.
  template <typename Element>
  void code_elements(std::string_view column_name, std::vector<Element>& elements, const auto& code_element) {
    std::size_t size = elements.size();
    code_number(column_name, size);
    const Element default_element{};
    for (std::size_t index = 0; index < size && is_valid_; ++index) {
      elements.resize(std::max(elements.size(), index + 1));
      code_element(elements[index], index == 0 ? default_element : elements[index - 1]);
    }
  }

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  void set_invalid() { is_valid_ = false; }
  [[nodiscard]] const std::vector<Bytes>& get_output() const { return output_; }

 private:
  bool is_reading_ = false;
  bool is_valid_ = true;
  std::map<std::string_view, std::size_t> indexes_;
  std::vector<WireReader> input_;
  std::vector<Bytes> output_;
};

}  // namespace twinrender
