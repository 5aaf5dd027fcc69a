#include "logic/consensus/recovery.h"

#include <fmt/core.h>

#include <utility>

#include "logic/consensus/generation_table.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// A learner that awaits its promotion feeds no edge for at most this long.
constexpr Duration promotion_gate_timeout = 2s;

}  // namespace

Recovery::Recovery(TimePoint now, ConsensusContext& context, const ReplicatedStateMachine& state_machine)
    : context_(context) {
  const ConsensusSettings& settings = context.settings;
  const NodeIdentity& identity = context.store.get_identity();
  context.store.check_node_id(settings.node_id);
  if (identity.cluster_id != 0 && settings.cluster_id != 0 && identity.cluster_id != settings.cluster_id) {
    throw InputError(fmt::format(
        "the data directory of node {} belongs to cluster {:016x}, but the configuration has cluster_id={:016x}. If "
        "the "
        "cluster was recovered without this node, move the directory away and start with an empty one. To continue "
        "from it instead, run `recover`",
        settings.node_id, identity.cluster_id, settings.cluster_id));
  }
  const bool is_empty = context.log.get_last_index() == 0;
  if (!is_empty && context.log.get_membership_at(1).members.empty()) {
    throw DiskError("the first entry of the log is no membership; restore the data directory or empty it");
  }
  const Membership& members = is_empty ? settings.seed_members : context.log.get_latest_members();
  if (context.store.has_lost_entries() && !context.store.get_damaged_files().empty() &&
      is_sole_voter(members, settings.node_id)) {
    throw DiskError(
        fmt::format("{} is corrupt and node {} is the only voter; put an intact directory back, or run `recover`",
                    context.store.get_damaged_files().front(), settings.node_id));
  }
  if (!context.store.get_missing_files().empty() && is_sole_voter(members, settings.node_id)) {
    throw DiskError(
        fmt::format("{} is missing and node {} is the only voter; put an intact directory back, or run `recover`",
                    context.store.get_missing_files(), settings.node_id));
  }
  if (identity.cluster_id == 0) {
    resolver_.emplace(now, context, state_machine);
  } else {
    start_first_gate(now);
  }
}

void Recovery::start_first_gate(TimePoint now) {
  if (PositionRecord* record = context_.settings.position_record) {
    recorded_position_ = record->load_position(
        {context_.store.get_identity().cluster_id, context_.settings.node_id, context_.log.get_last_position()});
  }
  restart_gate(now);
}

void Recovery::restart_gate(TimePoint now) {
  copier_.reset();
  is_copy_required_ = false;
  can_resume_copy_ = false;
  is_gate_required_ = true;
  has_advanced_term_ = false;
  gate_.emplace(now, context_);
}

void Recovery::suspect_lost_time(TimePoint now) {
  const bool is_required = gate_ ? is_gate_required_ : is_copy_required_;
  restart_gate(now);
  is_gate_required_ = is_required;
}

void Recovery::withdraw_suspicion() {
  if (gate_ && !is_gate_required_ && !gate_->has_announced_generation()) {
    gate_.reset();
  }
}

bool Recovery::is_ready() const {
  return can_vote_ && !gate_ && !context_.lost_time_detector.is_suspect() &&
         context_.log.get_position(context_.log.get_commit_index()) > ready_position_;
}

void Recovery::expect_promotion(TimePoint now) {
  promotion_deadline_ = now + promotion_gate_timeout;
}

void Recovery::start_copy(TimePoint now, NodeId source_id, LogPosition target) {
  copier_.emplace(now, context_, copy_progress_, source_id, target);
}

void Recovery::handle_message(TimePoint now, NodeId sender_id, const PeerMessage& message) {
  if (resolver_) {
    resolver_->handle_message(sender_id, message);
  }
  // A bootstrap needs every voter to hold the cluster id.
  if (const auto* reply = std::get_if<PositionReply>(&message.body);
      reply != nullptr && gate_ && (message.cluster_id != 0 || gate_->has_found_log())) {
    gate_->handle_reply(sender_id, message.term, *reply);
  }
  if (gate_ && std::holds_alternative<AppendRequest>(message.body)) {
    gate_->handle_contact(sender_id);
  }
  if (copier_) {
    copier_->observe_message(now, sender_id, message);
  }
  if (const auto* reply = std::get_if<CopyReply>(&message.body); reply != nullptr && copier_) {
    copier_->handle_reply(now, message.term, *reply);
  }
}

void Recovery::handle_timeout(TimePoint now) {
  if (resolver_) {
    resolver_->handle_timeout(now);
  }
  if (gate_) {
    gate_->handle_timeout(now);
  }
  if (copier_) {
    copier_->handle_timeout(now);
  }
}

TimePoint Recovery::get_deadline() const {
  return std::min({resolver_ ? resolver_->get_deadline() : never, gate_ ? gate_->get_deadline() : never,
                   copier_ ? copier_->get_deadline() : never});
}

bool Recovery::advance_phase(TimePoint now) {
  if (resolver_) {
    if (const std::optional<IdentityResolver::Result> result = resolver_->resolve_identity(now)) {
      resolver_.reset();
      adopt_identity(now, *result);
    }
  }
  if (gate_ && context_.store.is_identity_durable()) {
    if (const std::optional<RejoinGate::Result> result = gate_->try_pass(now);
        result && (result->permits_voting() || now >= promotion_deadline_) &&
        // An interrupted copy must not look intact. That of a bootstrap's only entry is atomic.
        (result->recovery_position.index <= 1 || context_.store.try_persist_defect())) {
      gate_.reset();
      adopt_gate_result(now, *result);
    }
  }
  if (gate_ && can_resume_copy_ && !gate_->has_announced_generation()) {
    if (const NodeId holder_id = gate_->find_holder(recovery_position_); holder_id != 0) {
      gate_.reset();
      is_copy_required_ = true;
      start_copy(now, holder_id, recovery_position_);
    }
  }
  if (copier_ && copier_->get_state() != LogCopier::State::running) {
    const bool has_finished = copier_->get_state() == LogCopier::State::finished;
    copier_.reset();
    if (has_finished) {
      copy_progress_ = {{.id = copy_progress_.source.id, .received_size = copy_progress_.source.received_size}};
    }
    if (std::exchange(is_copy_required_, false) && !has_finished) {
      restart_gate(now);
      can_resume_copy_ = can_vote_;
    }
  }
  if (resolver_ || gate_ || copier_) {
    return false;
  }
  const Membership& members = context_.log.get_latest_members();
  if (!can_vote_ && has_voter(members, context_.settings.node_id)) {
    restart_gate(now);
    return false;
  }
  LogStore& store = context_.store;
  if (is_sole_voter(members, context_.settings.node_id) && !std::exchange(has_advanced_term_, true)) {
    // Learners may hold entries of the current term that this node lost before they were durable.
    store.advance_term(store.get_term() + 1);
  }
  if (!store.is_log_durable() || !store.is_snapshot_durable()) {
    return false;
  }
  // A node that has left recovery must count as intact after a power loss too.
  store.clear_defect();
  if (!store.try_persist_defect()) {
    return false;
  }
  has_advanced_term_ = false;
  return true;
}

std::vector<NodeId> Recovery::get_awaited_voter_ids() const {
  if (resolver_) {
    return resolver_->get_awaited_voter_ids();
  }
  return gate_ ? gate_->get_awaited_voter_ids() : std::vector<NodeId>{};
}

void Recovery::adopt_identity(TimePoint now, const IdentityResolver::Result& result) {
  if (result.founding_term != 0) {
    check_recovered_id(result.identity.cluster_id, context_.settings.cluster_id);
  }
  if (const ClusterId configured_id = context_.settings.cluster_id;
      configured_id != 0 && configured_id != result.identity.cluster_id) {
    throw InputError(
        fmt::format("the configuration has cluster_id={:016x}, which no node holds. A new or migrated cluster draws "
                    "its own id, so delete that key",
                    configured_id));
  }
  if (result.must_discard_log) {
    context_.store.discard_log();
  }
  if (result.founding_term != 0) {
    context_.store.put_incarnation({result.identity.cluster_id, result.founding_term});
  }
  context_.store.set_identity(result.identity);
  start_first_gate(now);
}

void Recovery::adopt_gate_result(TimePoint now, const RejoinGate::Result& result) {
  if (result.is_sole_voter && !context_.has_participated) {
    check_sole_voter_log(result.recovery_position);
  }
  context_.generation = result.generation;
  context_.add_generations({{context_.settings.node_id, result.generation}});
  context_.lost_time_detector.accept_lost_time();
  context_.has_unchecked_pause = false;
  context_.store.advance_term(result.term);
  if (result.recovery_position.index == 0) {
    bootstrap_log();
  }
  can_vote_ = result.permits_voting();
  passage_ = result.passage;
  recovery_position_ = result.recovery_position;
  ready_position_ = result.ready_position;
  is_copy_required_ = true;
  start_copy(now, result.holder_id, result.recovery_position);
}

void Recovery::check_sole_voter_log(LogPosition best_position) const {
  if (recorded_position_ && best_position < *recorded_position_) {
    refuse_old_log(fmt::format("its log ends at index={} in term={}, but it had stored index={} in term={}",
                               best_position.index, best_position.term, recorded_position_->index,
                               recorded_position_->term));
  }
  if (!recorded_position_ && context_.store.is_copy()) {
    refuse_old_log("its data directory is a copy");
  }
}

void Recovery::refuse_old_log(std::string_view evidence) const {
  throw InputError(
      fmt::format("node {} is the only voter, and may lack acknowledged inputs: {}. Put the current data directory and "
                  "configuration back, or run `recover` to continue from this log, as after a move or from a cold copy",
                  context_.settings.node_id, evidence));
}

void Recovery::bootstrap_log() {
  const Bytes members = encode_message(context_.settings.seed_members);
  context_.store.advance_term(bootstrap_term);
  context_.store.put_entry(1, {bootstrap_term, EntryKind::membership, members});
}

}  // namespace twinrender
