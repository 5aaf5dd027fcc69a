#pragma once

#include "protocol/datagram.h"
#include "protocol/seeded_random.h"

namespace twinrender {

/// True if an edge that holds keys authenticates a request with credentials.
inline bool is_accepted(std::span<const TokenKey> keys, const SessionCredentials& credentials) {
  SeededRandom random(1);
  const Bytes request = seal_handshake(DatagramType::handshake_request, credentials, {}, random);
  return open_handshake_request(keys, request, random).has_value();
}

}  // namespace twinrender
