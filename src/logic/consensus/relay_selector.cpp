#include "logic/consensus/relay_selector.h"

#include <algorithm>
#include <utility>

namespace twinrender {
namespace {

/// A single learner costs the leader little, and then depends on no follower.
constexpr std::size_t relayed_learner_count_min = 2;
/// A follower whose match index trails the commit index by more than this relays nothing.
constexpr LogIndex relay_lag_max = 2;
/// A learner that accepts nothing for this long gets the next route.
constexpr Duration route_timeout = 100ms;
/// After this long without a failure, a learner returns to its first route, which balances the followers again.
constexpr Duration route_reset_delay = 10s;

}  // namespace

NodeId RelaySelector::select_relay(TimePoint now, NodeId peer_id) {
  std::vector<NodeId> follower_ids;
  std::vector<NodeId> learner_ids;
  for (const Member& member : log_.get_latest_members()) {
    if (member.id != leader_id_) {
      (member.is_voter ? follower_ids : learner_ids).push_back(member.id);
    }
  }
  const std::size_t learner_index = std::ranges::find(learner_ids, peer_id) - learner_ids.begin();
  if (learner_index == learner_ids.size() || learner_ids.size() < relayed_learner_count_min) {
    return 0;
  }
  const std::size_t follower_count = follower_ids.size();
  const std::size_t offset = update_failure_count(now, peer_id) % (follower_count + 1);
  if (offset == follower_count) {
    return 0;
  }
  if (const NodeId follower_id = follower_ids[(learner_index + offset) % follower_count]; is_current(follower_id)) {
    return follower_id;
  }
  std::erase_if(follower_ids, [&](NodeId follower_id) { return !is_current(follower_id); });
  return follower_ids.empty() ? 0 : follower_ids[(learner_index / follower_count + offset) % follower_ids.size()];
}

void RelaySelector::confirm_route(TimePoint now, NodeId peer_id) {
  if (const auto route = routes_.find(peer_id); route != routes_.end()) {
    route->second.confirmation_time = now;
    // If every route has failed, the learner itself was down. Learners that restart together would otherwise all stay
    // on the same step of the rotation, which may be the leader.
    if (std::cmp_greater_equal(route->second.failure_count,
                               std::ranges::count(log_.get_latest_members(), true, &Member::is_voter))) {
      route->second.failure_count = 0;
    }
  }
}

std::size_t RelaySelector::update_failure_count(TimePoint now, NodeId learner_id) {
  Route& route = routes_.try_emplace(learner_id, Route{now, now}).first->second;
  if (now > std::max(route.confirmation_time, route.failure_time) + route_timeout) {
    route.failure_time = now;
    ++route.failure_count;
  } else if (now > route.failure_time + route_reset_delay) {
    route.failure_count = 0;
  }
  return route.failure_count;
}

bool RelaySelector::is_current(NodeId follower_id) const {
  const LogIndex match_index = core_.get_match_index(follower_id);
  return match_index != 0 && match_index + relay_lag_max >= log_.get_commit_index();
}

}  // namespace twinrender
