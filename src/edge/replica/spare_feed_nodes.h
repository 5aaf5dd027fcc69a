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
  /// The search starts at an index that depends on boot_id, which spreads the edges.
  SpareFeedNodes(std::vector<std::uint64_t> configured_ids, BootId boot_id);

  void set_members(std::vector<FeedNode> members) { members_ = std::move(members); }
  /// Returns the connections whose target has changed. subscribed_ids keep a target that is merely unnecessary.
  [[nodiscard]] absl::InlinedVector<ConnectionId, spare_feed_node_count> update_targets(
      TimePoint now, std::span<const std::optional<FeedConnection>> connections,
      std::span<const std::optional<ConnectionId>> subscribed_ids);
  [[nodiscard]] const SpareFeedTargets& get_targets() const { return targets_; }

 private:
  [[nodiscard]] bool is_member(std::uint64_t node_id) const;
  [[nodiscard]] std::optional<FeedNode> take_next_member();

  std::vector<std::uint64_t> configured_ids_;
  std::vector<FeedNode> members_;
  std::uint64_t search_index_;
  SpareFeedTargets targets_;
  std::array<TimePoint, spare_feed_node_count> target_times_{};
};

}  // namespace twinrender
