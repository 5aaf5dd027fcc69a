#include "protocol/ice_credentials.h"

#include <fmt/format.h>

#include "protocol/datagram.h"
#include "protocol/key_derivation.h"

namespace twinrender {
namespace {

IceCredentials derive_ice_credentials(const SessionCredentials& credentials, ByteView sealed_request) {
  return {credentials.token, fmt::format("{:02x}", fmt::join(sealed_request, "")),
          fmt::format("{:02x}", fmt::join(derive_key(credentials.session_key, "twinrender ice password"), ""))};
}

}  // namespace

IceCredentials create_ice_credentials(const SessionCredentials& credentials, RandomSource& random) {
  return derive_ice_credentials(credentials, seal_handshake(DatagramType::handshake_request, credentials, {}, random));
}

std::optional<IceCredentials> open_ice_credentials(std::span<const TokenKey> keys, ByteView sealed_request,
                                                   RandomSource& random) {
  const std::optional<OpenedHandshake> opened = open_handshake_request(keys, sealed_request, random);
  return opened ? std::optional(derive_ice_credentials(opened->credentials, sealed_request)) : std::nullopt;
}

}  // namespace twinrender
