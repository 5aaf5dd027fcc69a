#include "edge/replica/feed_client.h"

#include "world/state_hash.h"

namespace twinrender {
namespace {

constexpr Duration standby_ping_interval = 250ms;
constexpr Duration failover_ping_interval = 15ms;
/// After this long without a healthy feed the cause is an outage, and pings slow down to outage_ping_interval.
constexpr Duration failover_duration_max = 1s;
constexpr Duration outage_ping_interval = 100ms;

/// The backoff doubles with each candidate, so a throttled link does not carry one snapshot after another.
constexpr Duration candidate_backoff_min = 200ms;
constexpr Duration candidate_backoff_max = 8s;
constexpr Duration candidate_timeout_min = 500ms;
/// The backoff ends when the feed has been healthy for this long. It is also its limit while the active node is silent.
constexpr Duration backoff_reset_duration = 1s;
/// A running node answers several failover pings within this time.
constexpr Duration stopped_node_silence = 100ms;

/// The edge returns to its preferred node when that has been healthy for one to two times this, by its boot id.
constexpr Duration return_delay_min = 5s;
/// A pong is as old as the ping interval, so a healthy standby's applied tick trails by up to this many ticks.
constexpr TickCount standby_lag_max = count_ticks(standby_ping_interval) + 5;

constexpr std::size_t command_queue_size_max = 1U << 20U;
/// Commands leave at the last poll that gives the feed node this long to forward them to the leader before a seal.
constexpr Duration command_forwarding_time = 3ms;

}  // namespace

FeedClient::FeedClient(const FeedClientSettings& settings, const GameProfile& profile, MessageSender& sender)
    : settings_(settings),
      view_range_cm_(profile.view_range_cm),
      sender_(sender),
      empty_world_(profile, settings.should_corrupt_hidden_state),
      connections_(settings.feed_node_count + (settings.feed_node_ids.empty() ? 0 : spare_feed_node_count)),
      cluster_choice_(settings.feed_node_count),
      spare_nodes_(settings.feed_node_ids, settings.boot_id) {
  check_invariant(settings.preferred_feed_index < settings.feed_node_count,
                  "preferred_feed_index={} must be below feed_node_count={}", settings.preferred_feed_index,
                  settings.feed_node_count);
}

void FeedClient::handle_connect(TimePoint now, ConnectionId connection_id) {
  handle_disconnect(now, connection_id);
  connections_.at(connection_id).emplace(now);
  if (cluster_choice_.get_cluster_id() && !active_id_ && !candidate_id_ &&
      connection_id == settings_.preferred_feed_index) {
    start_candidate(now, connection_id);
  }
  send_requests(now);
}

void FeedClient::handle_disconnect(TimePoint /*now*/, ConnectionId connection_id) {
  if (connections_.at(connection_id)) {
    if (active_id_ == connection_id || candidate_id_ == connection_id) {
      candidate_backoff_ = {};
    }
    end_subscription(connection_id);
    connections_[connection_id].reset();
  }
}

void FeedClient::handle_message(TimePoint now, ConnectionId connection_id, ByteView message) {
  std::optional<FeedConnection>& connection = connections_.at(connection_id);
  if (!connection) {
    return;
  }
  statistics_.received_byte_count += message.size();
  const std::optional<FeedResponse> response = decode_message<FeedResponse>(message);
  if (!response) {
    ++statistics_.malformed_message_count;
    // The message may have been an update, which the node expects to be acknowledged.
    if (!message.empty() && message.front() == FeedResponse(FeedUpdate{}).index()) {
      connection->count_update();
      WireReader reader(message.subspan(1));
      SubscriptionId subscription_id = 0;
      reader(subscription_id);
      // An update of an ended subscription must not end its successor.
      if (!reader.is_valid() || subscription_id == connection->get_subscription_id()) {
        end_subscription(connection_id);
      }
    }
  } else if (const auto* update = std::get_if<FeedUpdate>(&*response)) {
    handle_update(now, connection_id, *update);
  } else {
    handle_pong(now, connection_id, std::get<FeedPong>(*response));
  }
}

void FeedClient::handle_pong(TimePoint now, ConnectionId connection_id, const FeedPong& pong) {
  const bool was_chosen = cluster_choice_.get_cluster_id().has_value();
  if (!cluster_choice_.handle_answer(now, connection_id, pong.cluster_id)) {
    return;
  }
  const ConnectionId preferred_id = settings_.preferred_feed_index;
  if (!was_chosen && connections_[preferred_id] && !cluster_choice_.list_foreign_nodes().contains(preferred_id)) {
    start_candidate(now, preferred_id);
  }
  if (connections_[connection_id]->handle_pong(now, pong)) {
    timing_.update_clock(now, connections_, published_tick_);
  } else {
    ++statistics_.malformed_message_count;
  }
}

void FeedClient::handle_update(TimePoint now, ConnectionId connection_id, const FeedUpdate& update) {
  connections_[connection_id]->count_update();
  if (!connections_[connection_id]->handle_update(now, update, empty_world_)) {
    ++statistics_.malformed_message_count;
    end_subscription(connection_id);
    return;
  }
  timing_.update_clock(now, connections_, published_tick_);
  if (update.is_snapshot) {
    ++statistics_.snapshot_count;
  } else if (active_id_ == connection_id) {
    timing_.record_arrival(now, update.tick);
  }
  if (active_id_ == connection_id || candidate_id_ == connection_id) {
    if (!update.members.empty()) {
      pending_members_[connection_id] = update.members;
    }
    // A node that is behind, such as a removed learner, may name members that have been replaced.
    if (update.tick >= published_tick_ && pending_members_.contains(connection_id)) {
      spare_nodes_.set_members(std::move(pending_members_.extract(connection_id).mapped()));
    }
    if (update.stall_digest) {
      output_.stall_digest = update.stall_digest;
    }
    if (update.site_lease) {
      output_.site_lease = update.site_lease;
      output_.site_lease_tick = update.tick;
    }
  }
  output_.corrected_tick = std::max(output_.corrected_tick, update.corrected_tick);
  output_.rejections.insert(output_.rejections.end(), update.rejections.begin(), update.rejections.end());
  publish_states(now);
}

void FeedClient::publish_states(TimePoint now) {
  if (should_promote_candidate(now)) {
    statistics_.failover_count += published_tick_ != 0 ? 1 : 0;
    if (active_id_) {
      end_subscription(*active_id_);
    }
    active_id_ = std::exchange(candidate_id_, std::nullopt);
  }
  if (!active_id_) {
    return;
  }
  std::deque<FeedState>& states = connections_[*active_id_]->get_pending_states();
  for (FeedState& state : states) {
    if (state.version->get_tick() <= published_tick_) {
      continue;
    }
    published_tick_ = state.version->get_tick();
    output_.versions.push_back(std::move(state.version));
    if (state.sites != published_sites_ && (!published_sites_ || *state.sites != *published_sites_)) {
      output_.sites = state.sites;
    }
    published_sites_ = std::move(state.sites);
  }
  states.clear();
}

bool FeedClient::should_promote_candidate(TimePoint now) {
  if (!candidate_id_ || connections_[*candidate_id_]->get_pending_states().empty()) {
    return false;
  }
  FeedConnection& candidate = *connections_[*candidate_id_];
  const Tick newest_tick = candidate.get_pending_states().back().version->get_tick();
  if (is_active_late(now)) {
    return !active_id_ || newest_tick > published_tick_;
  }
  const bool is_contiguous = candidate.get_pending_states().front().version->get_previous_tick() <= published_tick_;
  return is_contiguous && !timing_.is_late(now, newest_tick, candidate.get_path_delay());
}

bool FeedClient::is_active_late(TimePoint now) const {
  return !active_id_ || timing_.is_late(now, published_tick_, connections_[*active_id_]->get_path_delay());
}

bool FeedClient::is_active_healthy(TimePoint now) const {
  return !is_active_late(now) && connections_[*active_id_]->is_responsive(now);
}

void FeedClient::submit_command(const Command& command) {
  if (commands_.size() < command_queue_size_max) {
    WireWriter{commands_}(command);
  } else {
    ++statistics_.dropped_command_count;
  }
}

void FeedClient::poll(TimePoint now) {
  (is_active_healthy(now) ? healthy_time_ : unhealthy_time_) = now;
  for (const ConnectionId id : spare_nodes_.update_targets(now, connections_, std::array{active_id_, candidate_id_})) {
    handle_disconnect(now, id);
  }
  update_candidate(now);
  publish_states(now);
  send_requests(now);
}

void FeedClient::update_candidate(TimePoint now) {
  const bool is_return_due = should_return_to_preferred(now);
  if (!candidate_id_ && now - unhealthy_time_ >= backoff_reset_duration) {
    candidate_backoff_ = {};
  }
  // A throttled link delivers ever later. A node that was healthy until its last message has stopped instead.
  if (const TimePoint receive_time = active_id_ ? connections_[*active_id_]->get_receive_time() : never;
      !candidate_id_ && receive_time <= healthy_time_ && now - receive_time >= stopped_node_silence) {
    candidate_backoff_ = {};
  }
  const bool is_silent = !active_id_ || now - connections_[*active_id_]->get_receive_time() >= backoff_reset_duration;
  const Duration backoff = is_silent ? std::min(candidate_backoff_, backoff_reset_duration) : candidate_backoff_;
  if (now - candidate_start_time_ < (candidate_id_ ? std::max(backoff, candidate_timeout_min) : backoff)) {
    return;
  }
  if (candidate_id_) {
    // A snapshot on a slow link may take longer, so only a candidate that has an alternative times out.
    if (!active_id_ && !find_most_advanced(now, candidate_id_)) {
      return;
    }
    end_subscription(*candidate_id_);
  }
  if (is_return_due) {
    preferred_unhealthy_time_ = now;
    start_candidate(now, settings_.preferred_feed_index);
  } else if (const std::optional<ConnectionId> replacement_id = choose_replacement(now)) {
    start_candidate(now, *replacement_id);
  }
}

std::optional<ConnectionId> FeedClient::choose_replacement(TimePoint now) const {
  if (is_active_healthy(now)) {
    return std::nullopt;
  }
  const std::optional<ConnectionId> best_id = find_most_advanced(now, active_id_);
  if (!best_id || !active_id_) {
    return best_id;
  }
  // When commits resume after a stall of the whole tier, one pong may overtake the active node's update. Two do not.
  const bool is_ahead = connections_[*best_id]->get_earlier_applied_tick() > published_tick_;
  return is_ahead || !is_active_late(now) ? best_id : std::nullopt;
}

bool FeedClient::should_return_to_preferred(TimePoint now) {
  const std::optional<FeedConnection>& preferred = connections_[settings_.preferred_feed_index];
  if (active_id_ == settings_.preferred_feed_index || !is_active_healthy(now) || !preferred ||
      !preferred->is_responsive(now) || preferred->get_applied_tick() + standby_lag_max < published_tick_) {
    preferred_unhealthy_time_ = now;
  }
  const Duration stagger(extend_hash(0, settings_.boot_id) % return_delay_min.count());
  return now - preferred_unhealthy_time_ >= return_delay_min + stagger;
}

void FeedClient::start_candidate(TimePoint now, ConnectionId connection_id) {
  candidate_id_ = connection_id;
  candidate_start_time_ = now;
  candidate_backoff_ = std::clamp(2 * candidate_backoff_, candidate_backoff_min, candidate_backoff_max);
  connections_[connection_id]->set_subscription(++last_subscription_id_);
}

void FeedClient::end_subscription(ConnectionId connection_id) {
  connections_[connection_id]->set_subscription(0);
  for (std::optional<ConnectionId>* role : {&active_id_, &candidate_id_}) {
    if (*role == connection_id) {
      role->reset();
    }
  }
}

/// Returns a responsive node that is at most a few ticks behind the most advanced one. The search starts at the
/// preferred node and continues from an index that depends on the boot id, which spreads a failed node's edges.
std::optional<ConnectionId> FeedClient::find_most_advanced(TimePoint now,
                                                           std::optional<ConnectionId> excluded_id) const {
  constexpr TickCount lead_min = 3;
  const std::size_t offset = extend_hash(0, settings_.boot_id) % settings_.feed_node_count;
  std::optional<ConnectionId> best_id;
  for (std::size_t step = 0; step <= connections_.size(); ++step) {
    const ConnectionId id = step == 0 ? settings_.preferred_feed_index : (offset + step) % connections_.size();
    if (id == excluded_id || !connections_[id] || !connections_[id]->is_responsive(now)) {
      continue;
    }
    if (!best_id || connections_[id]->get_applied_tick() >= connections_[*best_id]->get_applied_tick() + lead_min) {
      best_id = id;
    }
  }
  return best_id;
}

/// Returns true once per tick, since a command that reaches the leader earlier only waits there for the seal.
bool FeedClient::advance_command_tick(TimePoint now) {
  const TimePoint horizon =
      now + connections_[*active_id_]->get_path_delay() + command_forwarding_time + settings_.poll_interval;
  const Tick tick = count_ticks(get_clock().read(horizon).tick_time);
  return std::exchange(command_tick_, tick) != tick;
}

void FeedClient::send_requests(TimePoint now) {
  const bool is_healthy = is_active_healthy(now);
  const bool are_commands_due = !is_healthy || get_clock().get_epoch() == 0 || advance_command_tick(now);
  const Duration unhealthy_ping_interval =
      now - healthy_time_ < failover_duration_max ? failover_ping_interval : outage_ping_interval;
  std::optional<ConnectionId> command_target_id = is_healthy ? std::nullopt : find_most_advanced(now, std::nullopt);
  if (!command_target_id) {
    command_target_id = active_id_ ? active_id_ : candidate_id_;
  }
  for (ConnectionId id = 0; id < connections_.size(); ++id) {
    const ByteView commands = are_commands_due && command_target_id == id ? ByteView(commands_) : ByteView{};
    const Duration ping_interval = is_healthy ? standby_ping_interval : unhealthy_ping_interval;
    if (auto request =
            connections_[id] ? connections_[id]->take_request(now, ping_interval, !commands.empty()) : std::nullopt) {
      request->view_range_cm = view_range_cm_;
      request->boot_id = settings_.boot_id;
      request->commands = commands;
      request->cluster_id = cluster_choice_.get_cluster_id().value_or(0);
      request->seen_tick = published_tick_;
      request->seen_clock_epoch = get_clock().get_epoch();
      sender_.send_message(id, encode_message(*request));
    }
  }
  if (are_commands_due) {
    commands_.clear();
  }
}

}  // namespace twinrender
