#pragma once

#include <atomic>
#include <stop_token>

#include "daemon/cluster_config.h"
#include "history/histogram.h"
#include "protocol/feed_messages.h"
#include "runner/logic_benchmark/synthetic_city.h"
#include "runtime/tls/dialer.h"

namespace twinrender {

/// In populate, only the players of the central edge join, which starts the creation of RulesLoad::entity_count.
enum class BenchmarkPhase : std::uint8_t { subscribe, populate, join, warm_up, measure, finish };

/// The resolution of the histograms below.
inline constexpr Duration benchmark_time_unit = 50us;

/// Covers BenchmarkPhase::measure.
struct DriverStatistics {
  CommandCounts commands;
  std::uint64_t update_count = 0;
  double deferred_share_sum = 0;  ///< Over the updates.
  std::uint64_t feed_byte_count = 0;
  /// A node sends an edge another snapshot after the edge has fallen behind.
  std::uint64_t snapshot_count = 0;
  std::uint64_t lost_connection_count = 0;
  std::uint64_t node_change_count = 0;
  /// A tick that an edge skips counts with the arrival of its next snapshot.
  Histogram seal_to_arrival;
  /// From the scheduled time of an edge's command batch to its sending.
  Histogram send_delay;

  void merge(const DriverStatistics& other);
};

/// Edges that share a thread. Like a real edge, each has a TLS connection to its feed node, sends up to two command
/// batches per tick, renews its lease, pings, and decodes and acknowledges updates. It tracks only its sessions'
/// sequences. Instead of standbys, the edges share one connection to each node. An edge whose node is 250 ms behind
/// another connects to that one, and returns after 5 s if its first node has caught up.
class SyntheticEdges {
 public:
  SyntheticEdges(const ClusterConfig& cluster, const GameProfile& profile, SyntheticCity& city,
                 const std::atomic<BenchmarkPhase>& phase);

  /// Each feed_node must outlive this object. The edges can change to the nodes of add_standby().
  void add_standby(const LogicConfig& feed_node);
  void add_edge(std::uint64_t edge_index, const LogicConfig& feed_node);
  /// Returns once stop_token is set.
  DriverStatistics drive_edges(const std::stop_token& stop_token);

 private:
  struct Edge {
    std::uint64_t index = 0;
    const LogicConfig* preferred_node = nullptr;
    const LogicConfig* node = nullptr;
    std::shared_ptr<Dialer> dialer;
    SubscriptionId subscription_id = 0;
    Tick tick = 0;  ///< Of the last update.
    TimePoint connection_time;
    std::uint64_t received_update_count = 0;
    DeferredShare deferred_share = 0;
    Bytes second_batch;  ///< Of the current tick.
  };

  struct Standby {
    const LogicConfig* node = nullptr;
    std::shared_ptr<Dialer> dialer;
    Tick tick = 0;  ///< Of the last pong.
  };

  void ping_standbys() const;
  void connect_edge(Edge& edge, const LogicConfig& feed_node);
  void choose_feed_node(Edge& edge);
  void send_first_batch(Edge& edge, Tick tick, BenchmarkPhase phase);
  void send_request(const Edge& edge, ByteView commands, bool should_ping) const;
  void handle_message(Edge& edge, ByteView message);

  std::int32_t view_range_cm_;
  std::uint32_t visible_entity_count_max_;
  SyntheticCity& city_;
  const std::atomic<BenchmarkPhase>& phase_;
  LocalNode local_node_;
  std::deque<Edge> edges_;
  std::deque<Standby> standbys_;
  TickClock clock_;
  Duration round_trip_min_ = Duration::max();
  DriverStatistics statistics_;
};

}  // namespace twinrender
