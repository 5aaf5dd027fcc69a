#include "logic/verification/state_confirmation.h"

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// A replica that trails its peers by more entries than this confirms nothing.
constexpr std::size_t unconfirmed_tick_count_max = 16 * ticks_per_second;
/// The key in NodeHashes of a hash that a peer has confirmed. No node has this id.
constexpr NodeId quorum_id = 0;

}  // namespace

void StateConfirmation::replace_own_state(Checkpoint state) {
  hashes_.erase(hashes_.begin(), hashes_.lower_bound(state.tick));
  rejected_tick_ = std::max(rejected_tick_, own_tick_);
  add_own_state(state);
}

void StateConfirmation::add_own_state(Checkpoint state) {
  own_tick_ = state.tick;
  add_hash(own_id_, state);
}

void StateConfirmation::add_report(NodeId peer_id, const ReplicaReport& report) {
  add_hash(peer_id, report.applied_state);
  add_hash(quorum_id, report.confirmed_state);
}

void StateConfirmation::add_hash(NodeId node_id, Checkpoint state) {
  if (state.tick <= confirmed_state_.tick) {
    return;
  }
  hashes_[state.tick][node_id] = state.state_hash;
  if (hashes_.size() > unconfirmed_tick_count_max) {
    rejected_tick_ = std::max(rejected_tick_, hashes_.begin()->first);
    hashes_.erase(hashes_.begin());
  }
}

void StateConfirmation::compare_states(const std::vector<Member>& members) {
  Tick suspect_tick = 0;
  for (auto entry = hashes_.begin(); entry != hashes_.end() && entry->first <= own_tick_; ++entry) {
    const NodeHashes& hashes = entry->second;
    const auto own = hashes.find(own_id_);
    if (own == hashes.end()) {
      continue;
    }
    const auto has_equal_hash = [&](NodeId id) { return hashes.contains(id) && hashes.at(id) == own->second; };
    const bool has_quorum = disabled_rule_ == SafetyRule::quorum_overlap ? has_voter_majority(members, has_equal_hash)
                                                                         : has_voter_quorum(members, has_equal_hash);
    if (has_equal_hash(quorum_id) || has_quorum || disabled_rule_ == SafetyRule::confirmation) {
      confirmed_state_ = {entry->first, own->second};
      rejected_tick_ = std::max(rejected_tick_, suspect_tick);
    } else if (hashes.size() == 1 ||
               std::ranges::any_of(hashes, [&](const auto& other) { return other.second != own->second; })) {
      // A divergence can be transient, so a later confirmation covers only a state that a peer has too.
      suspect_tick = entry->first;
    }
  }
  hashes_.erase(hashes_.begin(), hashes_.upper_bound(confirmed_state_.tick));
}

}  // namespace twinrender
