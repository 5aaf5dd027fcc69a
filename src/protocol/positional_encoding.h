// The encoding without tags, for fixed fields, bulk records and files. Numbers are fixed-width little-endian. Lengths
// are unsigned LEB128. A variant is its index byte and its value, an optional is a presence byte and its value.
#pragma once

#include <cstring>
#include <limits>
#include <optional>
#include <variant>

#include "protocol/wire_fields.h"

namespace twinrender {

// See tagged_encoding.h.
template <typename Message>
void append_tagged_message(Bytes& output, const Message& message, FormatVersion format_version);
template <typename Message>
[[nodiscard]] DecodeStatus read_tagged_message(ByteView body, Message& message);

/// Encodes the values of one call of WireWriter. It collects small fields, since each append to a vector takes several
/// times as long as encoding one.
class WireEncoder {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the first pending_size_ bytes are read.
  explicit WireEncoder(Bytes& output) : output_(output) {}

  void operator()(const auto&... values) { (write_outermost(values), ...); }

  [[gnu::noinline]] void flush() {
    output_.insert(output_.end(), pending_.data(), pending_.data() + pending_size_);
    pending_size_ = 0;
  }

  void write_raw(const void* data, std::size_t size) {
    if (size > 0) {
      flush();
      const auto* bytes = static_cast<const std::uint8_t*>(data);
      output_.insert(output_.end(), bytes, bytes + size);
    }
  }

 private:
  template <typename Value>
  void write_outermost(const Value& value) {
    if constexpr (message_encoding<Value> == Encoding::positional) {
      write(value);
    } else {
      flush();
      append_tagged_message(output_, value, std::numeric_limits<FormatVersion>::max());
    }
  }

  template <typename Value>
  void write(const Value& value) {
    if constexpr (WireScalar<Value>) {
      if (pending_size_ > pending_.size() - sizeof value) {
        flush();
      }
      const std::size_t offset = pending_size_;
      std::memcpy(&pending_[offset], &value, sizeof value);
      pending_size_ = offset + sizeof value;
    } else if constexpr (std::ranges::sized_range<Value>) {
      if constexpr (!WireFixedSize<Value>) {
        write(Varint{std::ranges::size(value)});
      }
      if constexpr (std::ranges::contiguous_range<Value> && WireScalar<std::ranges::range_value_t<Value>>) {
        write_raw(std::ranges::data(value), std::span(value).size_bytes());
      } else {
        for (const auto& element : value) {
          write_outermost(element);
        }
      }
    } else if constexpr (HasFixedFields<Value>) {
      const auto write_fields = [this](const auto&... fields) {
        static_assert(sizeof...(fields) == Value::fixed_field_count,
                      "this struct is written positionally, so append the field to the enclosing tagged message");
        (*this)(fields...);
      };
      Value::visit_fields(value, write_fields);
    } else {
      Value::visit_fields(value, *this);
    }
  }

  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) {
      write_outermost(*value);
    }
  }

  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& value) {
    write(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }

  template <typename Value>
  void write(Compact<Value> field) {
    if constexpr (std::is_same_v<std::remove_const_t<Value>, Duration>) {
      write(Varint{encode_zigzag(field.value.count())});
    } else {
      write(Varint{static_cast<std::uint64_t>(field.value)});
    }
  }

  template <typename Value, typename Base>
  void write(CompactBefore<Value, Base> field) {
    write(Varint{static_cast<std::uint64_t>(field.base) - static_cast<std::uint64_t>(field.value)});
  }

  template <typename Value>
  void write(Remainder<Value> field) {
    write_raw(field.value.data(), field.value.size());
  }

  void write(Varint number) {
    for (; number.value >= 0x80; number.value >>= 7U) {
      write(static_cast<std::uint8_t>(number.value | 0x80U));
    }
    write(static_cast<std::uint8_t>(number.value));
  }

  Bytes& output_;
  std::size_t pending_size_ = 0;
  std::array<std::uint8_t, 128> pending_;
};

/// Appends values to a buffer.
class WireWriter {
 public:
  explicit WireWriter(Bytes& output) : output_(output) {}

  void operator()(const auto&... values) {
    WireEncoder encoder(output_);
    encoder(values...);
    encoder.flush();
  }

  void write_raw(const void* data, std::size_t size) { WireEncoder(output_).write_raw(data, size); }

 private:
  Bytes& output_;
};

/// Reads values from untrusted bytes. After malformed ones it reads nothing more. Of a struct with a fixed_field_count,
/// it reads only those fields, so stored data stays readable when the struct grows.
/// Memory use is proportional to the input's size.
class WireReader {
 public:
  explicit WireReader(ByteView input) : input_(input) {}

  void operator()(auto&&... values) { (read_outermost(values), ...); }

  ByteView read_raw(std::size_t size) {
    if (size > input_.size()) {
      set_invalid();
      return {};
    }
    const ByteView bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  [[nodiscard]] bool is_valid() const { return status_ == DecodeStatus::valid; }
  [[nodiscard]] DecodeStatus get_status() const { return status_; }
  [[nodiscard]] ByteView get_remainder() const { return input_; }

 private:
  template <typename Value>
  void read_outermost(Value& value) {
    if constexpr (message_encoding<Value> == Encoding::positional) {
      read(value);
    } else {
      const ByteView body = read_raw(message_encoding<Value> == Encoding::delimited ? read_length() : input_.size());
      status_ = std::max(status_, read_tagged_message(body, value));
      if (status_ == DecodeStatus::malformed) {
        set_invalid();
      }
    }
  }

  template <typename Value>
  void read(Value& value) {
    if constexpr (WireScalar<Value>) {
      if (const ByteView bytes = read_raw(sizeof value); !bytes.empty()) {
        std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
      }
    } else if constexpr (WireFixedSize<Value>) {
      for (auto& element : value) {
        read_outermost(element);
      }
    } else if constexpr (std::ranges::sized_range<Value>) {
      read_sequence(value);
    } else if constexpr (HasFixedFields<Value>) {
      const auto read_fields = [this](auto&&... fields) {
        visit_first_fields<Value::fixed_field_count>(*this, fields...);
      };
      Value::visit_fields(value, read_fields);
    } else {
      Value::visit_fields(value, *this);
    }
  }

  template <typename Sequence>
  void read_sequence(Sequence& sequence) {
    const std::size_t length = read_length();
    if constexpr (std::is_integral_v<typename Sequence::value_type> && sizeof(typename Sequence::value_type) == 1) {
      const ByteView bytes = read_raw(length);
      sequence.assign(bytes.begin(), bytes.end());
    } else {
      sequence.clear();
      while (is_valid() && sequence.size() < length) {
        read_outermost(sequence.emplace_back());
      }
    }
  }

  void read(bool& value) {
    std::uint8_t byte = 0;
    read(byte);
    value = byte != 0;
  }

  void read(ByteView& value) { value = read_raw(read_length()); }

  template <typename Value>
  void read(std::optional<Value>& value) {
    bool is_present = false;
    read(is_present);
    value.reset();
    if (is_present) {
      read_outermost(value.emplace());
    }
  }

  template <typename... Alternatives>
  void read(std::variant<Alternatives...>& value) {
    std::uint8_t index = 0;
    read(index);
    std::uint8_t candidate = 0;
    if (!((candidate++ == index && (read(value.template emplace<Alternatives>()), true)) || ...)) {
      set_invalid();
    }
  }

  void read(Varint& number) { number.value = read_varint(); }

  template <typename Value>
  void read(Compact<Value>& field) {
    const std::uint64_t code = read_varint();
    if constexpr (std::is_same_v<Value, Duration>) {
      field.value = Duration(decode_zigzag(code));
    } else {
      field.value = static_cast<Value>(code);
    }
  }

  template <typename Value, typename Base>
  void read(CompactBefore<Value, Base>& field) {
    field.value = static_cast<std::uint64_t>(field.base) - read_varint();
  }

  template <typename Value>
  void read(Remainder<Value>& field) {
    const ByteView bytes = read_raw(input_.size());
    field.value.assign(bytes.begin(), bytes.end());
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    std::uint8_t byte = 0x80;
    for (unsigned shift = 0; (byte & 0x80U) != 0 && shift < 64 && status_ != DecodeStatus::malformed; shift += 7) {
      read(byte);
      value |= std::uint64_t{byte & 0x7FU} << shift;
    }
    if ((byte & 0x80U) != 0) {
      set_invalid();
    }
    return value;
  }

  /// Every element takes at least one byte, so a length above the remaining size is an error.
  std::size_t read_length() {
    const std::uint64_t length = read_varint();
    if (length > input_.size()) {
      set_invalid();
      return 0;
    }
    return static_cast<std::size_t>(length);
  }

  void set_invalid() {
    status_ = DecodeStatus::malformed;
    input_ = {};
  }

  ByteView input_;
  DecodeStatus status_ = DecodeStatus::valid;
};

}  // namespace twinrender
