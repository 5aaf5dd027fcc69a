#pragma once

#include <map>

#include "edge/replica/feed_client.h"
#include "logic/logic_node.h"
#include "simulator/simulated_disk.h"
#include "support/disk_completions.h"
#include "support/logic_script.h"

namespace twinrender {

/// Three logic nodes and one edge's FeedClient in virtual time. Node n has NodeId n + 1 and ConnectionId n.
class FeedCluster : private MessageSender {
 public:
  static constexpr std::size_t node_count = 3;
  static constexpr BootId boot_id = 77;
  static constexpr Duration peer_delay = 500us;
  static constexpr Duration edge_delay = 4ms;

  /// One direction of a connection between the edge and a node. Like TCP, it holds messages while it is blocked.
  struct Link {
    bool is_blocked = false;
    Duration delay = edge_delay;
    Duration time_per_byte{};
    std::uint64_t message_count = 0;
    std::deque<std::pair<TimePoint, Bytes>> messages;

    void push_message(TimePoint time, Bytes message) {
      const TimePoint start_time = std::max(time + delay, messages.empty() ? time : messages.back().first);
      ++message_count;
      messages.emplace_back(start_time + time_per_byte * std::ssize(message), std::move(message));
    }

    void deliver_messages(TimePoint time, const auto& deliver) {
      for (; !is_blocked && !messages.empty() && messages.front().first <= time; messages.pop_front()) {
        deliver(messages.front().second);
      }
    }
  };

  struct Node final : PeerSender, MessageSender {
    Node(FeedCluster& owner, NodeId node_id)
        : cluster(owner), id(node_id), disk([&owner] { return owner.get_node_time(); }, id) {}

    void send_to_peer(const Member& peer, Bytes message) override {
      if (Node& target = *cluster.nodes[peer.id - 1];
          !is_isolated && !target.is_isolated && target.logic && peer.id != unreachable_id) {
        egress_idle_time =
            std::max(egress_idle_time, cluster.get_node_time()) + cluster.peer_time_per_byte * std::ssize(message);
        target.inbox.emplace(egress_idle_time + peer_delay + egress_delay + target.ingress_delay,
                             std::pair(id, std::move(message)));
      }
    }
    void send_message(ConnectionId, Bytes message) override {
      downlink.push_message(cluster.get_node_time(), std::move(message));
    }

    FeedCluster& cluster;
    NodeId id;
    SimulatedDisk disk;
    std::optional<LogicNode> logic;
    const Game* game = &cluster.game;  ///< The build of the next start.
    bool is_isolated = false;          ///< From its peers.
    bool is_paused = false;
    Duration ingress_delay{};   ///< Of the messages from its peers, beyond peer_delay.
    Duration egress_delay{};    ///< Of those to its peers.
    NodeId unreachable_id = 0;  ///< The peer that gets none of this node's messages.
    TimePoint egress_idle_time;
    TimePoint processing_end_time;
    std::multimap<TimePoint, std::pair<NodeId, Bytes>> inbox;
    Link uplink;
    Link downlink;
  };

  explicit FeedCluster(Duration startup_duration = 3s) : client({boot_id, node_count, 0}, game.get_profile(), *this) {
    for (std::size_t index = 0; index < node_count; ++index) {
      nodes.push_back(std::make_unique<Node>(*this, index + 1));
    }
    for (std::size_t index = 0; index < node_count; ++index) {
      start_node(index, true);
    }
    run_for(startup_duration);
  }

  void start_node(std::size_t index, bool should_bootstrap = false) {
    Node& node = *nodes[index];
    const ConsensusSettings settings{.node_id = node.id,
                                     .seed_members = {{1, "logic-1:1"}, {2, "logic-2:1"}, {3, "logic-3:1"}},
                                     .should_bootstrap = should_bootstrap,
                                     .snapshot_interval_entry_count = snapshot_interval_entry_count,
                                     .random_seed = ++start_count_};
    LogicSettings logic_settings{.consensus = settings, .read_processing_clock = [this] { return get_node_time(); }};
    edit_settings(logic_settings);
    node.logic.emplace(now, logic_settings, *node.game, node.disk, node, node);
    node.processing_end_time = now + std::exchange(processing_time_, {});
    client.handle_connect(now, index);
  }

  void kill_node(std::size_t index) {
    Node& node = *nodes[index];
    node.logic.reset();
    node.disk.cut_power();
    node.inbox.clear();
    node.uplink = {};
    node.downlink = {};
    client.handle_disconnect(now, index);
  }

  void restart_node(std::size_t index, const Game& build) {
    kill_node(index);
    nodes[index]->game = &build;
    start_node(index);
  }

  /// Repeats the session's next input until it commits, like an edge. Returns false after a timeout.
  [[nodiscard]] bool try_commit_tap(SessionId session_id) {
    const InputSequence sequence = version->find_session(session_id)->input_sequence;
    for (const TimePoint end = now + 5s; now < end; run_for(10ms)) {
      const SessionView& session = *version->find_session(session_id);
      if (session.input_sequence > sequence) {
        return true;
      }
      client.submit_command(InputCommand{session_id, sequence + 1, sequence, {1}, session.incarnation_number});
    }
    return false;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += time_step) {
      for (std::size_t index = 0; index < node_count; ++index) {
        run_node(*nodes[index]);
        nodes[index]->downlink.deliver_messages(now, [&](ByteView bytes) { client.handle_message(now, index, bytes); });
      }
      if (now.time_since_epoch() % 2ms == 0ms) {
        client.poll(now);
      }
      collect_output();
    }
  }

  /// Returns the ready leader with the highest term.
  [[nodiscard]] std::size_t find_leader() const {
    std::map<std::uint64_t, std::size_t> leaders;
    for (std::size_t index = 0; index < node_count; ++index) {
      if (nodes[index]->logic && nodes[index]->logic->get_consensus().get_status().is_ready_leader) {
        leaders[nodes[index]->logic->get_consensus().get_status().term] = index;
      }
    }
    check_invariant(!leaders.empty(), "no leader at time_ns={}", now.time_since_epoch().count());
    return leaders.rbegin()->second;
  }

  [[nodiscard]] OperatorRequests& get_operator_requests() {
    return *nodes[find_leader()]->logic->find_operator_requests();
  }
  void submit_operator_command(const Command& command) {
    get_operator_requests().add_command(now, command, now + operator_request_lifetime);
  }

  /// Makes the edge's preferred node a follower.
  void move_leader_from_first_node() {
    if (find_leader() == 0) {
      nodes[0]->logic->get_consensus().transfer_leadership(now);
      run_for(2s);
    }
  }

  /// Blocks the node that is handling an event for duration. Only a game's rules may call it.
  void add_processing_time(Duration duration) { processing_time_ += duration; }

  /// Returns the longest time without a new version since the last call.
  Duration take_longest_gap() { return std::max(std::exchange(longest_gap_, {}), now - version_time_); }

  TimePoint now{1000s};
  /// The transmission time on a node's egress, which its messages to all peers share.
  Duration peer_time_per_byte{};
  std::uint64_t snapshot_interval_entry_count = 100;                          ///< Of the next start.
  std::function<void(LogicSettings&)> edit_settings = [](LogicSettings&) {};  ///< Of the next start.
  MarkerGame game;
  std::vector<std::unique_ptr<Node>> nodes;
  FeedClient client;
  WorldVersionPointer version;
  std::shared_ptr<const SiteList> sites;
  std::vector<AttachRejection> rejections;
  std::optional<SiteLease> site_lease;
  Tick corrected_tick = 0;
  /// The versions whose previous tick was not the tick of the version before them.
  std::size_t skip_count = 0;
  /// Permits a version whose previous tick lies before the last version.
  bool is_rollback_expected = false;

 private:
  static constexpr Duration time_step = 250us;

  void send_message(ConnectionId index, Bytes message) override {
    nodes[index]->uplink.push_message(now, std::move(message));
  }

  /// Returns the time of the node that is handling an event.
  [[nodiscard]] TimePoint get_node_time() const { return now + processing_time_; }

  void run_node(Node& node) {
    if (!node.logic || node.is_paused || now < node.processing_end_time) {
      return;
    }
    if (now >= node.logic->get_deadline()) {
      node.logic->handle_timeout(get_node_time());
    }
    deliver_disk_completions(get_node_time(), node.disk, *node.logic);
    while (!node.inbox.empty() && node.inbox.begin()->first <= now) {
      const auto [sender_id, message] = std::move(node.inbox.extract(node.inbox.begin()).mapped());
      node.logic->handle_peer_message(get_node_time(), sender_id, message);
    }
    node.uplink.deliver_messages(now,
                                 [&](ByteView bytes) { node.logic->handle_edge_message(get_node_time(), 1, bytes); });
    node.processing_end_time = now + std::exchange(processing_time_, {});
  }

  void collect_output() {
    FeedOutput output = client.take_output();
    for (WorldVersionPointer& next : output.versions) {
      if (version) {
        check_invariant(next->get_tick() > version->get_tick() &&
                            (is_rollback_expected || next->get_previous_tick() >= version->get_tick()),
                        "tick={} with previous_tick={} must follow the last tick={}", next->get_tick(),
                        next->get_previous_tick(), version->get_tick());
        skip_count += next->get_previous_tick() == version->get_tick() ? 0 : 1;
        longest_gap_ = std::max(longest_gap_, now - version_time_);
      }
      version = std::move(next);
      version_time_ = now;
    }
    corrected_tick = std::max(corrected_tick, output.corrected_tick);
    site_lease = output.site_lease ? output.site_lease : site_lease;
    sites = output.sites ? output.sites : sites;
    rejections.insert(rejections.end(), output.rejections.begin(), output.rejections.end());
  }

  std::uint32_t start_count_ = 0;
  Duration processing_time_{};
  TimePoint version_time_;
  Duration longest_gap_{};
};

}  // namespace twinrender
