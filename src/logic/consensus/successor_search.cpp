#include "logic/consensus/successor_search.h"

#include <algorithm>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// Several times the delay at which the load controller reacts.
constexpr Duration commit_delay_max = 150ms;
constexpr Duration probe_interval = 50ms;
/// Spans the start of the next timed entry, and a few that commit just in time.
constexpr Duration slow_commit_lifetime = 1s;

}  // namespace

NodeId SuccessorSearch::poll(TimePoint now, absl::FunctionRef<bool(NodeId)> is_responsive) {
  const MemoryLog& log = context_.log;
  if (log.get_commit_index() >= timed_index_) {
    timed_index_ = log.get_last_index();
    next_probe_time_ = now + commit_delay_max;
    reached_ids_.clear();
    return 0;
  }
  if (now < next_probe_time_ && reached_ids_.empty()) {
    return 0;
  }
  slow_commit_end_ = now + slow_commit_lifetime;
  Membership voters = get_voters(log.get_latest_members());
  const std::size_t quorum_size = get_quorum_size(voters.size());
  std::erase_if(voters, [&](const Member& voter) { return is_responsive(voter.id) && !has_stored_entry(voter.id); });
  for (const auto& [follower_id, ids] : reached_ids_) {
    if (1 + ids.size() >= quorum_size && has_voter(voters, follower_id)) {
      return follower_id;
    }
  }
  if (now >= next_probe_time_ && voters.size() >= quorum_size) {
    next_probe_time_ = now + probe_interval;
    for (const Member& follower : voters) {
      for (const Member& target : voters) {
        if (follower.id != context_.settings.node_id && follower.id != target.id && is_responsive(follower.id)) {
          context_.channel.send_message(
              follower.id,
              RouteProbe{{follower.id, target.id, follower.id, context_.settings.node_id}, 0, timed_index_});
        }
      }
    }
  }
  return 0;
}

void SuccessorSearch::record_route(const RouteProbe& probe) {
  if (probe.timed_index == timed_index_) {
    reached_ids_[probe.route[0]].insert(probe.route[1]);
  }
}

bool SuccessorSearch::has_stored_entry(NodeId id) const {
  return (id == context_.settings.node_id ? context_.store.get_durable_index() : core_.get_match_index(id)) >=
         timed_index_;
}

}  // namespace twinrender
