// The ICE credentials with which a browser opens a data channel to an edge. See docs/browser.md.
#pragma once

#include <string>

#include "protocol/environment.h"
#include "protocol/token.h"

namespace twinrender {

/// The edge's half of an ICE session. The client chooses it, so no signalling is needed.
struct IceCredentials {
  SessionToken token;
  /// A sealed handshake request whose message is edge_address, in hexadecimal.
  std::string username_fragment;
  /// Derived from the session key.
  std::string password;
  /// The address to which the browser sends, so that no other edge accepts a copy. Pages of 0.6.0 state none.
  std::optional<Address> edge_address;
};

/// Each call returns another username_fragment.
[[nodiscard]] IceCredentials create_ice_credentials(const SessionCredentials& credentials,
                                                    const std::optional<Address>& edge_address, RandomSource& random);
/// Returns nothing unless sealed_request, the decoded username fragment, is authentic under one of keys.
[[nodiscard]] std::optional<IceCredentials> open_ice_credentials(std::span<const TokenKey> keys,
                                                                 ByteView sealed_request, RandomSource& random);

/// Returns a diagnosis if some browsers send nothing to port.
[[nodiscard]] std::optional<std::string> describe_blocked_port(std::string_view site_id, std::uint16_t port);

}  // namespace twinrender
