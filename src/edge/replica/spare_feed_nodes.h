#pragma once

#include "edge/replica/feed_connection.h"
#include "protocol/environment.h"

namespace twinrender {

/// One feed and one standby.
inline constexpr std::size_t spare_feed_node_count = 2;
using SpareFeedTargets = std::array<std::optional<FeedNode>, spare_feed_node_count>;

/// Makes an edge follow the membership. While fewer than two of its configured feed nodes are members that advance, it
/// chooses other members for its spare connections, whose ids follow the configured ones.
class SpareFeedNodes {
 public:
  /// The search starts at an index that depends on boot_id, which spreads the edges. logic_nodes has the configured
  /// addresses, and stands for the membership if none is known after a connection's timeout. It extends the
  /// membership once no node has advanced for that long, since `recover` may continue the log of a former member.
  SpareFeedNodes(std::vector<std::uint64_t> configured_ids, BootId boot_id, std::vector<FeedNode> logic_nodes = {});

  void set_members(std::vector<FeedNode> members) {
    members_ = std::move(members);
    candidates_ = members_;
  }
  /// Returns the connections whose target has changed. subscribed_ids keep a target that is merely unnecessary.
  /// The connection with pending_subscription_id keeps its target although it does not advance.
  [[nodiscard]] absl::InlinedVector<ConnectionId, spare_feed_node_count> update_targets(
      TimePoint now, std::span<const std::optional<FeedConnection>> connections,
      std::span<const std::optional<ConnectionId>> subscribed_ids,
      std::optional<SubscriptionId> pending_subscription_id = std::nullopt);
  [[nodiscard]] const SpareFeedTargets& get_targets() const { return targets_; }
  /// Returns false while the membership is unknown.
  [[nodiscard]] bool is_removed(std::uint64_t node_id) const { return !members_.empty() && !is_member(node_id); }

 private:
  void update_candidates(TimePoint now, std::span<const std::optional<FeedConnection>> connections);
  [[nodiscard]] bool is_member(std::uint64_t node_id) const;
  /// True if a configured connection has member's address, or reaches member under another.
  [[nodiscard]] bool has_configured_connection(TimePoint now, const FeedNode& member,
                                               std::span<const std::optional<FeedConnection>> connections) const;
  [[nodiscard]] std::optional<FeedNode> take_next_member(TimePoint now,
                                                         std::span<const std::optional<FeedConnection>> connections);

  std::vector<std::uint64_t> configured_ids_;
  std::vector<FeedNode> logic_nodes_;
  std::vector<FeedNode> members_;
  /// The nodes that the search covers. It starts with members_.
  std::vector<FeedNode> candidates_;
  TimePoint start_time_ = never;
  /// The last time at which a node advanced.
  TimePoint progress_time_ = distant_past;
  std::uint64_t search_index_;
  std::uint64_t voter_search_index_;
  std::uint64_t stalled_search_count_ = 0;
  SpareFeedTargets targets_;
  std::array<TimePoint, spare_feed_node_count> target_times_{};
};

}  // namespace twinrender
