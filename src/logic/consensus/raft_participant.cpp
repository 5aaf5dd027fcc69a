#include "logic/consensus/raft_participant.h"

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/overloaded.h"

namespace twinrender {
namespace {

/// Probes cannot tell that an idle disk is slow, so two leaders could otherwise transfer to each other without end.
constexpr Duration search_cooldown = 30s;
/// On a slower disk, a candidate asks for votes while it stores its term. A fast one stores the term first, which costs
/// little and keeps it from raising the others' terms if its disk has just blocked.
constexpr Duration parallel_vote_latency_min = 15ms;
/// A peer may take this many times as long as this node to apply an entry.
constexpr int peer_apply_time_factor = 2;
/// A peer gets no more than this for an entry unless this node needs more, so that a failover takes under 2 s.
constexpr Duration peer_apply_time_max = 1s;
/// The timeouts allow for entries of up to this time.
constexpr Duration ordinary_apply_time_max = 25ms;

/// Removes the entries that the snapshot covers. They are committed, so the leader's are the same.
void skip_compacted_entries(EntryBatch& batch, LogPosition snapshot_position) {
  if (batch.previous.index < snapshot_position.index) {
    const std::size_t count = std::min(batch.entries.size(), snapshot_position.index - batch.previous.index);
    batch.entries.erase(batch.entries.begin(), batch.entries.begin() + count);
    batch.previous = snapshot_position;
  }
}

/// The library asks only the latest voters, but a voter counts among the old ones until its removal commits.
void add_request_to_removed_voter(const ConsensusContext& context, std::vector<RaftCore::Output>& outputs) {
  const auto request = std::ranges::find_if(
      outputs, [](const RaftCore::Output& output) { return std::holds_alternative<VoteRequest>(output.body); });
  const NodeId voter_id = request == outputs.end() ? 0 : context.find_removed_voter();
  if (voter_id != 0) {
    outputs.push_back({voter_id, request->term, request->body});
  }
}

}  // namespace

RaftParticipant::RaftParticipant(TimePoint now, ConsensusContext& context, bool can_vote)
    : context_(context),
      can_vote_(can_vote),
      vote_nonce_(context.random()),
      pre_vote_nonce_(vote_nonce_),
      core_(now, context.settings.node_id, context.settings.random_seed, context.store),
      term_(context.store.get_term()),
      confirmed_index_(context.log.get_last_index()) {
  election_timer_.restart(now, get_succession_rank(0));
}

void RaftParticipant::handle_message(TimePoint now, NodeId sender_id, PeerMessage& message) {
  const Term term = message.term;
  std::visit(
      Overloaded{
          [&](AppendRequest& request) { handle_append_request(now, sender_id, term, request); },
          [&](AppendReply& reply) {
            if (leader_) {
              leader_->handle_reply(now, sender_id, term, reply);
            } else {
              acknowledgements_.record_acknowledgement(sender_id, term, reply);
            }
          },
          [&](PositionReply& reply) { acknowledgements_.record_generations(sender_id, reply.known_generations); },
          [&](CommitNotice& notice) {
            if (term == term_) {
              announced_commits_.add_entry(notice.position,
                                           context_.is_enabled(SafetyRule::append_hash) ? notice.hash : 0);
              apply_commit_notice();
            }
          },
          [&](RelayRequest& request) { relay_entries(sender_id, term, request); },
          [&](RelayedAppendRequest& relayed) {
            if (relayed.leader_id != context_.settings.node_id) {
              handle_append_request(now, relayed.leader_id, term, relayed.request);
            }
          },
          [&](RouteProbe& probe) { handle_route_probe(now, probe); },
          [&](VoteRequest& request) { handle_vote_request(now, sender_id, term, request); },
          [&](VoteReply& reply) { handle_vote_reply(now, sender_id, term, reply); },
          [&](TransferRequest& request) { core_.receive_message(now, sender_id, term, request); }, [](auto&) {}},
      message.body);
  if (!std::holds_alternative<AppendReply>(message.body) || has_voter(context_.log.get_latest_members(), sender_id)) {
    confirmed_index_ = context_.log.get_last_index();
  }
}

void RaftParticipant::advance_term(TimePoint now, Term term) {
  if (term > term_) {
    core_.advance_term(now, term);
    update_role(now);
  }
}

void RaftParticipant::record_apply_time(TimePoint now, Duration apply_time) {
  if (apply_time <= ordinary_apply_time_max) {
    return;
  }
  const TimePoint end_time =
      now + std::max(apply_time, std::min(peer_apply_time_factor * apply_time, peer_apply_time_max));
  if (leader_) {
    leader_->expect_silence_until(
        std::min(now + peer_apply_time_factor * apply_time, end_time + RaftCore::quorum_timeout));
  } else if (leader_id_ != 0) {
    election_timer_.expect_silence_until(end_time);
  }
}

void RaftParticipant::discard_unconfirmed_entries() {
  const LogIndex index = std::max(confirmed_index_, context_.log.get_commit_index());
  if (index < context_.log.get_last_index() && index > context_.log.get_base_index()) {
    context_.store.truncate_log(index);
  }
}

void RaftParticipant::handle_append_request(TimePoint now, NodeId sender_id, Term term, AppendRequest& request) {
  if (term < term_) {
    // The library's own reply to an earlier term has an uninitialized index.
    context_.channel.send_message(sender_id, AppendReply{});
    return;
  }
  check_invariant(!leader_ || term > term_, "nodes {} and {} both lead term {}", leader_id_, sender_id, term);
  if (context_.is_enabled(SafetyRule::append_hash) && !check_branch(now, sender_id, term, request)) {
    return;
  }
  if (contradicts_commits(context_.log, request.batch)) {
    context_.fork_detector.add_forked_peer(now, sender_id, true);
    return;
  }
  skip_compacted_entries(request.batch, context_.log.get_snapshot_position());
  if (request.copy_target && !context_.log.has_position(request.batch.previous)) {
    copy_source_ = {sender_id, *request.copy_target};
    return;
  }
  const bool is_disk_behind = !context_.store.is_log_durable();
  core_.receive_message(now, sender_id, term, request);
  const LogPosition last_position = request.batch.get_last_position();
  if (is_disk_behind && !request.batch.entries.empty() && context_.log.has_position(last_position)) {
    // New entries are answered only once durable. This heartbeat's reply keeps the leader from stepping down.
    core_.receive_message(now, sender_id, term, AppendRequest{{last_position}});
  }
  update_role(now);
  leader_id_ = sender_id;
  election_timer_.handle_leader_contact(now, get_succession_rank(sender_id));
  apply_commit_notice();
}

bool RaftParticipant::check_branch(TimePoint now, NodeId sender_id, Term term, const AppendRequest& request) {
  const MemoryLog& log = context_.log;
  const std::optional<LogPosition> divergence = find_divergence(log, request.batch);
  if (!divergence) {
    return true;
  }
  if (log.get_last_position().term == term) {
    // The leader has been rolled back or cloned. The later term deposes it, and an election chooses a branch.
    advance_term(now, term + 1);
    context_.channel.send_message(sender_id, AppendReply{});
  } else if (divergence->index <= log.get_commit_index()) {
    context_.fork_detector.add_forked_peer(now, sender_id, true);
  } else if (log.has_position(*divergence)) {
    // The sender's election has ruled out this log's branch, but the library sees no conflict between equal terms.
    copy_source_ = {sender_id, {term, divergence->index}};
  } else {
    return true;
  }
  return false;
}

/// A log that contains the request's last entry equals the leader's up to it.
void RaftParticipant::relay_entries(NodeId leader_id, Term term, const RelayRequest& request) {
  const MemoryLog& log = context_.log;
  if (term != term_ || request.previous_index < log.get_base_index() ||
      !log.has_entry(request.last_position, request.last_hash)) {
    return;
  }
  LogIndex previous_index = request.previous_index;
  do {
    EntryBatch batch = log.get_batch(previous_index, request.last_position.index);
    previous_index += batch.entries.size();
    context_.channel.send_message(request.learner_id,
                                  RelayedAppendRequest{leader_id, {std::move(batch), request.commit_index}});
  } while (previous_index < request.last_position.index);
}

void RaftParticipant::handle_route_probe(TimePoint now, RouteProbe probe) {
  if (probe.receiver_index == 0) {
    probe.follower_send_time = now.time_since_epoch();
  } else if (probe.receiver_index == 2) {
    probe.follower_round_trip = now.time_since_epoch() - std::max(probe.follower_send_time, Duration{});
  }
  if (probe.receiver_index + 1U < probe.route.size()) {
    const NodeId receiver_id = probe.route[++probe.receiver_index];
    context_.channel.send_message(receiver_id, probe);
  } else if (leader_) {
    leader_->record_route(now, probe);
  }
}

void RaftParticipant::apply_commit_notice() {
  context_.store.advance_commit_index(announced_commits_.update_matched_index(context_.log));
}

void RaftParticipant::handle_vote_request(TimePoint now, NodeId sender_id, Term term, VoteRequest request) {
  if (!request.is_transfer && (leader_ || election_timer_.is_leader_alive(now))) {
    return;
  }
  if (request.is_pre_vote && !context_.store.is_term_durable()) {
    // The reply would leave together with any vote in this term, also a later one, and depose the winner.
    return;
  }
  if (context_.find_removed_voter() == context_.settings.node_id) {
    if (!can_vote_) {
      return;
    }
  } else if (!is_voter() && request.last_position > context_.log.get_last_position()) {
    // The candidate's log holds this node's promotion, and no leader may be left to send it.
    copy_source_ = {sender_id, request.last_position};
    return;
  }
  if (request.is_pre_vote && term > 0 && context_.is_enabled(SafetyRule::pre_vote_term)) {
    // The reply waits until the term is durable. The rejoin gate therefore finds the term before any forgotten vote.
    advance_term(now, term - 1);
  }
  if (request.is_pre_vote && term == term_ + 1 && election_timer_.can_postpone() &&
      std::pair(request.last_position, context_.settings.node_id) >
          std::pair(context_.log.get_last_position(), sender_id)) {
    // Of two simultaneous pre-votes, the one with the shorter log or else the higher id discards its replies.
    pre_vote_nonce_ = context_.random();
    pre_votes_.clear_replies();
  }
  if (!request.is_pre_vote && term == term_ && voted_hash_ && voted_hash_ != request.last_hash &&
      context_.is_enabled(SafetyRule::reply_hash)) {
    // The library would repeat its vote for a clone of the candidate.
    return;
  }
  answered_request_ = request;
  if (const MemoryLog& log = context_.log;
      request.last_position.term == log.get_last_position().term &&
      request.last_position.index > log.get_commit_index() &&
      do_hashes_conflict(log.find_hash(request.last_position.index), request.last_hash) &&
      context_.is_enabled(SafetyRule::branches)) {
    // The library must not rank two branches by length. See VoteTally.
    request.last_position = log.get_last_position();
  }
  core_.receive_message(now, sender_id, term, request);
}

void RaftParticipant::handle_vote_reply(TimePoint now, NodeId sender_id, Term term, const VoteReply& reply) {
  if (reply.nonce != (reply.is_pre_vote ? pre_vote_nonce_ : vote_nonce_) ||
      core_.get_role() != RaftCore::Role::candidate) {
    return;
  }
  // After the commit of a removal, the removed voter need not reply.
  if (const LogTail& tail = reply.tail; !tail.hashes.empty() && tail.hashes.front() != 0 &&
                                        tail.hashes.front() == context_.log.find_hash(tail.get_commit_index())) {
    context_.store.advance_commit_index(tail.get_commit_index());
  }
  if (term == term_ + (reply.is_pre_vote ? 1 : 0)) {
    if (reply.candidate_hash == context_.log.get_last_hash() || !context_.is_enabled(SafetyRule::reply_hash)) {
      (reply.is_pre_vote ? pre_votes_ : votes_).add_reply(sender_id, reply);
    }
  } else if (!reply.is_granted) {
    // It may have a later term.
    core_.receive_message(now, sender_id, term, reply);
  }
}

void RaftParticipant::release_votes(TimePoint now) {
  // A candidate that could still forget its own vote must not lead.
  if (core_.get_role() == RaftCore::Role::candidate && context_.store.is_term_durable()) {
    std::map<NodeId, VoteReply> replies = votes_.take_winning_replies();
    if (replies.empty()) {
      replies = pre_votes_.take_winning_replies();
    }
    for (const auto& [voter_id, reply] : replies) {
      core_.receive_message(now, voter_id, term_ + (reply.is_pre_vote ? 1 : 0), reply);
    }
    update_role(now);
  }
}

void RaftParticipant::handle_timeout(TimePoint now) {
  if (leader_) {
    leader_->handle_timeout(now);
  } else if (now >= election_timer_.get_deadline()) {
    leader_id_ = 0;
    election_timer_.schedule_retry(now, context_.random());
    // The library cannot handle a disk completion as candidate.
    if (is_voter() && context_.store.is_log_durable()) {
      pre_votes_.clear_replies();
      core_.start_election(now);
    }
  }
}

TimePoint RaftParticipant::get_deadline() const {
  return leader_ ? leader_->get_deadline() : election_timer_.get_deadline();
}

void RaftParticipant::flush_outputs(TimePoint now) {
  if (must_stop()) {
    return;
  }
  update_role(now);
  release_votes(now);
  if (leader_) {
    leader_->advance_commit_index();
  }
  core_.report_store_progress(now);
  std::vector<RaftCore::Output> outputs = core_.take_outputs();
  add_request_to_removed_voter(context_, outputs);
  for (RaftCore::Output& output : outputs) {
    send_output(now, output);
  }
  if (leader_) {
    leader_->send_relay_requests();
    leader_->replicate_removal();
    leader_->send_commit_notices();
    if (leader_->is_membership_settled()) {
      acknowledgements_.acknowledge_as_leader(confirmed_index_);
    }
    leader_->yield_if_disk_blocked(now);
    if (leader_->search_successor(now, now < search_cooldown_end_ && term_ != transferred_term_)) {
      search_cooldown_end_ = now + search_cooldown;
      transferred_term_ = term_;
    }
  } else if (is_voter()) {
    acknowledgements_.acknowledge_as_follower(leader_id_);
  }
}

bool RaftParticipant::must_stop() const {
  // The library makes a sole voter leader without a new term, so that must happen through a restart.
  const bool is_deposed_sole_voter = core_.get_role() != RaftCore::Role::leader &&
                                     is_sole_voter(context_.log.get_latest_members(), context_.settings.node_id);
  return copy_source_ || (is_voter() && !can_vote_) || is_deposed_sole_voter;
}

void RaftParticipant::update_role(TimePoint now) {
  const bool is_leader = core_.get_role() == RaftCore::Role::leader;
  if (leader_ && !is_leader) {
    leader_.reset();
    leader_id_ = 0;
    election_timer_.restart(now, get_succession_rank(context_.settings.node_id));
  }
  if (context_.store.get_term() != term_) {
    term_ = context_.store.get_term();
    pre_votes_.clear_replies();
    votes_.clear_replies();
    announced_commits_ = {};
    voted_hash_.reset();
    leader_id_ = 0;
    election_timer_.handle_new_term();
    if (core_.get_role() == RaftCore::Role::candidate) {
      election_timer_.schedule_retry(now, context_.random(), get_vote_latency());
    }
  }
  if (is_leader && !leader_) {
    pre_votes_.clear_replies();
    leader_ = std::make_unique<RaftLeader>(now, context_, core_);
    leader_id_ = context_.settings.node_id;
    election_timer_ = {};
  }
}

void RaftParticipant::send_output(TimePoint now, RaftCore::Output& output) {
  const auto send = [&](const auto& body) { context_.channel.send_message(output.peer_id, output.term, body); };
  std::visit(Overloaded{[&](RaftCore::Replication& replication) {
                          if (leader_) {
                            leader_->send_entries(now, output.peer_id, replication);
                          }
                        },
                        [&](AppendReply& reply) {
                          if (reply.rejected_index != 0) {
                            // The library would step back through a conflict one entry per round trip.
                            reply.last_index = std::min(reply.last_index, context_.log.get_commit_index());
                          }
                          reply.can_vote = can_vote_;
                          reply.last_hash = context_.log.find_hash(reply.last_index);
                          send(reply);
                        },
                        [&](VoteRequest& request) {
                          request.nonce = request.is_pre_vote ? pre_vote_nonce_ : vote_nonce_;
                          request.last_hash = context_.log.get_last_hash();
                          context_.channel.send_message(
                              output.peer_id, output.term, request,
                              context_.disk_monitor.get_write_latency() >= parallel_vote_latency_min);
                        },
                        [&](VoteReply& reply) {
                          if (reply.is_granted) {
                            election_timer_.handle_granted_vote(now, reply.is_pre_vote, get_vote_latency());
                            voted_hash_ = reply.is_pre_vote ? voted_hash_ : answered_request_.last_hash;
                          }
                          reply.nonce = answered_request_.nonce;
                          reply.candidate_hash = answered_request_.last_hash;
                          reply.tail = describe_tail(context_.log);
                          // The library answers a pre-vote in the request's term. A candidate whose term is too low
                          // would never learn that, and its log may be the only one that can win.
                          if (!reply.is_granted) {
                            output.term = std::max(output.term, term_);
                          }
                          send(reply);
                        }},
             output.body);
}

Duration RaftParticipant::get_vote_latency() const {
  return context_.reply_latencies.get_election_latency(context_.settings.node_id, context_.log.get_latest_members());
}

bool RaftParticipant::is_voter() const {
  return has_voter(context_.log.get_latest_members(), context_.settings.node_id);
}

std::size_t RaftParticipant::get_succession_rank(NodeId predecessor_id) const {
  // Unsigned subtraction wraps around, which gives the cyclic order.
  const NodeId distance = context_.settings.node_id - predecessor_id - 1;
  return std::ranges::count_if(context_.log.get_latest_members(), [&](const Member& member) {
    return member.is_voter && member.id - predecessor_id - 1 < distance;
  });
}

}  // namespace twinrender
