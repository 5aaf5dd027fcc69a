#include "protocol/ice_credentials.h"

#include <fmt/format.h>

#include "protocol/datagram.h"
#include "protocol/key_derivation.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

IceCredentials derive_ice_credentials(const SessionCredentials& credentials, ByteView sealed_request,
                                      const std::optional<Address>& edge_address) {
  return {credentials.token, fmt::format("{:02x}", fmt::join(sealed_request, "")),
          fmt::format("{:02x}", fmt::join(derive_key(credentials.session_key, "twinrender ice password"), "")),
          edge_address};
}

}  // namespace

IceCredentials create_ice_credentials(const SessionCredentials& credentials, const std::optional<Address>& edge_address,
                                      RandomSource& random) {
  const Bytes message = edge_address ? encode_message(*edge_address) : Bytes();
  return derive_ice_credentials(
      credentials, seal_handshake(DatagramType::handshake_request, credentials, message, random), edge_address);
}

std::optional<IceCredentials> open_ice_credentials(std::span<const TokenKey> keys, ByteView sealed_request,
                                                   RandomSource& random) {
  const std::optional<OpenedHandshake> opened = open_handshake_request(keys, sealed_request, random);
  if (!opened) {
    return std::nullopt;
  }
  const bool has_address = opened->plaintext.size() == encode_message(Address{}).size();
  return derive_ice_credentials(opened->credentials, sealed_request,
                                has_address ? decode_message<Address>(opened->plaintext) : std::nullopt);
}

}  // namespace twinrender
