#include "logic/consensus/rejoin_gate.h"

#include <algorithm>

#include "logic/consensus/generation_table.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// The gate opens beside a silent voter only if it finds a holder of every commit despite this many old disks.
constexpr std::size_t tolerated_old_disk_count = 2;

bool are_forked(const CommitSummary& first, const CommitSummary& second) {
  return detect_fork(first.commit_index, first.term_starts, second.commit_index, second.term_starts).value_or(false);
}

/// A torn last write is no reason, since any power loss can leave one.
bool is_log_suspect(const ConsensusContext& context) {
  return context.lost_time_detector.is_suspect() || context.has_unchecked_pause ||
         context.store.get_defect() != LogDefect::none;
}

}  // namespace

PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce) {
  const MemoryLog& log = context.log;
  PositionReply reply{nonce, log.get_last_position(), log.get_commit_index()};
  reply.start_id = context.settings.random_seed;
  reply.is_log_suspect = is_log_suspect(context);
  reply.changing_voter_id = context.find_changing_voter();
  reply.stored_term = context.store.is_term_durable() ? context.store.get_term() : 0;
  reply.is_founding_log = log.get_last_hash() == 0;
  // The defect ends too early: the voters of a cold copy pass their gates one after another.
  reply.is_copy = context.store.is_copy() && !context.has_been_ready;
  reply.is_log_incomplete = context.store.get_defect() == LogDefect::empty;
  reply.known_generations = context.known_generations;
  reply.commits = context.fork_detector.summarize_commits();
  reply.write_latency = context.disk_monitor.get_write_latency();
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

Membership get_required_voters(const Membership& seed_members, const PositionReply& best) {
  Membership voters = best.last_position.index == 0 ? Membership{} : get_voters(best.members);
  if (voters.size() <= 1) {
    // Such a log names no peer that could reveal it as old or foreign, so the seed voters must reply.
    for (const Member& voter : get_voters(seed_members)) {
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
      seed_members_(context.has_participated ? context.log.get_latest_members() : context.settings.seed_members),
      first_nonce_(context.random()),
      start_time_(now),
      next_request_time_(now),
      term_(context.store.get_term()),
      replies_{{context.settings.node_id, make_position_reply(context, first_nonce_)}} {}

void RejoinGate::handle_reply(NodeId sender_id, Term term, const PositionReply& reply) {
  const auto previous = replies_.find(sender_id);
  if (is_forked_peer(sender_id, reply.commits) || get_round(reply) > round_ ||
      (previous != replies_.end() && get_round(reply) < get_round(previous->second))) {
    return;
  }
  const bool is_new_start = previous == replies_.end() || previous->second.start_id != reply.start_id;
  term_ = std::max(term_, term);
  replies_[sender_id] = reply;
  // A leader that lacks this node's committed entries is deposed, or its next commit will reveal a fork.
  if (reply.is_leader && !lacks_committed_entries(reply)) {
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

void RejoinGate::handle_contact(NodeId sender_id) {
  if (!replies_.contains(sender_id)) {
    context_.channel.send_message(sender_id, context_.make_position_request(first_nonce_ + round_));
  }
}

void RejoinGate::handle_timeout(TimePoint now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + request_interval;
    send_requests();
  }
}

void RejoinGate::send_requests() {
  Membership receivers = get_best_reply().second.members;
  if (is_sole_voter(receivers, context_.settings.node_id)) {
    // Only a learner can reveal that a sole voter has moved, and the old machine's configuration may list none.
    receivers = context_.log.get_latest_members();
  }
  PositionRequest request = context_.make_position_request(first_nonce_ + round_);
  request.fence_term = fence_term_;
  // A node that has replied is asked again, because its membership may change while another one stays silent.
  context_.channel.send_to_seeds_and_members(receivers, request);
}

bool RejoinGate::is_forked_peer(NodeId id, const CommitSummary& commits) const {
  const Membership& members = context_.log.get_latest_members();
  // The other voters of a cold copy may continue before this one, whose log is a prefix of both histories.
  const auto contradicts_peer = [&](NodeId voter_id) {
    return replies_.contains(voter_id) && are_forked(replies_.at(voter_id).commits, commits);
  };
  return context_.fork_detector.is_forked(id) ||
         (has_voter(members, context_.settings.node_id) && !has_voter(members, id) &&
          has_voter_majority(members, contradicts_peer));
}

bool RejoinGate::needs_recovery() const {
  const PositionReply& best = get_best_reply().second;
  const auto is_empty = [this](NodeId id) {
    return replies_.contains(id) && (replies_.at(id).last_position.index == 0 || replies_.at(id).is_log_incomplete);
  };
  // A bootstrap, a recovery and a migration may start with empty voters. IdentityResolver refuses an empty sole voter.
  const bool is_migrated = !context_.store.get_identity().migrated_fingerprints.empty() &&
                           (best.commits.term_starts.empty() || best.commits.term_starts.back().tag == 0);
  if (count_voters(best.members) <= 1 ||
      (best.is_founding_log && (!is_legacy_log() || best.last_position.term <= bootstrap_term || is_migrated))) {
    return false;
  }
  return std::ranges::any_of(list_voter_sets(), [&](const Membership& voters) {
    return is_legacy_log() ? has_voter_majority(voters, is_empty) : has_voter_quorum(voters, is_empty);
  });
}

std::vector<NodeId> RejoinGate::list_later_log_holders() const {
  const PositionReply* best_copy = nullptr;
  for (const auto& [id, reply] : replies_) {
    if (reply.is_copy && (best_copy == nullptr || reply.get_rank() > best_copy->get_rank())) {
      best_copy = &reply;
    }
  }
  // A cluster that commits without the copies cannot be returned to them by waiting.
  if (best_copy == nullptr || has_new_commit_) {
    return {};
  }
  const auto is_copy = [this](NodeId id) { return replies_.contains(id) && replies_.at(id).is_copy; };
  // The copies' own membership may date from before most voters were added. They are then a tolerated rollback.
  const auto has_own_log = [&](NodeId id) {
    return replies_.contains(id) && !is_copy(id) && replies_.at(id).last_position.index != 0;
  };
  if (has_voter_quorum(get_best_reply().second.members, has_own_log)) {
    return {};
  }
  const auto may_have_log = [this](NodeId id) {
    return !replies_.contains(id) || replies_.at(id).last_position.index != 0;
  };
  std::vector<NodeId> ids;
  // Directories that were merely moved hold every commit if they are a majority. An election follows every cold copy.
  if (2 * count_voters(best_copy->members, is_copy) > count_voters(best_copy->members, may_have_log)) {
    for (const auto& [id, reply] : replies_) {
      if (reply.commit_index > best_copy->last_position.index &&
          reply.last_position.term > best_copy->last_position.term) {
        ids.push_back(id);
      }
    }
  }
  return ids;
}

std::optional<RejoinGate::Result> RejoinGate::try_pass(TimePoint now) {
  std::erase_if(replies_, [this](const auto& reply) { return is_forked_peer(reply.first, reply.second.commits); });
  const NodeId node_id = context_.settings.node_id;
  if (!context_.is_enabled(SafetyRule::gate) && context_.log.get_last_index() != 0) {
    return Result{term_, context_.log.get_last_position(), node_id, GatePassage::all_voters};
  }
  const auto& [holder_id, best] = get_best_reply();
  if (best.last_position.term < context_.store.get_incarnation().founding_term) {
    // Unfinished copies of a recovered log are no old disks: all voters but its holder may have one.
    return std::nullopt;
  }
  Result result{term_, best.last_position, holder_id, choose_passage(now), best.last_position};
  result.is_sole_voter = is_sole_voter(best.members, node_id);
  // A sole voter's disk may date from before other nodes became voters.
  const bool awaits_peers = has_found_log()
                                ? now < start_time_ + contact_timeout
                                : now < start_time_ + optional_reply_timeout && replies_.size() < seed_members_.size();
  const bool is_open =
      has_found_log() ? result.passage != GatePassage::waiting : result.permits_voting() && can_bootstrap();
  if (!is_open || (result.is_sole_voter && awaits_peers) || !list_awaited_seeds().empty() || needs_recovery() ||
      !list_later_log_holders().empty() || context_.successor_id != 0) {
    return std::nullopt;
  }
  if (result.permits_voting()) {
    announce_generation(best.last_position.index);
    if (!is_generation_established()) {
      return std::nullopt;
    }
    result.generation = announced_generation_;
  }
  if (result.passage == GatePassage::new_commit) {
    result.ready_position = leader_start_;
  } else if (result.passage == GatePassage::quorum) {
    result.ready_position = {fence_term_, 0};
    result.term = std::max(result.term, fence_term_);
  }
  return result;
}

GatePassage RejoinGate::choose_passage(TimePoint now) {
  if (list_silent_voters().empty()) {
    return GatePassage::all_voters;
  }
  if (has_new_commit_) {
    return GatePassage::new_commit;
  }
  const Membership& voters = get_best_reply().second.members;
  if (has_voter(voters, context_.settings.node_id)) {
    const std::optional<Duration> delay = find_quorum_delay();
    quorum_time_ = delay ? std::min(quorum_time_, now) : quorum_time_;
    if (!delay || now < quorum_time_ + *delay) {
      return GatePassage::waiting;
    }
    if (fence_term_ != 0 || !context_.is_enabled(SafetyRule::gate_term)) {
      return GatePassage::quorum;
    }
    fence_term_ = term_ + 1;
    send_requests();
    return GatePassage::waiting;
  }
  // A learner that gets all replies needs no second pass when it is promoted.
  const auto has_recovered = [this](NodeId id) { return replies_.contains(id) && replies_.at(id).has_recovered; };
  return has_voter_majority(voters, has_recovered) && now >= start_time_ + optional_reply_timeout
             ? GatePassage::learner_majority
             : GatePassage::waiting;
}

std::array<Membership, 2> RejoinGate::list_voter_sets() const {
  const PositionReply& best = get_best_reply().second;
  std::array sets{get_voters(best.members), get_voters(best.members)};
  std::erase_if(sets.back(), [&](const Member& voter) { return voter.id == best.changing_voter_id; });
  return sets;
}

bool RejoinGate::is_legacy_log() const {
  return get_best_reply().second.is_founding_log && context_.store.get_incarnation().founding_term == 0;
}

bool RejoinGate::has_stored_fence_term(NodeId id) const {
  return id == context_.settings.node_id || (replies_.contains(id) && replies_.at(id).stored_term >= fence_term_);
}

bool RejoinGate::are_enough_ready(const Membership& voters) const {
  return !has_voter_quorum(voters, [this](NodeId id) {
    return !has_stored_fence_term(id) || !replies_.at(id).is_ready || is_contradicted(id);
  });
}

bool RejoinGate::have_enough_replied(const Membership& voters) const {
  const std::vector<NodeId> silent_ids = list_silent_voters();
  const auto is_silent = [&](NodeId id) {
    return std::ranges::count(silent_ids, id) > 0 || !has_stored_fence_term(id);
  };
  if (!context_.is_enabled(SafetyRule::gate_ready_count)) {
    return has_voter_quorum(voters, std::not_fn(is_silent));
  }
  const std::size_t silent_count = count_voters(voters, is_silent);
  const auto may_lack_commits = [&](NodeId id) { return is_silent(id) || replies_.at(id).is_log_suspect; };
  const std::size_t quorum_size = (is_legacy_log() ? get_legacy_quorum_size : get_quorum_size)(voters.size());
  return silent_count == 0 || (silent_count == 1 && quorum_size > silent_count + tolerated_old_disk_count &&
                               count_voters(voters, may_lack_commits) < quorum_size);
}

std::optional<Duration> RejoinGate::find_quorum_delay() const {
  const std::array<Membership, 2> sets = list_voter_sets();
  if (!has_found_log() || sets.front().size() < rollback_tolerant_voter_count_min) {
    return std::nullopt;
  }
  if (std::ranges::all_of(sets, std::bind_front(&RejoinGate::are_enough_ready, this))) {
    // The later term would depose a leader, which may be about to commit.
    const bool has_leader = std::ranges::any_of(replies_, [](const auto& reply) { return reply.second.is_leader; });
    return has_leader ? last_voter_timeout : optional_reply_timeout;
  }
  const auto is_covered = [this](const Membership& voters) {
    return are_enough_ready(voters) || have_enough_replied(voters);
  };
  return std::ranges::all_of(sets, is_covered) ? std::optional(last_voter_timeout) : std::nullopt;
}

std::vector<NodeId> RejoinGate::list_awaited_seeds() const {
  std::vector<NodeId> ids;
  // A pause is no reason to await a learner: a sole voter refuses the edges that have received more.
  const bool awaits_all = is_sole_voter(get_best_reply().second.members, context_.settings.node_id);
  const bool awaits_voters =
      !has_new_commit_ && !has_voter_majority(seed_members_, [this](NodeId id) { return replies_.contains(id); });
  if (has_found_log() && !context_.has_participated && (awaits_all || awaits_voters)) {
    for (const Member& seed : seed_members_) {
      if (!replies_.contains(seed.id) && (awaits_all || seed.is_voter)) {
        ids.push_back(seed.id);
      }
    }
  }
  return ids;
}

bool RejoinGate::is_contradicted(NodeId id) const {
  const CommitSummary& commits = replies_.at(id).commits;
  return std::ranges::any_of(replies_, [&](const auto& reply) {
    return reply.second.commits.is_voter && are_forked(commits, reply.second.commits);
  });
}

bool RejoinGate::lacks_committed_entries(const PositionReply& reply) const {
  const LogPosition committed = context_.log.get_position(context_.log.get_commit_index());
  return reply.last_position.term < committed.term || reply.last_position.index < committed.index;
}

void RejoinGate::announce_generation(LogIndex recovery_index) {
  const NodeId node_id = context_.settings.node_id;
  const Generation latest = find_generation(context_.known_generations, node_id);
  if (latest.number != 0 && latest == announced_generation_) {
    return;
  }
  // recovery_index keeps the numbers rising after all voters have restarted and forgotten them.
  announced_generation_ = {std::max(latest.number, recovery_index) + 1, context_.random()};
  context_.add_generations({{node_id, announced_generation_}});
  send_requests();
}

bool RejoinGate::knows_generation(NodeId id) const {
  return replies_.contains(id) &&
         find_generation(replies_.at(id).known_generations, context_.settings.node_id) == announced_generation_;
}

bool RejoinGate::is_generation_established() const {
  const auto is_uninformed = [this](NodeId id) { return id == context_.settings.node_id || !knows_generation(id); };
  return std::ranges::none_of(get_other_voters(), is_uninformed, &Member::id) ||
         (count_voters(get_best_reply().second.members) > 1 &&
          std::ranges::none_of(list_voter_sets(),
                               [&](const Membership& voters) { return has_voter_quorum(voters, is_uninformed); }));
}

std::vector<NodeId> RejoinGate::get_awaited_voter_ids() const {
  std::vector<NodeId> ids = list_silent_voters();
  if (ids.empty() && announced_generation_.number != 0) {
    for (const Member& voter : get_other_voters()) {
      if (!knows_generation(voter.id)) {
        ids.push_back(voter.id);
      }
    }
  }
  return ids.empty() ? list_awaited_seeds() : ids;
}

Membership RejoinGate::get_other_voters() const {
  Membership voters = get_required_voters(seed_members_, get_best_reply().second);
  std::erase_if(voters, [this](const Member& voter) { return voter.id == context_.settings.node_id; });
  return voters;
}

std::vector<NodeId> RejoinGate::list_silent_voters() const {
  const Membership voters = get_other_voters();
  const bool requires_current_round = std::ranges::any_of(voters, [this](const Member& voter) {
    return replies_.contains(voter.id) && !replies_.at(voter.id).has_recovered;
  });
  std::vector<NodeId> ids;
  for (const Member& voter : voters) {
    if (!replies_.contains(voter.id) || is_contradicted(voter.id) ||
        (requires_current_round && get_round(replies_.at(voter.id)) != round_)) {
      ids.push_back(voter.id);
    }
  }
  return ids;
}

NodeId RejoinGate::find_holder(LogPosition position) const {
  const auto& [id, best] = get_best_reply();
  return count_voters(best.members) < rollback_tolerant_voter_count_min && id != context_.settings.node_id &&
                 best.last_position >= position && !is_contradicted(id)
             ? id
             : 0;
}

const std::pair<const NodeId, PositionReply>& RejoinGate::get_best_reply() const {
  return *std::ranges::max_element(replies_, {}, [](const auto& reply) { return reply.second.get_rank(); });
}

bool RejoinGate::can_bootstrap() const {
  const ConsensusSettings& settings = context_.settings;
  return settings.should_bootstrap && has_voter(settings.seed_members, settings.node_id) && term_ <= bootstrap_term;
}

}  // namespace twinrender
