#include "logic/lost_commit_detector.h"

#include <fmt/core.h>

#include "logic/consensus/membership.h"
#include "logic/consensus/peer_messages.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// A refused edge counts as stopped after this long without a request.
constexpr Duration refused_edge_timeout = 10s;

}  // namespace

bool LostCommitDetector::admit_request(TimePoint now, ConnectionId connection_id, const FeedRequest& request,
                                       const Consensus& consensus) {
  std::erase_if(refused_edges_, [now](const auto& edge) { return now - edge.second > refused_edge_timeout; });
  Connection& connection = connections_.try_emplace(connection_id, Connection{request.seen_position}).first->second;
  const Membership& members = consensus.get_members();
  const bool is_own_log_authoritative = is_sole_voter(members, node_id_);
  if (std::ranges::count_if(members, &Member::is_voter) > 1 ||
      (!members.empty() && request.seen_cluster_id != consensus.get_status().cluster_id)) {
    connection.is_admitted = true;
  } else if (is_own_log_authoritative) {
    connection.is_admitted = consensus.has_entry(request.seen_position);
  } else if (!connection.is_admitted) {
    connection.is_admitted =
        consensus.has_entry(connection.awaited_position) || consensus.has_entry(request.seen_position);
    if (connection.awaited_position.term_tag != request.seen_position.term_tag) {
      connection.awaited_position = request.seen_position;
    }
  }
  if (connection.is_admitted) {
    refused_edges_.erase(request.boot_id);
  } else if (is_own_log_authoritative ? consensus.get_status().is_caught_up
                                      : consensus.get_applied_position() >= request.seen_position.position) {
    // Until then, the voter may still copy the entry, and a learner may only lag.
    refused_edges_[request.boot_id] = now;
  }
  return connection.is_admitted;
}

void LostCommitDetector::check_peer_log(NodeId sender_id, ByteView encoding, const Consensus& consensus) const {
  const ConsensusStatus status = consensus.get_status();
  // IdentityResolver refuses an empty directory.
  if (status.is_caught_up || status.last_index == 0) {
    return;
  }
  const std::optional<PeerMessage> message = decode_peer_message(encoding);
  const auto* reply = message ? std::get_if<PositionReply>(&message->body) : nullptr;
  // A sole voter stores each term before a peer receives an entry of it.
  if (reply != nullptr && reply->last_position.term > status.term && is_sole_voter(reply->members, node_id_)) {
    throw InputError(fmt::format(
        "node {} is the only voter, and has since run on another data directory: this one ends in term={}, but node {} "
        "has entries of term={}. If the node has moved, leave this process stopped. Otherwise put the current "
        "directory back, or run `recover` to continue from the log of node {}",
        node_id_, status.term, sender_id, reply->last_position.term, sender_id));
  }
}

}  // namespace twinrender
