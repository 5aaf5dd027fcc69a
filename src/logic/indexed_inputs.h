// The short encoding of inputs in a log entry, which takes about 3 bytes beside the payload instead of 14.
#pragma once

#include "protocol/wire.h"

namespace twinrender {

/// An input of the current incarnation of the session that has session_index in the SessionTable before the entry. It
/// is applied only if the session's next sequence ends with sequence_low_byte.
struct IndexedInput {
  std::uint32_t session_index = 0;
  std::uint8_t sequence_low_byte = 0;
  std::uint16_t unconfirmed_count = 0;  ///< Including this input.
  ByteView payload;
};

/// Codes each input against its predecessor. A record is a Varint of the payload's size and two flags, then the fields
/// that the flags announce, then the payload.
class IndexedInputCodec {
 public:
  void append_input(const IndexedInput& input, Bytes& records) {
    const bool has_session = input.session_index != previous_.session_index ||
                             input.sequence_low_byte != static_cast<std::uint8_t>(previous_.sequence_low_byte + 1);
    const bool has_count = input.unconfirmed_count != predict_count(has_session);
    WireWriter writer(records);
    writer(
        Varint{input.payload.size() << flag_count | (has_session ? session_flag : 0) | (has_count ? count_flag : 0)});
    if (has_session) {
      const std::uint32_t difference = input.session_index - previous_.session_index;
      writer(Varint{difference << 1U ^ (0 - (difference >> 31U))}, input.sequence_low_byte);
    }
    if (has_count) {
      writer(Compact(input.unconfirmed_count));
    }
    writer.write_raw(input.payload.data(), input.payload.size());
    previous_ = input;
  }

  /// The result is unspecified if reader becomes invalid.
  const IndexedInput& read_input(WireReader& reader) {
    Varint header;
    reader(header);
    const bool has_session = (header.value & session_flag) != 0;
    if (has_session) {
      std::uint32_t zigzag_code = 0;
      reader(Compact(zigzag_code), previous_.sequence_low_byte);
      previous_.session_index += zigzag_code >> 1U ^ (0 - (zigzag_code & 1U));
    } else {
      ++previous_.sequence_low_byte;
    }
    previous_.unconfirmed_count = predict_count(has_session);
    if ((header.value & count_flag) != 0) {
      reader(Compact(previous_.unconfirmed_count));
    }
    previous_.payload = reader.read_raw(header.value >> flag_count);
    return previous_;
  }

 private:
  static constexpr unsigned session_flag = 1;
  static constexpr unsigned count_flag = 2;
  static constexpr unsigned flag_count = 2;

  [[nodiscard]] std::uint16_t predict_count(bool has_session) const {
    return has_session ? 1 : previous_.unconfirmed_count + 1;
  }

  IndexedInput previous_;
};

}  // namespace twinrender
