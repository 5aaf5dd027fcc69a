#include "logic/consensus/rejoin_gate.h"

#include <algorithm>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {

PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce) {
  const MemoryLog& log = context.log;
  PositionReply reply{nonce, log.get_last_position(), log.get_commit_index()};
  reply.start_id = context.settings.random_seed;
  reply.is_disk_intact = context.is_disk_intact;
  if (log.get_last_index() == 0) {
    reply.members = context.settings.seed_members;
    return reply;
  }
  // Until its removal commits, a voter can still be a candidate that this node voted for.
  reply.members = get_voters(log.get_membership_at(log.get_commit_index()).members);
  for (const Member& voter : get_voters(log.get_latest_members())) {
    put_member(reply.members, voter);
  }
  return reply;
}

Membership get_required_voters(const ConsensusSettings& settings, const PositionReply& best) {
  Membership voters = best.last_position.index == 0 ? Membership{} : get_voters(best.members);
  if (voters.size() <= 1) {
    // Such a log names no peer that could reveal it as old or foreign, so the seed voters must reply.
    for (const Member& voter : get_voters(settings.seed_members)) {
      put_member(voters, voter);
    }
  }
  return voters;
}

void check_seed_members(const ConsensusSettings& settings, NodeId sender_id, const PositionReply& reply) {
  if (has_voter(settings.seed_members, sender_id) && reply.members != settings.seed_members) {
    throw InputError(fmt::format("cannot bootstrap: nodes {} and {} are configured with different members",
                                 settings.node_id, sender_id));
  }
}

RejoinGate::RejoinGate(TimePoint now, ConsensusContext& context)
    : context_(context),
      first_nonce_(context.random()),
      start_time_(now),
      next_request_time_(now),
      term_(context.store.get_term()),
      replies_{{context.settings.node_id, make_position_reply(context, first_nonce_)}} {}

void RejoinGate::handle_reply(NodeId sender_id, Term term, const PositionReply& reply) {
  const auto previous = replies_.find(sender_id);
  if (get_round(reply) > round_ || (previous != replies_.end() && get_round(reply) < get_round(previous->second))) {
    return;
  }
  const bool is_new_start = previous == replies_.end() || previous->second.start_id != reply.start_id;
  term_ = std::max(term_, term);
  replies_[sender_id] = reply;
  if (reply.is_leader) {
    record_leader_reply(term, reply);
  }
  if (get_best_reply().second.last_position.index == 0 && can_bootstrap()) {
    check_seed_members(context_.settings, sender_id, reply);
  }
  if (is_new_start) {
    ++round_;
    send_requests();
  }
}

void RejoinGate::record_leader_reply(Term term, const PositionReply& reply) {
  if (term > leader_start_.term) {
    leader_start_ = {term, reply.last_position.index};
  }
  has_new_commit_ = has_new_commit_ || (term == leader_start_.term && reply.commit_index > leader_start_.index);
}

void RejoinGate::handle_timeout(TimePoint now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + request_interval;
    send_requests();
  }
}

void RejoinGate::send_requests() {
  // A node that has replied is asked again, because its membership may change while another one stays silent.
  context_.channel.send_to_seeds_and_members(get_best_reply().second.members, PositionRequest{first_nonce_ + round_});
}

std::optional<RejoinGate::Result> RejoinGate::get_result(TimePoint now) const {
  const auto& [holder_id, best] = get_best_reply();
  const bool awaits_optional_replies = now < start_time_ + optional_reply_timeout;
  if (awaits_optional_replies && is_sole_voter(best.members, context_.settings.node_id) &&
      replies_.size() < context_.settings.seed_members.size()) {
    // The disk may date from before the other seed members became voters.
    return std::nullopt;
  }
  const Result result{term_, best.last_position, holder_id, get_passage(awaits_optional_replies)};
  const bool is_open = best.last_position.index == 0 ? result.permits_voting() && can_bootstrap()
                                                     : result.passage != GatePassage::waiting;
  return is_open ? std::optional(result) : std::nullopt;
}

GatePassage RejoinGate::get_passage(bool awaits_optional_replies) const {
  const PositionReply& best = get_best_reply().second;
  const auto has_majority = [&](bool PositionReply::* flag) {
    return has_voter_majority(best.members, [&](NodeId id) { return replies_.contains(id) && replies_.at(id).*flag; });
  };
  if (get_awaited_voter_ids().empty()) {
    return GatePassage::all_voters;
  }
  if (has_new_commit_) {
    return GatePassage::new_commit;
  }
  if (context_.is_disk_intact && has_majority(&PositionReply::is_disk_intact)) {
    return GatePassage::intact_disk;
  }
  // A learner that gets all replies needs no second pass when it is promoted.
  const bool is_learner_admitted = !has_voter(best.members, context_.settings.node_id) &&
                                   has_majority(&PositionReply::has_recovered) && !awaits_optional_replies;
  return is_learner_admitted ? GatePassage::learner_majority : GatePassage::waiting;
}

std::vector<NodeId> RejoinGate::get_awaited_voter_ids() const {
  Membership voters = get_required_voters(context_.settings, get_best_reply().second);
  std::erase_if(voters, [this](const Member& voter) { return voter.id == context_.settings.node_id; });
  const bool requires_current_round = std::ranges::any_of(voters, [this](const Member& voter) {
    return replies_.contains(voter.id) && !replies_.at(voter.id).has_recovered;
  });
  std::vector<NodeId> ids;
  for (const Member& voter : voters) {
    if (!replies_.contains(voter.id) || (requires_current_round && get_round(replies_.at(voter.id)) != round_)) {
      ids.push_back(voter.id);
    }
  }
  return ids;
}

const std::pair<const NodeId, PositionReply>& RejoinGate::get_best_reply() const {
  return *std::ranges::max_element(
      replies_, {}, [](const auto& reply) { return std::pair(reply.second.last_position, reply.second.commit_index); });
}

bool RejoinGate::can_bootstrap() const {
  const ConsensusSettings& settings = context_.settings;
  return settings.should_bootstrap && has_voter(settings.seed_members, settings.node_id) && term_ <= bootstrap_term;
}

}  // namespace twinrender
