#include "logic/consensus/rejoin_gate.h"

#include <algorithm>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr Duration request_interval = 50ms;
/// The wait for replies that help but are not required.
constexpr Duration optional_reply_timeout = 2 * request_interval;

}  // namespace

PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce) {
  const MemoryLog& log = context.log;
  PositionReply reply{nonce, log.get_last_position(), log.get_commit_index()};
  reply.start_id = context.settings.random_seed;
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
  const Membership& seed_members = context_.settings.seed_members;
  if (get_best_reply().second.last_position.index == 0 && can_bootstrap() && has_voter(seed_members, sender_id) &&
      reply.members != seed_members) {
    throw InputError(fmt::format("cannot bootstrap: nodes {} and {} are configured with different members",
                                 context_.settings.node_id, sender_id));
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
  Membership members = context_.settings.seed_members;
  for (const Member& member : get_best_reply().second.members) {
    put_member(members, member);
  }
  for (const Member& member : members) {
    if (member.id != context_.settings.node_id) {
      context_.channel.learn_address(member.id, member.address);
      context_.channel.send_message(member.id, PositionRequest{first_nonce_ + round_});
    }
  }
}

std::optional<RejoinGate::Result> RejoinGate::get_result(TimePoint now) const {
  const auto& [holder_id, best] = get_best_reply();
  const bool awaits_optional_replies = now < start_time_ + optional_reply_timeout;
  if (awaits_optional_replies && is_sole_voter(best.members, context_.settings.node_id) &&
      replies_.size() < context_.settings.seed_members.size()) {
    // The disk may date from before the other seed members became voters.
    return std::nullopt;
  }
  const Result result{term_, best.last_position, holder_id, has_new_commit_ || get_awaited_voter_ids().empty()};
  if (best.last_position.index == 0) {
    return result.permits_voting && can_bootstrap() ? std::optional(result) : std::nullopt;
  }
  const std::size_t recovered_count = std::ranges::count_if(replies_, [this](const auto& reply) {
    return reply.second.has_recovered && has_voter(get_best_reply().second.members, reply.first);
  });
  // A learner that gets all replies needs no second pass when it is promoted.
  const bool is_learner_admitted = !has_voter(best.members, context_.settings.node_id) &&
                                   2 * recovered_count > best.members.size() && !awaits_optional_replies;
  return result.permits_voting || is_learner_admitted ? std::optional(result) : std::nullopt;
}

std::vector<NodeId> RejoinGate::get_awaited_voter_ids() const {
  const PositionReply& best = get_best_reply().second;
  Membership voters = get_voters(best.last_position.index == 0 ? context_.settings.seed_members : best.members);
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
