// The STUN binding requests of ICE (RFC 8489, 8445). An ICE-lite agent only answers them.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/address.h"
#include "twinrender/types.h"

namespace twinrender {

/// It points into its datagram.
struct BindingRequest {
  /// The receiver's half of USERNAME.
  std::string_view username_fragment;
  /// The message before MESSAGE-INTEGRITY, and that attribute's value.
  ByteView signed_part;
  ByteView signature;
};

/// Returns nothing for any other message, or without both attributes. The request is not yet authenticated.
[[nodiscard]] std::optional<BindingRequest> parse_binding_request(ByteView datagram);
[[nodiscard]] bool is_authentic(const BindingRequest& request, std::string_view password);
[[nodiscard]] Bytes encode_binding_response(const BindingRequest& request, const Address& source,
                                            std::string_view password);

}  // namespace twinrender
