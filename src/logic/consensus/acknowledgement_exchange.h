#pragma once

#include <map>

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// While a voter's typical reply and the commits take over a tick, all voters send an AppendReply to the followers too.
/// These then commit without the leader's notice, and report their state hashes earlier. See
/// journal/bugs/consensus/distant-voters.md.
class AcknowledgementExchange {
 public:
  explicit AcknowledgementExchange(ConsensusContext& context) : context_(context) {}

  void record_generations(NodeId sender_id, const GenerationTable& known_generations);
  void record_acknowledgement(NodeId sender_id, Term term, const AppendReply& reply);

  /// For a leader whose membership is settled. It must never discard the entries up to confirmed_index.
  void acknowledge_as_leader(LogIndex confirmed_index);
  /// For a follower that is a voter. It also commits what the leader and a quorum have stored.
  void acknowledge_as_follower(NodeId leader_id);

 private:
  /// Returns the last index that node_id has acknowledged in the current term and that this log holds, or 0.
  [[nodiscard]] LogIndex get_acknowledged_index(NodeId node_id) const;
  [[nodiscard]] bool is_uncommitted_in_current_term(LogIndex index) const;
  [[nodiscard]] bool knows_generations(NodeId node_id) const;
  void send_acknowledgement(LogIndex index, const auto& is_receiver);

  ConsensusContext& context_;
  Term term_ = 0;
  std::map<NodeId, NamedEntries> acknowledgements_;  ///< Those of term_, including this node's.
  std::map<NodeId, GenerationTable> peer_generations_;
};

}  // namespace twinrender
