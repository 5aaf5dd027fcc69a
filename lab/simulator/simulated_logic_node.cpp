#include "simulator/simulated_logic_node.h"

namespace twinrender {
namespace {

constexpr Duration peer_delay = 200us;

}  // namespace

SimulatedLogicNode::SimulatedLogicNode(SimulationContext& context, NodeClock clock, EndpointIndex endpoint,
                                       LogicSettings settings, const LogicNodeList& peers, TickObserver observer)
    : SimulatedServer(context, fmt::format("logic:{}", settings.consensus.node_id), clock, endpoint),
      settings_(std::move(settings)),
      peers_(peers),
      observer_(std::move(observer)),
      disk_([this] { return read_clock(); }, context.random()) {
  set_disk_stalled(false);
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

void SimulatedLogicNode::handle_start() {
  LogicSettings settings = settings_;
  settings.consensus.should_bootstrap = get_crash_count() == 0;
  settings.consensus.random_seed = get_context().random.draw<std::uint32_t>();
  PeerSender& peer_sender = *this;
  MessageSender& edge_sender = *this;
  crash_on_disk_error([&] {
    node_ = std::make_unique<LogicNode>(read_clock(), settings, get_context().game, disk_, peer_sender, edge_sender);
  });
}

void SimulatedLogicNode::handle_crash() {
  node_.reset();
  disk_.cut_power();
  connections_.clear();
  observed_status_ = {};
}

void SimulatedLogicNode::handle_timer() {
  crash_on_disk_error([this] {
    const TimePoint now = read_clock();
    while (const std::optional<DiskCompletion> completion = disk_.take_completion()) {
      node_->handle_disk_completion(now, *completion);
    }
    if (now >= node_->get_deadline()) {
      node_->handle_timeout(now);
    }
  });
}

void SimulatedLogicNode::crash_on_disk_error(const std::function<void()>& action) {
  try {
    action();
  } catch (const DiskError& error) {
    get_context().trace.log("{}: {}", get_name(), std::string_view(error.what()));
    crash();
  }
}

void SimulatedLogicNode::finish_event() {
  if (!node_) {
    return;
  }
  set_timer(std::min(node_->get_deadline(), disk_.get_deadline()));
  const ConsensusStatus status = get_status();
  const ConsensusStatus previous = std::exchange(observed_status_, status);
  if (status.is_ready_leader != previous.is_ready_leader || status.is_caught_up != previous.is_caught_up) {
    get_context().trace.log("{}: term={} is_ready_leader={} is_caught_up={} applied_index={}", get_name(), status.term,
                            status.is_ready_leader, status.is_caught_up, status.applied_index);
  }
  if (status.applied_index != previous.applied_index) {
    observer_(*this, node_->get_statistics().applied_tick);
  }
}

void SimulatedLogicNode::send_to_peer(const Member& peer, Bytes message) {
  SimulationContext& context = get_context();
  SimulatedLogicNode& destination = *peers_.at(peer.id - 1);
  context.trace.record_message(message);
  if (!context.network.can_send(get_endpoint(), destination.get_endpoint()) || context.network.draw_loss()) {
    return;
  }
  const auto transmit = [&](Bytes copy) {
    context.scheduler.schedule_after(peer_delay + context.network.draw_jitter(), [&destination, sender_id = get_id(),
                                                                                  data = std::move(copy)]() mutable {
      destination.execute([&destination, sender_id, received = std::move(data)] {
        destination.node_->handle_peer_message(destination.read_clock(), sender_id, received);
      });
    });
  };
  if (context.network.draw_duplicate()) {
    transmit(message);
  }
  transmit(std::move(message));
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
    node_->handle_edge_message(read_clock(), connection_id, data);
  });
}

void SimulatedLogicNode::handle_edge_disconnect(ConnectionId connection_id) {
  connections_.erase(connection_id);
  execute([this, connection_id] { node_->handle_edge_disconnect(connection_id); });
}

}  // namespace twinrender
