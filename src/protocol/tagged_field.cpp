#include "protocol/tagged_field.h"

#include <array>
#include <limits>
#include <protozero/basic_pbf_writer.hpp>
#include <protozero/buffer_fixed.hpp>
#include <protozero/pbf_reader.hpp>

#include "protocol/errors.h"

namespace twinrender {
namespace {

void check_length(std::size_t length) {
  check_invariant(length <= std::numeric_limits<std::int32_t>::max(), "a field's length={} exceeds 2 GiB", length);
}

}  // namespace

void append_field(Bytes& output, const TaggedField& field) {
  std::array<char, 2 * protozero::max_varint_length> header{};
  protozero::fixed_size_buffer_adaptor buffer(header);
  protozero::basic_pbf_writer writer(buffer);
  switch (field.type) {
    case WireType::varint:
      writer.add_uint64(field.number, field.scalar);
      break;
    case WireType::fixed64:
      writer.add_fixed64(field.number, field.scalar);
      break;
    case WireType::fixed32:
      writer.add_fixed32(field.number, static_cast<std::uint32_t>(field.scalar));
      break;
    case WireType::length_delimited:
      writer.add_bytes(field.number, "", 0);
      break;
  }
  output.insert(output.end(), buffer.begin(), buffer.end());
  if (!field.bytes.empty()) {
    check_length(field.bytes.size());
    output.pop_back();
    output.insert(output.end(), header.begin(),
                  header.begin() + protozero::add_varint_to_buffer(header.data(), field.bytes.size()));
    output.insert(output.end(), field.bytes.begin(), field.bytes.end());
  }
}

void update_length(Bytes& output, std::size_t body_offset) {
  const std::size_t length = output.size() - body_offset;
  check_length(length);
  std::array<char, protozero::max_varint_length> code{};
  const int code_size = protozero::add_varint_to_buffer(code.data(), length);
  output[body_offset - 1] = static_cast<std::uint8_t>(code.front());
  output.insert(output.begin() + static_cast<std::ptrdiff_t>(body_offset), code.begin() + 1, code.begin() + code_size);
}

bool take_field(ByteView& input, TaggedField& field) {
  protozero::pbf_reader reader(reinterpret_cast<const char*>(input.data()), input.size());
  try {
    reader.next();
    field = {.number = reader.tag(), .type = static_cast<WireType>(reader.wire_type())};
    switch (field.type) {
      case WireType::varint:
        field.scalar = reader.get_uint64();
        break;
      case WireType::fixed64:
        field.scalar = reader.get_fixed64();
        break;
      case WireType::fixed32:
        field.scalar = reader.get_fixed32();
        break;
      case WireType::length_delimited: {
        const protozero::data_view view = reader.get_view();
        // With 32-bit pointers, protozero 1.7 takes a length of 2 GiB or more as negative and accepts it.
        if (view.size() > input.size()) {
          return false;
        }
        field.bytes = {reinterpret_cast<const std::uint8_t*>(view.data()), view.size()};
        break;
      }
    }
  } catch (const protozero::exception&) {
    return false;
  }
  input = input.last(reader.length());
  return true;
}

}  // namespace twinrender
