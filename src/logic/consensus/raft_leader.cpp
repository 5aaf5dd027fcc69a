#include "logic/consensus/raft_leader.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "logic/consensus/membership.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// Longer than a tick, so that entries replace heartbeats.
constexpr Duration heartbeat_interval = 25ms;
constexpr Duration reply_timeout = 250ms;
constexpr Duration transfer_timeout_min = 80ms;
/// Below the time for which edges predict.
constexpr Duration transfer_timeout_max = 400ms;
/// A transfer suspends new entries, so one that fails must not repeat at once.
constexpr Duration yield_delay = 3 * transfer_timeout_min;
/// Bounds the entries that wait for a quorum, and those that wait for this node's disk.
constexpr LogIndex pending_entry_count_max = 512;
/// A learner that trails the commit index by more than this is not promoted yet.
constexpr LogIndex promotion_lag_max = 8;
/// A voter whose disk trails the commit index by more than this cannot be part of the quorum that a removal leaves.
constexpr LogIndex removal_lag_max = reply_timeout / tick_period;

}  // namespace

RaftLeader::RaftLeader(TimePoint now, ConsensusContext& context, RaftCore& core)
    : context_(context),
      core_(core),
      start_time_(now),
      quorum_check_time_(now + RaftCore::quorum_timeout),
      heartbeat_time_(now + heartbeat_interval),
      quorum_contact_time_(now),
      relay_selector_(context.settings.node_id, context.log, core),
      successor_search_(context, core),
      round_trip_comparison_(context, core),
      announced_commit_index_(context.log.get_commit_index()) {
  if (context.log.get_last_position().term != context.store.get_term()) {
    core.submit_barrier(now);
  }
  first_index_ = context.log.get_last_index();
}

void RaftLeader::handle_reply(TimePoint now, NodeId sender_id, Term term, AppendReply reply) {
  if (term == context_.store.get_term() && sender_id == context_.find_removed_voter()) {
    handle_removed_voter_reply(now, sender_id, reply);
    return;
  }
  if (term == context_.store.get_term() && find_member(context_.log.get_latest_members(), sender_id) != nullptr) {
    reply_times_[sender_id] = now;
    can_peer_vote_[sender_id] = reply.can_vote;
    if (reply.rejected_index == 0) {
      relay_selector_.confirm_route(now, sender_id);
      context_.copy_server.record_replication(now, sender_id, reply.last_index);
    } else {
      sent_indexes_.erase(sender_id);
    }
    const LogIndex match_index = core_.get_match_index(sender_id);
    if (reply.rejected_index != 0 && reply.rejected_index <= match_index) {
      // Unless the rejection is stale, the peer has lost entries. The library cannot lower a match index.
      const LogIndex index = std::max(match_index, context_.log.get_base_index());
      send_entries(now, sender_id, {index, index, true});
      return;
    }
    if (reveals_rollback(reply)) {
      step_down(now);
      return;
    }
    reply.last_index = std::max(reply.last_index, match_index);
  }
  core_.receive_message(now, sender_id, term, reply);
  if (core_.get_role() == RaftCore::Role::leader && sender_id == transferee_id_) {
    send_transfer_request(now);
  }
}

void RaftLeader::handle_removed_voter_reply(TimePoint now, NodeId sender_id, const AppendReply& reply) {
  reply_times_[sender_id] = now;
  if (reveals_rollback(reply)) {
    step_down(now);
  } else if (reply.rejected_index == 0) {
    removed_voter_stored_index_ = std::max(removed_voter_stored_index_, reply.last_index);
  }
}

bool RaftLeader::reveals_rollback(const AppendReply& reply) const {
  return reply.rejected_index == 0 && context_.is_enabled(SafetyRule::reply_hash) &&
         (reply.last_index > context_.log.get_last_index() ||
          do_hashes_conflict(context_.log.find_hash(reply.last_index), reply.last_hash));
}

void RaftLeader::handle_timeout(TimePoint now) {
  if (now >= get_deadline()) {
    heartbeat_time_ = now + heartbeat_interval;
    quorum_check_time_ = now + RaftCore::quorum_timeout;
    const bool should_check_quorum = now >= silence_end_time_ + heartbeat_interval;
    core_.send_heartbeats(now, should_check_quorum);
    if (const NodeId id = context_.find_removed_voter(); id != 0 && core_.get_role() == RaftCore::Role::leader) {
      send_to_removed_voter(id, 0);
    }
    const auto has_replied = [this](NodeId id) {
      return id == context_.settings.node_id ||
             (reply_times_.contains(id) && reply_times_.at(id) >= quorum_contact_time_);
    };
    // A sole voter that stepped down would lead again at once.
    if (context_.has_joint_quorum(has_replied) || count_voters(context_.log.get_latest_members()) == 1) {
      quorum_contact_time_ = now;
    }
    if (should_check_quorum && now > quorum_contact_time_ + reply_timeout &&
        core_.get_role() == RaftCore::Role::leader) {
      // The library would continue to lead with a majority.
      step_down(now);
    }
  }
}

TimePoint RaftLeader::get_deadline() const {
  return std::min(heartbeat_time_, quorum_check_time_);
}

void RaftLeader::send_entries(TimePoint now, NodeId peer_id, RaftCore::Replication replication) {
  const MemoryLog& log = context_.log;
  if (!is_responsive(now, peer_id) && now > start_time_ + reply_timeout) {
    // The library would send a silent peer its whole window with every probe.
    replication.last_index = replication.previous_index;
  }
  if (replication.previous_index < replication.last_index) {
    // The library repeats unacknowledged entries when a peer is slow, which would multiply the load on a congested
    // link. A peer that has really lost them rejects this request.
    LogIndex& sent_index = sent_indexes_[peer_id];
    replication.previous_index = std::clamp(sent_index, replication.previous_index, replication.last_index);
    sent_index = std::max(sent_index, replication.last_index);
  }
  if (const NodeId relay_id = replication.requires_copy ? 0 : relay_selector_.select_relay(now, peer_id)) {
    relay_requests_.emplace_back(
        relay_id, RelayRequest{peer_id, replication.previous_index, log.get_position(replication.last_index),
                               log.get_commit_index(), log.find_hash(replication.last_index)});
    return;
  }
  do {
    AppendRequest request{log.get_batch(replication.previous_index, replication.last_index), log.get_commit_index()};
    if (replication.requires_copy) {
      request.copy_target = log.get_last_position();
    }
    replication.previous_index += request.batch.entries.size();
    context_.channel.send_message(peer_id, std::move(request));
  } while (replication.previous_index < replication.last_index);
}

void RaftLeader::send_relay_requests() {
  for (const auto& [relay_id, request] : std::exchange(relay_requests_, {})) {
    context_.channel.send_message(relay_id, request);
  }
}

void RaftLeader::advance_commit_index() {
  const MemoryLog& log = context_.log;
  // A quorum commits only an entry of the current term.
  for (LogIndex index = std::max(first_index_, log.get_commit_index() + 1);
       index <= log.get_last_index() &&
       context_.has_joint_quorum([&](NodeId id) { return get_stored_index(id) >= index; });
       ++index) {
    context_.store.advance_commit_index(index);
  }
}

void RaftLeader::replicate_removal() {
  const MemoryLog& log = context_.log;
  const NodeId removed_id = context_.find_removed_voter();
  if (removed_id == 0) {
    return;
  }
  const LogIndex index_min =
      std::max({first_index_, log.get_membership_at(log.get_last_index()).index, removed_voter_sent_index_ + 1});
  for (LogIndex index = log.get_last_index(); index >= index_min; --index) {
    if (context_.has_quorum(log.get_latest_members(), [&](NodeId id) { return get_stored_index(id) >= index; })) {
      send_to_removed_voter(removed_id, index);
      return;
    }
  }
}

void RaftLeader::send_to_removed_voter(NodeId id, LogIndex last_index) {
  const MemoryLog& log = context_.log;
  LogIndex previous_index = std::max(removed_voter_sent_index_, log.get_commit_index());
  removed_voter_sent_index_ = std::max(removed_voter_sent_index_, last_index);
  do {
    AppendRequest request{log.get_batch(previous_index, last_index), log.get_commit_index()};
    if (removed_voter_sent_index_ != 0) {
      // A receiver that has missed a request copies the log.
      request.copy_target = log.get_position(removed_voter_sent_index_);
    }
    previous_index += request.batch.entries.size();
    context_.channel.send_message(id, std::move(request));
  } while (previous_index < last_index);
}

LogIndex RaftLeader::get_stored_index(NodeId id) const {
  if (id == context_.settings.node_id) {
    return context_.store.get_durable_index();
  }
  return find_member(context_.log.get_latest_members(), id) == nullptr ? removed_voter_stored_index_
                                                                       : core_.get_match_index(id);
}

NodeId RaftLeader::find_outdated_voter() const {
  const IndexedMembership& latest = context_.log.get_membership_at(context_.log.get_last_index());
  if (count_voters(latest.members) != rollback_tolerant_voter_count_min) {
    return 0;
  }
  const auto voter = std::ranges::find_if(latest.members, [&](const Member& member) {
    return member.is_voter && get_stored_index(member.id) < latest.index;
  });
  return voter == latest.members.end() ? 0 : voter->id;
}

void RaftLeader::send_commit_notices() {
  const MemoryLog& log = context_.log;
  if (log.get_commit_index() == announced_commit_index_) {
    return;
  }
  announced_commit_index_ = log.get_commit_index();
  if (const LogIndex index = log.get_membership_at(announced_commit_index_).index; index != membership_index_) {
    membership_index_ = index;
    std::erase_if(reply_times_,
                  [&](const auto& reply) { return find_member(log.get_latest_members(), reply.first) == nullptr; });
    settling_index_ = log.get_last_index() + 1;
  }
  for (const Member& member : log.get_latest_members()) {
    if (member.id != context_.settings.node_id) {
      context_.channel.send_message(
          member.id, CommitNotice{log.get_position(announced_commit_index_), log.find_hash(announced_commit_index_)});
    }
  }
}

bool RaftLeader::is_membership_settled() const {
  const MemoryLog& log = context_.log;
  return !has_pending_membership() && log.get_membership_at(log.get_commit_index()).index == membership_index_ &&
         log.get_commit_index() >= settling_index_;
}

bool RaftLeader::submit_entry(TimePoint now, EntryKind kind, ByteView data) {
  const LogIndex settled_index = std::min(context_.log.get_commit_index(), context_.store.get_durable_index());
  if (now < transfer_deadline_ || context_.log.get_last_index() >= settled_index + pending_entry_count_max) {
    return false;
  }
  core_.submit_entry(now, kind, data);
  heartbeat_time_ = now + heartbeat_interval;
  return true;
}

std::optional<std::string> RaftLeader::add_member(TimePoint now, const Member& member) {
  Membership members = context_.log.get_latest_members();
  const Membership announced_members = context_.channel.resolve_announced_addresses(members);
  for (Member other : members) {
    // The log does not record a move, so another member's address in the log may be free.
    if (const std::string& address = find_member(announced_members, other.id)->address;
        other.id != member.id && !address.empty()) {
      other.address = address;
    }
    // A learner may have moved, and its promotion then records the new address.
    const bool is_promotion = other.id == member.id && !other.is_voter && member.is_voter;
    if ((other.id == member.id) != (other.address == member.address) && !is_promotion) {
      return fmt::format("member {} has address {}; {}", other.id, other.address,
                         other.id != member.id
                             ? "remove it first"
                             : "if it has moved, it is still a member and needs no `member add`, since a configured "
                               "address takes precedence. Another node needs a new id");
    }
  }
  const Member* existing = find_member(members, member.id);
  if (existing == nullptr) {
    put_member(members, {member.id, member.address, false});
    return submit_membership(now, members);
  }
  if (existing->is_voter && !member.is_voter) {
    return fmt::format("member {} is a voter and cannot become a learner; remove it first", member.id);
  }
  return existing->is_voter == member.is_voter ? std::nullopt : promote_member(now, member);
}

std::optional<std::string> RaftLeader::promote_member(TimePoint now, const Member& member) {
  Membership members = context_.log.get_latest_members();
  // The new voter may have to pass the rejoin gate, which waits for all voters.
  for (const Member& voter : get_voters(members)) {
    if (!is_responsive(now, voter.id)) {
      return now < start_time_ + reply_timeout
                 ? std::nullopt
                 : std::optional(fmt::format("voter {} does not reply; restart or remove it first", voter.id));
    }
  }
  if (!is_responsive(now, member.id) || find_outdated_voter() != 0 ||
      core_.get_match_index(member.id) + promotion_lag_max < context_.log.get_commit_index()) {
    return std::nullopt;
  }
  const Membership announced_members = context_.channel.resolve_announced_addresses(members);
  if (const std::string& address = find_member(announced_members, member.id)->address;
      member.address != address && member.address != find_member(members, member.id)->address) {
    return fmt::format("member {} has address {}, not {}", member.id, address, member.address);
  }
  if (!can_peer_vote_[member.id]) {
    context_.channel.send_message(member.id, PromotionNotice{});
    return std::nullopt;
  }
  put_member(members, member);
  return submit_membership(now, members);
}

std::optional<std::string> RaftLeader::remove_member(TimePoint now, NodeId id) {
  Membership members = context_.log.get_latest_members();
  if (std::erase_if(members, [&](const Member& member) { return member.id == id; }) == 0) {
    return std::nullopt;
  }
  if (std::optional<std::string> error = find_membership_error(members)) {
    return error;
  }
  // A sole voter is no quorum of two, so it needs the removed voter.
  const Membership& counted_members = count_voters(members) == 1 ? context_.log.get_latest_members() : members;
  // A voter with a blocked disk still answers heartbeats.
  const std::size_t usable_count = count_voters(counted_members, [&](NodeId voter_id) {
    return is_responsive(now, voter_id) &&
           get_stored_index(voter_id) + removal_lag_max >= context_.log.get_commit_index();
  });
  const std::size_t required_count = get_quorum_size(count_voters(context_.log.get_latest_members()));
  if (usable_count < required_count) {
    return now < start_time_ + reply_timeout
               ? std::nullopt
               : std::optional(fmt::format("without member {}, only {} of {} voters reply and have stored the recent "
                                           "commits, which is no quorum: the removal needs {}",
                                           id, usable_count, count_voters(counted_members), required_count));
  }
  if (id == context_.settings.node_id) {
    // A node whose log holds its own removal cannot campaign, and its log may be the only one that could win.
    transfer_leadership(now);
    return std::nullopt;
  }
  can_peer_vote_.erase(id);
  sent_indexes_.erase(id);
  return submit_membership(now, members);
}

std::optional<std::string> RaftLeader::submit_membership(TimePoint now, const Membership& members) {
  std::optional<std::string> error = find_membership_error(members);
  if (!error && !has_pending_membership()) {
    removed_voter_sent_index_ = removed_voter_stored_index_ = 0;
    submit_entry(now, EntryKind::membership, encode_message(members));
  }
  return error;
}

void RaftLeader::transfer_leadership(TimePoint now, NodeId transferee_id) {
  NodeId best_id = 0;
  for (const Member& voter : get_voters(context_.log.get_latest_members())) {
    if (voter.id != context_.settings.node_id && is_responsive(now, voter.id) &&
        (transferee_id == 0 || voter.id == transferee_id) &&
        (best_id == 0 || core_.get_match_index(voter.id) > core_.get_match_index(best_id))) {
      best_id = voter.id;
    }
  }
  start_transfer(now, best_id);
}

void RaftLeader::yield_if_disk_blocked(TimePoint now) {
  if (now >= std::max(next_yield_time_, silence_end_time_) && context_.disk_monitor.is_blocked(now) &&
      context_.log.get_commit_index() > context_.store.get_durable_index()) {
    transfer_leadership(now);
    next_yield_time_ = std::max(now + transfer_timeout_min, transfer_deadline_) + yield_delay;
  }
}

bool RaftLeader::search_successor(TimePoint now, bool is_in_cooldown) {
  if (context_.log.get_commit_index() < first_index_) {
    // A slow voter is silent until it has stored the new term, and would then answer probes like a healthy one.
    return false;
  }
  if (now < silence_end_time_) {
    // A successor would apply the same entries.
    return false;
  }
  const NodeId successor_id = successor_search_.poll(now, [&](NodeId id) { return is_responsive(now, id); });
  if (successor_id != 0 && !is_in_cooldown) {
    start_transfer(now, successor_id);
    return true;
  }
  const auto successor = round_trip_comparison_.find_successor(now, successor_search_.is_commit_slow(now));
  if (successor) {
    start_transfer(now, successor->id, successor->round_trip);
  }
  return successor.has_value();
}

void RaftLeader::record_route(TimePoint now, const RouteProbe& probe) {
  if (probe.timed_index == 0) {
    round_trip_comparison_.record_route(now, probe);
  } else {
    successor_search_.record_route(probe);
  }
}

void RaftLeader::start_transfer(TimePoint now, NodeId transferee_id, Duration round_trip) {
  if (transferee_id != 0 && now >= transfer_deadline_) {
    transferee_id_ = transferee_id;
    // The transferee stores the last entry, and its vote request must arrive before this node appends another.
    transfer_deadline_ =
        now + 2 * round_trip +
        std::clamp(2 * context_.reply_latencies.get_latency(transferee_id), transfer_timeout_min, transfer_timeout_max);
    send_transfer_request(now);
  }
}

/// The library's own transfer sends the request after any acknowledgement, and a transferee that lags ignores it.
void RaftLeader::send_transfer_request(TimePoint now) {
  if (now < transfer_deadline_ && core_.get_match_index(transferee_id_) == context_.log.get_last_index()) {
    context_.channel.send_message(transferee_id_, TransferRequest{context_.log.get_last_position()});
  }
}

bool RaftLeader::is_responsive(TimePoint now, NodeId id) const {
  const auto reply_time = reply_times_.find(id);
  return id == context_.settings.node_id ||
         (reply_time != reply_times_.end() && now <= reply_time->second + reply_timeout);
}

/// An earlier leader's uncommitted membership may exist on other nodes until this term's barrier commits.
bool RaftLeader::has_pending_membership() const {
  const MemoryLog& log = context_.log;
  return log.get_commit_index() < std::max(first_index_, log.get_membership_at(log.get_last_index()).index);
}

}  // namespace twinrender
