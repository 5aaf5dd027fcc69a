// Binary encoding of messages, log entries and snapshots. wire_fields.h says how a struct takes part.
//
// A decoded ByteView points into the input. A decoded enum may hold any value of its underlying type.
#pragma once

#include "protocol/positional_encoding.h"
#include "protocol/tagged_encoding.h"

namespace twinrender {

[[nodiscard]] Bytes encode_message(const auto& message) {
  Bytes output;
  WireWriter{output}(message);
  return output;
}

/// Omits the fields of later versions than format_version.
[[nodiscard]] Bytes encode_stored_message(const auto& message, FormatVersion format_version) {
  Bytes output;
  append_tagged_message(output, message, format_version);
  return output;
}

/// Returns nothing for a malformed message and for one of an unknown type. Bytes after a positional or a delimited
/// message are ignored.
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

/// Tells why decode_message() has returned nothing. A receiver ignores an unknown type, which is no fault of the
/// sender.
template <typename Message>
[[nodiscard]] bool has_unknown_type(ByteView input) {
  Message message;
  WireReader reader(input);
  reader(message);
  return reader.get_status() == DecodeStatus::unknown_type;
}

}  // namespace twinrender
