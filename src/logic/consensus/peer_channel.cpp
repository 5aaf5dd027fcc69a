#include "logic/consensus/peer_channel.h"

#include <utility>

#include "logic/consensus/membership.h"
#include "protocol/wire.h"

namespace twinrender {

PeerChannel::PeerChannel(const ConsensusSettings& settings, const LogStore& store, const RecordGeneration& generation,
                         PeerSender& sender)
    : node_id_(settings.node_id),
      seed_members_(settings.seed_members),
      store_(store),
      generation_(generation),
      sender_(sender) {
  for (const Member& member : settings.seed_members) {
    learn_address(member.id, member.address);
  }
}

void PeerChannel::learn_address(NodeId id, const std::string& address) {
  if (!address.empty() && (learned_addresses_.size() < learned_address_count_max || learned_addresses_.contains(id))) {
    learned_addresses_[id] = address;
  }
}

void PeerChannel::send_to_seeds_and_members(const Membership& members, const PeerMessageBody& body) {
  Membership receivers = seed_members_;
  for (const Member& member : members) {
    put_member(receivers, member);
  }
  std::erase_if(receivers, [this](const Member& member) { return member.id == node_id_; });
  for (const Member& receiver : receivers) {
    learn_address(receiver.id, receiver.address);
    send_message(receiver.id, body);
  }
}

void PeerChannel::send_message(NodeId peer_id, Term term, PeerMessageBody body, bool can_precede_term) {
  std::optional<Member> peer = find_peer(peer_id);
  if (!peer) {
    return;
  }
  // Recovery traffic makes no promise, so it need not wait for the disk.
  const bool is_recovery_message =
      std::holds_alternative<PositionRequest>(body) || std::holds_alternative<PositionReply>(body) ||
      std::holds_alternative<CopyRequest>(body) || std::holds_alternative<CopyReply>(body) ||
      (std::holds_alternative<IdentityReply>(body) && store_.is_identity_durable());
  Bytes message = encode_message(PeerMessage{find_peer(node_id_).value_or(Member{}).address, term, std::move(body),
                                             store_.get_identity().cluster_id, now_.time_since_epoch(), generation_});
  if (is_recovery_message || can_precede_term || store_.is_term_durable()) {
    sender_.send_to_peer(*peer, std::move(message));
  } else if (held_messages_.size() < held_message_count_max) {
    held_messages_.emplace_back(std::move(*peer), std::move(message));
  }
}

void PeerChannel::release_held_messages() {
  if (store_.is_term_durable()) {
    for (auto& [peer, message] : std::exchange(held_messages_, {})) {
      sender_.send_to_peer(peer, std::move(message));
    }
  }
}

std::optional<Member> PeerChannel::find_peer(NodeId id) const {
  if (const Member* member = find_member(store_.get_log().get_latest_members(), id)) {
    return *member;
  }
  const auto learned = learned_addresses_.find(id);
  return learned == learned_addresses_.end() ? std::nullopt : std::optional(Member{id, learned->second, false});
}

}  // namespace twinrender
