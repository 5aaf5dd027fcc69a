#pragma once

#include "simulator/simulated_process.h"

namespace twinrender {

/// A process with an endpoint in the ServerNetwork: a logic node or an edge.
class SimulatedServer : public SimulatedProcess {
 public:
  SimulatedServer(SimulationContext& context, std::string name, NodeClock clock, EndpointIndex endpoint)
      : SimulatedProcess(context, std::move(name), clock), endpoint_(endpoint) {}

  [[nodiscard]] EndpointIndex get_endpoint() const { return endpoint_; }
  [[nodiscard]] bool is_isolated() const { return isolation_count_ > 0; }

  /// Silently drops all traffic to and from this server, until a matching reconnect().
  void isolate() {
    get_context().trace.log("{} is isolated", get_name());
    ++isolation_count_;
    apply_to_all_paths(&ServerNetwork::block);
  }

  void reconnect() {
    get_context().trace.log("{} is reconnected", get_name());
    --isolation_count_;
    apply_to_all_paths(&ServerNetwork::unblock);
  }

 private:
  void apply_to_all_paths(void (ServerNetwork::*change)(EndpointIndex, EndpointIndex)) {
    ServerNetwork& network = get_context().network;
    for (EndpointIndex other = 0; other < network.get_endpoint_count(); ++other) {
      (network.*change)(endpoint_, other);
      (network.*change)(other, endpoint_);
    }
  }

  EndpointIndex endpoint_;
  int isolation_count_ = 0;
};

}  // namespace twinrender
