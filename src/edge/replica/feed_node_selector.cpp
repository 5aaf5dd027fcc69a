#include "edge/replica/feed_node_selector.h"

#include <utility>

namespace twinrender {
namespace {

constexpr Duration standby_ping_interval = 250ms;
constexpr Duration failover_ping_interval = 15ms;
/// After this long without a healthy feed the cause is an outage, and pings slow down to outage_ping_interval.
constexpr Duration failover_duration_max = 1s;
constexpr Duration outage_ping_interval = 50ms;

/// An active node that recovers within this time stays active.
constexpr Duration stall_duration_max = 250ms;
/// The candidate and the backoff end when the active node has been healthy for this long. If it stalls again sooner,
/// the candidate replaces it.
constexpr Duration recovery_duration = 1s;
/// After a start of the edge or of the logic tier, the preferred node gets this much longer to answer than another.
constexpr Duration preferred_answer_timeout = 150ms;
/// An edge without a first subscription has no players. If no node answers at once, the tier is starting too, and the
/// timeout grows to twice the time until that answer, up to this.
constexpr Duration initial_answer_timeout_max = 3s;

/// Candidates start at least this many snapshot durations apart, so that snapshots do not fill a throttled link.
constexpr int backoff_factor = 8;
constexpr Duration backoff_min = 100ms;
constexpr Duration backoff_max = 8s;
constexpr Duration candidate_timeout_min = 500ms;
/// Each timeout doubles the next one up to this, which must exceed the transmission time of any snapshot.
constexpr Duration candidate_timeout_max = 128s;

/// The edge returns to its preferred node when that has been healthy for one to two times this.
constexpr Duration return_delay_min = 5s;
/// The delay grows by this factor, up to return_delay_max, if the node stalls again within return_delay_max of a
/// return.
constexpr int return_delay_factor = 4;
constexpr Duration return_delay_max = 80s;
/// A pong is as old as the ping interval, so a healthy standby's applied tick trails by up to this many ticks.
constexpr TickCount standby_lag_max = count_ticks(standby_ping_interval) + 5;

}  // namespace

std::string_view get_name(FeedChangeReason reason) {
  constexpr std::array names{"disconnected", "malformed_update", "late", "unresponsive", "preferred_recovered"};
  return names.at(static_cast<std::size_t>(reason));
}

bool FeedNodeSelector::is_late(TimePoint now, ConnectionId id) const {
  return timing_.is_late(now, connections_[id]->get_delivered_tick(), connections_[id]->get_path_delay());
}

bool FeedNodeSelector::is_healthy(TimePoint now, ConnectionId id) const {
  return !is_late(now, id) && connections_[id]->is_responsive(now);
}

/// Returns a responsive node that is at most a few ticks behind the most advanced one. The search starts at the
/// preferred node and continues from search_offset_.
std::optional<ConnectionId> FeedNodeSelector::find_most_advanced(TimePoint now, const auto& is_eligible) const {
  constexpr TickCount lead_min = 3;
  std::optional<ConnectionId> best_id;
  for (std::size_t step = 0; step <= connections_.size(); ++step) {
    const ConnectionId id = step == 0 ? preferred_id_ : (search_offset_ + step) % connections_.size();
    if (!connections_[id] || !connections_[id]->is_responsive(now) || !is_eligible(id)) {
      continue;
    }
    if (!best_id || connections_[id]->get_applied_tick() >= connections_[*best_id]->get_applied_tick() + lead_min) {
      best_id = id;
    }
  }
  return best_id;
}

void FeedNodeSelector::poll(TimePoint now) {
  start_time_ = std::min(start_time_, now);
  if (is_active_healthy(now)) {
    unhealthy_start_time_ = never;
  } else {
    unhealthy_start_time_ = std::min(unhealthy_start_time_, now);
    last_unhealthy_time_ = now;
  }
  if (now - last_unhealthy_time_ >= recovery_duration) {
    // A return awaits its snapshot, since the next attempt would need one of the same size.
    const bool is_returning = candidate_id_ && pending_reason_ == FeedChangeReason::preferred_recovered;
    snapshot_duration_ = is_returning ? snapshot_duration_ : Duration{};
    if (is_attempt_due(now) && (!is_returning || has_candidate_delivered_)) {
      end_subscription(candidate_id_);
    }
  }
  const bool is_return_due = should_return_to_preferred(now);
  if (!is_attempt_due(now)) {
    return;
  }
  if (is_return_due) {
    preferred_unhealthy_time_ = now;
    return_retry_delay_ = std::min(2 * std::max(return_retry_delay_, return_delay_min), return_delay_max);
    pending_reason_ = FeedChangeReason::preferred_recovered;
    start_candidate(now, preferred_id_);
  } else if (const std::optional<ConnectionId> replacement_id = choose_replacement(now)) {
    if (active_id_) {
      pending_reason_ = is_active_late(now) ? FeedChangeReason::late : FeedChangeReason::unresponsive;
    }
    start_candidate(now, *replacement_id);
  }
}

Duration FeedNodeSelector::get_candidate_timeout() const {
  return std::clamp(2 * snapshot_duration_, candidate_timeout_min, candidate_timeout_max);
}

std::optional<SubscriptionId> FeedNodeSelector::get_pending_subscription_id(TimePoint now) const {
  // A candidate that no standby replaces at its timeout gets as long again. A delivered snapshot may have the tick of
  // the last pong, so only the update behind it shows progress.
  const Duration timeout =
      has_candidate_delivered_ ? snapshot_duration_ + candidate_timeout_min : 2 * get_candidate_timeout();
  return now - candidate_start_time_ < timeout ? std::optional(last_subscription_id_) : std::nullopt;
}

/// Returns true if the candidate has timed out, or else if the backoff has ended.
bool FeedNodeSelector::is_attempt_due(TimePoint now) const {
  const Duration elapsed = now - candidate_start_time_;
  if (candidate_id_) {
    const Duration timeout = get_candidate_timeout();
    // Another node would start from the first byte, and get twice the timeout. A snapshot that ends by then continues.
    const auto [transfer_time, ratio] = connections_[*candidate_id_]->get_transfer();
    const bool is_ending =
        !has_candidate_delivered_ && now - transfer_time < timeout && elapsed * (1 - ratio) <= 2 * timeout * ratio;
    return elapsed >= timeout && !is_ending;
  }
  return elapsed >=
         (active_id_ ? std::clamp(backoff_factor * snapshot_duration_, backoff_min, backoff_max) : backoff_min);
}

bool FeedNodeSelector::should_return_to_preferred(TimePoint now) {
  const std::optional<FeedConnection>& preferred = connections_[preferred_id_];
  if (active_id_ == preferred_id_ || !is_active_healthy(now) || !preferred || !preferred->is_responsive(now) ||
      preferred->get_applied_tick() + standby_lag_max < connections_[*active_id_]->get_delivered_tick()) {
    preferred_unhealthy_time_ = now;
  }
  const Duration delay = std::max({return_delay_, return_retry_delay_, return_delay_min});
  return now - preferred_unhealthy_time_ >= delay + Duration(search_offset_ % delay.count());
}

std::optional<ConnectionId> FeedNodeSelector::choose_replacement(TimePoint now) const {
  return find_most_advanced(now, [&](ConnectionId id) {
    const FeedConnection& standby = *connections_[id];
    if (id == active_id_ || id == candidate_id_) {
      return false;
    }
    if (!active_id_) {
      const Duration initial_timeout = promotion_count_ == 0 ? 2 * (standby.get_first_pong_time() - start_time_) : 0s;
      return id == preferred_id_ ||
             now - standby.get_first_pong_time() >=
                 std::clamp(initial_timeout, preferred_answer_timeout, initial_answer_timeout_max);
    }
    // After a stall of this edge or of the whole tier, one pong may overtake the active node's messages. Two do not.
    const FeedConnection::Answer& answer = standby.get_earlier_answer();
    return answer.ping_time >= unhealthy_start_time_ &&
           (answer.applied_tick > connections_[*active_id_]->get_delivered_tick() || !is_active_late(now));
  });
}

void FeedNodeSelector::abandon_candidate(TimePoint now) {
  if (candidate_id_ && !has_candidate_delivered_ && is_attempt_due(now)) {
    snapshot_duration_ = get_candidate_timeout();
  }
  end_subscription(candidate_id_);
}

void FeedNodeSelector::start_candidate(TimePoint now, ConnectionId id) {
  abandon_candidate(now);
  candidate_id_ = id;
  candidate_start_time_ = now;
  has_candidate_delivered_ = false;
  connections_[id]->set_subscription(++last_subscription_id_);
}

void FeedNodeSelector::end_subscription(std::optional<ConnectionId>& id) {
  if (id) {
    connections_[*std::exchange(id, std::nullopt)]->set_subscription(0);
  }
}

void FeedNodeSelector::handle_update(TimePoint now, ConnectionId connection_id) {
  if (candidate_id_ != connection_id || connections_[connection_id]->get_delivered_tick() == 0) {
    return;
  }
  if (!std::exchange(has_candidate_delivered_, true)) {
    snapshot_duration_ = now - candidate_start_time_;
  }
  if (should_promote_candidate(now)) {
    update_return_delay(now);
    ++promotion_count_;
    last_change_reason_ = pending_reason_;
    end_subscription(active_id_);
    std::swap(active_id_, candidate_id_);
  }
}

void FeedNodeSelector::update_return_delay(TimePoint now) {
  if (candidate_id_ == preferred_id_) {
    return_retry_delay_ = {};
  }
  if (pending_reason_ == FeedChangeReason::preferred_recovered) {
    return_time_ = now;
  } else if (active_id_ == preferred_id_) {
    return_delay_ = now - return_time_ < return_delay_max
                        ? std::clamp(return_delay_factor * return_delay_, return_delay_min, return_delay_max)
                        : return_delay_min;
  }
}

bool FeedNodeSelector::should_promote_candidate(TimePoint now) const {
  if (!active_id_) {
    return true;
  }
  const bool is_change_due = pending_reason_ == FeedChangeReason::preferred_recovered ||
                             (unhealthy_start_time_ != never &&
                              now - std::min(unhealthy_start_time_, candidate_start_time_) >= stall_duration_max);
  return is_change_due && (!is_late(now, *candidate_id_) || connections_[*candidate_id_]->get_delivered_tick() >
                                                                connections_[*active_id_]->get_delivered_tick());
}

void FeedNodeSelector::handle_failure(TimePoint now, ConnectionId connection_id, FeedChangeReason reason) {
  if (active_id_ == connection_id) {
    pending_reason_ = reason;
    end_subscription(active_id_);
  } else if (candidate_id_ == connection_id) {
    abandon_candidate(now);
  }
}

Duration FeedNodeSelector::get_ping_interval(TimePoint now) const {
  if (unhealthy_start_time_ == never) {
    return standby_ping_interval;
  }
  return now - unhealthy_start_time_ < failover_duration_max ? failover_ping_interval : outage_ping_interval;
}

std::optional<ConnectionId> FeedNodeSelector::choose_command_target(TimePoint now) const {
  const std::optional<ConnectionId> subscribed_id = active_id_ ? active_id_ : candidate_id_;
  const std::optional<ConnectionId> best_id =
      is_active_healthy(now) ? active_id_ : find_most_advanced(now, [](ConnectionId) { return true; });
  return best_id ? best_id : subscribed_id;
}

}  // namespace twinrender
