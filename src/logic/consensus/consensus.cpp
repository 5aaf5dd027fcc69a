#include "logic/consensus/consensus.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "logic/consensus/entry_applier.h"
#include "logic/consensus/generation_table.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/outdated_append_queue.h"
#include "logic/consensus/raft_participant.h"
#include "logic/consensus/recovery.h"
#include "logic/consensus/resumption_check.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// A silent foreign peer is reported for this long, which spans a scrape of the metrics.
constexpr Duration foreign_peer_timeout = 60s;

struct ForeignPeer {
  ClusterId cluster_id = 0;
  TimePoint message_time;

  [[nodiscard]] bool has_expired(TimePoint now) const { return now - message_time > foreign_peer_timeout; }
};

/// A node in Raft exchanges generations and clock readings with every voter this often.
constexpr Duration gossip_interval = 1s;
/// For one gossip_interval after a change of the membership or of a generation, so that a lost exchange is soon
/// repeated.
constexpr Duration new_member_gossip_interval = 50ms;
/// Bounds a peer's write latency, and the round trip of a reply that counts as recent.
constexpr Duration reply_latency_max = 1s;
/// A node that suspects lost time leaves Raft unless the voters refute that within this time.
constexpr Duration suspension_timeout = 200ms;
/// An idle node runs this often, so that it can tell itself from a paused one.
constexpr Duration activity_interval = 200ms;
/// A longer time between two calls starts a ResumptionCheck.
constexpr Duration unchecked_pause_max = activity_interval + LostTimeDetector::tolerance;
/// A node that a majority contradicts replies as an empty one for this long before it stops, so that the others' rejoin
/// gates need not wait for it.
constexpr Duration fork_exit_delay = 500ms;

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
        recovery(now, context, state_machine),
        applier(context, state_machine),
        state_machine_(state_machine),
        start_time_(now) {}

  /// Begins every call that can change state.
  void start_call(TimePoint now) {
    context.channel.set_time(now);
    const TimePoint previous_time = std::exchange(call_time_, now);
    if (now > previous_time + unchecked_pause_max) {
      resumption_check.emplace(now);
      gossip_time_ = now;
      advance_resumption_check(now);
    }
    if (has_long_pause(previous_time, now) && context.store.get_identity().cluster_id != 0) {
      context.has_unchecked_pause = true;
      // The node has appended nothing since, so it has no entries to discard.
      participant.reset();
      return_to_gate(now);
    }
    if (context.lost_time_detector.update_wall_clock(context.settings.read_wall_clock_offset()) &&
        context.store.get_identity().cluster_id != 0) {
      // A time service steps the clock at boot, when no peer's offset is known that could refute a suspicion. Until the
      // process has taken part in Raft, a return to its memory equals a start on an old disk.
      context.has_participated ? suspect_lost_time(now, 0, ClockJump::none) : return_to_gate(now);
    }
    if (now >= activity_deadline_) {
      activity_deadline_ = now + activity_interval;
      context.fork_detector.expire_peers(now);
    }
  }

  void handle_message(TimePoint now, NodeId sender_id, ByteView bytes) {
    std::optional<PeerMessage> message = decode_peer_message(bytes);
    if (!message || sender_id == 0 || sender_id == context.settings.node_id) {
      // A later release may have more message types.
      malformed_message_count += message || !has_unknown_type<PeerMessage>(bytes) ? 1 : 0;
      return;
    }
    const ClusterId cluster_id = context.store.get_identity().cluster_id;
    const ClusterId expected_id = cluster_id != 0 ? cluster_id : context.settings.cluster_id;
    const bool is_foreign = expected_id != 0 && message->cluster_id != 0 && message->cluster_id != expected_id;
    if (!is_foreign || !context.channel.has_address(sender_id)) {
      context.channel.learn_address(sender_id, message->sender_address);
    }
    if (is_foreign) {
      handle_foreign_message(now, sender_id, *message);
      return;
    }
    foreign_peers.erase(sender_id);
    if (const auto* request = std::get_if<IdentityRequest>(&message->body); request != nullptr && cluster_id != 0) {
      context.channel.send_message(sender_id, make_identity_reply(context, request->nonce));
    }
    // An empty node that cannot reach a majority learns no id, and must not block the gates of those that can.
    const auto* position_reply = std::get_if<PositionReply>(&message->body);
    if (cluster_id == 0) {
      const auto* request = std::get_if<PositionRequest>(&message->body);
      if (request != nullptr && context.log.get_last_index() == 0) {
        PositionReply reply = make_position_reply(context, request->nonce);
        // The sender may be foreign. This node learns the generations and terms in its own gate, which has not begun.
        reply.known_generations = request->known_generations;
        reply.request_time = message->send_time;
        reply.stored_term = request->fence_term;
        context.channel.send_message(sender_id, std::move(reply));
      }
      recovery.handle_message(now, sender_id, *message);
    } else if (message->cluster_id == cluster_id ||
               (position_reply != nullptr && position_reply->last_position.index == 0)) {
      handle_member_message(now, sender_id, *message);
    }
  }

  /// A foreign peer gets only what it needs to notice its mistake.
  void handle_foreign_message(TimePoint now, NodeId sender_id, const PeerMessage& message) {
    std::erase_if(foreign_peers, [&](const auto& entry) { return entry.second.has_expired(now); });
    if (foreign_peers.size() < member_count_max || foreign_peers.contains(sender_id)) {
      foreign_peers[sender_id] = {message.cluster_id, now};
    }
    const auto* request = std::get_if<PositionRequest>(&message.body);
    // A former learner gets no PositionRequest, so it answers every message.
    const bool is_successor = std::ranges::count(context.store.get_incarnation().replaced_ids, message.cluster_id) > 0;
    // Without an id, the reply would count as that of an empty member.
    if ((request != nullptr || is_successor) && context.store.get_identity().cluster_id != 0) {
      PositionReply reply = make_position_reply(context, request != nullptr ? request->nonce : 0);
      reply.is_successor = is_successor;
      context.channel.send_message(sender_id, std::move(reply));
    }
    if (const auto* reply = std::get_if<PositionReply>(&message.body);
        reply != nullptr && reply->is_successor && context.successor_id == 0 &&
        find_member(context.log.get_latest_members(), sender_id) != nullptr) {
      // The voters that `recover` could not fence may be a quorum, and must not continue a second history.
      context.successor_id = message.cluster_id;
      return_to_gate(now);
    }
    const auto is_in_senders_cluster = [&](NodeId id) {
      return foreign_peers.contains(id) && foreign_peers.at(id).cluster_id == message.cluster_id;
    };
    if (context.settings.cluster_id == 0 && recovery.get_gate_passage() == GatePassage::waiting &&
        has_voter_majority(context.settings.seed_members, is_in_senders_cluster)) {
      throw InputError(fmt::format(
          "the data directory of node {} belongs to cluster {:016x}, but a majority of the configured voters belong to "
          "cluster {:016x}; move it away and start the node with its own directory or an empty one",
          context.settings.node_id, context.store.get_identity().cluster_id, message.cluster_id));
    }
  }

  /// Returns whether the sender's node has since passed the gate in another process. A learner that has not passed it
  /// as a voter has no generation, and makes no promise.
  [[nodiscard]] bool is_from_superseded_process(NodeId sender_id, const PeerMessage& message) const {
    return message.generation.number != 0 && message.generation < find_generation(context.known_generations, sender_id);
  }

  void handle_member_message(TimePoint now, NodeId sender_id, PeerMessage& message) {
    // The known offset is that of the later process, whose machine has another clock.
    const bool is_superseded = is_from_superseded_process(sender_id, message);
    if (const ClockJump jump =
            is_superseded ? ClockJump::none : context.lost_time_detector.check_peer_clock(now, sender_id, message);
        jump != ClockJump::none) {
      suspect_lost_time(now, sender_id, jump);
    }
    compare_commits(now, sender_id, message);
    if (std::holds_alternative<PositionRequest>(message.body) && !context.fork_detector.is_forked(sender_id)) {
      context.channel.record_announced_address(sender_id, message.sender_address);
    }
    if (const auto* reply = std::get_if<PositionReply>(&message.body)) {
      if (reply->last_position > context.log.get_last_position()) {
        context.reported_voters = reply->members;
      }
      learn_generations(now, reply->known_generations);
      if (!is_from_superseded_process(sender_id, message)) {
        context.lost_time_detector.handle_reply(now, sender_id, message);
        record_peer_position(sender_id, message.generation, *reply);
      }
      record_reply_latency(now, sender_id, *reply);
      if (resumption_check) {
        resumption_check->handle_reply(sender_id, *reply);
      }
      resolve_suspicion();
    }
    if (const auto* position_request = std::get_if<PositionRequest>(&message.body)) {
      answer_position_request(now, sender_id, message.send_time, *position_request);
    } else if (context.fork_detector.is_forked(sender_id) || fork_exit_time_ != never) {
      return;
    } else if (const auto* copy_request = std::get_if<CopyRequest>(&message.body)) {
      if (!participant || is_in_raft()) {
        context.channel.send_message(sender_id, context.copy_server.serve_request(now, sender_id, *copy_request));
      }
    } else if (std::holds_alternative<PromotionNotice>(message.body)) {
      if (is_in_raft() && !recovery.can_vote()) {
        recovery.expect_promotion(now);
        return_to_gate(now);
      }
    } else if (is_in_raft()) {
      handle_raft_message(now, sender_id, message);
    } else if (is_leader_suspended() && message.term > context.store.get_term() &&
               !std::holds_alternative<VoteRequest>(message.body)) {
      participant.reset();
    } else if (!participant && !applier.is_halted()) {
      recovery.handle_message(now, sender_id, message);
    }
  }

  /// A generation's number exceeds the logs at its passage, so a position that reaches it is missing from any directory
  /// that the peer used earlier. One write for each generation therefore reveals those to `recover`.
  void record_peer_position(NodeId sender_id, const Generation& generation, const PositionReply& reply) {
    if (generation.number != 0 && !context.fork_detector.is_forked(sender_id)) {
      context.store.put_peer_position({sender_id, reply.stored_commit_position}, generation.number);
    }
  }

  void compare_commits(TimePoint now, NodeId sender_id, const PeerMessage& message) {
    ForkDetector& forks = context.fork_detector;
    const auto* reply = std::get_if<PositionReply>(&message.body);
    if (reply == nullptr) {
      const auto* request = std::get_if<PositionRequest>(&message.body);
      forks.check_commits(now, sender_id, request != nullptr ? request->commits : message.commits);
    } else if (reply->is_forked && context.log.get_commit_index() != 0 &&
               TimePoint(reply->request_time) >= start_time_) {
      forks.add_forked_peer(now, sender_id, reply->commits.is_voter);
    } else {
      forks.compare_commits(now, sender_id, reply->commits);
    }
  }

  /// The header of a node that replies as an empty one before it stops still shows its fork.
  bool is_from_forked_peer(TimePoint now, NodeId sender_id, ByteView bytes) {
    const std::optional<PeerMessage> message = decode_peer_message(bytes);
    if (message && message->cluster_id == context.store.get_identity().cluster_id && message->cluster_id != 0) {
      compare_commits(now, sender_id, *message);
      const auto* reply = std::get_if<PositionReply>(&message->body);
      if (reply != nullptr && reply->commit_index < message->commits.commit_index) {
        return true;
      }
    }
    return context.fork_detector.is_forked(sender_id);
  }

  void answer_position_request(TimePoint now, NodeId sender_id, Duration send_time, const PositionRequest& request) {
    learn_generations(now, request.known_generations);
    if (!context.fork_detector.is_forked(sender_id)) {
      participant ? participant->advance_term(now, request.fence_term) : context.store.advance_term(request.fence_term);
    }
    PositionReply reply = make_position_reply(context, request.nonce);
    reply.has_recovered = is_in_raft() && recovery.can_vote();
    reply.is_ready = recovery.is_ready();
    reply.is_leader = is_in_raft() && participant.value().get_leader() != nullptr;
    reply.request_time = send_time;
    if (fork_exit_time_ == never) {
      reply.is_forked = context.fork_detector.compare_commits(now, sender_id, request.commits);
      if (reply.has_recovered) {
        reply.stored_commit_position =
            std::min(context.store.get_durable_position(), context.log.get_position(reply.commit_index));
      }
      context.channel.send_message(sender_id, std::move(reply));
      return;
    }
    reply.last_position = {};
    reply.commit_index = 0;
    reply.commits = {};
    reply.is_ready = false;
    reply.is_log_suspect = true;
    context.channel.send_message(sender_id, 0, std::move(reply));
  }

  void handle_raft_message(TimePoint now, NodeId sender_id, PeerMessage& message) {
    if (is_from_superseded_process(sender_id, message)) {
      return;
    }
    if (resumption_check && !is_vote_permitted(*resumption_check, message)) {
      return;
    }
    if (std::holds_alternative<VoteRequest>(message.body) && get_voters(context.log.get_latest_members()).size() > 3) {
      // Not every voter must know a generation, and it is the candidate that counts the votes.
      context.channel.send_message(sender_id, context.make_position_request(0));
    }
    RaftParticipant& raft = participant.value();
    if (raft.get_leader_id() != 0) {
      outdated_appends_ = {};
    } else if (const auto* reply = std::get_if<PositionReply>(&message.body)) {
      for (const Bytes& encoding : outdated_appends_.take_messages(sender_id, *reply)) {
        PeerMessage held = decode_peer_message(encoding).value();
        raft.handle_message(now, sender_id, held);
      }
    } else if (std::holds_alternative<AppendRequest>(message.body)) {
      const bool is_held = outdated_appends_.has_messages_from(sender_id);
      if (is_held || context.lost_time_detector.is_outdated(now, sender_id, message)) {
        gossip_time_ = is_held ? std::min(gossip_time_, now + RejoinGate::request_interval) : now;
        outdated_appends_.add_message(now, sender_id, message);
        return;
      }
    }
    raft.handle_message(now, sender_id, message);
  }

  void handle_timeout(TimePoint now) {
    applier.handle_timeout();
    if (is_in_raft()) {
      participant.value().handle_timeout(now);
    } else if (participant && now >= get_suspension_deadline()) {
      leave_raft();
      recovery.suspect_lost_time(now);
    } else if (!participant && !applier.is_halted()) {
      recovery.handle_timeout(now);
    }
  }

  [[nodiscard]] TimePoint get_deadline() const {
    return std::min({get_phase_deadline(), activity_deadline_, fork_exit_time_});
  }

  [[nodiscard]] TimePoint get_phase_deadline() const {
    if (applier.is_halted()) {
      return never;
    }
    if (is_in_raft()) {
      return std::min(applier.get_deadline(), participant.value().get_deadline());
    }
    return std::min({applier.get_deadline(), participant ? get_suspension_deadline() : recovery.get_deadline(),
                     needs_replies() ? gossip_time_ : never});
  }

  /// A suspicion of lost time suspends the participant, as if its process were paused.
  [[nodiscard]] bool is_in_raft() const {
    return participant && !context.lost_time_detector.is_suspect() && !is_leader_suspended();
  }

  /// Ends every call that can change state. Messages leave before the state machine runs, since peers wait for them.
  void finish_call(TimePoint now) {
    stop_if_forked(now);
    if (applier.is_halted()) {
      return;
    }
    advance_resumption_check(now);
    if (is_in_raft() && participant.value().must_stop()) {
      if (const auto& source = participant.value().get_copy_source()) {
        recovery.start_copy(now, source->id, source->target);
      }
      participant.reset();
    }
    if (!context.lost_time_detector.is_suspect()) {
      recovery.withdraw_suspicion();
    }
    if (!participant && recovery.advance_phase(now)) {
      context.has_participated = true;
      participant.emplace(now, context, recovery.can_vote());
    }
    if (!context.lost_time_detector.is_suspect()) {
      context.channel.release_held_messages();
    }
    context.has_been_ready = context.has_been_ready || recovery.is_ready();
    record_position();
    if (is_in_raft()) {
      participant.value().flush_outputs(now);
    }
    // A new voter cannot refute a suspicion of lost time until the offset of its clock is known.
    if (const LogIndex index = context.log.get_membership_at(context.log.get_last_index()).index;
        std::exchange(membership_index_, index) != index) {
      gossip_time_ = now;
      offset_request_time_ = now;
      if (context.has_participated) {
        context.channel.forget_addresses_of_non_members();
      }
    }
    if (now >= gossip_time_ && (participant || context.lost_time_detector.is_suspect())) {
      send_gossip(now);
    }
    context.disk_monitor.update_wait(now, context.store.has_pending_write());
    context.disk_monitor.update_write_latency(now, context.store.get_submitted_counter(),
                                              context.store.get_durable_counter());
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
    start_call(now);
    RaftLeader* leader = is_in_raft() ? participant.value().get_leader() : nullptr;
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
  std::optional<ResumptionCheck> resumption_check;
  EntryApplier applier;
  std::uint64_t malformed_message_count = 0;
  bool has_recent_reply = false;  ///< The result of Consensus::handle_message().
  std::map<NodeId, ForeignPeer> foreign_peers;

 private:
  /// The node's own work is no pause. It may have continued after a memory snapshot, though, so a pause within it
  /// extends to the whole time between the calls, unless the process has made no promise yet.
  [[nodiscard]] bool has_long_pause(TimePoint previous_time, TimePoint now) const {
    return previous_time != distant_past && now > previous_time + LostTimeDetector::inactivity_max &&
           context.settings.get_longest_pause(previous_time) >
               (context.has_participated ? unchecked_pause_max : LostTimeDetector::inactivity_max);
  }

  /// Returns whether the node leads and awaits the result of resumption_check. A suspicion of lost time has priority.
  [[nodiscard]] bool is_leader_suspended() const {
    return resumption_check && participant && participant->get_leader() != nullptr &&
           !context.lost_time_detector.is_suspect();
  }

  [[nodiscard]] bool needs_replies() const {
    return context.lost_time_detector.is_suspect() ||
           (participant && resumption_check && resumption_check->is_waiting());
  }

  /// Returns false for a VoteRequest or a VoteReply that would elect a leader against check.
  [[nodiscard]] bool is_vote_permitted(const ResumptionCheck& check, const PeerMessage& message) const {
    if (const auto* request = std::get_if<VoteRequest>(&message.body)) {
      return check.permits_leader(request->last_position);
    }
    return !std::holds_alternative<VoteReply>(message.body) || check.permits_leader(context.log.get_last_position());
  }

  void advance_resumption_check(TimePoint now) {
    if (!resumption_check) {
      return;
    }
    resumption_check->evaluate_reports(now, context, state_machine_);
    if (resumption_check->permits_leader(context.log.get_last_position())) {
      // Until there is a leader, a late report still counts.
      if (resumption_check->have_all_voters_replied() || (participant && participant->get_leader_id() != 0)) {
        resumption_check.reset();
      }
    } else if (!resumption_check->is_waiting() && is_leader_suspended()) {
      // The next participant starts as a follower.
      participant.reset();
    }
  }

  void leave_raft() {
    if (participant) {
      participant->discard_unconfirmed_entries();
      participant.reset();
    }
  }

  /// For a node that may lack promises that were made under its id.
  void return_to_gate(TimePoint now) {
    leave_raft();
    if (!applier.is_halted()) {
      recovery.restart_gate(now);
    }
  }

  /// Must precede a sole voter's commits. The last record of a cluster that grows includes the promotion.
  void record_position() {
    PositionRecord* record = context.settings.position_record;
    const NodeId node_id = context.settings.node_id;
    if (record == nullptr || !participant ||
        !(is_sole_voter(context.log.get_latest_members(), node_id) ||
          is_sole_voter(context.log.get_membership_at(context.log.get_commit_index()).members, node_id))) {
      return;
    }
    if (const LogPosition position = context.store.get_durable_position();
        std::exchange(recorded_position_, position) != position) {
      record->store_position({context.store.get_identity().cluster_id, node_id, position});
    }
  }

  /// Barriers hold no input and change no state, so a fork that consists of them needs no operator. The node takes the
  /// gate as with an old disk, and detects the fork again if it includes other entries.
  bool try_discard_trailing_barriers(TimePoint now) {
    const MemoryLog& log = context.log;
    LogIndex index = log.get_last_index();
    while (index > std::max(log.get_snapshot_position().index, log.get_base_index() + 1) &&
           log.get_entry(index).kind == EntryKind::barrier) {
      --index;
    }
    if (index >= log.get_commit_index() || applier.is_halted()) {
      return false;
    }
    participant.reset();
    context.store.truncate_log(index);
    applier.rewind_to(index);
    context.fork_detector.clear_peers();
    start_time_ = now;
    recovery.restart_gate(now);
    return true;
  }

  void stop_if_forked(TimePoint now) {
    if (fork_exit_time_ == never && context.fork_detector.is_majority_forked() && !try_discard_trailing_barriers(now)) {
      fork_exit_time_ = now + fork_exit_delay;
      applier.halt();
      participant.reset();
    }
    if (now >= fork_exit_time_) {
      throw InputError(
          fmt::format("the log has forked: node {} has committed entries up to index={} that nodes {} contradict. {}",
                      context.settings.node_id, context.log.get_commit_index(),
                      context.fork_detector.list_forked_peers(), fork_remedy));
    }
  }

  void suspect_lost_time(TimePoint now, NodeId jumped_peer_id, ClockJump jump) {
    context.lost_time_detector.start_suspicion(now, context.random(), jumped_peer_id, jump);
    if (!participant && !applier.is_halted()) {
      recovery.suspect_lost_time(now);
    }
    send_gossip(now);
    resolve_suspicion();
  }

  /// A candidate stores its term while its voters store theirs, so the slower disk counts.
  void record_reply_latency(TimePoint now, NodeId sender_id, const PositionReply& reply) {
    const TimePoint request_time(reply.request_time);
    if (request_time < start_time_ || request_time > now) {
      return;
    }
    has_recent_reply = now - request_time < reply_latency_max;
    if (has_recent_reply && has_voter(context.log.get_latest_members(), sender_id)) {
      const Duration write_latency = std::max(reply.write_latency, context.disk_monitor.get_write_latency());
      context.reply_latencies.add_sample(sender_id, now - request_time + std::min(write_latency, reply_latency_max));
    }
  }

  void resolve_suspicion() {
    context.lost_time_detector.resolve_suspicion(context.settings.node_id, context.log.get_latest_members());
  }

  [[nodiscard]] TimePoint get_suspension_deadline() const {
    const LostTimeDetector& detector = context.lost_time_detector;
    return detector.is_suspect() ? detector.get_suspicion_time() + suspension_timeout : never;
  }

  void learn_generations(TimePoint now, const GenerationTable& generations) {
    const GenerationTable previous = context.known_generations;
    context.add_generations(generations);
    for (const auto& [id, generation] : previous) {
      // A loss of time leads to a new generation, and the old offset would hide an equal loss of this clock.
      if (generation < find_generation(context.known_generations, id) && context.lost_time_detector.erase_offset(id)) {
        gossip_time_ = offset_request_time_ = now;
      }
    }
    if (recovery.get_gate_passage() != GatePassage::waiting && recovery.can_vote() &&
        context.generation < find_generation(context.known_generations, context.settings.node_id)) {
      // Another process has run as this node.
      return_to_gate(now);
    }
  }

  void send_gossip(TimePoint now) {
    LostTimeDetector& detector = context.lost_time_detector;
    gossip_time_ = now + (needs_replies() ? RejoinGate::request_interval : gossip_interval);
    detector.retain_voters(context.log.get_latest_members());
    context.reply_latencies.retain_voters(context.log.get_latest_members());
    for (const Member& voter : get_voters(context.log.get_latest_members())) {
      if (voter.id != context.settings.node_id) {
        if (now < offset_request_time_ + gossip_interval && !detector.has_offset(voter.id)) {
          gossip_time_ = std::min(gossip_time_, now + new_member_gossip_interval);
        }
        context.channel.send_message(voter.id,
                                     context.make_position_request(detector.is_suspect() ? detector.get_nonce() : 0));
      }
    }
    announce_address_to_learners();
  }

  /// Learners give their edges the members' addresses, and the log does not record a move.
  void announce_address_to_learners() {
    const Membership& members = context.log.get_latest_members();
    const Member* listed = find_member(members, context.settings.node_id);
    const Member* configured = find_member(context.settings.seed_members, context.settings.node_id);
    if (listed == nullptr || configured == nullptr || listed->address == configured->address) {
      return;
    }
    for (const Member& member : members) {
      if (!member.is_voter && member.id != context.settings.node_id) {
        context.channel.send_message(member.id, context.make_position_request(0));
      }
    }
  }

  void apply_entries(TimePoint now) {
    const Duration previous_apply_time = state_machine_.get_total_apply_time();
    applier.apply_entries(now);
    if (participant) {
      participant->record_apply_time(now, state_machine_.get_total_apply_time() - previous_apply_time);
    }
    if (participant && applier.advance_snapshot(now)) {
      participant->report_snapshot(now);
    }
  }

  const ReplicatedStateMachine& state_machine_;
  TimePoint start_time_;  ///< Earlier requests described another log.
  TimePoint call_time_ = distant_past;
  TimePoint activity_deadline_ = distant_past;
  TimePoint fork_exit_time_ = never;
  LogPosition recorded_position_;
  bool is_applying_ = false;
  OutdatedAppendQueue outdated_appends_;
  TimePoint gossip_time_ = distant_past;
  LogIndex membership_index_ = 0;
  TimePoint offset_request_time_ = distant_past;
};

Consensus::Consensus(TimePoint now, ConsensusSettings settings, Disk& disk, PeerSender& peers,
                     ReplicatedStateMachine& state_machine)
    : implementation_(std::make_unique<Implementation>(now, std::move(settings), disk, peers, state_machine)) {
  implementation_->start_call(now);
  implementation_->finish_call(now);
}

Consensus::~Consensus() = default;

bool Consensus::handle_message(TimePoint now, NodeId sender_id, ByteView message) {
  implementation_->start_call(now);
  implementation_->handle_message(now, sender_id, message);
  const bool is_recent_reply = std::exchange(implementation_->has_recent_reply, false);
  implementation_->finish_call(now);
  return is_recent_reply;
}

bool Consensus::is_from_forked_peer(TimePoint now, NodeId sender_id, ByteView message) {
  return implementation_->is_from_forked_peer(now, sender_id, message);
}

void Consensus::handle_disk_completion(TimePoint now, const DiskCompletion& completion) {
  implementation_->start_call(now);
  implementation_->context.store.handle_completion(completion);
  if (completion.queue == DiskQueue::log) {
    implementation_->context.disk_monitor.handle_completion(now);
  }
  implementation_->finish_call(now);
}

void Consensus::handle_timeout(TimePoint now) {
  implementation_->start_call(now);
  implementation_->handle_timeout(now);
  implementation_->finish_call(now);
}

TimePoint Consensus::get_deadline() const {
  return implementation_->get_deadline();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): callers move the entry in, however the log stores it.
bool Consensus::submit_entry(TimePoint now, Bytes entry) {
  implementation_->start_call(now);
  RaftLeader* leader = implementation_->get_ready_leader();
  if (leader == nullptr || !implementation_->is_in_raft() || !leader->submit_entry(now, EntryKind::command, entry)) {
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

void Consensus::transfer_leadership(TimePoint now, NodeId transferee_id) {
  implementation_->start_call(now);
  if (RaftLeader* leader = implementation_->get_ready_leader()) {
    leader->transfer_leadership(now, transferee_id);
  }
}

void Consensus::halt(TimePoint /*now*/) {
  implementation_->applier.halt();
  implementation_->participant.reset();
}

bool Consensus::has_entry(TaggedPosition entry) const {
  const MemoryLog& log = implementation_->context.log;
  const std::span<const TermStart> term_starts = log.get_term_starts(entry.position.index);
  return entry.position.index <= log.get_last_index() &&
         (term_starts.empty() ||
          (term_starts.back().term == entry.position.term &&
           (term_starts.back().tag == entry.term_tag || term_starts.back().tag == 0 || entry.term_tag == 0)));
}

TaggedPosition Consensus::get_applied_entry() const {
  const LogPosition position = get_applied_position();
  const std::span<const TermStart> term_starts = implementation_->context.log.get_term_starts(position.index);
  return {position, term_starts.empty() ? 0 : term_starts.back().tag};
}

ConsensusStatus Consensus::get_status() const {
  const Implementation& node = *implementation_;
  const LogPosition applied_position = node.applier.get_applied_position();
  const RaftLeader* leader = node.get_ready_leader();
  const bool is_caught_up = node.participant && applied_position >= node.recovery.get_recovery_position();
  return {.term = node.context.store.get_term(),
          .leader_id = node.participant ? node.participant->get_leader_id() : 0,
          .is_ready_leader = leader != nullptr,
          .is_caught_up = is_caught_up,
          .applied_index = applied_position.index,
          .last_index = node.context.log.get_last_index(),
          .malformed_message_count = node.malformed_message_count,
          .cluster_id = node.context.store.get_identity().cluster_id,
          .is_halted = node.applier.is_halted(),
          .is_membership_settled = leader != nullptr && leader->is_membership_settled(),
          .is_clock_suspect = node.context.lost_time_detector.is_suspect(),
          .is_suspended = node.participant && !node.is_in_raft(),
          .needs_edge_positions = !is_caught_up || node.resumption_check,
          .outdated_voter_id = leader != nullptr ? leader->find_outdated_voter() : 0,
          .has_seen_bootstrap = node.recovery.get_gate_passage() != GatePassage::waiting &&
                                node.recovery.get_recovery_position().index <= 1};
}

ConsensusDiagnostics Consensus::get_diagnostics(TimePoint now) const {
  const Implementation& node = *implementation_;
  std::map<NodeId, ClusterId> foreign_peers;
  for (const auto& [id, peer] : node.foreign_peers) {
    if (!peer.has_expired(now)) {
      foreign_peers[id] = peer.cluster_id;
    }
  }
  return {.gate_passage = node.recovery.get_gate_passage(),
          .awaited_voter_ids = get_awaited_voter_ids(),
          .damaged_files = get_damaged_files(),
          .foreign_peers = std::move(foreign_peers),
          .is_disk_blocked = node.context.disk_monitor.is_blocked(now),
          .forked_peer_ids = node.context.fork_detector.list_forked_peers(),
          .needs_recovery = node.recovery.needs_recovery(),
          .later_log_holder_ids = node.recovery.list_later_log_holders(),
          .successor_id = node.context.successor_id};
}

LogPosition Consensus::get_applied_position() const {
  return implementation_->applier.get_applied_position();
}

const std::vector<std::uint64_t>& Consensus::get_migrated_fingerprints() const {
  return implementation_->context.store.get_identity().migrated_fingerprints;
}

const std::vector<Member>& Consensus::get_members() const {
  const MemoryLog& log = implementation_->context.log;
  return log.get_membership_at(log.get_commit_index()).members;
}

std::vector<Member> Consensus::resolve_members() const {
  return implementation_->context.channel.resolve_addresses(get_members());
}

std::vector<Member> Consensus::list_announced_members() const {
  return implementation_->context.channel.resolve_announced_addresses(get_members());
}

std::vector<NodeId> Consensus::get_awaited_voter_ids() const {
  const Implementation& node = *implementation_;
  if (node.resumption_check && node.participant && node.participant->get_leader_id() == 0) {
    return node.resumption_check->list_awaited_voters(node.context.log.get_last_position());
  }
  return node.recovery.get_awaited_voter_ids();
}

const std::vector<std::string>& Consensus::get_damaged_files() const {
  return implementation_->context.store.get_damaged_files();
}

}  // namespace twinrender
