#include "logic/consensus/identity_resolver.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "logic/consensus/membership.h"
#include "logic/consensus/rejoin_gate.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// A node that has found a conflict answers for this long before it stops, so that its peers find the conflict too.
constexpr Duration refusal_delay = 1s;
constexpr std::string_view conflict_advice = "move each directory away that is old or of another cluster";

}  // namespace

IdentityReply make_identity_reply(const ConsensusContext& context, Nonce nonce) {
  return {.position = make_position_reply(context, nonce),
          .identity = context.store.get_identity(),
          .fingerprint = context.store.get_fingerprint(),
          .should_bootstrap = context.settings.should_bootstrap,
          .founding_term = context.store.get_incarnation().founding_term};
}

IdentityResolver::IdentityResolver(TimePoint now, ConsensusContext& context,
                                   const ReplicatedStateMachine& state_machine)
    : context_(context), state_machine_(state_machine), start_time_(now), next_request_time_(now) {
  discard_replies();
}

void IdentityResolver::handle_message(NodeId sender_id, const PeerMessage& message) {
  if (const auto* request = std::get_if<IdentityRequest>(&message.body)) {
    context_.channel.send_message(sender_id, make_reply(request->nonce, request->hash_indexes));
    const auto known = requester_start_ids_.find(sender_id);
    if (known == requester_start_ids_.end() || known->second != request->start_id) {
      requester_start_ids_[sender_id] = request->start_id;
      discard_replies();
      send_requests();
    }
  } else if (const auto* reply = std::get_if<IdentityReply>(&message.body)) {
    const auto known = replies_.find(sender_id);
    // A delayed reply must not replace one with an id.
    if (reply->position.nonce == nonce_ &&
        (known == replies_.end() || known->second.identity.cluster_id == 0 || reply->identity.cluster_id != 0)) {
      replies_[sender_id] = *reply;
      replies_[context_.settings.node_id] = make_reply(nonce_, compare_histories(replies_).hash_indexes);
    }
  } else if (std::holds_alternative<PositionRequest>(message.body)) {
    // The sender has an id, and its gate waits for this node.
    context_.channel.send_message(sender_id, make_request());
  }
}

void IdentityResolver::handle_timeout(TimePoint now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + RejoinGate::request_interval;
    send_requests();
  }
}

IdentityReply IdentityResolver::make_reply(Nonce nonce, const std::vector<LogIndex>& hash_indexes) {
  IdentityReply reply = make_identity_reply(context_, nonce);
  reply.term_ends = list_term_ends(context_.log);
  for (const LogIndex index : hash_indexes) {
    if (index >= context_.log.get_base_index() && index <= context_.log.get_last_index()) {
      if (!state_hashes_.contains(index)) {
        state_hashes_[index] = compute_state_hash(context_.store, state_machine_, index);
      }
      reply.state_hashes.push_back({index, state_hashes_.at(index)});
    }
  }
  return reply;
}

IdentityRequest IdentityResolver::make_request() const {
  return {nonce_, context_.settings.random_seed, compare_histories(replies_).hash_indexes};
}

void IdentityResolver::discard_replies() {
  refusal_time_ = never;
  nonce_ = context_.random();
  replies_ = {{context_.settings.node_id, make_reply(nonce_, {})}};
}

void IdentityResolver::send_requests() {
  Membership voters;
  for (const auto& [id, reply] : replies_) {
    for (const Member& voter : get_voters(reply.position.members)) {
      put_member(voters, voter);
    }
  }
  context_.channel.send_to_seeds_and_members(voters, make_request());
}

std::optional<IdentityResolver::Result> IdentityResolver::resolve_identity(TimePoint now) {
  const bool is_empty = context_.log.get_last_index() == 0;
  for (const auto& [id, reply] : replies_) {
    const NodeIdentity& identity = reply.identity;
    if (!is_empty && std::ranges::count(identity.migrated_fingerprints, context_.store.get_fingerprint()) > 0) {
      return Result{{context_.settings.node_id, identity.cluster_id, identity.migrated_fingerprints}};
    }
  }
  for (const auto& [id, reply] : replies_) {
    const ClusterId cluster_id = reply.identity.cluster_id;
    if (cluster_id == 0) {
      continue;
    }
    if (is_empty && is_own_learner(reply.position) && reply.position.last_position.term != reply.founding_term) {
      throw InputError(fmt::format(
          "the data directory of node {} is empty, but node {} holds a log of cluster {:016x} with it as the only "
          "voter. Put the current directory back, or run `recover` to continue from that log, which may lack "
          "acknowledged inputs",
          context_.settings.node_id, id, cluster_id));
    }
    if (cluster_id == context_.settings.cluster_id || is_established(now, cluster_id)) {
      return adopt_identity(reply);
    }
  }
  const HistoryComparison comparison = compare_histories(replies_);
  if (const std::optional<std::string> conflict = find_conflict(comparison)) {
    refusal_time_ = std::min(refusal_time_, now + refusal_delay);
    if (now >= refusal_time_) {
      throw InputError(fmt::format(
          "cannot migrate the data directory of node {}, which is unchanged: {}, and start all voters again",
          context_.settings.node_id, *conflict));
    }
  }
  if (!comparison.is_complete || !comparison.conflicting_ids.empty() || !is_founder(now)) {
    return std::nullopt;
  }
  NodeIdentity identity{context_.settings.node_id, std::max<ClusterId>(context_.random(), 1)};
  const bool is_bootstrap = get_best_position(0).last_position.index == 0;
  for (const auto& [id, reply] : replies_) {
    if (is_bootstrap) {
      check_seed_members(context_.settings, id, reply.position);
    } else if (reply.identity.cluster_id == 0 && reply.position.last_position.index != 0) {
      identity.migrated_fingerprints.push_back(reply.fingerprint);
    }
  }
  if (!is_bootstrap) {
    identity.cluster_id = derive_cluster_id().value_or(identity.cluster_id);
  }
  return Result{identity};
}

/// A cold copy from before the migration then gets the same id again, which running edges expect.
std::optional<ClusterId> IdentityResolver::derive_cluster_id() const {
  const IdentityReply* best = nullptr;
  for (const Member& voter : get_voters(get_best_position(0).members)) {
    if (const IdentityReply& reply = replies_.at(voter.id);
        best == nullptr || reply.position.get_rank() > best->position.get_rank()) {
      best = &reply;
    }
  }
  return best != nullptr && best->position.last_position.index != 0 && best->fingerprint != 0
             ? std::optional(best->fingerprint)
             : std::nullopt;
}

std::optional<std::string> IdentityResolver::find_conflict(const HistoryComparison& comparison) const {
  const Membership& members = context_.log.get_latest_members();
  if (!has_voter(members, context_.settings.node_id) || !has_all_replies(members) ||
      !has_all_replies(context_.settings.seed_members) || !comparison.is_complete || is_identity_damaged()) {
    return std::nullopt;
  }
  for (const auto& [id, reply] : replies_) {
    if (reply.identity.cluster_id != 0 && has_voter(members, id)) {
      return fmt::format("it took no part in the migration of cluster {:016x}, to which node {} belongs; {}",
                         reply.identity.cluster_id, id, conflict_advice);
    }
  }
  if (comparison.conflicting_ids.empty()) {
    return std::nullopt;
  }
  if (comparison.conflicting_ids == comparison.unverified_ids) {
    return fmt::format(
        "the logs of nodes {0} end before the snapshot of nodes {1}, so they cannot be compared, and too few voters "
        "confirm the newer log. "
        "If nodes {1} have this cluster's data, nodes {0} only lag: keep the directories of nodes {1}, and move those "
        "of nodes {0} away. "
        "Otherwise move those of nodes {1} away. Keep what you move",
        comparison.unverified_ids, comparison.matching_ids);
  }
  return fmt::format("the logs of nodes {} share no history with those of nodes {}; {}", comparison.conflicting_ids,
                     comparison.matching_ids, conflict_advice);
}

bool IdentityResolver::is_own_learner(const PositionReply& peer) const {
  const ConsensusSettings& settings = context_.settings;
  return peer.last_position.index != 0 && is_sole_voter(peer.members, settings.node_id) &&
         get_voters(settings.seed_members) == peer.members;
}

bool IdentityResolver::is_identity_damaged() const {
  // Format version 1 has no hashes, so a snapshot with one has lost the files that held its identity.
  return std::ranges::count(context_.store.get_damaged_files(), identity_file_name) > 0 ||
         context_.log.get_last_hash() != 0;
}

IdentityResolver::Result IdentityResolver::adopt_identity(const IdentityReply& reply) const {
  const NodeIdentity& peer_identity = reply.identity;
  const NodeId node_id = context_.settings.node_id;
  const bool has_log = context_.log.get_last_index() != 0;
  // A log that does not list this node as a learner, at its configured address, may be another cluster's only copy.
  const Member* listed = find_member(context_.log.get_latest_members(), node_id);
  const Member* configured = find_member(context_.settings.seed_members, node_id);
  const bool is_learners_copy = listed != nullptr && !listed->is_voter &&
                                (configured == nullptr || configured->address == listed->address) &&
                                !has_voter(get_best_position(peer_identity.cluster_id).members, node_id);
  // Like any corrupt data, a log whose every copy of the identity is damaged is replaced from the peers.
  if (has_log && !is_identity_damaged() && !is_learners_copy) {
    throw InputError(
        fmt::format("the data directory of node {} has no cluster id and took no part in the migration of cluster "
                    "{:016x}, to which its peers belong; move it away and start the node with an empty one",
                    node_id, peer_identity.cluster_id));
  }
  return {{node_id, peer_identity.cluster_id, peer_identity.migrated_fingerprints}, has_log, reply.founding_term};
}

/// Without a majority of the seed voters, which may be outdated or empty, no voter may hold other data.
bool IdentityResolver::is_established(TimePoint now, ClusterId cluster_id) const {
  const ConsensusSettings& settings = context_.settings;
  if (has_majority(settings.seed_members, cluster_id)) {
    return true;
  }
  const Membership& members = get_best_position(cluster_id).members;
  bool is_held_by_voter = false;
  for (const auto& [id, reply] : replies_) {
    const bool has_data = reply.identity.cluster_id != 0 || reply.position.last_position.index != 0;
    if (reply.identity.cluster_id == cluster_id) {
      is_held_by_voter = is_held_by_voter || has_voter(members, id);
    } else if (has_data && id != settings.node_id && (has_voter(members, id) || has_voter(settings.seed_members, id))) {
      return false;
    }
  }
  // A founder that draws again asks only the voters, so a learner must wait until a majority holds the id.
  const bool is_empty_voter =
      is_held_by_voter && has_voter(members, settings.node_id) && context_.log.get_last_index() == 0;
  // A quorum that needs this empty voter may have no other majority. It still includes two holders.
  const bool completes_majority =
      count_voters(members) >= rollback_tolerant_voter_count_min && has_voter_majority(members, [&](NodeId id) {
        return id == settings.node_id || (replies_.contains(id) && replies_.at(id).identity.cluster_id == cluster_id);
      });
  return ((is_empty_voter && (has_all_replies(members) || completes_majority)) || has_majority(members, cluster_id)) &&
         (has_all_replies(settings.seed_members) || now >= start_time_ + RejoinGate::optional_reply_timeout);
}

/// The founder is the first voter. For a new cluster, it is the first one that should bootstrap.
bool IdentityResolver::is_founder(TimePoint now) const {
  const ConsensusSettings& settings = context_.settings;
  const PositionReply& best = get_best_position(0);
  const bool is_bootstrap = best.last_position.index == 0;
  const Membership voters = get_voters(is_bootstrap ? settings.seed_members : best.members);
  const auto has_id = [&](const Member& member) {
    return member.is_voter && replies_.contains(member.id) && replies_.at(member.id).identity.cluster_id != 0;
  };
  if (!has_all_replies(get_required_voters(settings.seed_members, best)) || std::ranges::any_of(voters, has_id) ||
      std::ranges::any_of(settings.seed_members, has_id)) {
    return false;
  }
  if (voters.size() == 1 && replies_.size() < settings.seed_members.size() &&
      now < start_time_ + RejoinGate::optional_reply_timeout) {
    // The disk may date from before the other seed members became voters.
    return false;
  }
  const auto founder = std::ranges::find_if(
      voters, [&](const Member& voter) { return !is_bootstrap || replies_.at(voter.id).should_bootstrap; });
  return founder != voters.end() && founder->id == settings.node_id;
}

std::vector<NodeId> IdentityResolver::get_awaited_voter_ids() const {
  std::vector<NodeId> ids;
  for (const Member& voter : get_required_voters(context_.settings.seed_members, get_best_position(0))) {
    if (!replies_.contains(voter.id)) {
      ids.push_back(voter.id);
    }
  }
  return ids;
}

const PositionReply& IdentityResolver::get_best_position(ClusterId cluster_id) const {
  const auto get_rank = [&](const auto& entry) {
    const IdentityReply& reply = entry.second;
    return std::pair(reply.identity.cluster_id == cluster_id, reply.position.get_rank());
  };
  return std::ranges::max_element(replies_, {}, get_rank)->second.position;
}

bool IdentityResolver::has_all_replies(const Membership& members) const {
  return std::ranges::all_of(members,
                             [&](const Member& member) { return !member.is_voter || replies_.contains(member.id); });
}

bool IdentityResolver::has_majority(const Membership& members, ClusterId cluster_id) const {
  return has_voter_majority(
      members, [&](NodeId id) { return replies_.contains(id) && replies_.at(id).identity.cluster_id == cluster_id; });
}

}  // namespace twinrender
