#include "simulator/simulated_logic_node.h"

#include "protocol/errors.h"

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
  settings_.consensus.position_record = &disk_record_;
  if (context.planted_bug == PlantedBug::old_disk_skips_gate) {
    settings_.consensus.disabled_rule = SafetyRule::gate;
  }
  settings_.consensus.read_wall_clock_offset = [this] { return get_clock().get_wall_clock_offset(); };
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
  disk_contents_ = disk_contents_ == DiskContents::intact ? DiskContents::unproven : disk_contents_;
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

void SimulatedLogicNode::restore_clocks(const MachineImage& image) {
  get_clock() = image.clock;
  rewind_monotonic_clock(image.time);
}

void SimulatedLogicNode::rewind_monotonic_clock(TimePoint time) {
  get_context().trace.count_event("clocks lost time");
  get_context().trace.log("{} has lost_time_ms={}", get_name(), (read_clock() - time) / 1ms);
  get_clock().step_monotonic_clock(time - read_clock());
  has_unnoticed_lost_time_ = is_running();
  disk_contents_ = disk_contents_ == DiskContents::intact ? DiskContents::unproven : disk_contents_;
}

void SimulatedLogicNode::step_wall_clock(Duration step) {
  get_context().trace.log("{} has a wall clock step_ms={}", get_name(), step / 1ms);
  SimulatedServer::step_wall_clock(step);
}

void SimulatedLogicNode::corrupt_disk() {
  crash();
  disk_.corrupt_random_bit();
  disk_contents_ = DiskContents::corrupt;
}

void SimulatedLogicNode::diverge_at_next_input() {
  get_context().trace.log("{} diverges at the next input", get_name());
  game_.value().diverge_at_next_input();
}

void SimulatedLogicNode::handle_start() {
  LogicSettings settings = settings_;
  settings_.consensus.should_bootstrap = false;
  settings.consensus.random_seed = get_context().random.draw<std::uint32_t>();
  PeerSender& peer_sender = *this;
  MessageSender& edge_sender = *this;
  game_.emplace(*installed_game_, get_context().ledger);
  has_stored_log_ = false;
  crash_on_expected_error([&] {
    node_ = std::make_unique<LogicNode>(read_clock(), settings, *game_, disk_, peer_sender, edge_sender);
    has_stored_log_ = get_status().last_index > 0;
  });
}

void SimulatedLogicNode::handle_crash() {
  node_.reset();
  game_.reset();
  // A killed process can leave a partial write too.
  disk_.cut_power();
  connections_.clear();
  observed_status_ = {};
  has_unnoticed_lost_time_ = false;
  disk_contents_ = disk_contents_ == DiskContents::intact ? DiskContents::unproven : disk_contents_;
  crash_observer_();
}

void SimulatedLogicNode::handle_timer() {
  crash_on_expected_error([this] {
    const TimePoint now = read_clock();
    while (const std::optional<DiskCompletion> completion = disk_.take_completion()) {
      node_->handle_disk_completion(now, *completion);
    }
    if (now >= node_->get_deadline()) {
      node_->handle_timeout(now);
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
  has_unnoticed_lost_time_ = has_unnoticed_lost_time_ && status.is_caught_up;
  if (status.is_caught_up && !has_unnoticed_lost_time_) {
    check_invariant(disk_contents_ != DiskContents::foreign, "{} serves on the data of another cluster", get_name());
    disk_contents_ = DiskContents::intact;
  }
  check_divergence(status, previous);
  if (status.applied_index != previous.applied_index) {
    observer_(*this, node_->get_statistics().applied_tick);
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
  // A foreign disk may name nodes that do not exist.
  if (peer.id <= peers_.size()) {
    if (SimulatedLogicNode* duplicate = peers_[peer.id - 1]->duplicate_) {
      peer_links_.send_message(*duplicate, message);
    }
    peer_links_.send_message(*peers_[peer.id - 1], std::move(message));
  }
}

void SimulatedLogicNode::handle_peer_message(NodeId sender_id, Bytes message) {
  execute([this, sender_id, data = std::move(message)] {
    crash_on_expected_error([&] { node_->handle_peer_message(read_clock(), sender_id, data); });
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
    if (get_context().planted_bug == PlantedBug::no_input_deduplication) {
      node_->handle_edge_message(read_clock(), connection_id, renumber_applied_inputs(data, node_->get_sessions()));
    } else {
      node_->handle_edge_message(read_clock(), connection_id, data);
    }
  });
}

void SimulatedLogicNode::handle_edge_disconnect(ConnectionId connection_id) {
  connections_.erase(connection_id);
  execute([this, connection_id] { node_->handle_edge_disconnect(connection_id); });
}

}  // namespace twinrender
