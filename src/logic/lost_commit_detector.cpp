#include "logic/lost_commit_detector.h"

#include "logic/consensus/membership.h"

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
  if (accepts_data_loss_ || std::ranges::count_if(members, &Member::is_voter) > 1 ||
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

}  // namespace twinrender
