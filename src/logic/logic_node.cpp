#include "logic/logic_node.h"

#include "logic/backend/backend_server.h"
#include "logic/catch_up_pacer.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/peer_messages.h"
#include "logic/feed/edge_positions.h"
#include "logic/feed/feed_server.h"
#include "logic/load_controller.h"
#include "logic/logic_clock.h"
#include "logic/lost_commit_detector.h"
#include "logic/peer_envelope.h"
#include "logic/replica.h"
#include "logic/rules_rollout.h"
#include "logic/sequencer.h"
#include "logic/stage_profile.h"
#include "logic/verification/replica_reports.h"
#include "logic/verification/state_confirmation.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// A node forwards commands at most this often, so that the leader receives few messages.
constexpr Duration forwarding_interval_min = 2ms;
/// A command waits at least this long, for the other messages of the same burst.
constexpr Duration forwarding_delay_min = 50us;
/// Bounds the commands that wait for forwarding, also while there is no leader.
constexpr std::size_t forwarding_queue_size_max = entry_size_max;
/// A node forwards at most this many full entries of inputs per tick, which bounds a new leader's first burst.
constexpr std::size_t forwarded_entry_count_max = 3;
constexpr std::uint32_t initial_size_limit_factor = 4;
/// A leader seals nothing while this many of its entries are uncommitted.
constexpr std::size_t in_flight_entry_count_max = ticks_per_second;
/// After a cold restart, edges reconnect within this time and report whether the log is an older copy.
constexpr TickCount reconnection_tick_count = ticks_per_second / 2;
/// A member can announce another address while no entry commits.
constexpr Duration members_refresh_interval = 100ms;
constexpr std::size_t commit_latency_count_max = 4096;
/// A seal submits the closes of this many sessions, however many wait.
constexpr std::size_t finished_close_count_max = 1024;
/// The time for which a leader awaits the silent voters of a dispute. It doubles with each transfer.
constexpr Duration dispute_yield_interval_min = 400ms;
constexpr Duration dispute_yield_interval_max = 5s;
/// Half of the age at which a dispute stops the log.
constexpr TickCount dispute_lag_max = ticks_per_second / 2;

bool is_copy_request(ByteView encoding) {
  const std::optional<PeerMessage> message = decode_peer_message(encoding);
  return message && std::holds_alternative<CopyRequest>(message->body);
}

}  // namespace

class LogicNode::Implementation final : private ReplicatedStateMachine, private PeerSender {
 public:
  Implementation(TimePoint now, const LogicSettings& settings, const Game& game, Disk& disk, PeerSender& peers,
                 MessageSender& edges)
      : settings_(settings),
        game_(game),
        peers_(peers),
        now_(now),
        replica_(game, static_cast<std::uint32_t>(extend_hash(0, settings.consensus.random_seed)),
                 {.pool = settings.apply_pool,
                  .read_clock = settings.read_processing_clock,
                  .handle_speculation_end = settings.report_pool_progress}),
        feed_(state_, clock_.get_clock(), edges, settings.apply_pool, settings.report_pool_progress),
        consensus_(now, settings.consensus, disk, *this, *this) {
    finish_event();
  }

 private:
  friend class LogicNode;

  void apply_entry(TimePoint now, ByteView encoding) override {
    const auto apply_scope = measure_stage(Stage::apply);
    const TimePoint commit_time = std::exchange(commit_time_, never);
    pacer_.record_entry(now, encoding.size());
    const TimePoint start_time = settings_.read_processing_clock();
    const ApplyStatistics& inputs = state_.get_input_applier().get_statistics();
    const ApplyStatistics previous_inputs = inputs;
    // The feed's threads read the inputs' payloads, and the log may drop the entry meanwhile.
    applied_entry_.assign(encoding.begin(), encoding.end());
    const TickEvents* events = replica_.apply_entry(applied_entry_);
    const Duration apply_time = settings_.read_processing_clock() - start_time + std::exchange(preparation_time_, {}) +
                                (inputs.early_time - previous_inputs.early_time);
    total_apply_time_ += apply_time;
    other_apply_time_ =
        apply_time - (inputs.total_time - previous_inputs.total_time) - state_.get_call_meters().get_entry_time();
    if (events == nullptr) {
      return;
    }
    confirmation_.add_own_state(replica_.get_applied_state());
    feed_.set_corrected_tick(replica_.get_corrected_tick());
    // There is no cluster id while consensus_ is constructed.
    if (cluster_id_ != 0) {
      feed_.set_position(consensus_.get_applied_entry());
      confirm_states();
      // The reports are in transit while the updates are built.
      report_applied_state();
    }
    const auto feed_scope = measure_stage(Stage::feed);
    feed_start_time_ = settings_.read_processing_clock();
    feed_.send_tick(now, *events);
    backends_.add_results(*events);
    const std::optional<TimePoint> seal_time = sequencer_ ? sequencer_->retire_entry(state_.get_tick()) : std::nullopt;
    if (seal_time && commit_latencies_.size() < commit_latency_count_max) {
      commit_latencies_.push_back(commit_time - *seal_time);
    }
    if (StageProfile* profile = settings_.stage_profile) {
      const Duration speculation_time = inputs.speculation_time - previous_inputs.speculation_time;
      profile->record_time(Stage::speculation, speculation_time);
      profile->record_time(Stage::input_commit, inputs.total_time - previous_inputs.total_time - speculation_time);
      profile->record_time(Stage::quorum_wait, seal_time ? commit_time - *seal_time : Duration{});
      profile->finish_entry();
    }
  }

  [[nodiscard]] StageProfile::Scope measure_stage(Stage stage) const { return {settings_.stage_profile, stage}; }

  void prepare_entry(ByteView encoding) override {
    const auto preparation_scope = measure_stage(Stage::preparation);
    commit_time_ = never;
    const TimePoint start_time = settings_.read_processing_clock();
    replica_.prepare_entry(encoding);
    preparation_time_ = settings_.read_processing_clock() - start_time;
    if (sequencer_) {
      // The entry is in transit, and other threads run its inputs.
      const auto sequencing_scope = measure_stage(Stage::sequencing);
      sequencer_->erase_retired_inputs();
    }
  }

  [[nodiscard]] bool should_postpone_entry(TimePoint now) override {
    commit_time_ = std::min(commit_time_, now);
    return feed_.is_building() || (settings_.report_pool_progress && state_.get_input_applier().is_speculating());
  }

  void apply_recovery(ClusterId predecessor_id, ClusterId abandoned_id) override {
    replica_.apply_recovery(predecessor_id, abandoned_id);
  }

  [[nodiscard]] Duration get_total_apply_time() const override { return total_apply_time_; }

  bool append_snapshot_part(Bytes& output) override {
    const auto scope = measure_stage(Stage::snapshot);
    return replica_.append_snapshot_part(output);
  }

  [[nodiscard]] bool can_start_snapshot() const override { return replica_.can_start_snapshot(); }

  [[nodiscard]] bool is_snapshot_verified() const override { return replica_.is_snapshot_verified(); }

  [[nodiscard]] std::size_t estimate_snapshot_size() const override { return state_.estimate_snapshot_size(); }

  [[nodiscard]] bool should_postpone_snapshot() const override { return !state_.get_restore_buffer().data.empty(); }

  void restore_snapshot(ByteView snapshot) override {
    feed_.finish_updates(now_);
    feed_.suspend_subscriptions();
    replica_.restore_snapshot(snapshot);
    confirmation_.replace_own_state(replica_.get_applied_state());
  }

  void handle_pool_progress() {
    if (feed_.is_building()) {
      const auto scope = measure_stage(Stage::feed);
      feed_.send_built_updates(now_);
      if (feed_.is_building()) {
        return;
      }
      if (StageProfile* profile = settings_.stage_profile) {
        profile->record_time(Stage::feed_build, settings_.read_processing_clock() - feed_start_time_);
      }
    }
    consensus_.handle_timeout(now_);
  }

  void confirm_states() {
    confirmation_.compare_states(consensus_.get_members());
    replica_.record_confirmation(confirmation_.get_confirmed_state().tick, confirmation_.get_rejected_tick());
    feed_.set_confirmed_tick(confirmation_.get_confirmed_state().tick, confirmation_.get_rejected_tick());
  }

  /// Every voter reports to every member, so that no feed depends on one particular voter.
  void report_applied_state() {
    if (consensus_.get_status().is_caught_up && has_voter(consensus_.get_members(), settings_.consensus.node_id)) {
      broadcast_report();
    }
  }

  void run_migration_trial() {
    rollout_.start_trial(now_, state_.get_rules_version_max(), state_.get_tick());
    // The peers run their trials meanwhile.
    broadcast_report();
    const TimePoint start_time = settings_.read_processing_clock();
    const bool has_passed = replica_.try_migration();
    rollout_.finish_trial(has_passed, settings_.read_processing_clock() - start_time);
    broadcast_report();
  }

  /// The log does not wait for a learner's trial, whose result saves it the migration at the activation.
  void repeat_peer_trial(const MigrationTrial& trial) {
    if (trial.version > state_.get_rules_version() && trial.version == replica_.get_report().rules_version_max &&
        trial.state_tick == state_.get_tick() && trial.state_tick != rollout_.get_trial().state_tick) {
      run_migration_trial();
    }
  }

  /// A member that skipped a peer's failed trial may have the same defect, and must report it too.
  void repeat_failed_trial(const ReplicaReport& report) {
    const MigrationTrial& trial = report.migration_trial;
    if (!sequencer_ && !trial.has_passed && trial.version > state_.get_rules_version() &&
        report.rules_version_max == state_.get_rules_version() &&
        trial.version == replica_.get_report().rules_version_max && trial.state_tick <= state_.get_tick() &&
        trial.state_tick > rollout_.get_trial().state_tick) {
      run_migration_trial();
    }
  }

  void broadcast_report() {
    for (const Member& member : get_resolved_members()) {
      if (member.id != settings_.consensus.node_id) {
        send(member, EnvelopeKind::commands, {});
      }
    }
  }

  [[nodiscard]] std::uint64_t compute_replay_hash(ByteView snapshot, std::span<const ByteView> entries) const override {
    Replica replica(game_);
    if (!snapshot.empty()) {
      replica.restore_snapshot(snapshot);
    }
    for (const ByteView entry : entries) {
      std::ignore = replica.apply_entry(entry);
    }
    const LogicState& state = replica.get_state();
    return extend_hash(extend_hash(state.get_hash(), state.get_tick().get_value()),
                       hash_bytes(encode_message(state.get_sites())));
  }

  [[nodiscard]] LogPosition get_latest_edge_position() const override { return edge_positions_.get_latest_position(); }

  [[nodiscard]] LoadLimits get_applied_limits() const {
    return replica_.get_limits().value_or(
        LoadLimits{.entry_size = initial_size_limit_factor * settings_.entry_size_limit_min});
  }

  /// Returns the epoch that this node's clock takes when it is set during leader_term_.
  [[nodiscard]] std::uint64_t get_leader_epoch() const {
    return make_clock_epoch(leader_term_ + state_.get_clock_floor().generation_offset,
                            static_cast<std::uint16_t>(extend_hash(0, settings_.consensus.random_seed)),
                            term_start_clock_epoch_);
  }

  void send_to_peer(const Member& peer, Bytes message) override {
    if (pacer_.admit_message(now_, peer, message)) {
      send(peer, EnvelopeKind::consensus, message);
    }
  }

  [[nodiscard]] ReplicaReport create_report() const {
    ReplicaReport report = replica_.get_report();
    report.confirmed_state = confirmation_.get_confirmed_state();
    report.migration_trial = rollout_.get_trial();
    return report;
  }

  void send(const Member& peer, EnvelopeKind kind, ByteView body) {
    statistics_.peer_byte_count += body.size();
    if (kind == EnvelopeKind::consensus) {
      // now_ precedes the entries that this event has applied.
      pacer_.record_transmission(std::max(now_, settings_.read_processing_clock()), peer.id, body.size());
    }
    // The clock has no epoch while consensus_ is constructed.
    const bool has_reading = clock_.get_clock().get_epoch() != 0 && !consensus_.get_status().is_clock_suspect;
    const TickClockReading reading = has_reading ? clock_.get_clock().read(now_) : TickClockReading{};
    ReplicaReport report = create_report();
    report.fed_tick = feed_.get_statistics().subscribed_edge_count > 0 ? report.confirmed_state.tick : Tick{};
    peers_.send_to_peer(peer, encode_message(PeerEnvelope{reading, kind, body, cluster_id_, report,
                                                          has_reading && clock_.is_first_hand()}));
  }

  void handle_peer_message(NodeId sender_id, ByteView encoding) {
    const std::optional<PeerEnvelope> message = decode_message<PeerEnvelope>(encoding);
    if (!message || message->kind > EnvelopeKind::commands || !is_valid_reading(message->clock)) {
      ++statistics_.malformed_message_count;
      return;
    }
    const NodeId leader_id = consensus_.get_status().leader_id;
    // A forked peer's ticks, hashes and clock belong to another history.
    const bool is_same_cluster =
        message->cluster_id == cluster_id_ &&
        !consensus_.is_from_forked_peer(now_, sender_id,
                                        message->kind == EnvelopeKind::consensus ? message->body : ByteView{});
    if (is_same_cluster) {
      reports_.add_report(now_, sender_id, message->report);
      replica_.compare_with_peer(message->report);
      confirmation_.add_report(sender_id, message->report);
      report_divergence(sender_id, message->report);
      if (sequencer_) {
        clock_.supersede_epoch(now_, get_leader_epoch(), message->clock.epoch);
      } else {
        // The delayed messages of a process that ended before this one started would confirm a clock that lags.
        const auto live_id = live_replica_ids_.find(sender_id);
        const bool is_live = live_id != live_replica_ids_.end() && live_id->second == message->report.replica_id;
        clock_.add_reading(now_, message->clock, sender_id == leader_id, message->is_clock_first_hand && is_live);
      }
    }
    if (message->kind == EnvelopeKind::consensus) {
      if (is_same_cluster) {
        lost_commits_.check_peer_log(sender_id, message->body, consensus_);
        if (is_copy_request(message->body)) {
          pacer_.record_copy_request(now_, sender_id);
        }
      }
      const bool is_reply = consensus_.handle_message(now_, sender_id, message->body);
      if (is_same_cluster && is_reply && message->report.replica_id != 0) {
        live_replica_ids_[sender_id] = message->report.replica_id;
      }
      if (sequencer_ && is_same_cluster && consensus_.get_status().is_clock_suspect) {
        // Voters that were suspended together refute each other's suspicion, so this node may continue to lead.
        clock_.advance_to_reading(now_, message->clock);
      }
    } else if (is_same_cluster && leader_id == settings_.consensus.node_id) {
      // Any other node drops them: forwarding them again could form a loop.
      accept_commands(message->body, std::nullopt, message->report.applied_state.tick);
    }
    if (is_same_cluster) {
      repeat_peer_trial(message->report.migration_trial);
      repeat_failed_trial(message->report);
    }
  }

  /// A halted node does not reply to Raft's messages, but its peers must learn that edges may have had its state.
  void report_divergence(NodeId peer_id, const ReplicaReport& peer_report) {
    if (replica_.get_halt() && peer_report.disputed_tick < replica_.get_report().disputed_tick) {
      if (const Member* peer = find_member(get_resolved_members(), peer_id)) {
        send(*peer, EnvelopeKind::commands, {});
      }
    }
  }

  /// If an edge has seen more than this node, the log may have been restored from an older copy. Only the log can tell
  /// that from lag. The command precedes the edge's inputs, so that none is applied at a tick that clients have seen.
  void report_edge_lead(const FeedRequest& request) {
    if ((request.seen_tick > state_.get_tick() || request.seen_clock_epoch > clock_.get_clock().get_epoch()) &&
        (!request.commands.empty() || consensus_.get_status().is_caught_up)) {
      accept_commands(encode_message(
          Command(AdvanceClockCommand{std::max<std::uint64_t>(request.seen_clock_epoch, 1), request.seen_tick})));
    }
  }

  void handle_edge_message(ConnectionId connection_id, ByteView encoding) {
    const std::optional<FeedRequest> request = decode_message<FeedRequest>(encoding);
    const bool is_refused = request && !lost_commits_.admit_request(now_, connection_id, *request, consensus_);
    if (is_refused) {
      feed_.handle_disconnect(connection_id);
    } else if (!request || !feed_.handle_request(now_, connection_id, *request, clock_.get_unconfirmed_lead(now_))) {
      ++statistics_.malformed_message_count;
      return;
    }
    if (!feed_.is_edge_accepted(*request)) {
      return;
    }
    if (consensus_.get_status().needs_edge_positions) {
      edge_positions_.record_request(*request, cluster_id_);
    }
    if (!is_refused) {
      report_edge_lead(*request);
      accept_commands(request->commands, request->boot_id);
    }
  }

  /// edge_boot_id is absent for the commands of a peer or an operator, and peer_tick for those of this node.
  void accept_commands(ByteView commands, std::optional<BootId> edge_boot_id = std::nullopt,
                       std::optional<Tick> peer_tick = std::nullopt) {
    const Tick sender_tick = peer_tick.value_or(state_.get_tick());
    const auto scope = measure_stage(sequencer_ ? Stage::sequencing : Stage::intake);
    const auto prefetch = [&](std::span<const SessionId> session_ids) {
      if (sequencer_) {
        sequencer_->prefetch_sessions(session_ids);
      }
    };
    const auto accept_command = [&](const Command& command, ByteView encoding) {
      if (!is_valid_command(command) || (edge_boot_id && !is_permitted_for_edge(command, *edge_boot_id))) {
        ++statistics_.malformed_message_count;
      } else if (!(sequencer_ ? sequencer_->add_command(command, encoding, sender_tick)
                              : try_queue_command(command, encoding))) {
        ++statistics_.dropped_command_count;
      }
    };
    // A command that this build lacks cannot have been activated.
    statistics_.malformed_message_count += visit_commands(commands, prefetch, accept_command, true) ? 0 : 1;
    if (sequencer_) {
      sequencer_->sample_inputs();
    }
  }

  bool try_queue_command(const Command& command, ByteView encoding) {
    has_queued_input_ = has_queued_input_ && !queued_commands_.empty();
    if (std::holds_alternative<InputCommand>(command)) {
      if (!has_queued_input_ && now_ >= input_quota_time_) {
        input_quota_time_ = now_ + tick_period;
        input_quota_ = forwarded_entry_count_max * get_applied_limits().entry_size;
      }
      if (input_quota_ == 0) {
        return false;
      }
      input_quota_ -= std::min(input_quota_, encoding.size());
      has_queued_input_ = true;
    }
    if (queued_commands_.size() + encoding.size() > forwarding_queue_size_max) {
      return false;
    }
    if (queued_commands_.empty()) {
      forwarding_time_ = std::max(now_ + forwarding_delay_min, forwarding_time_ + forwarding_interval_min);
    }
    queued_commands_.insert(queued_commands_.end(), encoding.begin(), encoding.end());
    return true;
  }

  /// Follows the consensus state and runs what is due.
  void finish_event() {
    if (replica_.get_halt() && !consensus_.get_status().is_halted) {
      consensus_.halt(now_);
    }
    const ConsensusStatus status = consensus_.get_status();
    cluster_id_ = status.cluster_id;
    if (status.has_seen_bootstrap) {
      feed_.set_bootstrap_time(process_start_time_);
    }
    if (state_.get_history_id().cluster_id != cluster_id_) {
      feed_.finish_updates(now_);
      replica_.set_cluster_id(cluster_id_);
    }
    if (status.is_clock_suspect && !status.is_caught_up) {
      // The estimate lags by the lost time, and a leader that continued it would seal ticks that clients have
      // displayed.
      clock_ = {};
    }
    if (sequencer_ && (status.term != leader_term_ || status.leader_id != settings_.consensus.node_id)) {
      sequencer_.reset();
      operator_requests_.reset();
    }
    if (!sequencer_ && status.is_ready_leader) {
      start_leading(status.term);
    }
    feed_.set_cluster_id(cluster_id_);
    feed_.set_cluster_aliases(consensus_.get_migrated_fingerprints());
    if (std::exchange(fed_members_index_, status.applied_index) != status.applied_index ||
        now_ >= members_refresh_time_) {
      members_refresh_time_ = now_ + members_refresh_interval;
      feed_.set_members(consensus_.list_announced_members());
      feed_.set_position(consensus_.get_applied_entry());
    }
    if (!status.needs_edge_positions) {
      edge_positions_.clear_reports();
    }
    if (status.is_caught_up && replica_.needs_first_trial()) {
      // No edge depends on this node yet, and the log does not wait for it.
      if (!replica_.try_migration()) {
        // Reports the failure to the peers.
        rollout_.start_trial(now_, state_.get_rules_version_max(), state_.get_tick());
      }
    }
    confirm_states();
    const bool is_serving = status.is_caught_up && !replica_.get_halt() && !replica_.is_disputed();
    feed_.set_enabled(now_, is_serving);
    if (std::exchange(backend_term_, status.term) != status.term) {
      backends_.resubmit_operations();
    }
    if (const Bytes commands = backends_.serve_requests(now_, is_serving, confirmation_.get_confirmed_state().tick,
                                                        confirmation_.get_rejected_tick());
        !commands.empty()) {
      accept_commands(commands);
    }
    if (const ClockFloor& floor = state_.get_clock_floor(); sequencer_) {
      clock_.enforce_floor(now_, get_leader_epoch(), floor.generation_offset,
                           floor.tick + prediction_tick_count_max + 1);
    }
    for (const auto& [peer, message] : pacer_.take_due_messages(now_)) {
      send(peer, EnvelopeKind::consensus, message);
    }
    if (now_ >= get_seal_deadline()) {
      seal_entry();
    }
    if (const Member* leader = now_ >= forwarding_time_ ? find_forwarding_target() : nullptr) {
      send(*find_member(get_resolved_members(), leader->id), EnvelopeKind::commands, queued_commands_);
      queued_commands_.clear();
    }
  }

  void start_leading(std::uint64_t term) {
    leader_term_ = term;
    term_start_clock_epoch_ = state_.get_clock_epoch();
    dispute_yield_time_ = now_ + dispute_yield_interval_;
    last_sealed_tick_ = term_start_tick_ = state_.get_tick();
    // Clients may have displayed predictions of the ticks after the last commit, on the clock that is now lost.
    const Tick restart_tick =
        last_sealed_tick_ == 0 ? settings_.first_tick : last_sealed_tick_ + prediction_tick_count_max + 1;
    const Duration last_tick_time = get_tick_duration(static_cast<std::int64_t>(last_sealed_tick_));
    clock_.start_leading(now_, get_leader_epoch(), {state_.get_clock_epoch(), last_tick_time}, restart_tick);
    sealed_rules_version_ = state_.get_rules_version();
    sealed_checkpoint_tick_ = replica_.get_verified().tick;
    sequencer_.emplace(state_);
    operator_requests_.emplace(state_, [this] { return reports_.get_common_version_min(consensus_.get_members()); });
    if (last_sealed_tick_ != 0 && clock_.get_clock().get_epoch() == get_leader_epoch()) {
      sequencer_->hold_inputs_through(restart_tick + reconnection_tick_count);
    }
    load_controller_.emplace(settings_.entry_size_limit_min, get_applied_limits());
    sequencer_->set_limits(load_controller_->get_limits());
    accept_commands(std::exchange(queued_commands_, {}));
  }

  /// Seals the current tick. The ticks that were missed become an empty range.
  void seal_entry() {
    const auto sequencing_scope = measure_stage(Stage::sequencing);
    const Duration seal_delay = now_ - get_seal_deadline();
    const TickClockReading reading = clock_.get_clock().read(now_);
    last_sealed_tick_ = count_ticks(reading.tick_time);
    const std::vector<TickCount> feed_lags = reports_.list_feed_lags(now_, state_.get_tick());
    load_controller_->add_sample(
        {.seal_delay = seal_delay,
         .commit_delay = sequencer_->get_commit_delay(now_),
         .feed_lags = feed_lags,
         .offered_size = sequencer_->take_offered_size(),
         .queued_size = sequencer_->get_queued_size(),
         .replicated_size =
             statistics_.peer_byte_count - std::exchange(sampled_peer_byte_count_, statistics_.peer_byte_count),
         .are_inputs_held = sequencer_->are_inputs_held(last_sealed_tick_),
         .queued_input_count = sequencer_->get_queued_input_count(),
         .queued_input_size = sequencer_->get_queued_input_size(),
         .input_time = sequencer_->estimate_input_time(),
         .other_apply_time = other_apply_time_,
         .are_inputs_early = state_.get_input_applier().was_entry_early(),
         .confirmation_delay = get_tick_duration(static_cast<std::int64_t>(
             state_.get_tick() - std::min(state_.get_tick(), confirmation_.get_confirmed_state().tick)))});
    sequencer_->set_limits(load_controller_->get_limits());
    sequencer_->set_time_limit(load_controller_->get_time_limit());
    if (sequencer_->get_in_flight_entry_count() >= in_flight_entry_count_max) {
      return;
    }
    const std::vector<Member>& members = consensus_.get_members();
    reports_.add_report(now_, settings_.consensus.node_id, create_report());
    const std::optional<Checkpoint> checkpoint =
        reports_.find_agreed_checkpoint(now_, members, sealed_checkpoint_tick_);
    if (replica_.is_disputed() && !checkpoint) {
      // As in any outage, no session expires and the log does not grow.
      yield_in_dispute(members);
      return;
    }
    if (!replica_.is_disputed()) {
      dispute_yield_time_ = now_;
      dispute_yield_interval_ = dispute_yield_interval_min;
    }
    if (!try_select_rules(members)) {
      return;
    }
    select_format(members);
    for (const Command& command :
         operator_requests_->take_commands(now_, feed_lags.empty() ? TickCount{} : feed_lags.back())) {
      accept_commands(encode_message(command));
    }
    for (const SessionId session_id :
         state_.get_backend().logins.get_closing_sessions() | std::views::take(finished_close_count_max)) {
      accept_commands(encode_message(Command(FinishCloseCommand{session_id})));
    }
    const TickEntry header{.tick = last_sealed_tick_,
                           .clock_epoch = reading.epoch,
                           .rules_version = sealed_rules_version_,
                           .checkpoint = checkpoint,
                           .leader_epoch = get_leader_epoch()};
    Bytes entry = sequencer_->seal_entry(now_, header);
    const auto replication_scope = measure_stage(Stage::replication);
    if (!consensus_.submit_entry(now_, std::move(entry))) {
      sequencer_->discard_last_entry();
    } else if (checkpoint) {
      sealed_checkpoint_tick_ = checkpoint->tick;
    }
  }

  /// Sets sealed_rules_version_ for the entry that is due. Returns false if that entry must wait.
  bool try_select_rules(const std::vector<Member>& members) {
    using Step = RulesRollout::Step;
    if (sealed_rules_version_ == 0) {
      sealed_rules_version_ = reports_.choose_version(now_, members, &ReplicaReport::rules_version_max, 0);
    }
    // A backup has been converted to the active rules, and every node that replays its restore would need them.
    const Step step =
        operator_requests_->has_staged_restore()
            ? Step::keep_rules
            : rollout_.choose_step(now_, members,
                                   {sealed_rules_version_, state_.get_tick(),
                                    sequencer_->get_in_flight_entry_count() > 0, state_.get_tick() > term_start_tick_});
    if (step == Step::start_trial) {
      run_migration_trial();
    } else if (step == Step::activate_rules) {
      sealed_rules_version_ = rollout_.get_trial().version;
    }
    return step == Step::keep_rules || step == Step::activate_rules;
  }

  /// A new cluster starts with the format that its members have in common.
  void select_format(const std::vector<Member>& members) {
    constexpr ReportedVersion reported = &ReplicaReport::format_version_max;
    FormatVersion version = operator_requests_->get_requested_format(now_);
    if (state_.get_tick() == 0 && sequencer_->get_in_flight_entry_count() == 0) {
      version = static_cast<FormatVersion>(reports_.choose_version(now_, members, reported, 0));
    } else if (!reports_.list_members_below(now_, members, reported, version).empty()) {
      return;
    }
    sequencer_->set_format_version(std::max(sequencer_->get_format_version(), version));
  }

  /// The next voter may reach one that this leader cannot, and whose hash would decide the dispute.
  void yield_in_dispute(const std::vector<Member>& members) {
    std::vector<Member> voters = get_voters(members);
    // A voter behind a one-way partition reports, but gets neither the disputed entries nor a transfer request.
    const auto is_unreached = [this](const Member& voter) {
      return !reports_.has_recent_report(now_, voter.id) ||
             reports_.get_last_report(voter.id).applied_state.tick + dispute_lag_max < state_.get_tick();
    };
    const bool has_unreached_voter = std::erase_if(voters, is_unreached) > 0;
    if (has_unreached_voter && voters.size() > 1 && now_ >= dispute_yield_time_) {
      const auto next = std::ranges::upper_bound(voters, settings_.consensus.node_id, {}, &Member::id);
      consensus_.transfer_leadership(now_, next == voters.end() ? voters.front().id : next->id);
      dispute_yield_time_ = now_ + dispute_yield_interval_;
      dispute_yield_interval_ = std::min(2 * dispute_yield_interval_, dispute_yield_interval_max);
    }
  }

  [[nodiscard]] TimePoint get_seal_deadline() const {
    // While it is suspended, consensus_ would refuse the entry, and the commands would wait for their repetition.
    return sequencer_ && !consensus_.get_status().is_suspended ? clock_.get_clock().get_seal_time(last_sealed_tick_ + 1)
                                                               : never;
  }

  [[nodiscard]] const std::vector<Member>& get_resolved_members() {
    if (members_ != consensus_.get_members()) {
      members_ = consensus_.get_members();
      resolved_members_ = consensus_.resolve_members();
    }
    return resolved_members_;
  }

  /// Returns the leader, if it is another node and there are commands for it.
  [[nodiscard]] const Member* find_forwarding_target() const {
    if (queued_commands_.empty()) {
      return nullptr;
    }
    const NodeId leader_id = consensus_.get_status().leader_id;
    return leader_id == settings_.consensus.node_id ? nullptr : find_member(consensus_.get_members(), leader_id);
  }

  /// Runs handle at time now.
  void process_event(TimePoint now, Stage stage, const auto& handle) {
    const auto scope = measure_stage(stage);
    now_ = now;
    handle();
    finish_event();
  }

  LogicSettings settings_;
  const Game& game_;
  PeerSender& peers_;
  TimePoint now_;
  Replica replica_;
  Duration total_apply_time_{};
  /// Of the next entry.
  Duration preparation_time_{};
  TimePoint commit_time_ = never;
  Duration other_apply_time_{};  ///< See SealSample.
  const LogicState& state_ = replica_.get_state();
  ClusterId cluster_id_ = 0;
  std::uint64_t fed_members_index_ = 0;  ///< The applied index at which feed_ last got the membership.
  TimePoint members_refresh_time_ = distant_past;
  /// Caches Consensus::resolve_members() for members_.
  std::vector<Member> members_;
  std::vector<Member> resolved_members_;
  ReplicaReports reports_;
  RulesRollout rollout_{reports_};
  StateConfirmation confirmation_{settings_.consensus.node_id, settings_.consensus.disabled_rule};
  LogicClock clock_;
  /// Each peer's ReplicaReport::replica_id at its last reply to this process.
  std::map<NodeId, std::uint32_t> live_replica_ids_;
  Bytes applied_entry_;  ///< It outlives feed_, whose threads read it.
  FeedServer feed_;
  TimePoint feed_start_time_;
  BackendServer backends_{state_,
                          extend_hash(extend_hash(0, settings_.consensus.node_id), settings_.consensus.random_seed)};
  std::uint64_t backend_term_ = 0;  ///< In which backends_ has submitted its operations.
  EdgePositions edge_positions_;    ///< Only while consensus_ needs them.
  LostCommitDetector lost_commits_{settings_.consensus};
  CatchUpPacer pacer_;
  LogicStatistics statistics_;

  /// Present from the time at which this node is the ready leader of leader_term_ until it stops leading.
  std::optional<Sequencer> sequencer_;
  std::optional<OperatorRequests> operator_requests_;
  std::optional<LoadController> load_controller_;
  std::uint64_t sampled_peer_byte_count_ = 0;
  TimePoint process_start_time_ = now_;
  std::uint64_t leader_term_ = 0;
  std::uint64_t term_start_clock_epoch_ = 0;
  Tick term_start_tick_ = 0;  ///< The applied tick at which this node became the ready leader.
  Tick last_sealed_tick_ = 0;
  RulesVersion sealed_rules_version_ = 0;
  Tick sealed_checkpoint_tick_ = 0;
  TimePoint dispute_yield_time_;
  Duration dispute_yield_interval_ = dispute_yield_interval_min;
  std::vector<Duration> commit_latencies_;

  Bytes queued_commands_;
  bool has_queued_input_ = false;  ///< Valid unless queued_commands_ is empty.
  TimePoint forwarding_time_ = distant_past;
  /// The bytes of inputs that may still be queued, and the earliest time at which that is reset.
  std::size_t input_quota_ = 0;
  TimePoint input_quota_time_ = distant_past;

  /// Last, because its constructor replays the disk into the members above.
  Consensus consensus_;
};

LogicNode::LogicNode(TimePoint now, const LogicSettings& settings, const Game& game, Disk& disk, PeerSender& peers,
                     MessageSender& edges)
    : implementation_(std::make_unique<Implementation>(now, settings, game, disk, peers, edges)) {}

LogicNode::~LogicNode() = default;

void LogicNode::handle_peer_message(TimePoint now, NodeId sender_id, ByteView message) {
  implementation_->process_event(now, Stage::replication,
                                 [&] { implementation_->handle_peer_message(sender_id, message); });
}

void LogicNode::handle_edge_message(TimePoint now, ConnectionId connection_id, ByteView message) {
  implementation_->process_event(now, Stage::intake,
                                 [&] { implementation_->handle_edge_message(connection_id, message); });
}

void LogicNode::handle_edge_disconnect(ConnectionId connection_id) {
  implementation_->feed_.handle_disconnect(connection_id);
  implementation_->lost_commits_.handle_disconnect(connection_id);
}

void LogicNode::handle_backend_request(TimePoint now, BackendRequest request) {
  implementation_->process_event(now, Stage::intake,
                                 [&] { implementation_->backends_.add_request(now, std::move(request)); });
}

void LogicNode::handle_disk_completion(TimePoint now, const DiskCompletion& completion) {
  implementation_->process_event(now, Stage::replication,
                                 [&] { implementation_->consensus_.handle_disk_completion(now, completion); });
}

void LogicNode::handle_pool_progress(TimePoint now) {
  implementation_->process_event(now, Stage::replication, [&] { implementation_->handle_pool_progress(); });
}

void LogicNode::handle_timeout(TimePoint now) {
  implementation_->process_event(now, Stage::replication, [&] {
    // Before a seal, consensus_ must have the chance to suspect its clock.
    if (now >= std::min(implementation_->consensus_.get_deadline(), implementation_->get_seal_deadline())) {
      implementation_->consensus_.handle_timeout(now);
    }
  });
}

TimePoint LogicNode::get_deadline() const {
  const Implementation& node = *implementation_;
  return std::min({node.consensus_.get_deadline(), node.get_seal_deadline(), node.pacer_.get_deadline(),
                   node.backends_.get_deadline(),
                   node.find_forwarding_target() != nullptr ? node.forwarding_time_ : never});
}

OperatorRequests* LogicNode::find_operator_requests() {
  std::optional<OperatorRequests>& requests = implementation_->operator_requests_;
  return requests ? &*requests : nullptr;
}

std::optional<RulesVersion> LogicNode::find_settled_rules_version() const {
  const Implementation& node = *implementation_;
  const RulesVersion version = node.state_.get_rules_version();
  return version == 0 || (node.sequencer_ && node.sealed_rules_version_ != version) ? std::nullopt
                                                                                    : std::optional(version);
}

void LogicNode::request_backup() {
  implementation_->replica_.request_backup();
}

std::optional<Backup> LogicNode::take_backup() {
  std::optional<Backup> backup = implementation_->replica_.take_backup();
  if (backup) {
    backup->cluster_id = implementation_->cluster_id_;
  }
  return backup;
}

std::optional<Backup> LogicNode::get_replaced_world() const {
  const ReplacedWorld* world = implementation_->state_.get_replaced_world();
  if (world == nullptr || !world->is_serialized() ||
      implementation_->replica_.get_verified().tick < world->backup.tick) {
    return std::nullopt;
  }
  Backup backup = world->backup;
  backup.cluster_id = implementation_->cluster_id_;
  return backup;
}

ReplicaStatus LogicNode::get_replica_status() const {
  const Implementation& node = *implementation_;
  ReplicaStatus status{.rules_version = node.state_.get_rules_version(),
                       .rules_version_max = node.state_.get_rules_version_max(),
                       .has_migration_failed = node.replica_.has_migration_failed(),
                       .format_version = node.state_.get_format_version(),
                       .format_version_max = tick_entry_version,
                       .content_version = node.state_.get_site_registry().get_content_version(),
                       .verified_checkpoint = node.replica_.get_verified(),
                       .halt = node.replica_.get_halt(),
                       .is_disputed = node.replica_.is_disputed(),
                       .restore_count = node.state_.get_restore_buffer().restore_count,
                       .last_restore_id = node.state_.get_restore_buffer().last_restore_id,
                       .last_restore_tick = node.state_.get_restore_buffer().last_restore_tick,
                       .rule_failures = node.state_.get_rule_failures()};
  status.state_size = node.state_.estimate_snapshot_size();
  status.refused_edge_count = node.lost_commits_.get_refused_edge_count();
  if (const ReplacedWorld* world = node.state_.get_replaced_world()) {
    status.replaced_world_tick = world->backup.tick;
  }
  if (node.sequencer_) {
    status.rules_awaited_member_ids = node.reports_.list_awaited_members(
        node.now_, node.consensus_.get_members(), &ReplicaReport::rules_version_max, status.rules_version);
    status.format_awaited_member_ids = node.reports_.list_awaited_members(
        node.now_, node.consensus_.get_members(), &ReplicaReport::format_version_max, status.format_version);
  } else {
    const Tick peer_tick = node.reports_.get_peer_tick_max(node.now_, node.settings_.consensus.node_id);
    status.lag_tick_count = peer_tick - std::min(peer_tick, node.state_.get_tick());
  }
  return status;
}

Consensus& LogicNode::get_consensus() {
  return implementation_->consensus_;
}

const LogicState& LogicNode::get_state() const {
  return implementation_->state_;
}

const SiteList& LogicNode::get_sites() const {
  return implementation_->state_.get_sites();
}

std::vector<RegisterSiteCommand> LogicNode::list_lease_owners() const {
  return implementation_->state_.list_lease_owners();
}

const SessionTable& LogicNode::get_sessions() const {
  return implementation_->state_.get_sessions();
}

LogicStatistics LogicNode::get_statistics() const {
  const LogicState& state = implementation_->state_;
  const ApplyStatistics& inputs = state.get_input_applier().get_statistics();
  const BackendState& backend = state.get_backend();
  const FeedServerStatistics feed = implementation_->feed_.get_statistics();
  return {.applied_tick = state.get_tick(),
          .session_count = state.get_sessions().get_session_count(),
          .instance_count = state.get_sessions().get_instance_count(),
          .entity_count = state.get_entities().get_entity_count(),
          .timer_count = state.get_entities().get_timer_count(),
          .subscribed_edge_count = feed.subscribed_edge_count,
          .applied_input_count = state.get_applied_input_count(),
          .speculated_input_count = inputs.speculated_input_count,
          .repeated_input_count = inputs.repeated_input_count,
          .input_apply_seconds = std::chrono::duration<double>(inputs.total_time).count(),
          .dropped_command_count = implementation_->statistics_.dropped_command_count,
          .malformed_message_count = implementation_->statistics_.malformed_message_count +
                                     implementation_->consensus_.get_status().malformed_message_count,
          .feed_byte_count = feed.byte_count,
          .feed_snapshot_count = feed.snapshot_count,
          .peer_byte_count = implementation_->statistics_.peer_byte_count,
          .entry_size_limit = implementation_->get_applied_limits().entry_size,
          .deferred_share = implementation_->get_applied_limits().deferred_share / deferred_share_scale,
          .record_count = backend.records.get_record_count(),
          .backend_command_count = backend.producers.get_command_count(),
          .event_count = backend.outbox.get_end().sequence,
          .refused_event_count = backend.outbox.get_refused_event_count(),
          .outbox_fill_ratio = static_cast<double>(backend.outbox.get_size()) / outbox_size_max,
          .edge_incompatibility = feed.edge_incompatibility};
}

std::vector<Duration> LogicNode::take_commit_latencies() {
  return std::exchange(implementation_->commit_latencies_, {});
}

std::uint64_t LogicNode::compute_state_hash() const {
  return hash_bytes(implementation_->state_.save_snapshot());
}

}  // namespace twinrender
