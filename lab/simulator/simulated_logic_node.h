#pragma once

#include <map>

#include "logic/logic_node.h"
#include "simulator/feed_link.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_server.h"

namespace twinrender {

class SimulatedLogicNode;
/// The node with id N is at index N - 1.
using LogicNodeList = std::vector<std::unique_ptr<SimulatedLogicNode>>;

/// Hosts a LogicNode. A crash is a power loss for its disk, and a DiskError is a crash.
class SimulatedLogicNode final : public SimulatedServer, private PeerSender, private MessageSender {
 public:
  /// Receives the node after each event that changed its applied tick.
  using TickObserver = std::function<void(SimulatedLogicNode&, Tick)>;

  /// Only the first start bootstraps.
  SimulatedLogicNode(SimulationContext& context, NodeClock clock, EndpointIndex endpoint, LogicSettings settings,
                     const LogicNodeList& peers, TickObserver observer);

  [[nodiscard]] NodeId get_id() const { return settings_.consensus.node_id; }
  /// Requires is_running(). Change the node only from inside execute().
  [[nodiscard]] LogicNode& get_node() { return *node_; }
  /// Returns a default status unless is_running().
  [[nodiscard]] ConsensusStatus get_status();
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  /// Makes every write take longer than an election timeout, so that the node cannot be part of a quorum.
  void set_disk_stalled(bool is_stalled);
  [[nodiscard]] bool is_disk_stalled() const { return is_disk_stalled_; }

  // For FeedLink.
  [[nodiscard]] ConnectionId accept_connection(FeedLink& link);
  void handle_edge_message(ConnectionId connection_id, Bytes message);
  void handle_edge_disconnect(ConnectionId connection_id);

 private:
  void handle_start() override;
  void handle_crash() override;
  void handle_timer() override;
  void finish_event() override;
  void send_to_peer(const Member& peer, Bytes message) override;
  void send_message(ConnectionId connection_id, Bytes message) override;
  void crash_on_disk_error(const std::function<void()>& action);

  LogicSettings settings_;
  const LogicNodeList& peers_;
  TickObserver observer_;
  SimulatedDisk disk_;
  bool is_disk_stalled_ = false;
  std::map<ConnectionId, FeedLink*> connections_;
  ConnectionId last_connection_id_ = 0;
  std::unique_ptr<LogicNode> node_;
  ConsensusStatus observed_status_;
};

}  // namespace twinrender
