#include "logic/consensus/rejoin_gate.h"

#include <algorithm>

#include "logic/consensus/generation_table.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/restore_conflict.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

bool are_forked(const CommitSummary& first, const CommitSummary& second) {
  return detect_fork(first.commit_index, first.term_starts, second.commit_index, second.term_starts).value_or(false);
}

}  // namespace

PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce) {
  const MemoryLog& log = context.log;
  PositionReply reply{nonce, log.get_last_position(), log.get_commit_index()};
  reply.start_id = context.settings.random_seed;
  reply.is_disk_intact = context.is_disk_intact();
  reply.has_valid_record = context.has_valid_record();
  reply.generation = context.generation;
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

void RejoinGate::handle_reply(TimePoint now, NodeId sender_id, Term term, const PositionReply& reply) {
  commit_indexes_[sender_id] = reply.commit_index;
  const auto previous = replies_.find(sender_id);
  if (is_forked_peer(sender_id, reply.commits) || get_round(reply) > round_ ||
      (previous != replies_.end() && get_round(reply) < get_round(previous->second))) {
    return;
  }
  const bool is_new_start = previous == replies_.end() || previous->second.start_id != reply.start_id;
  if (is_new_start || previous->second.last_position != reply.last_position) {
    growth_time_ = std::max(growth_time_, TimePoint(reply.request_time));
  }
  term_ = std::max(term_, term);
  replies_[sender_id] = reply;
  reply_times_[sender_id] = now;
  // A leader that lacks this node's committed entries is deposed, or check_committed_position() will refuse this log.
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
  if (is_sole_voter(receivers, context_.settings.node_id) && !context_.settings.accepts_data_loss) {
    // Only a learner can reveal that a sole voter has moved, and the old machine's configuration may list none.
    receivers = context_.log.get_latest_members();
  }
  // A node that has replied is asked again, because its membership may change while another one stays silent.
  context_.channel.send_to_seeds_and_members(receivers, context_.make_position_request(first_nonce_ + round_));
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

std::optional<NodeId> RejoinGate::find_restore_conflict() const {
  const NodeId holder_id = get_best_reply(has_intact_majority()).first;
  return has_restore_conflict(context_, replies_, holder_id) ? std::optional(holder_id) : std::nullopt;
}

std::optional<RejoinGate::Result> RejoinGate::try_pass(TimePoint now) {
  std::erase_if(replies_, [this](const auto& reply) { return is_forked_peer(reply.first, reply.second.commits); });
  check_committed_position();
  if (find_restore_conflict()) {
    return std::nullopt;
  }
  const auto& [holder_id, best] = get_best_reply(has_intact_majority());
  const bool awaits_optional_replies = now < start_time_ + optional_reply_timeout;
  const bool awaits_seeds = awaits_optional_replies && replies_.size() < seed_members_.size();
  const bool awaits_contact = has_found_log() && !context_.is_disk_intact() && now < start_time_ + contact_timeout;
  if (!list_awaited_seeds().empty() ||
      ((awaits_seeds || awaits_contact) && is_sole_voter(best.members, context_.settings.node_id))) {
    // The disk may date from before other nodes became voters.
    return std::nullopt;
  }
  Result result{term_, best.last_position, holder_id, get_passage(awaits_optional_replies)};
  result.is_sole_voter = is_sole_voter(best.members, context_.settings.node_id);
  const bool is_open = best.last_position.index == 0 ? result.permits_voting() && can_bootstrap()
                                                     : result.passage != GatePassage::waiting;
  if (!is_open || (result.passage == GatePassage::intact_disk && find_preliminary_source())) {
    return std::nullopt;
  }
  if (has_intact_majority()) {
    result.generation = context_.generation;
    if (result.passage == GatePassage::intact_disk && !context_.is_disk_intact()) {
      // A silent voter may have led a term of which no edge has received an entry.
      result.term = std::max(result.term, best.last_position.term + cold_start_term_step);
    }
  } else if (result.permits_voting()) {
    announce_generation(best.last_position.index);
    if (!is_generation_established()) {
      return std::nullopt;
    }
    result.generation = announced_generation_;
    if (is_cold_start()) {
      result.term = std::max(result.term, best.last_position.term + cold_start_term_step);
    }
    choose_comparison(result);
  }
  return result;
}

bool RejoinGate::is_cold_start() const {
  return get_best_reply().second.last_position.term > bootstrap_term &&
         has_voter_majority(get_required_voters(seed_members_, get_best_reply().second),
                            [this](NodeId id) { return !has_current_record(id); });
}

/// A leader that returned to a memory snapshot may have appended other data at positions that it had used.
void RejoinGate::choose_comparison(Result& result) const {
  const auto& [peer_id, peer] = get_best_reply(true);
  const LogPosition own_position = context_.log.get_last_position();
  if (!has_intact_disk(context_.settings.node_id) && has_intact_disk(peer_id) &&
      own_position >= result.recovery_position && own_position.term == peer.last_position.term) {
    result.holder_id = peer_id;
    result.compared_position = peer.last_position;
  }
}

std::vector<NodeId> RejoinGate::list_awaited_seeds() const {
  std::vector<NodeId> ids;
  // Inactivity alone is no reason to await a learner: a sole voter refuses the edges that have received more.
  const bool awaits_all =
      !context_.has_valid_record() && is_sole_voter(get_best_reply().second.members, context_.settings.node_id);
  const bool awaits_voters = !has_new_commit_ && !context_.has_participated &&
                             !has_voter_majority(seed_members_, [this](NodeId id) { return replies_.contains(id); });
  if (has_found_log() && !is_own_disk_confirmed() && (awaits_all || awaits_voters)) {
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

void RejoinGate::check_committed_position() const {
  const LogPosition committed = context_.log.get_position(context_.log.get_commit_index());
  const auto lacks_entry = [&](NodeId id) { return has_intact_disk(id) && lacks_committed_entries(replies_.at(id)); };
  // Voters that have had no leader without the entry may await this log, as ResumptionCheck makes them after a revert.
  const auto has_continued = [&](NodeId id) {
    return lacks_entry(id) && (replies_.at(id).is_leader || replies_.at(id).last_position.term > committed.term);
  };
  const Membership& members = context_.log.get_latest_members();
  // announce_generation() gives such a number to a voter that passed the gate on an unconfirmed disk with this log.
  const auto has_restarted_without_entry = [&](NodeId id) {
    return lacks_entry(id) && replies_.at(id).generation.number > replies_.at(id).last_position.index;
  };
  if (has_voter_majority(members, has_restarted_without_entry) ||
      (has_voter_majority(members, lacks_entry) && std::ranges::any_of(members, has_continued, &Member::id))) {
    throw InputError(
        fmt::format("the data directory of node {} has committed index={} in term={}, which a majority of the voters "
                    "never had. {}",
                    context_.settings.node_id, committed.index, committed.term, fork_remedy));
  }
}

bool RejoinGate::has_current_record(NodeId id) const {
  const RecordGeneration latest = find_generation(context_.known_generations, id);
  if (id == context_.settings.node_id) {
    return context_.has_valid_record() && context_.generation == latest;
  }
  return replies_.contains(id) && replies_.at(id).has_valid_record && replies_.at(id).generation == latest;
}

bool RejoinGate::is_confirmed_by_edges() const {
  const std::optional<LogPosition> acknowledged = context_.acknowledged_position;
  if (!acknowledged || !context_.has_valid_record()) {
    return false;
  }
  const std::optional<NodeId> holder_id =
      find_best_voter([this](NodeId id) { return id == context_.settings.node_id || has_current_record(id); });
  return holder_id && replies_.at(*holder_id).last_position >= *acknowledged;
}

std::optional<NodeId> RejoinGate::find_best_voter(const std::function<bool(NodeId)>& is_eligible) const {
  std::optional<NodeId> best_id;
  for (const Member& voter : get_required_voters(seed_members_, get_best_reply().second)) {
    if (is_eligible(voter.id) && (!best_id || replies_.at(voter.id).get_rank() > replies_.at(*best_id).get_rank())) {
      best_id = voter.id;
    }
  }
  return best_id;
}

std::optional<NodeId> RejoinGate::find_preliminary_source() const {
  // An intact majority implies that the lease holders of this log have reported. The copy may expire their leases.
  if (context_.is_disk_intact() || !has_intact_majority()) {
    return std::nullopt;
  }
  const NodeId holder_id = find_best_voter(std::bind_front(&RejoinGate::has_intact_disk, this)).value();
  const PositionReply& holder = replies_.at(holder_id);
  if (holder.last_position <= context_.log.get_last_position() || is_contradicted(holder_id) ||
      lacks_committed_entries(holder)) {
    return std::nullopt;
  }
  return holder_id;
}

std::optional<std::pair<NodeId, LogPosition>> RejoinGate::find_preliminary_copy() const {
  const std::optional<NodeId> source_id = find_preliminary_source();
  // Copies of a growing log would restart the gate without end.
  if (!source_id || TimePoint(replies_.at(*source_id).request_time) < growth_time_ + optional_reply_timeout) {
    return std::nullopt;
  }
  return std::pair(*source_id, replies_.at(*source_id).last_position);
}

bool RejoinGate::is_preliminary_source_silent(TimePoint now) const {
  const auto reply_time = reply_times_.find(find_preliminary_source().value_or(0));
  return reply_time != reply_times_.end() && now >= reply_time->second + contact_timeout;
}

bool RejoinGate::has_intact_disk(NodeId id) const {
  return has_current_record(id) &&
         ((id == context_.settings.node_id ? context_.is_disk_intact() : replies_.at(id).is_disk_intact) ||
          is_confirmed_by_edges());
}

bool RejoinGate::has_intact_majority() const {
  // Some intact voter holds every commit, so a later one disproves the records, as after two equal losses of time.
  // A learner's log does not count, since it need not hold the last commits.
  const std::optional<NodeId> holder_id = find_best_voter(std::bind_front(&RejoinGate::has_intact_disk, this));
  const LogIndex intact_index = holder_id ? replies_.at(*holder_id).last_position.index : 0;
  const auto has_later_commit = [&](const auto& peer) {
    return peer.second > intact_index && !context_.fork_detector.is_forked(peer.first);
  };
  return has_intact_disk(context_.settings.node_id) && std::ranges::none_of(commit_indexes_, has_later_commit) &&
         has_voter_majority(get_required_voters(seed_members_, get_best_reply().second),
                            std::bind_front(&RejoinGate::has_intact_disk, this));
}

void RejoinGate::announce_generation(LogIndex recovery_index) {
  const NodeId node_id = context_.settings.node_id;
  const RecordGeneration latest = find_generation(context_.known_generations, node_id);
  if (latest.number != 0 && latest == announced_generation_) {
    return;
  }
  const bool is_record_current = context_.has_valid_record() && (latest.number == 0 || latest == context_.generation);
  // recovery_index keeps the numbers rising after all voters have rebooted and forgotten them.
  announced_generation_ = is_record_current
                              ? context_.generation
                              : RecordGeneration{std::max(latest.number, recovery_index) + 1, context_.random()};
  context_.add_generations({{node_id, announced_generation_}});
  send_requests();
}

bool RejoinGate::knows_generation(NodeId id) const {
  return replies_.contains(id) &&
         find_generation(replies_.at(id).known_generations, context_.settings.node_id) == announced_generation_;
}

/// Unless all reply, only intact voters count: this node also learns from them the generations that it has forgotten.
bool RejoinGate::is_generation_established() const {
  const Membership voters = get_other_voters();
  return std::ranges::all_of(voters, std::bind_front(&RejoinGate::knows_generation, this), &Member::id) ||
         has_voter_majority(voters, [this](NodeId id) { return knows_generation(id) && has_intact_disk(id); });
}

GatePassage RejoinGate::get_passage(bool awaits_optional_replies) const {
  const PositionReply& best = get_best_reply().second;
  const auto has_recovered = [this](NodeId id) { return replies_.contains(id) && replies_.at(id).has_recovered; };
  if (list_silent_voters().empty()) {
    return GatePassage::all_voters;
  }
  if (has_new_commit_) {
    return GatePassage::new_commit;
  }
  if (has_intact_majority()) {
    return GatePassage::intact_disk;
  }
  // A learner that gets all replies needs no second pass when it is promoted.
  const bool is_learner_admitted = !has_voter(best.members, context_.settings.node_id) &&
                                   has_voter_majority(best.members, has_recovered) && !awaits_optional_replies;
  return is_learner_admitted ? GatePassage::learner_majority : GatePassage::waiting;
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

const std::pair<const NodeId, PositionReply>& RejoinGate::get_best_reply(bool prefers_intact_disk) const {
  return *std::ranges::max_element(replies_, {}, [&](const auto& reply) {
    return std::pair(prefers_intact_disk && has_intact_disk(reply.first), reply.second.get_rank());
  });
}

bool RejoinGate::can_bootstrap() const {
  const ConsensusSettings& settings = context_.settings;
  return settings.should_bootstrap && has_voter(settings.seed_members, settings.node_id) && term_ <= bootstrap_term;
}

}  // namespace twinrender
