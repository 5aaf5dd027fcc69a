#include "logic/consensus/peer_channel.h"

#include <utility>

#include "logic/consensus/fork_detector.h"
#include "logic/consensus/membership.h"
#include "protocol/wire.h"

namespace twinrender {

PeerChannel::PeerChannel(const ConsensusSettings& settings, const LogStore& store, const Generation& generation,
                         PeerSender& sender)
    : node_id_(settings.node_id),
      seed_members_(settings.seed_members),
      configured_members_(settings.seed_members),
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

Membership PeerChannel::resolve_addresses(const Membership& members) const {
  Membership resolved;
  for (const Member& member : members) {
    resolved.push_back(resolve_address(members, member));
  }
  return resolved;
}

Member PeerChannel::resolve_address(const Membership& members, Member member) const {
  const Member* listed_self = find_member(members, node_id_);
  const Member* configured_self = find_member(configured_members_, node_id_);
  if (const Member* configured = find_member(configured_members_, member.id)) {
    member.address = configured->address;
  } else if (listed_self != nullptr && configured_self != nullptr && listed_self->address != configured_self->address) {
    member.address.clear();
  }
  return member;
}

void PeerChannel::record_announced_address(NodeId id, const std::string& address) {
  if (!address.empty() && find_member(store_.get_log().get_latest_members(), id) != nullptr) {
    announced_addresses_[id] = address;
  }
}

Membership PeerChannel::resolve_announced_addresses(const Membership& members) const {
  Membership resolved = resolve_addresses(members);
  for (Member& member : resolved) {
    if (const auto announced = announced_addresses_.find(member.id); announced != announced_addresses_.end()) {
      member.address = announced->second;
    }
  }
  return resolved;
}

void PeerChannel::forget_addresses_of_non_members() {
  std::erase_if(announced_addresses_, [this](const auto& announced) {
    return find_member(store_.get_log().get_latest_members(), announced.first) == nullptr;
  });
  std::erase_if(configured_members_, [this](const Member& member) {
    return find_member(store_.get_log().get_latest_members(), member.id) == nullptr;
  });
}

void PeerChannel::send_to_seeds_and_members(const Membership& members, const PeerMessageBody& body) {
  Membership receivers = seed_members_;
  for (const Member& member : resolve_addresses(members)) {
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
                                             store_.get_identity().cluster_id, now_.time_since_epoch(), generation_,
                                             summarize_log(store_.get_log(), node_id_, 1)});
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
  const Membership& members = store_.get_log().get_latest_members();
  if (const Member* member = find_member(members, id)) {
    return resolve_address(members, *member);
  }
  const auto learned = learned_addresses_.find(id);
  return learned == learned_addresses_.end() ? std::nullopt : std::optional(Member{id, learned->second, false});
}

}  // namespace twinrender
