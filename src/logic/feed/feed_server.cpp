#include "logic/feed/feed_server.h"

#include <fmt/core.h>

namespace twinrender {

FeedServer::FeedServer(const LogicState& state, const TickClock& clock, MessageSender& sender, TaskPool* pool,
                       std::function<void()> report_progress)
    : state_(state), clock_(clock), sender_(sender), builder_(state, pool, std::move(report_progress)) {}

bool FeedServer::handle_request(TimePoint now, ConnectionId connection_id, const FeedRequest& request,
                                Duration unconfirmed_clock_lead) {
  if (!feed_protocol_versions.negotiate_version(request.protocol_versions)) {
    return false;
  }
  if (request.view_range_cm != state_.get_entities().get_grid().get_view_range_cm()) {
    refused_view_ranges_cm_[connection_id] = request.view_range_cm;
    return false;
  }
  auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) {
    entry = connections_.emplace(connection_id, Connection{request.boot_id, request.visible_entity_count_max}).first;
  }
  Connection& connection = entry->second;
  if (request.boot_id != connection.boot_id || request.received_update_count > connection.sent_update_count ||
      request.record_requests.size() > record_request_count_max) {
    return false;
  }
  connection.window.retain_newest_updates(connection.sent_update_count - request.received_update_count +
                                          connection.held_updates.size());
  const std::size_t previous_refill_size = connection.change_rate.get_refill_size();
  connection.change_rate.retain_newest_updates(now, connection.sent_update_count - request.received_update_count);
  if (connection.is_streaming && connection.change_rate.get_refill_size() != previous_refill_size) {
    builder_.set_refill_size(connection.boot_id, connection.change_rate.get_refill_size());
  }
  if (request.site_position && is_valid_position(*request.site_position)) {
    connection.site_position = request.site_position;
  }
  connection.seen_tick = request.can_fetch_records ? std::optional(request.seen_tick) : std::nullopt;
  const bool is_accepted = is_edge_accepted(request);
  if (is_accepted && request.subscription_id != connection.subscription_id) {
    change_subscription(connection, request.subscription_id);
  }
  if (request.ping_time && is_enabled_) {
    TickClockReading reading = clock_.read(now);
    if (request.subscription_id == 0) {
      reading.tick_time -= unconfirmed_clock_lead;
    }
    FeedPong pong{*request.ping_time,
                  reading,
                  std::min(state_.get_tick(), confirmed_tick_),
                  cluster_id_,
                  request.cluster_id == 0 ? cluster_aliases_ : std::vector<ClusterId>{},
                  changed_members_,
                  is_accepted && request.cluster_id != cluster_id_ ? request.cluster_id : 0,
                  {state_.get_ancestor_ids().begin(), state_.get_ancestor_ids().end()}};
    if (bootstrap_time_ && !pong.ancestor_ids.empty()) {
      pong.bootstrap_age = now - *bootstrap_time_;
    }
    sender_.send_message(connection_id, encode_message(FeedResponse(pong)));
  }
  try_start_stream(now, connection_id, connection);
  if (is_accepted) {
    for (const RecordRequest& record_request : request.record_requests) {
      send_records(connection_id, connection.boot_id, record_request);
    }
  }
  return true;
}

void FeedServer::send_records(ConnectionId connection_id, BootId boot_id, const RecordRequest& request) {
  RecordReply reply{request.id};
  const Session* session = state_.get_sessions().find(request.session_id);
  if (session != nullptr && std::ranges::count(session->instances, boot_id, &Instance::boot_id) > 0) {
    const BackendState& backend = state_.get_backend();
    for (const StoredRecord& record : backend.records.list_records(backend.logins.get_account(session->id))) {
      if (std::ranges::find(request.keys, record.key) != request.keys.end()) {
        reply.records.push_back({session->id, record.key, *record.data});
      }
    }
  }
  Bytes message = encode_message(FeedResponse(std::move(reply)));
  statistics_.byte_count += message.size();
  sender_.send_message(connection_id, std::move(message));
}

bool FeedServer::is_edge_accepted(const FeedRequest& request) const {
  return request.cluster_id == 0 || request.cluster_id == cluster_id_ ||
         std::ranges::count(state_.get_ancestor_ids(), request.cluster_id) > 0;
}

void FeedServer::set_members(std::span<const Member> members) {
  if (std::ranges::equal(members, members_)) {
    return;
  }
  members_.assign(members.begin(), members.end());
  std::vector<FeedNode> nodes;
  for (const Member& member : members) {
    if (!member.address.empty()) {
      nodes.push_back({member.id, member.address, member.is_voter});
    }
  }
  changed_members_ = nodes;
  builder_.set_members(nodes);
}

void FeedServer::change_subscription(Connection& connection, SubscriptionId subscription_id) {
  stop_stream(connection);
  connection.subscription_id = subscription_id;
  connection.is_superseded = false;
  // After a reconnection, this node may not have seen the end of the edge's old connection.
  for (auto& [other_id, other] : connections_) {
    if (&other != &connection && other.boot_id == connection.boot_id) {
      Connection& older = other.subscription_id < subscription_id ? other : connection;
      older.is_superseded = true;
      stop_stream(older);
    }
  }
}

void FeedServer::handle_disconnect(ConnectionId connection_id) {
  refused_view_ranges_cm_.erase(connection_id);
  if (auto entry = connections_.extract(connection_id)) {
    stop_stream(entry.mapped());
  }
}

void FeedServer::send_tick(TimePoint now, const TickEvents& events) {
  changed_members_.clear();
  if (events.is_world_replaced) {
    suspend_subscriptions();
  }
  builder_.build_updates(events, clock_.read(now), std::bind_front(&FeedServer::queue_updates, this, now));
  start_waiting_streams(now);
}

void FeedServer::send_built_updates(TimePoint now) {
  if (is_building()) {
    queue_updates(now, builder_.take_updates());
    start_waiting_streams(now);
  }
}

void FeedServer::finish_updates(TimePoint now) {
  builder_.wait_for_updates();
  send_built_updates(now);
}

void FeedServer::queue_updates(TimePoint now, std::vector<UpdateShards::Update> updates) {
  // The smallest updates leave first, so that no edge waits for one that sees more.
  std::ranges::sort(updates, {},
                    [](const auto& update) { return std::pair(update.message.size(), update.connection_id); });
  for (UpdateShards::Update& update : updates) {
    queue_update(now, update.connection_id, std::move(update.message));
  }
}

void FeedServer::start_waiting_streams(TimePoint now) {
  if (is_building()) {
    return;
  }
  for (auto& [connection_id, connection] : connections_) {
    try_start_stream(now, connection_id, connection);
  }
}

void FeedServer::set_enabled(TimePoint now, bool is_enabled) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) {
    return;
  }
  suspend_subscriptions();
  start_waiting_streams(now);
}

void FeedServer::suspend_subscriptions() {
  for (auto& [connection_id, connection] : connections_) {
    stop_stream(connection);
  }
}

void FeedServer::try_start_stream(TimePoint now, ConnectionId connection_id, Connection& connection) {
  if (!is_enabled_ || state_.get_tick() == 0 || connection.subscription_id == 0 || connection.is_superseded ||
      connection.is_streaming || !connection.window.is_empty() || is_building()) {
    return;
  }
  const Duration snapshot_interval = tick_period / static_cast<int>(get_snapshots_per_tick_max(connections_.size()));
  if (snapshot_allowance_.get_balance(now) >= snapshot_interval) {
    connection.is_streaming = true;
    auto [snapshot, entity_count] =
        builder_.add_edge({connection_id, connection.subscription_id, connection.boot_id,
                           connection.visible_entity_count_max, connection.site_position, connection.seen_tick},
                          clock_.read(now));
    const Duration entity_interval =
        Duration(tick_period) * static_cast<std::int64_t>(entity_count) / subscribed_entities_per_tick_max;
    const Duration size_interval = Duration(tick_period) * std::ssize(snapshot) / snapshot_bytes_per_tick_max;
    snapshot_allowance_.spend(now, std::max({snapshot_interval, entity_interval, size_interval}));
    ++statistics_.snapshot_count;
    builder_.set_refill_size(connection.boot_id, connection.change_rate.get_refill_size());
    queue_update(now, connection_id, std::move(snapshot));
  }
}

void FeedServer::stop_stream(Connection& connection) {
  if (std::exchange(connection.is_streaming, false)) {
    builder_.remove_edge(connection.boot_id);
  }
}

void FeedServer::queue_update(TimePoint now, ConnectionId connection_id, Bytes message) {
  Connection& connection = connections_.at(connection_id);
  connection.window.add_update(message.size());
  connection.held_updates.push_back({state_.get_tick(), now, std::move(message)});
  send_confirmed_updates(connection_id, connection);
  if (connection.window.is_full()) {
    stop_stream(connection);
  }
}

void FeedServer::send_confirmed_updates(ConnectionId connection_id, Connection& connection) {
  for (std::deque<HeldUpdate>& updates = connection.held_updates;
       !updates.empty() && updates.front().tick <= confirmed_tick_; updates.pop_front()) {
    ++connection.sent_update_count;
    connection.change_rate.add_update(updates.front().build_time, updates.front().message.size());
    statistics_.byte_count += updates.front().message.size();
    sender_.send_message(connection_id, std::move(updates.front().message));
  }
}

void FeedServer::set_confirmed_tick(Tick confirmed_tick, Tick rejected_tick) {
  if (std::exchange(confirmed_tick_, confirmed_tick) == confirmed_tick) {
    return;
  }
  // As in send_tick(), the smallest updates leave first.
  std::vector<std::pair<std::size_t, ConnectionId>> update_sizes;
  for (auto& [connection_id, connection] : connections_) {
    std::deque<HeldUpdate>& updates = connection.held_updates;
    if (updates.empty()) {
      continue;
    }
    if (updates.front().tick > rejected_tick) {
      update_sizes.emplace_back(updates.front().message.size(), connection_id);
      continue;
    }
    stop_stream(connection);
    for (; !updates.empty(); updates.pop_back()) {
      connection.window.remove_newest_update();
    }
  }
  std::ranges::sort(update_sizes);
  for (const auto& [size, connection_id] : update_sizes) {
    send_confirmed_updates(connection_id, connections_.at(connection_id));
  }
}

FeedServerStatistics FeedServer::get_statistics() const {
  return {builder_.get_edge_count(), statistics_.byte_count, statistics_.snapshot_count,
          refused_view_ranges_cm_.empty() ? ""
                                          : fmt::format("its game has view_range_cm={}, and this node's has {}",
                                                        refused_view_ranges_cm_.begin()->second,
                                                        state_.get_entities().get_grid().get_view_range_cm())};
}

}  // namespace twinrender
