#pragma once

#include <map>

#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Addresses and encodes outgoing messages, and holds them until the term that they depend on is durable.
class PeerChannel {
 public:
  PeerChannel(const ConsensusSettings& settings, const LogStore& store, const Generation& generation,
              PeerSender& sender);

  /// Sets the send_time of the following messages.
  void set_time(TimePoint now) { now_ = now; }
  /// Remembers an address for use while the latest membership does not contain id.
  void learn_address(NodeId id, const std::string& address);
  /// Returns members with the addresses at which this node dials them. The log's addresses never change, so those of
  /// the configuration take precedence. If this node's own differs, it may run on a copy of a live cluster's data, and
  /// a member that the configuration omits gets an empty address.
  [[nodiscard]] Membership resolve_addresses(const Membership& members) const;
  /// Remembers the address under which a member's process runs, if the latest membership contains id.
  void record_announced_address(NodeId id, const std::string& address);
  /// Like resolve_addresses(), but a member that has moved since this node's start has its new address.
  [[nodiscard]] Membership resolve_announced_addresses(const Membership& members) const;
  /// Call it while the log is current. A node that joins later does so with a newer address than the configured one.
  void forget_addresses_of_non_members();
  [[nodiscard]] bool has_address(NodeId id) const { return find_peer(id).has_value(); }
  void send_to_seeds_and_members(const Membership& members, const PeerMessageBody& body);
  void send_message(NodeId peer_id, PeerMessageBody body) { send_message(peer_id, store_.get_term(), std::move(body)); }
  void send_message(NodeId peer_id, Term term, PeerMessageBody body, bool can_precede_term = false);
  /// Call it after each disk completion.
  void release_held_messages();

 private:
  static constexpr std::size_t held_message_count_max = 256;
  static constexpr std::size_t learned_address_count_max = 1024;

  [[nodiscard]] Member resolve_address(const Membership& members, Member member) const;
  [[nodiscard]] std::optional<Member> find_peer(NodeId id) const;

  NodeId node_id_;
  const Membership& seed_members_;
  Membership configured_members_;  ///< The seed members whose address takes precedence.
  const LogStore& store_;
  const Generation& generation_;
  PeerSender& sender_;
  TimePoint now_;
  std::map<NodeId, std::string> learned_addresses_;
  std::map<NodeId, std::string> announced_addresses_;
  std::vector<std::pair<Member, Bytes>> held_messages_;
};

}  // namespace twinrender
