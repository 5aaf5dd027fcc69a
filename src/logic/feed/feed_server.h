#pragma once

#include <map>

#include "logic/feed/send_window.h"
#include "logic/feed/update_shards.h"
#include "protocol/burst_allowance.h"
#include "protocol/environment.h"

namespace twinrender {

/// Further subscriptions wait, so that another node's failure does not delay the edges of this one. The limit
/// rises with the connections, a third of which subscribe, so that all edges resume within 200 ms of a restart.
constexpr std::size_t get_snapshots_per_tick_max(std::size_t connection_count) {
  return std::max<std::size_t>(6, connection_count / 32);
}

/// In a large world, this limits the subscriptions of a tick instead. They then take about 5 ms of it.
inline constexpr std::int64_t subscribed_entities_per_tick_max = 80'000;
/// Records cost by their size, and this many bytes take as long.
inline constexpr std::int64_t snapshot_bytes_per_tick_max = 8U << 20U;

struct FeedServerStatistics {
  std::size_t subscribed_edge_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t snapshot_count = 0;
  /// Why a connected edge cannot be served, or empty.
  std::string edge_incompatibility;
};

/// A logic node's side of the feed: the edges' connections, their subscriptions and flow control.
class FeedServer {
 public:
  /// pool, if any, builds the updates. Its threads call report_progress, which must cause a call of
  /// send_built_updates(). If that is empty, send_tick() waits for them.
  FeedServer(const LogicState& state, const TickClock& clock, MessageSender& sender, TaskPool* pool = nullptr,
             std::function<void()> report_progress = {});

  /// Handles everything in request except its commands. Returns false if request is malformed.
  /// A pong without a subscription omits unconfirmed_clock_lead, since an edge follows its most advanced node.
  [[nodiscard]] bool handle_request(TimePoint now, ConnectionId connection_id, const FeedRequest& request,
                                    Duration unconfirmed_clock_lead = {});
  /// Returns true if request's edge belongs to this cluster or to an ancestor, or has not chosen a cluster yet. Any
  /// other edge gets only pongs.
  [[nodiscard]] bool is_edge_accepted(const FeedRequest& request) const;
  void set_cluster_id(ClusterId cluster_id) { cluster_id_ = cluster_id; }
  /// See FeedPong::cluster_aliases.
  void set_cluster_aliases(const std::vector<ClusterId>& ids) { cluster_aliases_ = ids; }
  /// See FeedPong::bootstrap_age.
  void set_bootstrap_time(TimePoint time) { bootstrap_time_ = time; }
  void set_members(std::span<const Member> members);
  /// See FeedUpdate::corrected_tick.
  void set_corrected_tick(Tick tick) { builder_.set_corrected_tick(tick); }
  /// Sets the position of the last entry that the state has applied.
  void set_position(TaggedPosition position) { builder_.set_position(position); }
  void handle_disconnect(ConnectionId connection_id);
  /// Sends the entry that the state has just applied, as soon as its tick is confirmed. While is_building() is true
  /// afterwards, the state must take no entry or snapshot, and events and its payloads must stay valid.
  void send_tick(TimePoint now, const TickEvents& events);
  [[nodiscard]] bool is_building() const { return builder_.is_building(); }
  void send_built_updates(TimePoint now);
  /// Blocks until is_building() is false.
  void finish_updates(TimePoint now);
  /// Sends the held updates up to confirmed_tick, and holds later ones. Until the first call, nothing is held. An edge
  /// with a held update up to rejected_tick gets a snapshot instead.
  void set_confirmed_tick(Tick confirmed_tick, Tick rejected_tick);
  /// A disabled server records subscriptions and sends nothing. It starts disabled.
  void set_enabled(TimePoint now, bool is_enabled);
  /// Makes every subscription continue with a snapshot. Call it when the state changes other than by an entry.
  void suspend_subscriptions();

  [[nodiscard]] FeedServerStatistics get_statistics() const;

 private:
  struct HeldUpdate {
    Tick tick = 0;
    TimePoint build_time;
    Bytes message;
  };

  struct Connection {
    BootId boot_id = 0;
    std::uint32_t visible_entity_count_max = 0;
    std::optional<GeoPosition> site_position;
    std::optional<Tick> seen_tick;  ///< See UpdateBuilder::add_edge().
    SubscriptionId subscription_id = 0;
    /// The edge has subscribed again on a newer connection, so subscription_id is not served.
    bool is_superseded = false;
    bool is_streaming = false;
    std::uint64_t sent_update_count = 0;
    /// Once it is full, the edge gets nothing more until it has acknowledged all updates, and then a snapshot.
    SendWindow window;
    RecordChangeRate change_rate;
    std::deque<HeldUpdate> held_updates;  ///< They count in window, which bounds them.
  };

  void send_records(ConnectionId connection_id, BootId boot_id, const RecordRequest& request);
  void change_subscription(Connection& connection, SubscriptionId subscription_id);
  void try_start_stream(TimePoint now, ConnectionId connection_id, Connection& connection);
  void stop_stream(Connection& connection);
  void start_waiting_streams(TimePoint now);
  void queue_updates(TimePoint now, std::vector<UpdateShards::Update> updates);
  void queue_update(TimePoint now, ConnectionId connection_id, Bytes message);
  void send_confirmed_updates(ConnectionId connection_id, Connection& connection);

  const LogicState& state_;
  const TickClock& clock_;
  MessageSender& sender_;
  UpdateShards builder_;
  std::map<ConnectionId, Connection> connections_;
  /// The view_range_cm of each connection that is refused for it.
  std::map<ConnectionId, std::int32_t> refused_view_ranges_cm_;
  ClusterId cluster_id_ = 0;
  std::vector<ClusterId> cluster_aliases_;
  std::optional<TimePoint> bootstrap_time_;
  std::vector<Member> members_;
  std::vector<FeedNode> changed_members_;  ///< See FeedPong::members.
  bool is_enabled_ = false;
  Tick confirmed_tick_ = tick_max;
  BurstAllowance snapshot_allowance_{tick_period};
  FeedServerStatistics statistics_;
};

}  // namespace twinrender
