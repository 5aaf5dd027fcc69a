#pragma once

#include <deque>
#include <optional>

#include "protocol/environment.h"
#include "simulator/simulation_context.h"

namespace twinrender {

class SimulatedEdge;
class SimulatedLogicNode;

/// The successive connections between one edge and a logic node. Like the daemons' connections, one delivers in
/// order, stalls during a partition, closes after a timeout or a crash, and is then dialed again.
class FeedLink {
 public:
  /// feed_index is the edge's ConnectionId for this link. delay applies in each direction.
  FeedLink(SimulationContext& context, SimulatedEdge& edge, ConnectionId feed_index, Duration delay);

  /// Closes the connection without telling the edge, and dials logic_node, which may be null, from now on.
  void set_target(SimulatedLogicNode* logic_node);
  [[nodiscard]] const SimulatedLogicNode* get_target() const { return logic_node_; }

  void send_to_logic_node(Bytes message) { send_message(to_logic_node_, std::move(message)); }
  void send_to_edge(Bytes message) { send_message(to_edge_, std::move(message)); }
  /// Closes the connection, if there is one, and loses the messages in it.
  void reset() { close_connection(true); }
  /// Limits the rate towards the edge. 0 removes the limit.
  void throttle(double kbit_per_s) { to_edge_.kbit_per_s = kbit_per_s; }
  void set_delay(Duration delay) { delay_ = delay; }
  /// Opens, resumes and times out the connection. Call it every few milliseconds.
  void check_connection();

 private:
  struct Direction {
    EndpointIndex source = 0;
    EndpointIndex destination = 0;
    double kbit_per_s = 0;
    Duration departure_time{};                        ///< Of the last message.
    std::deque<std::pair<Duration, Bytes>> messages;  ///< With their arrival times, which do not decrease.
  };

  void open();
  void close_connection(bool should_tell_edge);
  void send_message(Direction& direction, Bytes message);
  void deliver_messages(Direction& direction);
  [[nodiscard]] bool has_edge_crashed() const;
  [[nodiscard]] bool has_logic_node_crashed() const;

  SimulationContext& context_;
  SimulatedEdge& edge_;
  SimulatedLogicNode* logic_node_ = nullptr;
  ConnectionId feed_index_;
  Duration delay_;
  Direction to_logic_node_;
  Direction to_edge_;
  /// The logic node's id of the open connection.
  std::optional<ConnectionId> connection_id_;
  std::optional<Duration> open_time_;
  Duration contact_time_{};
  std::uint64_t edge_crash_count_ = 0;
  std::uint64_t logic_node_crash_count_ = 0;
};

}  // namespace twinrender
