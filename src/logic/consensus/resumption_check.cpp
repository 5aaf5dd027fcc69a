#include "logic/consensus/resumption_check.h"

#include <algorithm>

namespace twinrender {
namespace {

/// Spans an edge's reconnection and the ping interval of its standby, and leaves time for an election before the
/// edges' prediction ends.
constexpr Duration edge_report_timeout = 300ms;

}  // namespace

void ResumptionCheck::handle_reply(NodeId sender_id, const PositionReply& reply) {
  if (TimePoint(reply.request_time) >= start_time_) {
    commit_indexes_[sender_id] = reply.commit_index;
  }
}

void ResumptionCheck::evaluate_reports(TimePoint now, const ConsensusContext& context,
                                       const ReplicatedStateMachine& state_machine) {
  silent_voter_ids_.clear();
  voter_commit_index_ = 0;
  for (const Member& member : context.log.get_latest_members()) {
    if (!member.is_voter || member.id == context.settings.node_id) {
      continue;
    }
    if (context.fork_detector.is_forked(member.id)) {
      commit_indexes_.erase(member.id);
    }
    if (const auto reply = commit_indexes_.find(member.id); reply != commit_indexes_.end()) {
      voter_commit_index_ = std::max(voter_commit_index_, reply->second);
    } else {
      silent_voter_ids_.push_back(member.id);
    }
  }
  edge_position_ = state_machine.get_latest_edge_position();
  is_waiting_ = is_waiting_ && !have_all_voters_replied() && now < start_time_ + edge_report_timeout;
}

bool ResumptionCheck::permits_leader(LogPosition last_position) const {
  // If no voter has an edge's position, the logs are a cold copy.
  return !is_waiting_ && last_position.index >= voter_commit_index_ &&
         (have_all_voters_replied() || last_position >= edge_position_);
}

std::vector<NodeId> ResumptionCheck::list_awaited_voters(LogPosition last_position) const {
  return !is_waiting_ && last_position < edge_position_ ? silent_voter_ids_ : std::vector<NodeId>{};
}

}  // namespace twinrender
