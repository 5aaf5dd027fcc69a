#pragma once

#include "client/session/client_context.h"
#include "client/sites/probe_scheduler.h"

namespace twinrender {

/// Sends request, whose prefix it sets, to destination.
void send_handshake(TimePoint now, ClientContext& context, const Candidate& destination, HandshakeRequest request);

struct OpenedReply {
  HandshakeReply reply;
  /// How the site differs from this client, if it does. Its status then reads as unavailable and incompatible.
  std::optional<OutageReason> mismatch;
};

/// Returns nothing if datagram is malformed or not authentic. Otherwise later requests carry the reply's ticket.
[[nodiscard]] std::optional<OpenedReply> open_handshake_reply(ClientContext& context, ByteView datagram);

}  // namespace twinrender
