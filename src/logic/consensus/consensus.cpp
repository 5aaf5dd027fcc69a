#include "logic/consensus/consensus.h"

#include <algorithm>
#include <utility>

#include "logic/consensus/entry_applier.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/raft_participant.h"
#include "logic/consensus/recovery.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

ConsensusSettings validate_settings(ConsensusSettings settings) {
  std::ranges::sort(settings.seed_members, {}, &Member::id);
  if (const std::optional<std::string> error = find_membership_error(settings.seed_members)) {
    throw InputError(fmt::format("invalid seed_members: {}", *error));
  }
  if (settings.node_id == 0 || settings.snapshot_interval_entry_count == 0) {
    throw InputError(fmt::format("node_id={} and snapshot_interval_entry_count={} must be nonzero", settings.node_id,
                                 settings.snapshot_interval_entry_count));
  }
  return settings;
}

}  // namespace

/// The node alternates between recovery_ and participant_. In both phases it serves its log to recovering peers.
class Consensus::Implementation {
 public:
  Implementation(TimePoint now, ConsensusSettings settings, Disk& disk, PeerSender& peers,
                 ReplicatedStateMachine& state_machine)
      : context(validate_settings(std::move(settings)), disk, peers),
        recovery(now, context),
        applier(context, state_machine) {}

  void handle_message(TimePoint now, NodeId sender_id, ByteView bytes) {
    std::optional<PeerMessage> message = decode_peer_message(bytes);
    if (!message || sender_id == 0 || sender_id == context.settings.node_id) {
      ++malformed_message_count;
      return;
    }
    const ClusterId cluster_id = context.store.get_identity().cluster_id;
    const bool is_foreign = cluster_id != 0 && message->cluster_id != 0 && message->cluster_id != cluster_id;
    if (!is_foreign || !context.channel.has_address(sender_id)) {
      context.channel.learn_address(sender_id, message->sender_address);
    }
    if (is_foreign) {
      handle_foreign_message(sender_id, *message);
      return;
    }
    foreign_peers.erase(sender_id);
    if (const auto* request = std::get_if<IdentityRequest>(&message->body)) {
      context.channel.send_message(sender_id, make_identity_reply(context, request->nonce));
    }
    // An empty node that cannot reach a majority learns no id, and must not block the gates of those that can.
    const auto* position_reply = std::get_if<PositionReply>(&message->body);
    if (cluster_id == 0) {
      const auto* request = std::get_if<PositionRequest>(&message->body);
      if (request != nullptr && context.log.get_last_index() == 0) {
        context.channel.send_message(sender_id, make_position_reply(context, request->nonce));
      }
      recovery.handle_message(now, sender_id, *message);
    } else if (message->cluster_id == cluster_id ||
               (position_reply != nullptr && position_reply->last_position.index == 0)) {
      handle_member_message(now, sender_id, *message);
    }
  }

  /// A foreign peer gets only what it needs to notice its mistake.
  void handle_foreign_message(NodeId sender_id, const PeerMessage& message) {
    if (foreign_peers.size() < member_count_max || foreign_peers.contains(sender_id)) {
      foreign_peers[sender_id] = message.cluster_id;
    }
    if (const auto* request = std::get_if<PositionRequest>(&message.body)) {
      context.channel.send_message(sender_id, make_position_reply(context, request->nonce));
    }
    const auto is_in_senders_cluster = [&](NodeId id) {
      return foreign_peers.contains(id) && foreign_peers.at(id) == message.cluster_id;
    };
    if (recovery.get_gate_passage() == GatePassage::waiting &&
        has_voter_majority(context.settings.seed_members, is_in_senders_cluster)) {
      throw InputError(fmt::format(
          "the data directory of node {} belongs to cluster {:016x}, but a majority of the configured voters belong to "
          "cluster {:016x}; move it away and start the node with its own directory or an empty one",
          context.settings.node_id, context.store.get_identity().cluster_id, message.cluster_id));
    }
  }

  void handle_member_message(TimePoint now, NodeId sender_id, PeerMessage& message) {
    if (const auto* position_request = std::get_if<PositionRequest>(&message.body)) {
      PositionReply reply = make_position_reply(context, position_request->nonce);
      reply.has_recovered = participant && recovery.can_vote();
      reply.is_leader = participant && participant->get_leader() != nullptr;
      context.channel.send_message(sender_id, std::move(reply));
    } else if (const auto* copy_request = std::get_if<CopyRequest>(&message.body)) {
      context.channel.send_message(sender_id, context.copy_server.serve_request(now, sender_id, *copy_request));
    } else if (participant) {
      participant->handle_message(now, sender_id, message);
    } else if (!applier.is_halted()) {
      recovery.handle_message(now, sender_id, message);
    }
  }

  /// Must precede every vote or acknowledgement that depends on the store's progress.
  void record_durable_state() const {
    if (context.is_disk_intact && context.settings.intact_disk_record != nullptr) {
      context.settings.intact_disk_record->store_state(context.store.get_durable_state());
    }
  }

  /// Ends every call that can change state. Messages leave before the state machine runs, since peers wait for them.
  void finish_call(TimePoint now) {
    if (applier.is_halted()) {
      return;
    }
    if (participant && participant->must_stop()) {
      if (const auto& source = participant->get_copy_source()) {
        recovery.start_copy(now, source->id, source->target);
      }
      participant.reset();
    }
    if (!participant && recovery.advance_phase(now)) {
      record_durable_state();
      participant.emplace(now, context, recovery.can_vote());
    }
    if (participant) {
      participant->flush_outputs(now);
    }
    context.disk_monitor.update_wait(now, context.store.has_pending_write());
    // A log without an identity may yet be discarded. The state machine may submit an entry while it applies one.
    if (context.store.get_identity().cluster_id != 0 && !std::exchange(is_applying_, true)) {
      apply_entries(now);
      is_applying_ = false;
    }
  }

  [[nodiscard]] RaftLeader* get_ready_leader() const {
    RaftLeader* leader = participant ? participant->get_leader() : nullptr;
    return leader != nullptr && applier.get_applied_position().index >= leader->get_first_index() ? leader : nullptr;
  }

  std::optional<std::string> change_membership(TimePoint now, const auto& change) {
    RaftLeader* leader = participant ? participant->get_leader() : nullptr;
    if (leader == nullptr) {
      return fmt::format("node {} is not the leader", context.settings.node_id);
    }
    std::optional<std::string> error = change(*leader);
    finish_call(now);
    return error;
  }

  ConsensusContext context;
  Recovery recovery;
  std::optional<RaftParticipant> participant;
  EntryApplier applier;
  std::uint64_t malformed_message_count = 0;
  std::map<NodeId, ClusterId> foreign_peers;

 private:
  void apply_entries(TimePoint now) {
    applier.apply_entries(now, context.log.get_commit_index());
    if (participant && applier.advance_snapshot(now)) {
      participant->report_snapshot(now);
    }
  }

  bool is_applying_ = false;
};

Consensus::Consensus(TimePoint now, ConsensusSettings settings, Disk& disk, PeerSender& peers,
                     ReplicatedStateMachine& state_machine)
    : implementation_(std::make_unique<Implementation>(now, std::move(settings), disk, peers, state_machine)) {
  implementation_->finish_call(now);
}

Consensus::~Consensus() = default;

void Consensus::handle_message(TimePoint now, NodeId sender_id, ByteView message) {
  implementation_->handle_message(now, sender_id, message);
  implementation_->finish_call(now);
}

void Consensus::handle_disk_completion(TimePoint now, const DiskCompletion& completion) {
  implementation_->context.store.handle_completion(completion);
  implementation_->record_durable_state();
  if (completion.queue == DiskQueue::log) {
    implementation_->context.disk_monitor.handle_completion(now);
  }
  implementation_->context.channel.release_held_messages();
  implementation_->finish_call(now);
}

void Consensus::handle_timeout(TimePoint now) {
  if (implementation_->participant) {
    implementation_->participant->handle_timeout(now);
  } else if (!implementation_->applier.is_halted()) {
    implementation_->recovery.handle_timeout(now);
  }
  implementation_->finish_call(now);
}

TimePoint Consensus::get_deadline() const {
  const Implementation& node = *implementation_;
  if (node.applier.is_halted()) {
    return never;
  }
  return std::min(node.applier.get_deadline(),
                  node.participant ? node.participant->get_deadline() : node.recovery.get_deadline());
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers move the entry in, however the log stores it.
bool Consensus::submit_entry(TimePoint now, Bytes entry) {
  RaftLeader* leader = implementation_->get_ready_leader();
  if (leader == nullptr || !leader->submit_entry(now, EntryKind::command, entry)) {
    return false;
  }
  implementation_->finish_call(now);
  return true;
}

std::optional<std::string> Consensus::add_member(TimePoint now, const Member& member) {
  return implementation_->change_membership(now, [&](RaftLeader& leader) { return leader.add_member(now, member); });
}

std::optional<std::string> Consensus::remove_member(TimePoint now, NodeId id) {
  return implementation_->change_membership(now, [&](RaftLeader& leader) { return leader.remove_member(now, id); });
}

void Consensus::transfer_leadership(TimePoint now) {
  if (RaftLeader* leader = implementation_->get_ready_leader()) {
    leader->transfer_leadership(now);
  }
}

void Consensus::halt(TimePoint /*now*/) {
  implementation_->applier.halt();
  implementation_->participant.reset();
}

ConsensusStatus Consensus::get_status() const {
  const Implementation& node = *implementation_;
  const LogPosition applied_position = node.applier.get_applied_position();
  const RaftLeader* leader = node.get_ready_leader();
  return {.term = node.context.store.get_term(),
          .leader_id = node.participant ? node.participant->get_leader_id() : 0,
          .is_ready_leader = leader != nullptr,
          .is_caught_up = node.participant && applied_position >= node.recovery.get_recovery_position(),
          .applied_index = applied_position.index,
          .last_index = node.context.log.get_last_index(),
          .malformed_message_count = node.malformed_message_count,
          .cluster_id = node.context.store.get_identity().cluster_id,
          .is_halted = node.applier.is_halted(),
          .is_membership_settled = leader != nullptr && leader->is_membership_settled()};
}

ConsensusDiagnostics Consensus::get_diagnostics(TimePoint now) const {
  const Implementation& node = *implementation_;
  return {.gate_passage = node.recovery.get_gate_passage(),
          .awaited_voter_ids = get_awaited_voter_ids(),
          .damaged_files = get_damaged_files(),
          .foreign_peers = node.foreign_peers,
          .is_disk_blocked = node.context.disk_monitor.is_blocked(now)};
}

std::uint64_t Consensus::get_learner_lag(TimePoint now) const {
  const RaftLeader* leader = implementation_->get_ready_leader();
  return leader != nullptr ? leader->get_learner_lag(now) : 0;
}

const std::vector<Member>& Consensus::get_members() const {
  const MemoryLog& log = implementation_->context.log;
  return log.get_membership_at(log.get_commit_index()).members;
}

std::vector<NodeId> Consensus::get_awaited_voter_ids() const {
  return implementation_->recovery.get_awaited_voter_ids();
}

const std::vector<std::string>& Consensus::get_damaged_files() const {
  return implementation_->context.store.get_damaged_files();
}

}  // namespace twinrender
