#pragma once

#include "edge/replica/feed_timing.h"
#include "protocol/environment.h"

namespace twinrender {

enum class FeedChangeReason : std::uint8_t { disconnected, malformed_update, late, unresponsive, preferred_recovered };
[[nodiscard]] std::string_view get_name(FeedChangeReason reason);

/// Decides on which connections an edge subscribes.
///
/// While the active node is unhealthy, the edge also subscribes on a candidate, and either may supply a tick. The
/// candidate replaces the active node only if that stays unhealthy for longer than a machine's ordinary stall, or
/// stalls again.
class FeedNodeSelector {
 public:
  FeedNodeSelector(std::span<std::optional<FeedConnection>> connections, const FeedTiming& timing,
                   ConnectionId preferred_id, std::size_t search_offset)
      : connections_(connections), timing_(timing), preferred_id_(preferred_id), search_offset_(search_offset) {}

  void poll(TimePoint now);
  /// Call it after each valid update.
  void handle_update(TimePoint now, ConnectionId connection_id);
  /// Call it before a connection is reset, and after a malformed update.
  void handle_failure(TimePoint now, ConnectionId connection_id, FeedChangeReason reason);

  [[nodiscard]] std::optional<ConnectionId> get_active_id() const { return active_id_; }
  /// Returns the active connection and the candidate.
  [[nodiscard]] std::array<std::optional<ConnectionId>, 2> get_subscribed_ids() const {
    return {active_id_, candidate_id_};
  }
  /// Returns the newest subscription while its snapshot may still delay the other messages of its connection.
  [[nodiscard]] std::optional<SubscriptionId> get_pending_subscription_id(TimePoint now) const;
  [[nodiscard]] bool is_active_late(TimePoint now) const { return !active_id_ || is_late(now, *active_id_); }
  [[nodiscard]] bool is_active_healthy(TimePoint now) const { return active_id_ && is_healthy(now, *active_id_); }
  [[nodiscard]] Duration get_ping_interval(TimePoint now) const;
  [[nodiscard]] std::optional<ConnectionId> choose_command_target(TimePoint now) const;
  /// Returns how often a subscription has become the active one, without the first.
  [[nodiscard]] std::uint64_t get_change_count() const { return std::max<std::uint64_t>(promotion_count_, 1) - 1; }
  [[nodiscard]] FeedChangeReason get_last_change_reason() const { return last_change_reason_; }

 private:
  [[nodiscard]] bool is_late(TimePoint now, ConnectionId id) const;
  [[nodiscard]] bool is_healthy(TimePoint now, ConnectionId id) const;
  [[nodiscard]] Duration get_candidate_timeout() const;
  [[nodiscard]] bool is_attempt_due(TimePoint now) const;
  [[nodiscard]] bool should_return_to_preferred(TimePoint now);
  [[nodiscard]] bool should_promote_candidate(TimePoint now) const;
  [[nodiscard]] std::optional<ConnectionId> choose_replacement(TimePoint now) const;
  [[nodiscard]] std::optional<ConnectionId> find_most_advanced(TimePoint now, const auto& is_eligible) const;
  /// Call it before the candidate replaces the active node.
  void update_return_delay(TimePoint now);
  void start_candidate(TimePoint now, ConnectionId id);
  /// Doubles the next candidate's timeout if this one has timed out without a snapshot.
  void abandon_candidate(TimePoint now);
  void end_subscription(std::optional<ConnectionId>& id);

  std::span<std::optional<FeedConnection>> connections_;
  const FeedTiming& timing_;
  ConnectionId preferred_id_;
  /// Differs between edges, which spreads them over nodes and over time.
  std::size_t search_offset_;

  std::optional<ConnectionId> active_id_;
  std::optional<ConnectionId> candidate_id_;
  SubscriptionId last_subscription_id_ = 0;
  TimePoint candidate_start_time_ = distant_past;
  bool has_candidate_delivered_ = false;
  /// How long the last candidate took to deliver or to time out. It is 0 once the active node has recovered.
  Duration snapshot_duration_{};
  /// The first poll of the active node's current unhealthy period.
  TimePoint unhealthy_start_time_ = never;
  TimePoint last_unhealthy_time_ = distant_past;
  TimePoint preferred_unhealthy_time_ = distant_past;
  TimePoint start_time_ = never;
  TimePoint return_time_ = distant_past;
  Duration return_retry_delay_{};  ///< Doubles with each attempt to return, until one succeeds.
  Duration return_delay_{};        ///< 0 until the edge has left the preferred node for a stall.
  FeedChangeReason pending_reason_{};
  FeedChangeReason last_change_reason_{};
  std::uint64_t promotion_count_ = 0;
};

}  // namespace twinrender
