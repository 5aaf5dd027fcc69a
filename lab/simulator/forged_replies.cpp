#include "simulator/forged_replies.h"

#include "logic/consensus/peer_messages.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// create_body returns the reply's body for a Request.
template <typename Request>
std::optional<Bytes> forge_reply(ByteView encoding, const auto& create_body) {
  std::optional<PeerMessage> message = decode_peer_message(encoding);
  if (!message || !std::holds_alternative<Request>(message->body)) {
    return std::nullopt;
  }
  message->sender_address.clear();
  message->body = create_body(std::get<Request>(message->body));
  return encode_message(*message);
}

}  // namespace

std::optional<Bytes> forge_append_reply(ByteView message) {
  return forge_reply<AppendRequest>(message, [](const AppendRequest& request) {
    return AppendReply{.last_index = request.batch.get_last_position().index};
  });
}

std::optional<Bytes> forge_position_reply(ByteView message, const std::vector<Member>& members) {
  return forge_reply<PositionRequest>(message, [&](const PositionRequest& request) {
    return PositionReply{.nonce = request.nonce, .members = members, .has_recovered = true};
  });
}

}  // namespace twinrender
