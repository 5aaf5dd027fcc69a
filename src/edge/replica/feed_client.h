#pragma once

#include <utility>

#include "edge/replica/cluster_choice.h"
#include "edge/replica/command_batcher.h"
#include "edge/replica/command_router.h"
#include "edge/replica/feed_node_selector.h"
#include "edge/replica/record_fetcher.h"
#include "edge/replica/renewal_queue.h"
#include "edge/replica/spare_feed_nodes.h"
#include "protocol/environment.h"

namespace twinrender {

struct FeedClientSettings {
  BootId boot_id = 0;
  /// Connection ids are the indexes of the configured feed nodes, from 0 to feed_node_count - 1.
  std::size_t feed_node_count = 0;
  std::size_t preferred_feed_index = 0;
  /// Corrupts replica bytes that the bundled game does not render, for tests of the state hash.
  bool should_corrupt_hidden_state = false;
  /// The node id of each configured feed node. If it is empty, the edge uses no other members.
  std::vector<std::uint64_t> feed_node_ids;
  /// Every configured logic node. They stand for the membership until a feed has named it.
  std::vector<FeedNode> logic_nodes;
  /// The only cluster that the edge joins, or 0 for that of most feed nodes.
  std::uint64_t cluster_id = 0;
  /// See FeedRequest.
  std::optional<GeoPosition> site_position;
};

struct FeedOutput {
  /// In strictly increasing tick order, also across snapshots and changes of feed node.
  std::vector<WorldVersionPointer> versions;
  std::vector<AttachRejection> rejections;
  /// Set when the nearby part of the site directory has arrived or changed.
  std::shared_ptr<const SiteList> sites;
  /// The latest result of this edge's RegisterSiteCommands.
  std::optional<SiteLease> site_lease;
  Tick site_lease_tick = 0;  ///< Of the entry with that command.
  /// The latest result of this edge's ReportStallsCommands.
  std::optional<StallDigest> stall_digest;
  Tick corrected_tick = 0;  ///< The highest FeedUpdate::corrected_tick.
};

struct FeedStatistics {
  std::uint64_t received_byte_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t failover_count = 0;
  std::uint64_t malformed_message_count = 0;
  std::uint64_t dropped_command_count = 0;
};

/// An edge's side of the feed, without I/O. It subscribes on one feed node, keeps the others on standby, maintains the
/// world replica and estimates the tick clock.
class FeedClient {
 public:
  FeedClient(const FeedClientSettings& settings, const GameProfile& profile, MessageSender& sender);

  void handle_connect(TimePoint now, ConnectionId connection_id);
  void handle_disconnect(TimePoint now, ConnectionId connection_id);
  void handle_message(TimePoint now, ConnectionId connection_id, ByteView message);
  /// More bytes of a snapshot or a large update have arrived, which now make up received_ratio of it.
  void handle_partial_message(TimePoint now, ConnectionId connection_id, double received_ratio);

  /// Queues command for the next batch. It may be lost. A RenewCommand is repeated with this edge's registrations
  /// instead.
  void submit_command(const Command& command);
  /// Sends the commands that are due in one message and runs the timers. The host calls it every 5 ms or more often.
  void poll(TimePoint now);
  [[nodiscard]] FeedOutput take_output() { return std::exchange(output_, {}); }

  [[nodiscard]] const TickClock& get_clock() const { return timing_.get_clock(); }
  /// Returns the typical time from the sealing of a tick to its arrival here. Stalls and failovers barely move it.
  [[nodiscard]] Duration get_typical_delay() const { return timing_.get_typical_delay(); }
  [[nodiscard]] FeedStatistics get_statistics() const;
  /// Returns the connection that supplies the ticks, if any.
  [[nodiscard]] std::optional<ConnectionId> get_active_connection() const { return selector_.get_active_id(); }
  /// Of the last change that FeedStatistics::failover_count counts.
  [[nodiscard]] FeedChangeReason get_last_change_reason() const { return selector_.get_last_change_reason(); }
  /// Element i is the target of connection feed_node_count + i. It changes only in poll(), which then treats that
  /// connection as closed: the host must close it before it delivers another event, and dial the new target.
  [[nodiscard]] const SpareFeedTargets& get_spare_targets() const { return spare_nodes_.get_targets(); }
  [[nodiscard]] const ClusterChoice& get_cluster_choice() const { return cluster_choice_; }
  [[nodiscard]] bool is_removed_node(std::uint64_t node_id) const { return spare_nodes_.is_removed(node_id); }

 private:
  void handle_pong(TimePoint now, ConnectionId connection_id, const FeedPong& pong);
  void handle_update(TimePoint now, ConnectionId connection_id, const FeedUpdate& update);
  void publish_states(TimePoint now);
  void publish_state(TimePoint now, FeedState state);
  void add_to_batch(const Command& command);
  void send_requests(TimePoint now);

  FeedClientSettings settings_;
  std::int32_t view_range_cm_;
  std::uint32_t visible_entity_count_max_;
  MessageSender& sender_;
  WorldVersion empty_world_;
  /// Indexed by connection id, and empty while disconnected.
  std::vector<std::optional<FeedConnection>> connections_;
  FeedTiming timing_;
  ClusterChoice cluster_choice_;
  SpareFeedNodes spare_nodes_;
  /// The membership that each node has sent, until its updates reach published_tick_.
  std::map<ConnectionId, std::vector<FeedNode>> pending_members_;
  FeedNodeSelector selector_;
  CommandRouter router_{connections_};
  /// This edge's registration, until the next poll routes it.
  std::optional<RegisterSiteCommand> registration_;
  RenewalQueue renewals_;
  CommandBatcher commands_;
  RecordFetcher record_fetcher_{connections_.size()};

  Tick published_tick_ = 0;
  WorldVersionPointer published_version_;
  std::optional<TimePoint> publish_time_;
  /// The highest tick of any update, its position and its cluster.
  std::tuple<Tick, TaggedPosition, std::uint64_t> newest_update_;
  /// The cluster of each connection's last snapshot.
  std::map<ConnectionId, std::uint64_t> snapshot_cluster_ids_;
  std::shared_ptr<const SiteList> published_sites_;
  FeedOutput output_;
  FeedStatistics statistics_;
};

}  // namespace twinrender
