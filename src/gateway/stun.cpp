#include "gateway/stun.h"

#include <isa-l/crc.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <functional>

#include "gateway/network_order.h"
#include "runtime/address_text.h"
#include "runtime/tls/openssl_support.h"

namespace twinrender {
namespace {

constexpr std::uint16_t binding_request_type = 0x0001;
constexpr std::uint16_t binding_response_type = 0x0101;
constexpr std::uint32_t magic_cookie = 0x2112a442;
constexpr std::size_t cookie_offset = 4;
constexpr std::size_t header_size = 20;

constexpr std::uint16_t username_type = 0x0006;
constexpr std::uint16_t integrity_type = 0x0008;
constexpr std::uint16_t mapped_address_type = 0x0020;
constexpr std::uint16_t fingerprint_type = 0x8028;
constexpr std::uint32_t fingerprint_mask = 0x5354554e;
constexpr std::size_t attribute_header_size = 4;

using Signature = std::array<std::uint8_t, 20>;

/// Makes the header's length include one more attribute, as its signature or checksum requires.
void include_attribute(Bytes& message, std::size_t value_size) {
  const std::size_t length = message.size() - header_size + attribute_header_size + value_size;
  message[2] = static_cast<std::uint8_t>(length >> 8U);
  message[3] = static_cast<std::uint8_t>(length);
}

void append_attribute(Bytes& message, std::uint16_t type, ByteView value) {
  append_big_endian(message, type, static_cast<std::uint16_t>(value.size()));
  message.insert(message.end(), value.begin(), value.end());
}

Signature compute_signature(Bytes message, std::string_view password) {
  Signature signature{};
  include_attribute(message, signature.size());
  check_openssl(HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()), message.data(), message.size(),
                     signature.data(), nullptr) != nullptr,
                "HMAC");
  return signature;
}

}  // namespace

std::optional<BindingRequest> parse_binding_request(ByteView datagram) {
  if (datagram.size() < header_size || load_big_endian<std::uint16_t>(datagram, 0) != binding_request_type ||
      load_big_endian<std::uint16_t>(datagram, 2) != datagram.size() - header_size ||
      load_big_endian<std::uint32_t>(datagram, cookie_offset) != magic_cookie) {
    return std::nullopt;
  }
  std::string_view username;
  for (std::size_t offset = header_size; offset + attribute_header_size <= datagram.size();) {
    const auto type = load_big_endian<std::uint16_t>(datagram, offset);
    const std::size_t size = load_big_endian<std::uint16_t>(datagram, offset + 2);
    if (size > datagram.size() - offset - attribute_header_size) {
      break;
    }
    const ByteView value = datagram.subspan(offset + attribute_header_size, size);
    if (type == username_type) {
      username = {reinterpret_cast<const char*>(value.data()), size};
    } else if (type == integrity_type && size == sizeof(Signature) && !username.empty()) {
      return BindingRequest{username.substr(0, username.find(':')), datagram.first(offset), value};
    }
    offset += attribute_header_size + get_padded_size(size);
  }
  return std::nullopt;
}

bool is_authentic(const BindingRequest& request, std::string_view password) {
  const Signature signature = compute_signature({request.signed_part.begin(), request.signed_part.end()}, password);
  return CRYPTO_memcmp(signature.data(), request.signature.data(), signature.size()) == 0;
}

Bytes encode_binding_response(const BindingRequest& request, const Address& source, std::string_view password) {
  // The cookie and the transaction id also mask the address.
  const ByteView mask = request.signed_part.first(header_size).subspan(cookie_offset);
  Bytes message;
  append_big_endian(message, binding_response_type, std::uint16_t{0});
  message.insert(message.end(), mask.begin(), mask.end());

  Bytes address;
  append_big_endian(address, static_cast<std::uint16_t>(is_ipv4(source) ? 1 : 2),
                    static_cast<std::uint16_t>(source.port ^ magic_cookie >> 16U));
  const ByteView ip = ByteView(source.ip).last(is_ipv4(source) ? 4 : 16);
  std::ranges::transform(ip, mask, std::back_inserter(address), std::bit_xor<>{});
  append_attribute(message, mapped_address_type, address);
  append_attribute(message, integrity_type, compute_signature(message, password));

  include_attribute(message, sizeof fingerprint_mask);
  append_big_endian(message, fingerprint_type, std::uint16_t{sizeof fingerprint_mask},
                    crc32_gzip_refl(0, message.data(), message.size()) ^ fingerprint_mask);
  return message;
}

}  // namespace twinrender
