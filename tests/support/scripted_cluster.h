#pragma once

#include <functional>

#include "edge/edge_node.h"
#include "logic/logic_node.h"
#include "protocol/errors.h"
#include "protocol/seeded_random.h"
#include "simulator/simulated_disk.h"
#include "simulator/tiny_game.h"
#include "support/disk_completions.h"

namespace twinrender {

enum class Channel : std::uint8_t { uplink, downlink, feed_request, feed_response, peer };

/// The indexes are those of an edge or a logic node, as channel implies. A client has only client_address.
struct Packet {
  Channel channel{};
  std::size_t source_index = 0;
  std::size_t destination_index = 0;
  Address client_address;
  Bytes data;
};

/// Real logic nodes and edges in virtual time, for tests that write, alter or inspect single packets. Every packet
/// takes one step. The caller plays the clients.
class ScriptedCluster {
 public:
  static constexpr Duration step_duration = default_edge_poll_interval;
  static constexpr TokenKey token_key{7, {1, 2, 3}};
  static constexpr std::int64_t start_unix_s = 1'000'000;

  /// Returns when every edge is ready.
  ScriptedCluster(std::size_t edge_count, std::size_t logic_count) {
    ConsensusSettings settings{.should_bootstrap = true, .snapshot_interval_entry_count = 50};
    for (NodeId id = 1; id <= logic_count; ++id) {
      settings.seed_members.push_back({id, fmt::format("logic-{}:1", id)});
    }
    for (std::size_t index = 0; index < logic_count; ++index) {
      settings.node_id = settings.random_seed = index + 1;
      logic_hosts_.push_back(std::make_unique<LogicHost>(*this, index, settings));
    }
    for (std::size_t index = 0; index < edge_count; ++index) {
      sites.push_back({fmt::format("s{}", index + 1), {0, 0.002 * index}, {.port = static_cast<std::uint16_t>(index)}});
      edge_hosts_.push_back(std::make_unique<EdgeHost>(*this, index));
    }
    while (!std::ranges::all_of(edge_hosts_, [](const auto& host) { return host->node.get_statistics().is_ready; })) {
      check_invariant(now < start_time + 5s, "edge_count={} edges are not ready after 5 s", edge_count);
      run_step();
    }
  }

  static SessionCredentials create_credentials(SessionId session_id, std::int64_t lifetime_s = 3600) {
    return issue_credentials(token_key, session_id, start_unix_s + lifetime_s);
  }

  /// Queues packet for the next step.
  void send_packet(Packet packet) { packets_.push_back(std::move(packet)); }

  void run_step() {
    now += step_duration;
    for (Packet& packet : std::exchange(packets_, {})) {
      intercept_packet(packet);
      deliver_packet(packet);
    }
    for (const auto& host : logic_hosts_) {
      if (now >= host->node.get_deadline()) {
        host->node.handle_timeout(now);
      }
      deliver_disk_completions(now, host->disk, host->node);
    }
    for (const auto& host : edge_hosts_) {
      host->node.poll(now, start_unix_s + (now - start_time) / 1s);
      while (host->node.poll_worker(0, now, frame_batch_size) == frame_batch_size) {
      }
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      run_step();
    }
  }

  /// Bypasses the queue and intercept_packet.
  void deliver_packet(Packet& packet) {
    switch (packet.channel) {
      case Channel::uplink:
        return get_edge(packet.destination_index).handle_datagram(0, now, packet.client_address, packet.data);
      case Channel::downlink:
        return handle_downlink(packet);
      case Channel::feed_request:
        return get_logic(packet.destination_index).handle_edge_message(now, packet.source_index, packet.data);
      case Channel::feed_response:
        return get_edge(packet.destination_index).get_feed().handle_message(now, packet.source_index, packet.data);
      case Channel::peer:
        return get_logic(packet.destination_index).handle_peer_message(now, packet.source_index + 1, packet.data);
    }
  }

  [[nodiscard]] EdgeNode& get_edge(std::size_t index) { return edge_hosts_.at(index)->node; }
  [[nodiscard]] LogicNode& get_logic(std::size_t index = 0) { return logic_hosts_.at(index)->node; }

  TimePoint now = start_time;
  SeededRandom random{1};
  /// The port of a site's address is its index.
  SiteList sites;
  /// May alter each packet before its delivery.
  std::function<void(Packet&)> intercept_packet = [](Packet&) {};
  std::function<void(Packet&)> handle_downlink = [](Packet&) {};

 private:
  static constexpr TimePoint start_time{1000s};
  static constexpr std::size_t frame_batch_size = 64;

  struct LogicHost final : PeerSender, MessageSender {
    LogicHost(ScriptedCluster& owner, std::size_t node_index, const ConsensusSettings& settings)
        : cluster(owner),
          index(node_index),
          disk([&owner] { return owner.now; }, index),
          node(owner.now, {settings}, get_tiny_game(), disk, *this, *this) {}

    void send_to_peer(const Member& peer, Bytes message) override {
      if (peer.id - 1 < cluster.logic_hosts_.size()) {
        cluster.send_packet({Channel::peer, index, peer.id - 1, {}, std::move(message)});
      }
    }
    void send_message(ConnectionId edge_index, Bytes message) override {
      cluster.send_packet({Channel::feed_response, index, edge_index, {}, std::move(message)});
    }

    ScriptedCluster& cluster;
    std::size_t index;
    SimulatedDisk disk;
    LogicNode node;
  };

  struct EdgeHost final : DatagramSender, MessageSender {
    EdgeHost(ScriptedCluster& owner, std::size_t edge_index)
        : cluster(owner),
          index(edge_index),
          node(owner.now,
               {.site = owner.sites[index],
                .max_sessions = 100,
                .token_keys = {token_key},
                .feed_node_count = owner.logic_hosts_.size()},
               get_tiny_game(), std::array<DatagramSender*, 1>{this}, *this, owner.random) {
      for (ConnectionId id = 0; id < owner.logic_hosts_.size(); ++id) {
        node.get_feed().handle_connect(owner.now, id);
      }
    }

    void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override {
      for (std::size_t offset = 0; offset < data.size(); offset += segment_size) {
        const ByteView datagram = data.subspan(offset, std::min(segment_size, data.size() - offset));
        cluster.send_packet({Channel::downlink, index, 0, destination, {datagram.begin(), datagram.end()}});
      }
    }
    void send_message(ConnectionId logic_index, Bytes message) override {
      cluster.send_packet({Channel::feed_request, index, logic_index, {}, std::move(message)});
    }

    ScriptedCluster& cluster;
    std::size_t index;
    EdgeNode node;
  };

  std::vector<Packet> packets_;
  std::vector<std::unique_ptr<LogicHost>> logic_hosts_;
  std::vector<std::unique_ptr<EdgeHost>> edge_hosts_;
};

}  // namespace twinrender
