// Binary encoding of messages, log entries and snapshots.
//
// A message lists its fields once:
//   static void visit_fields(auto& self, auto& visit) { visit(self.first, self.second); }
// Numbers are fixed-width little-endian. Lengths are unsigned LEB128. A variant is its index byte and its value, an
// optional is a presence byte and its value. A decoded ByteView points into the input. A decoded enum may hold any
// value of its underlying type.
#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <ranges>
#include <type_traits>
#include <variant>

#include "protocol/identifiers.h"
#include "protocol/time.h"

namespace twinrender {

static_assert(std::endian::native == std::endian::little);

template <typename Value>
concept WireScalar = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration>;

template <typename Value>
concept WireFixedSize = requires { std::tuple_size<Value>::value; };

/// A number that is encoded as unsigned LEB128.
struct Varint {
  std::uint64_t value = 0;
};

/// A field that is usually small, in few bytes: an unsigned integer as a Varint, and a Duration as its zigzag code.
template <typename Value>
struct Compact {
  explicit Compact(Value& field) : value(field) {}

  Value& value;
};

/// A tick that is usually just below base, as a Varint of the difference modulo 2^64. base must precede it in the
/// message.
template <typename Value, typename Base>
struct CompactBefore {
  CompactBefore(Value& field, Base& base_field) : value(field), base(base_field) {}

  Value& value;
  Base& base;
};

/// Encodes the values of one call of WireWriter. It collects small fields, since each append to a vector takes several
/// times as long as encoding one.
class WireEncoder {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the first pending_size_ bytes are read.
  explicit WireEncoder(Bytes& output) : output_(output) {}

  void operator()(const auto&... values) { (write(values), ...); }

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
          write(element);
        }
      }
    } else {
      Value::visit_fields(value, *this);
    }
  }

  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) {
      write(*value);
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
      const std::int64_t count = field.value.count();
      write(Varint{static_cast<std::uint64_t>(count) << 1U ^ (count < 0 ? ~std::uint64_t{0} : 0)});
    } else {
      write(Varint{static_cast<std::uint64_t>(field.value)});
    }
  }

  template <typename Value, typename Base>
  void write(CompactBefore<Value, Base> field) {
    write(Varint{static_cast<std::uint64_t>(field.base) - static_cast<std::uint64_t>(field.value)});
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

/// Reads values from untrusted bytes. After the first error it reads nothing more and is_valid() is false.
/// Memory use is proportional to the input's size.
class WireReader {
 public:
  explicit WireReader(ByteView input) : input_(input) {}

  void operator()(auto&&... values) { (read(values), ...); }

  ByteView read_raw(std::size_t size) {
    if (size > input_.size()) {
      set_invalid();
      return {};
    }
    const ByteView bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] ByteView get_remainder() const { return input_; }

 private:
  template <typename Value>
  void read(Value& value) {
    if constexpr (WireScalar<Value>) {
      if (const ByteView bytes = read_raw(sizeof value); !bytes.empty()) {
        std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
      }
    } else if constexpr (WireFixedSize<Value>) {
      for (auto& element : value) {
        read(element);
      }
    } else if constexpr (std::ranges::sized_range<Value>) {
      read_sequence(value);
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
      while (is_valid_ && sequence.size() < length) {
        read(sequence.emplace_back());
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
      read(value.emplace());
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

  void read(Varint& number) { number.value = read_varint(64); }

  template <typename Value>
  void read(Compact<Value>& field) {
    const std::uint64_t code = read_varint(64);
    if constexpr (std::is_same_v<Value, Duration>) {
      field.value = Duration(static_cast<std::int64_t>(code >> 1U ^ (0 - (code & 1U))));
    } else {
      field.value = static_cast<Value>(code);
    }
  }

  template <typename Value, typename Base>
  void read(CompactBefore<Value, Base>& field) {
    field.value = static_cast<std::uint64_t>(field.base) - read_varint(64);
  }

  std::uint64_t read_varint(unsigned bit_count_max) {
    std::uint64_t value = 0;
    std::uint8_t byte = 0x80;
    for (unsigned shift = 0; (byte & 0x80U) != 0 && shift < bit_count_max && is_valid_; shift += 7) {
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
    const std::size_t length = read_varint(35);
    if (length > input_.size()) {
      set_invalid();
      return 0;
    }
    return length;
  }

  void set_invalid() {
    is_valid_ = false;
    input_ = {};
  }

  ByteView input_;
  bool is_valid_ = true;
};

[[nodiscard]] Bytes encode_message(const auto& message) {
  Bytes output;
  WireWriter{output}(message);
  return output;
}

/// Trailing bytes are ignored, so that a later version can append fields.
template <typename Message>
[[nodiscard]] std::optional<Message> decode_message(ByteView input) {
  std::optional<Message> message(std::in_place);
  WireReader reader(input);
  reader(*message);
  if (!reader.is_valid()) {
    message.reset();
  }
  return message;
}

}  // namespace twinrender
