#pragma once

#include <map>

#include "logic/consensus/consensus.h"
#include "simulator/simulation_context.h"

namespace twinrender {

class SimulatedLogicNode;

/// Carries one logic node's messages to its peers.
class PeerLinks {
 public:
  PeerLinks(SimulationContext& context, SimulatedLogicNode& source) : context_(context), source_(source) {}

  void send_message(SimulatedLogicNode& destination, Bytes message);

 private:
  /// Returns whether a planted bug has answered message in place of destination.
  [[nodiscard]] bool try_forge_reply(SimulatedLogicNode& destination, ByteView message, bool has_path);
  /// Returns how long message waits for the snapshot chunks before it, and for its own transmission.
  [[nodiscard]] Duration enqueue_message(const SimulatedLogicNode& destination, ByteView message);

  SimulationContext& context_;
  SimulatedLogicNode& source_;
  /// By destination, the time at which the last snapshot chunk has left.
  std::map<NodeId, Duration> idle_times_;
};

}  // namespace twinrender
