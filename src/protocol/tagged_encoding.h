// The encoding that can grow. A struct is its fixed fields, if it has any, and then the others in the wire format of
// Protocol Buffers. A field's number is its position in visit_fields(), from 1. A variant is its index byte and its
// alternative.
//
// An absent field keeps its default member initializer, and a field is omitted if both it and that default are zero.
// Unknown fields are skipped. A zero byte in place of a field starts padding.
#pragma once

#include "protocol/errors.h"
#include "protocol/positional_encoding.h"
#include "protocol/tagged_field.h"

namespace twinrender {

template <typename Value>
concept VarintField = std::is_integral_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration> ||
                      std::is_same_v<Value, Varint> || requires(Value value) {
                        { value.get_value() } -> std::unsigned_integral;
                      };

template <typename Value>
concept BytesField = std::ranges::contiguous_range<Value> && std::is_integral_v<std::ranges::range_value_t<Value>> &&
                     sizeof(std::ranges::range_value_t<Value>) == 1;

template <typename Value>
concept PackedField = std::ranges::sized_range<Value> && VarintField<std::ranges::range_value_t<Value>>;

/// One field for each element.
template <typename Value>
concept RepeatedField = std::ranges::sized_range<Value> && !BytesField<Value> && !PackedField<Value>;

/// The unsigned integer of the size of a floating-point Value.
template <typename Value>
using FloatBits = std::conditional_t<sizeof(Value) == sizeof(std::uint32_t), std::uint32_t, std::uint64_t>;

template <typename Value>
constexpr WireType get_wire_type() {
  if constexpr (std::is_floating_point_v<Value>) {
    return sizeof(Value) == sizeof(std::uint32_t) ? WireType::fixed32 : WireType::fixed64;
  }
  return VarintField<Value> ? WireType::varint : WireType::length_delimited;
}

template <typename Value>
std::uint64_t encode_scalar(Value value) {
  if constexpr (std::is_floating_point_v<Value>) {
    return std::bit_cast<FloatBits<Value>>(value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return encode_zigzag(value.count());
  } else if constexpr (std::is_same_v<Value, Varint>) {
    return value.value;
  } else if constexpr (std::is_signed_v<Value>) {
    return encode_zigzag(value);
  } else {
    return static_cast<std::uint64_t>(value);
  }
}

/// Returns false if code is outside the range of Value.
template <typename Value>
[[nodiscard]] bool decode_scalar(std::uint64_t code, Value& value) {
  if constexpr (std::is_floating_point_v<Value>) {
    value = std::bit_cast<Value>(static_cast<FloatBits<Value>>(code));
  } else if constexpr (std::is_same_v<Value, Duration> || std::is_signed_v<Value>) {
    value = static_cast<Value>(decode_zigzag(code));
  } else if constexpr (std::is_same_v<Value, Varint>) {
    value.value = code;
  } else {
    value = static_cast<Value>(code);
  }
  return encode_scalar(value) == code;
}

class TaggedWriter {
 public:
  TaggedWriter(Bytes& output, FormatVersion format_version) : output_(output), format_version_(format_version) {}

  template <typename Message>
  void write_message(const Message& message, const Message& defaults = get_defaults<Message>()) {
    constexpr std::size_t fixed_count = get_fixed_field_count<Message>();
    int call_count = 0;
    const auto write_fields = [&](const auto&... fields) {
      check_invariant(++call_count == 1, "visit_fields() of a tagged struct must call visit once");
      if constexpr (fixed_count > 0) {
        visit_first_fields<fixed_count>(WireWriter(output_), fields...);
      }
      if constexpr (sizeof...(fields) > fixed_count) {
        const auto write_tagged_fields = [&](const auto&... default_fields) {
          write_field_list<fixed_count>(std::tie(fields...), std::tie(default_fields...),
                                        std::make_index_sequence<sizeof...(fields) - fixed_count>());
        };
        Message::visit_fields(defaults, write_tagged_fields);
      }
    };
    Message::visit_fields(message, write_fields);
  }

  template <typename... Alternatives>
  void write_message(const std::variant<Alternatives...>& message) {
    output_.push_back(static_cast<std::uint8_t>(message.index()));
    std::visit([this](const auto& alternative) { this->write_message(alternative); }, message);
  }

 private:
  template <typename Value>
  static const Value& get_defaults() {
    static const Value defaults{};
    return defaults;
  }

  template <std::size_t offset, std::size_t... indexes>
  void write_field_list(const auto& fields, const auto& default_fields, std::index_sequence<indexes...> /*indexes*/) {
    (write_field(offset + indexes + 1, std::get<offset + indexes>(fields), std::get<offset + indexes>(default_fields)),
     ...);
  }

  template <typename Value>
  void write_field(std::uint32_t number, const Value& value, const Value& default_value) {
    if constexpr (get_wire_type<Value>() != WireType::length_delimited) {
      if (encode_scalar(value) != 0 || encode_scalar(default_value) != 0) {
        write_value(number, value);
      }
    } else if constexpr (RepeatedField<Value>) {
      for (const auto& element : value) {
        write_value(number, element);
      }
    } else if constexpr (std::ranges::sized_range<Value>) {
      if (!value.empty() || !default_value.empty()) {
        write_value(number, value);
      }
    } else if constexpr (requires { std::variant_size<Value>::value; }) {
      write_value(number, value);
    } else {
      const std::size_t field_offset = output_.size();
      if (write_delimited(number, [&] { write_message(value, default_value); }) == 0) {
        output_.resize(field_offset);
      }
    }
  }

  template <typename Value>
  void write_field(std::uint32_t number, const std::optional<Value>& value, const std::optional<Value>& /*default*/) {
    if (value) {
      write_value(number, *value);
    }
  }

  template <typename Value>
  void write_field(std::uint32_t number, Compact<Value> field, Compact<Value> default_field) {
    write_field(number, field.value, default_field.value);
  }

  template <typename Value>
  void write_field(std::uint32_t number, Since<Value> field, Since<Value> default_field) {
    if (field.format_version <= format_version_) {
      write_field(number, field.value, default_field.value);
    }
  }

  void write_field(std::uint32_t /*number*/, Reserved /*field*/, Reserved /*default_field*/) {}

  template <typename Value>
  void write_value(std::uint32_t number, const Value& value) {
    static_assert(!RepeatedField<Value>, "a list in an optional or in another list needs a struct around it");
    if constexpr (get_wire_type<Value>() != WireType::length_delimited) {
      append_field(output_, {.number = number, .type = get_wire_type<Value>(), .scalar = encode_scalar(value)});
    } else if constexpr (BytesField<Value>) {
      append_field(output_,
                   {.number = number, .bytes = {reinterpret_cast<const std::uint8_t*>(value.data()), value.size()}});
    } else if constexpr (PackedField<Value>) {
      write_delimited(number, [&] {
        WireEncoder encoder(output_);
        for (const auto& element : value) {
          encoder(Varint{encode_scalar(element)});
        }
        encoder.flush();
      });
    } else {
      write_delimited(number, [&] { write_message(value); });
    }
  }

  /// Returns the length.
  std::size_t write_delimited(std::uint32_t number, const auto& write_body) {
    append_field(output_, {.number = number});
    const std::size_t body_offset = output_.size();
    write_body();
    const std::size_t length = output_.size() - body_offset;
    update_length(output_, body_offset);
    return length;
  }

  Bytes& output_;
  FormatVersion format_version_;
};

/// Reads untrusted bytes into a message that has its default values. Memory use is proportional to the input's size.
class TaggedReader {
 public:
  template <typename Message>
  [[nodiscard]] static DecodeStatus read_message(ByteView input, Message& message) {
    constexpr std::size_t fixed_count = get_fixed_field_count<Message>();
    DecodeStatus status = DecodeStatus::valid;
    const auto read_fields = [&](auto&&... fields) {
      if constexpr (fixed_count > 0) {
        WireReader reader(input);
        visit_first_fields<fixed_count>(reader, fields...);
        status = reader.get_status();
        input = reader.get_remainder();
      }
      for (TaggedField field; status == DecodeStatus::valid && !input.empty() && input.front() != 0;) {
        status = take_field(input, field)
                     ? read_listed_field<fixed_count>(field, std::tie(fields...),
                                                      std::make_index_sequence<sizeof...(fields) - fixed_count>())
                     : DecodeStatus::malformed;
      }
    };
    Message::visit_fields(message, read_fields);
    return status;
  }

  template <typename... Alternatives>
  [[nodiscard]] static DecodeStatus read_message(ByteView input, std::variant<Alternatives...>& message) {
    if (input.empty()) {
      return DecodeStatus::malformed;
    }
    DecodeStatus status = DecodeStatus::unknown_type;
    std::uint8_t index = 0;
    std::ignore = ((index++ == input.front() &&
                    (status = read_message(input.subspan(1), message.template emplace<Alternatives>()), true)) ||
                   ...);
    return status;
  }

 private:
  static DecodeStatus to_status(bool is_valid) { return is_valid ? DecodeStatus::valid : DecodeStatus::malformed; }

  template <std::size_t offset, std::size_t... indexes>
  static DecodeStatus read_listed_field([[maybe_unused]] const TaggedField& field, [[maybe_unused]] const auto& fields,
                                        std::index_sequence<indexes...> /*indexes*/) {
    DecodeStatus status = DecodeStatus::valid;
    std::ignore = ((field.number == offset + indexes + 1 &&
                    (status = read_field(field, std::get<offset + indexes>(fields)), true)) ||
                   ...);
    return status;
  }

  template <typename Value>
  static DecodeStatus read_field(const TaggedField& field, Value& value) {
    if constexpr (RepeatedField<Value>) {
      const DecodeStatus status = read_field(field, value.emplace_back());
      if (status != DecodeStatus::unknown_type) {
        return status;
      }
      value.pop_back();
      return DecodeStatus::valid;
    } else if (field.type != get_wire_type<Value>()) {
      return DecodeStatus::malformed;
    } else if constexpr (get_wire_type<Value>() != WireType::length_delimited) {
      return to_status(decode_scalar(field.scalar, value));
    } else if constexpr (BytesField<Value>) {
      return to_status(read_bytes(field.bytes, value));
    } else if constexpr (PackedField<Value>) {
      return to_status(read_packed(field.bytes, value));
    } else {
      return read_message(field.bytes, value);
    }
  }

  template <typename Value>
  static DecodeStatus read_field(const TaggedField& field, std::optional<Value>& value) {
    return read_field(field, value.emplace());
  }

  template <typename Value>
  static DecodeStatus read_field(const TaggedField& field, Compact<Value>& wrapper) {
    return read_field(field, wrapper.value);
  }

  template <typename Value>
  static DecodeStatus read_field(const TaggedField& field, Since<Value>& wrapper) {
    return read_field(field, wrapper.value);
  }

  static DecodeStatus read_field(const TaggedField& /*field*/, Reserved& /*value*/) { return DecodeStatus::valid; }

  template <typename Value>
  static bool read_bytes(ByteView bytes, Value& value) {
    if constexpr (std::is_same_v<Value, ByteView>) {
      value = bytes;
    } else if constexpr (WireFixedSize<Value>) {
      if (bytes.size() != value.size()) {
        return false;
      }
      std::ranges::copy(bytes, value.begin());
    } else {
      value.assign(bytes.begin(), bytes.end());
    }
    return true;
  }

  template <typename Sequence>
  static bool read_packed(ByteView bytes, Sequence& sequence) {
    WireReader reader(bytes);
    const auto read_element = [&](auto& element) {
      Varint code;
      reader(code);
      return reader.is_valid() && decode_scalar(code.value, element);
    };
    if constexpr (WireFixedSize<Sequence>) {
      return std::ranges::all_of(sequence, read_element) && reader.get_remainder().empty();
    } else {
      sequence.clear();
      while (!reader.get_remainder().empty()) {
        if (!read_element(sequence.emplace_back())) {
          return false;
        }
      }
      return true;
    }
  }
};

template <typename Message>
void append_tagged_message(Bytes& output, const Message& message, FormatVersion format_version) {
  static_assert(message_encoding<Message> != Encoding::positional);
  if constexpr (message_encoding<Message> == Encoding::delimited) {
    output.push_back(0);
  }
  const std::size_t body_offset = output.size();
  TaggedWriter(output, format_version).write_message(message);
  if constexpr (message_encoding<Message> == Encoding::delimited) {
    update_length(output, body_offset);
  }
}

template <typename Message>
DecodeStatus read_tagged_message(ByteView body, Message& message) {
  return TaggedReader::read_message(body, message);
}

}  // namespace twinrender
