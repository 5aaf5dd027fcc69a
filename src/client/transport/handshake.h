#pragma once

#include "client/client_context.h"
#include "client/sites/probe_scheduler.h"

namespace twinrender {

/// Sends request, whose prefix it sets, to destination.
void send_handshake(TimePoint now, ClientContext& context, const Candidate& destination, HandshakeRequest request);
/// Returns nothing if datagram is malformed or not authentic. Another protocol version reads as an incompatible site.
[[nodiscard]] std::optional<HandshakeReply> open_handshake_reply(const ClientContext& context, ByteView datagram);

}  // namespace twinrender
