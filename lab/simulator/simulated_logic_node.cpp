#include "simulator/simulated_logic_node.h"

#include <fmt/ranges.h>

#include <ranges>

#include "history/quorum_rules.h"
#include "protocol/errors.h"
#include "simulator/forged_replies.h"

namespace twinrender {
namespace {

/// Within this many entries, a diverged node must halt or the dispute must stop the log.
constexpr std::uint64_t diverged_entry_count_max = 2 * ticks_per_second;

}  // namespace

SimulatedLogicNode::SimulatedLogicNode(SimulationContext& context, NodeClock clock, EndpointIndex endpoint,
                                       LogicSettings settings, const LogicNodeList& peers, TickObserver observer,
                                       CrashObserver crash_observer)
    : SimulatedServer(context, fmt::format("logic:{}", settings.consensus.node_id), clock, endpoint),
      settings_(std::move(settings)),
      peers_(peers),
      observer_(std::move(observer)),
      crash_observer_(std::move(crash_observer)),
      disk_([this] { return read_clock(); }, context.random()),
      peer_links_(context, *this),
      installed_game_(&context.game) {
  settings_.consensus.disabled_rule = get_disabled_rule(context.planted_bug);
  set_disk_stalled(false);
}

void SimulatedLogicNode::crash_on_expected_error(const auto& action) {
  const auto stop_process = [this](const std::exception& error, bool is_expected) {
    check_invariant(is_expected, "{} stopped without a cause: {}", get_name(), error.what());
    get_context().trace.log("{}: {}", get_name(), std::string_view(error.what()));
    crash();
  };
  try {
    action();
  } catch (const DiskError& error) {
    stop_process(error, is_disk_full_ || disk_contents_ == DiskContents::corrupt);
  } catch (const InputError& error) {
    stop_process(error, disk_contents_ == DiskContents::foreign);
    get_context().trace.count_event("foreign disks refused");
  }
}

ConsensusStatus SimulatedLogicNode::get_status() {
  return node_ ? node_->get_consensus().get_status() : ConsensusStatus{};
}

void SimulatedLogicNode::log_status() {
  if (node_) {
    const ConsensusStatus status = get_status();
    const ConsensusDiagnostics diagnostics = node_->get_consensus().get_diagnostics(read_clock());
    get_context().trace.log(
        "{}: term={} leader_id={} is_caught_up={} applied_index={} last_index={} gate_passage={} awaited_voter_ids={} "
        "forked_peer_ids={}",
        get_name(), status.term, status.leader_id, status.is_caught_up, status.applied_index, status.last_index,
        fmt::underlying(diagnostics.gate_passage), diagnostics.awaited_voter_ids, diagnostics.forked_peer_ids);
  }
}

void SimulatedLogicNode::set_disk_stalled(bool is_stalled) {
  is_disk_stalled_ = is_stalled;
  if (is_stalled) {
    disk_.set_latency(100ms, 600ms);
  } else {
    disk_.set_latency(1ms, 4ms);
  }
}

void SimulatedLogicNode::set_disk_blocked(bool is_blocked) {
  get_context().trace.log("{}: is_disk_blocked={}", get_name(), is_blocked);
  is_disk_blocked_ = is_blocked;
  disk_.set_blocked(is_blocked);
  // The completions that have become due need a timer.
  execute([] {});
}

void SimulatedLogicNode::set_disk_full(bool is_full) {
  is_disk_full_ = is_full;
  disk_.set_full(is_full);
}

void SimulatedLogicNode::cut_power() {
  crash();
  get_context().trace.log("{} has lost power", get_name());
  disk_record_.reboot_machine();
}

void SimulatedLogicNode::replace_disk(SimulatedDisk::Files files, DiskContents contents) {
  crash();
  disk_.restore_files(std::move(files));
  disk_contents_ = contents;
}

void SimulatedLogicNode::restore_record(const SimulatedPositionRecord& record) {
  get_context().trace.count_event("stale records");
  get_context().trace.log("{} has a stale record", get_name());
  disk_record_ = record;
}

std::shared_ptr<const MemorySnapshot> SimulatedLogicNode::take_memory_snapshot() {
  if (!history_ || !is_responsive()) {
    return nullptr;
  }
  get_context().trace.log("{} has a memory snapshot at last_index={}", get_name(), observed_status_.last_index);
  const auto connection_ids = std::views::keys(connections_);
  return std::make_shared<MemorySnapshot>(MemorySnapshot{*history_,
                                                         disk_.get_state(),
                                                         disk_record_,
                                                         {connection_ids.begin(), connection_ids.end()},
                                                         get_clock(),
                                                         read_clock(),
                                                         hidden_time_,
                                                         get_status(),
                                                         gate_last_index_});
}

void SimulatedLogicNode::revert_to_snapshot(std::shared_ptr<const MemorySnapshot> snapshot, ResumedClocks clocks) {
  crash();
  get_clock() = snapshot->clock;
  hidden_time_ = snapshot->hidden_time;
  const Duration age = read_clock() - snapshot->time;
  get_context().trace.log("{} returns to a memory snapshot with age_ms={} clocks={}", get_name(), age / 1ms,
                          fmt::underlying(clocks));
  if (clocks == ResumedClocks::lost_time) {
    rewind_monotonic_clock(snapshot->time);
  } else if (clocks == ResumedClocks::undetectable) {
    get_clock().step_monotonic_clock(-age);
    get_clock().step_wall_clock(-age);
    hidden_time_ += age;
  }
  disk_contents_ = DiskContents::own;
  replayed_snapshot_ = std::move(snapshot);
  start();
}

void SimulatedLogicNode::replay_process(const MemorySnapshot& snapshot) {
  const ProcessHistory& history = snapshot.history;
  history_ = history;
  history_->sent_byte_count = 0;
  disk_.restore_files(history.files);
  disk_record_ = history.record;
  replayed_wall_clock_offset_ = history.wall_clock_offset;
  create_node(history.start_time, history.settings, *history.game);
  for (const ProcessHistory::Event& event : history.events) {
    replayed_wall_clock_offset_ = event.wall_clock_offset;
    event.apply(*node_, event.time);
  }
  replayed_wall_clock_offset_.reset();
  check_invariant(history_->sent_byte_count == history.sent_byte_count,
                  "the replay of {} has sent_byte_count={}, expected {}", get_name(), history_->sent_byte_count,
                  history.sent_byte_count);
  disk_.restore_state(snapshot.disk);
  disk_record_ = snapshot.record;
  is_in_gate_ = false;
  is_in_first_gate_ = false;
  may_hide_rollback_ = true;
  gate_last_index_ = snapshot.gate_last_index;
  for (const ConnectionId connection_id : snapshot.connection_ids) {
    last_connection_id_ = std::max(last_connection_id_, connection_id);
    handle_edge_disconnect(connection_id);
  }
}

void SimulatedLogicNode::rewind_monotonic_clock(TimePoint time) {
  get_context().trace.count_event("clocks lost time");
  get_context().trace.log("{} has lost_time_ms={}", get_name(), (read_clock() - time) / 1ms);
  get_clock().step_monotonic_clock(time - read_clock());
  may_hide_rollback_ = true;
}

void SimulatedLogicNode::step_wall_clock(Duration step) {
  get_context().trace.log("{} has a wall clock step_ms={}", get_name(), step / 1ms);
  SimulatedServer::step_wall_clock(step);
  may_hide_rollback_ = true;
}

void SimulatedLogicNode::corrupt_disk() {
  crash();
  disk_.corrupt_random_bit();
  disk_contents_ = DiskContents::corrupt;
}

void SimulatedLogicNode::diverge_at_next_input() {
  get_context().trace.log("{} diverges at the next input", get_name());
  game_.value().diverge_at_next_input();
  history_.reset();
}

void SimulatedLogicNode::handle_start() {
  if (const auto snapshot = std::exchange(replayed_snapshot_, nullptr)) {
    replay_process(*snapshot);
    return;
  }
  LogicSettings settings = settings_;
  settings_.consensus.should_bootstrap = false;
  settings.consensus.random_seed = get_context().random.draw<std::uint32_t>();
  if (get_context().records_logic_events) {
    history_ = {settings,     installed_game_, disk_.get_files(),
                disk_record_, read_clock(),    get_clock().get_wall_clock_offset()};
  }
  has_stored_log_ = false;
  may_hide_rollback_ = false;
  event_time_ = get_context().scheduler.get_time();
  crash_on_expected_error([&] { create_node(read_clock(), settings, *installed_game_); });
}

void SimulatedLogicNode::create_node(TimePoint now, LogicSettings settings, const Game& game) {
  // The replay of a process must generate the segment key that the disk of its memory snapshot has.
  disk_.seed_secrets(settings.consensus.random_seed);
  settings.consensus.position_record = &disk_record_;
  settings.consensus.read_wall_clock_offset = [this] {
    return replayed_wall_clock_offset_.value_or(get_clock().get_wall_clock_offset());
  };
  PeerSender& peer_sender = *this;
  MessageSender& edge_sender = *this;
  game_.emplace(game, get_context().ledger);
  node_ = std::make_unique<LogicNode>(now, settings, *game_, disk_, peer_sender, edge_sender);
  has_stored_log_ = get_status().last_index > 0;
}

void SimulatedLogicNode::handle_crash() {
  node_.reset();
  game_.reset();
  // A killed process can leave a partial write too.
  disk_.cut_power();
  connections_.clear();
  observed_status_ = {};
  history_.reset();
  is_in_first_gate_ = true;
  is_in_gate_ = true;
  crash_observer_();
}

void SimulatedLogicNode::handle_timer() {
  crash_on_expected_error([this] {
    while (const std::optional<DiskCompletion> completion = disk_.take_completion()) {
      call_node([done = *completion](LogicNode& node, TimePoint now) { node.handle_disk_completion(now, done); });
    }
    if (read_clock() >= node_->get_deadline()) {
      call_node([](LogicNode& node, TimePoint now) { node.handle_timeout(now); });
    }
  });
}

void SimulatedLogicNode::finish_event() {
  if (!node_) {
    return;
  }
  ++event_count_;
  set_timer(std::min(node_->get_deadline(), disk_.get_deadline()));
  const ConsensusStatus status = get_status();
  const ConsensusStatus previous = std::exchange(observed_status_, status);
  if (status.is_ready_leader != previous.is_ready_leader || status.is_caught_up != previous.is_caught_up) {
    get_context().trace.log("{}: term={} is_ready_leader={} is_caught_up={} applied_index={}", get_name(), status.term,
                            status.is_ready_leader, status.is_caught_up, status.applied_index);
  }
  if (status.is_caught_up) {
    check_invariant(disk_contents_ != DiskContents::foreign, "{} serves on the data of another cluster", get_name());
    disk_contents_ = DiskContents::own;
  }
  track_gate(status);
  check_divergence(status, previous);
  if (status.applied_index != previous.applied_index) {
    observer_(*this, node_->get_statistics().applied_tick);
  }
}

void SimulatedLogicNode::track_gate(const ConsensusStatus& status) {
  const Duration now = get_context().scheduler.get_time();
  may_hide_rollback_ |= now - std::exchange(event_time_, now) > pause_without_gate_max;
  const bool is_in_gate =
      !status.is_caught_up && node_->get_consensus().get_diagnostics(read_clock()).gate_passage == GatePassage::waiting;
  if (std::exchange(is_in_gate_, is_in_gate) && !is_in_gate) {
    gate_last_index_.reset();
    may_hide_rollback_ = status.is_clock_suspect;
    is_in_first_gate_ = false;
  }
  if (status.is_caught_up && !gate_last_index_) {
    gate_last_index_ = status.applied_index;
  }
}

void SimulatedLogicNode::check_divergence(const ConsensusStatus& status, const ConsensusStatus& previous) {
  if (status.is_halted && !previous.is_halted) {
    get_context().trace.count_event("diverged replicas halted");
    get_context().trace.log("{} halts", get_name());
  }
  const bool is_disputed = has_diverged() && node_->get_replica_status().is_disputed;
  if (!std::exchange(is_disputed_, is_disputed) && is_disputed) {
    get_context().trace.count_event("undecided disputes");
  }
  if (!has_diverged()) {
    check_invariant(!status.is_halted, "{} has halted, but has not diverged", get_name());
    diverged_entry_count_ = 0;
    has_converged_ = false;
  } else if (!has_converged_ && !status.is_halted && status.applied_index != previous.applied_index) {
    check_invariant(++diverged_entry_count_ <= diverged_entry_count_max,
                    "{} has applied more than {} entries since it diverged", get_name(), diverged_entry_count_max);
  }
}

void SimulatedLogicNode::send_to_peer(const Member& peer, Bytes message) {
  if (history_) {
    history_->sent_byte_count += message.size();
  }
  if (replayed_wall_clock_offset_) {
    return;
  }
  message = shift_timestamps(std::move(message), hidden_time_);
  // A foreign disk may name nodes that do not exist.
  if (peer.id <= peers_.size()) {
    if (SimulatedLogicNode* duplicate = peers_[peer.id - 1]->duplicate_) {
      peer_links_.send_message(*duplicate, message);
    }
    peer_links_.send_message(*peers_[peer.id - 1], std::move(message));
  }
}

void SimulatedLogicNode::handle_peer_message(NodeId sender_id, Bytes message) {
  execute([this, sender_id, data = shift_timestamps(std::move(message), -hidden_time_)] {
    crash_on_expected_error([&] {
      call_node([sender_id, data](LogicNode& node, TimePoint now) { node.handle_peer_message(now, sender_id, data); });
    });
  });
}

ConnectionId SimulatedLogicNode::accept_connection(FeedLink& link) {
  connections_[++last_connection_id_] = &link;
  return last_connection_id_;
}

void SimulatedLogicNode::send_message(ConnectionId connection_id, Bytes message) {
  if (const auto connection = connections_.find(connection_id); connection != connections_.end()) {
    connection->second->send_to_edge(std::move(message));
  }
}

void SimulatedLogicNode::handle_edge_message(ConnectionId connection_id, Bytes message) {
  execute([this, connection_id, data = std::move(message)] {
    const bool renumbers_inputs = get_context().planted_bug == PlantedBug::no_input_deduplication;
    call_node([connection_id, request = renumbers_inputs ? renumber_applied_inputs(data, node_->get_sessions()) : data](
                  LogicNode& node, TimePoint now) { node.handle_edge_message(now, connection_id, request); });
  });
}

void SimulatedLogicNode::handle_edge_disconnect(ConnectionId connection_id) {
  connections_.erase(connection_id);
  execute([this, connection_id] {
    call_node([connection_id](LogicNode& node, TimePoint /*now*/) { node.handle_edge_disconnect(connection_id); });
  });
}

}  // namespace twinrender
