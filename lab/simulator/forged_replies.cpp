#include "simulator/forged_replies.h"

#include "logic/consensus/peer_messages.h"
#include "logic/peer_envelope.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// create_body returns the reply's body for a Request.
template <typename Request>
std::optional<Bytes> forge_reply(ByteView encoding, TimePoint reply_time, const auto& create_body) {
  std::optional<PeerMessage> message = decode_peer_message(encoding);
  if (!message || !std::holds_alternative<Request>(message->body)) {
    return std::nullopt;
  }
  message->sender_address.clear();
  message->generation = {};
  message->body = create_body(std::get<Request>(message->body), message->send_time);
  message->send_time = reply_time.time_since_epoch();
  return encode_message(*message);
}

}  // namespace

std::optional<Bytes> forge_append_reply(ByteView message, TimePoint reply_time) {
  return forge_reply<AppendRequest>(message, reply_time, [](const AppendRequest& request, Duration /*request_time*/) {
    return AppendReply{.last_index = request.batch.get_last_position().index};
  });
}

std::optional<Bytes> forge_position_reply(ByteView message, TimePoint reply_time, const std::vector<Member>& members) {
  return forge_reply<PositionRequest>(message, reply_time, [&](const PositionRequest& request, Duration request_time) {
    return PositionReply{.nonce = request.nonce,
                         .members = members,
                         .has_recovered = true,
                         .known_generations = request.known_generations,
                         .request_time = request_time};
  });
}

Bytes shift_timestamps(Bytes peer_envelope, Duration shift) {
  if (shift == Duration{}) {
    return peer_envelope;
  }
  PeerEnvelope envelope = decode_message<PeerEnvelope>(peer_envelope).value();
  auto message = envelope.kind == EnvelopeKind::consensus ? decode_peer_message(envelope.body) : std::nullopt;
  if (!message) {
    return peer_envelope;
  }
  message->send_time += shift;
  if (auto* reply = std::get_if<PositionReply>(&message->body)) {
    reply->request_time += shift;
  }
  const Bytes body = encode_message(*message);
  envelope.body = body;
  return encode_message(envelope);
}

}  // namespace twinrender
