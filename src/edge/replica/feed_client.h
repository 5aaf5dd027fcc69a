#pragma once

#include "edge/replica/world_version.h"
#include "protocol/environment.h"
#include "protocol/tick_clock.h"

namespace twinrender {

struct FeedClientSettings {
  BootId boot_id = 0;
  /// Connection ids are the indexes of the configured feed nodes, from 0 to feed_node_count - 1.
  std::size_t feed_node_count = 0;
  std::size_t preferred_feed_index = 0;
  /// Corrupts an entity outside every view frustum in this edge's replica, for tests of the state hash.
  bool should_corrupt_hidden_state = false;
};

struct FeedOutput {
  /// In strictly increasing tick order, also across snapshots and changes of feed node.
  std::vector<WorldVersionPointer> versions;
  std::vector<AttachRejection> rejections;
  /// Set when the site directory has arrived or changed.
  std::shared_ptr<const SiteList> sites;
};

struct FeedStatistics {
  std::uint64_t received_byte_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t failover_count = 0;
  std::uint64_t malformed_message_count = 0;
};

/// An edge's side of the feed, without I/O. It subscribes on one feed node, keeps the others on standby, maintains the
/// world replica and estimates the tick clock.
class FeedClient {
 public:
  FeedClient(const FeedClientSettings& settings, const GameProfile& profile, MessageSender& sender);
  ~FeedClient();

  void handle_connect(TimePoint now, ConnectionId connection_id);
  void handle_disconnect(TimePoint now, ConnectionId connection_id);
  void handle_message(TimePoint now, ConnectionId connection_id, ByteView message);

  /// Queues command until the next poll(). It may be lost.
  void submit_command(Command command);
  /// Sends the queued commands in one message and runs the timers. The host calls it every 5 ms or more often.
  void poll(TimePoint now);
  [[nodiscard]] FeedOutput take_output();

  [[nodiscard]] const TickClock& get_clock() const;
  /// Returns the typical time from the sealing of a tick to its arrival here. Stalls and failovers barely move it.
  [[nodiscard]] Duration get_typical_delay() const;
  [[nodiscard]] FeedStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
