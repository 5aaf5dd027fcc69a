#include "client/transport/handshake.h"

#include "protocol/wire.h"

namespace twinrender {

void send_handshake(TimePoint now, ClientContext& context, const Candidate& destination, HandshakeRequest request) {
  request.prefix = {.tag = destination.tag, .send_time = now.time_since_epoch()};
  Bytes plaintext = encode_message(request);
  plaintext.resize(std::max(plaintext.size(), handshake_plaintext_size));
  context.sender.send_datagram(
      destination.site.address,
      seal_handshake(DatagramType::handshake_request, context.settings.credentials, plaintext, context.random));
}

std::optional<HandshakeReply> open_handshake_reply(const ClientContext& context, ByteView datagram) {
  const std::optional<Bytes> plaintext = open_handshake(context.settings.credentials.session_key, datagram);
  const auto prefix = plaintext ? decode_message<HandshakePrefix>(*plaintext) : std::nullopt;
  if (!prefix) {
    return std::nullopt;
  }
  return prefix->version == client_protocol_version
             ? decode_message<HandshakeReply>(*plaintext)
             : HandshakeReply{*prefix, {.unavailability = AttemptReason::incompatible}};
}

}  // namespace twinrender
