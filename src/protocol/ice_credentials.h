// The ICE credentials with which a browser opens a data channel to an edge. See docs/browser.md.
#pragma once

#include <string>

#include "protocol/environment.h"
#include "protocol/token.h"

namespace twinrender {

/// The edge's half of an ICE session. The client chooses it, so no signalling is needed.
struct IceCredentials {
  SessionToken token;
  /// A sealed handshake request without a message, in hexadecimal.
  std::string username_fragment;
  /// Derived from the session key.
  std::string password;
};

/// Each call returns another username_fragment.
[[nodiscard]] IceCredentials create_ice_credentials(const SessionCredentials& credentials, RandomSource& random);
/// Returns nothing unless sealed_request, the decoded username fragment, is authentic under one of keys.
[[nodiscard]] std::optional<IceCredentials> open_ice_credentials(std::span<const TokenKey> keys,
                                                                 ByteView sealed_request, RandomSource& random);

}  // namespace twinrender
