#include "edge/replica/spare_feed_nodes.h"

#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Covers a TLS handshake and a ping at the longest supported round trip.
constexpr Duration connect_timeout = 1s;
/// Two ping intervals of a standby.
constexpr Duration stall_duration_max = 500ms;
/// While the tier is stalled, one of this many searches includes the learners, since the voters may be out of reach.
constexpr std::uint64_t unrestricted_search_interval = 4;

bool is_advancing(TimePoint now, const std::optional<FeedConnection>& connection) {
  return connection && now - connection->get_progress_time() <= stall_duration_max;
}

/// A voter in its rejoin gate takes the edge's position from the first request, and answers none.
bool is_silent(TimePoint now, const std::optional<FeedConnection>& connection) {
  return connection && now - connection->get_receive_time() >= stall_duration_max;
}

}  // namespace

SpareFeedNodes::SpareFeedNodes(std::vector<std::uint64_t> configured_ids, BootId boot_id,
                               std::vector<FeedNode> logic_nodes)
    : configured_ids_(std::move(configured_ids)),
      logic_nodes_(std::move(logic_nodes)),
      search_index_(extend_hash(1, boot_id)),
      voter_search_index_(search_index_) {}

absl::InlinedVector<ConnectionId, spare_feed_node_count> SpareFeedNodes::update_targets(
    TimePoint now, std::span<const std::optional<FeedConnection>> connections,
    std::span<const std::optional<ConnectionId>> subscribed_ids,
    std::optional<SubscriptionId> pending_subscription_id) {
  absl::InlinedVector<ConnectionId, spare_feed_node_count> changed_ids;
  if (configured_ids_.empty()) {
    return changed_ids;
  }
  update_candidates(now, connections);
  std::size_t usable_count = 0;
  for (ConnectionId id = 0; id < configured_ids_.size(); ++id) {
    usable_count += is_advancing(now, connections[id]) && is_member(configured_ids_[id]) ? 1 : 0;
  }
  for (std::size_t index = 0; index < targets_.size(); ++index) {
    const ConnectionId id = configured_ids_.size() + index;
    std::optional<FeedNode> target = targets_[index];
    // An edge that is configured with one node, which works, gets no standby.
    const bool is_needed = usable_count < configured_ids_.size() && usable_count + index < spare_feed_node_count;
    const bool is_pending = (now - target_times_[index] < connect_timeout && !is_silent(now, connections[id])) ||
                            (connections[id] && connections[id]->get_subscription_id() == pending_subscription_id);
    const bool is_working =
        target && std::ranges::count(candidates_, *target) > 0 && (is_advancing(now, connections[id]) || is_pending);
    if (!is_needed && std::ranges::count(subscribed_ids, id) == 0) {
      target.reset();
    } else if (!is_working) {
      target = take_next_member(now, connections);
      target_times_[index] = now;
    }
    if (std::exchange(targets_[index], target) != target) {
      changed_ids.push_back(id);
    }
  }
  return changed_ids;
}

void SpareFeedNodes::update_candidates(TimePoint now, std::span<const std::optional<FeedConnection>> connections) {
  start_time_ = std::min(start_time_, now);
  if (members_.empty() && now - start_time_ >= connect_timeout) {
    set_members(logic_nodes_);
  }
  if (std::ranges::any_of(connections, std::bind_front(is_advancing, now))) {
    progress_time_ = now;
  } else if (now >= std::max(progress_time_, start_time_) + connect_timeout) {
    for (const FeedNode& node : logic_nodes_) {
      if (std::ranges::none_of(candidates_, [&](const FeedNode& candidate) {
            return candidate.id == node.id && candidate.address == node.address;
          })) {
        candidates_.push_back(node);
      }
    }
  }
}

bool SpareFeedNodes::is_member(std::uint64_t node_id) const {
  return std::ranges::count(members_, node_id, &FeedNode::id) > 0;
}

bool SpareFeedNodes::has_configured_connection(TimePoint now, const FeedNode& member,
                                               std::span<const std::optional<FeedConnection>> connections) const {
  const auto configured_id = std::ranges::find(configured_ids_, member.id);
  if (configured_id == configured_ids_.end()) {
    return false;
  }
  const auto configured_node = std::ranges::find(logic_nodes_, member.id, &FeedNode::id);
  const bool has_moved = configured_node != logic_nodes_.end() && configured_node->address != member.address;
  return !has_moved || is_advancing(now, connections[configured_id - configured_ids_.begin()]);
}

/// Returns the next member to which no connection leads.
std::optional<FeedNode> SpareFeedNodes::take_next_member(TimePoint now,
                                                         std::span<const std::optional<FeedConnection>> connections) {
  const auto search_members = [&](std::uint64_t& index, bool requires_voter) -> std::optional<FeedNode> {
    for (std::size_t step = 0; step < candidates_.size(); ++step) {
      const FeedNode& member = candidates_[++index % candidates_.size()];
      if ((member.is_voter || !requires_voter) && !has_configured_connection(now, member, connections) &&
          std::ranges::count(targets_, member) == 0) {
        return member;
      }
    }
    return std::nullopt;
  };
  // If nodes are connected and none advances, a voter's rejoin gate may wait for this edge's position. After a restart
  // of the whole tier, no node answers pings until then.
  const bool is_tier_stalled =
      std::ranges::any_of(connections, [](const auto& connection) { return connection.has_value(); }) &&
      std::ranges::none_of(connections, std::bind_front(is_advancing, now));
  if (is_tier_stalled && ++stalled_search_count_ % unrestricted_search_interval != 0) {
    if (std::optional<FeedNode> voter = search_members(voter_search_index_, true)) {
      return voter;
    }
  }
  return search_members(search_index_, false);
}

}  // namespace twinrender
