#include "logic/consensus/acknowledgement_exchange.h"

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

/// A follower stops acknowledging to its peers this many entries after the leader has.
constexpr LogIndex trailing_entry_count = 16;

}  // namespace

void AcknowledgementExchange::record_generations(NodeId sender_id, const GenerationTable& known_generations) {
  if (has_voter(context_.log.get_latest_members(), sender_id)) {
    peer_generations_[sender_id] = known_generations;
  }
}

void AcknowledgementExchange::record_acknowledgement(NodeId sender_id, Term term, const AppendReply& reply) {
  if (reply.rejected_index != 0 || term != context_.store.get_term() ||
      !has_voter(context_.log.get_latest_members(), sender_id)) {
    return;
  }
  if (std::exchange(term_, term) != term) {
    acknowledgements_.clear();
  }
  NamedEntries& entries = acknowledgements_[sender_id];
  entries.add_entry({term, reply.last_index}, context_.is_enabled(SafetyRule::reply_hash) ? reply.last_hash : 0);
  entries.update_matched_index(context_.log);
}

void AcknowledgementExchange::send_acknowledgement(LogIndex index, const auto& is_receiver) {
  const NodeId own_id = context_.settings.node_id;
  if (index <= get_acknowledged_index(own_id) || !is_uncommitted_in_current_term(index)) {
    return;
  }
  const AppendReply reply{.last_index = index, .can_vote = true, .last_hash = context_.log.find_hash(index)};
  record_acknowledgement(own_id, context_.store.get_term(), reply);
  for (const Member& member : context_.log.get_latest_members()) {
    if (member.is_voter && member.id != own_id && is_receiver(member.id)) {
      context_.channel.send_message(member.id, reply);
    }
  }
}

void AcknowledgementExchange::acknowledge_as_leader(LogIndex confirmed_index) {
  const auto is_distant = [this](const Member& member) {
    return context_.reply_latencies.get_latency(member.id) > tick_period;
  };
  if (context_.log.get_last_index() > context_.log.get_commit_index() + 1 &&
      std::ranges::any_of(context_.log.get_latest_members(), is_distant)) {
    // A follower must not count a replaced process that the leader ignores.
    send_acknowledgement(std::min(confirmed_index, context_.store.get_durable_index()),
                         [this](NodeId id) { return knows_generations(id); });
  }
}

void AcknowledgementExchange::acknowledge_as_follower(NodeId leader_id) {
  const MemoryLog& log = context_.log;
  for (auto& [id, entries] : acknowledgements_) {
    entries.update_matched_index(log);
  }
  const LogIndex leader_index = get_acknowledged_index(leader_id);
  if (leader_index == 0 || log.get_membership_at(log.get_last_index()).index > log.get_commit_index()) {
    return;
  }
  const Membership& members = log.get_latest_members();
  const NodeId own_id = context_.settings.node_id;
  const LogIndex durable_index = context_.store.get_durable_index();
  if (durable_index <= leader_index + trailing_entry_count &&
      !context_.has_quorum(members, [&](NodeId id) { return id == own_id || id == leader_id; })) {
    send_acknowledgement(durable_index, [&](NodeId id) { return id != leader_id; });
  }
  for (LogIndex index = std::min(leader_index, durable_index); is_uncommitted_in_current_term(index); --index) {
    if (context_.has_quorum(members, [&](NodeId id) { return id == own_id || get_acknowledged_index(id) >= index; })) {
      context_.store.advance_commit_index(index);
    }
  }
}

LogIndex AcknowledgementExchange::get_acknowledged_index(NodeId node_id) const {
  const auto entries = acknowledgements_.find(node_id);
  return entries != acknowledgements_.end() && term_ == context_.store.get_term() ? entries->second.get_matched_index()
                                                                                  : 0;
}

/// A quorum commits only an entry of the current term, and only that proves a log equal to the leader's.
bool AcknowledgementExchange::is_uncommitted_in_current_term(LogIndex index) const {
  return index > context_.log.get_commit_index() && context_.log.has_position({context_.store.get_term(), index});
}

bool AcknowledgementExchange::knows_generations(NodeId node_id) const {
  const auto peer = peer_generations_.find(node_id);
  return peer != peer_generations_.end() &&
         std::ranges::all_of(context_.log.get_latest_members(), [&](const Member& member) {
           return find_generation(peer->second, member.id) >= find_generation(context_.known_generations, member.id);
         });
}

}  // namespace twinrender
