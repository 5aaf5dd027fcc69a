// Encodes what a browser sends.
#pragma once

#include <openssl/hmac.h>

#include "gateway/network_order.h"
#include "protocol/ice_credentials.h"

namespace twinrender {

inline Bytes encode_binding_request(const IceCredentials& credentials, std::uint32_t transaction_id = 3) {
  const std::string username = credentials.username_fragment + ":web";
  const std::size_t padded_size = get_padded_size(username.size());
  Bytes message;
  append_big_endian(message, std::uint16_t{1}, static_cast<std::uint16_t>(4 + padded_size + 24), 0x2112a442U, 1U, 2U,
                    transaction_id, std::uint16_t{6}, static_cast<std::uint16_t>(username.size()));
  message.insert(message.end(), username.begin(), username.end());
  message.resize(24 + padded_size);
  std::array<std::uint8_t, 20> signature{};
  HMAC(EVP_sha1(), credentials.password.data(), static_cast<int>(credentials.password.size()), message.data(),
       message.size(), signature.data(), nullptr);
  append_big_endian(message, std::uint16_t{8}, std::uint16_t{20});
  message.insert(message.end(), signature.begin(), signature.end());
  return message;
}

/// The browser's end of an association, whose first TSN is 100.
struct SctpPeer {
  /// Reads the tag and the first TSN from the gateway's INIT.
  explicit SctpPeer(ByteView init_packet)
      : tag(load_big_endian<std::uint32_t>(init_packet, 16)),
        first_tsn(load_big_endian<std::uint32_t>(init_packet, 28)) {}

  [[nodiscard]] Bytes encode_packet(std::uint8_t type, std::uint8_t flags, ByteView tail, auto... fields) const {
    Bytes packet;
    append_big_endian(packet, std::uint16_t{5000}, std::uint16_t{5000}, tag, 0U, type, flags,
                      static_cast<std::uint16_t>(4 + (sizeof(fields) + ... + tail.size())), fields...);
    packet.insert(packet.end(), tail.begin(), tail.end());
    packet.resize(get_padded_size(packet.size()));
    return packet;
  }

  [[nodiscard]] Bytes encode_init_ack() const {
    return encode_packet(2, 0, Bytes{0, 7, 0, 8, 'c', 'o', 'o', 'k'}, 77U, 1U << 20U, 0x10001U, 100U);
  }
  [[nodiscard]] Bytes encode_cookie_ack() const { return encode_packet(11, 0, {}); }
  /// The flags are 2 for a first fragment and 1 for a last one.
  [[nodiscard]] Bytes encode_data(std::uint32_t tsn, ByteView data, std::uint8_t flags = 3) const {
    return encode_packet(0, 4U | flags, data, tsn, 0U, 53U);
  }
  /// Acknowledges all but the message after cumulative_tsn, up to highest_offset.
  [[nodiscard]] Bytes encode_sack(std::uint32_t cumulative_tsn, std::uint16_t highest_offset) const {
    return encode_packet(3, 0, {}, cumulative_tsn, 1U << 20U, 0x10000U, std::uint16_t{2}, highest_offset);
  }

  std::uint32_t tag;
  std::uint32_t first_tsn;
};

}  // namespace twinrender
