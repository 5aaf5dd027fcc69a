#include "edge/replica/feed_client.h"

#include "world/state_hash.h"

namespace twinrender {

FeedClient::FeedClient(const FeedClientSettings& settings, const GameProfile& profile, MessageSender& sender)
    : settings_(settings),
      view_range_cm_(profile.view_range_cm),
      visible_entity_count_max_(profile.visible_entity_count_max),
      sender_(sender),
      empty_world_(profile, settings.should_corrupt_hidden_state),
      connections_(settings.feed_node_count + (settings.feed_node_ids.empty() ? 0 : spare_feed_node_count)),
      cluster_choice_(settings.feed_node_count, settings.cluster_id),
      spare_nodes_(settings.feed_node_ids, settings.boot_id, settings.logic_nodes),
      selector_(connections_, timing_, settings.preferred_feed_index, extend_hash(0, settings.boot_id) >> 1U) {
  check_invariant(settings.preferred_feed_index < settings.feed_node_count,
                  "preferred_feed_index={} must be below feed_node_count={}", settings.preferred_feed_index,
                  settings.feed_node_count);
}

void FeedClient::handle_connect(TimePoint now, ConnectionId connection_id) {
  handle_disconnect(now, connection_id);
  connections_.at(connection_id).emplace(now);
  send_requests(now);
}

void FeedClient::handle_disconnect(TimePoint now, ConnectionId connection_id) {
  if (connections_.at(connection_id)) {
    selector_.handle_failure(now, connection_id, FeedChangeReason::disconnected);
    connections_[connection_id].reset();
    cluster_choice_.handle_disconnect(connection_id);
    record_fetcher_.handle_disconnect(connection_id);
  }
}

void FeedClient::handle_message(TimePoint now, ConnectionId connection_id, ByteView message) {
  std::optional<FeedConnection>& connection = connections_.at(connection_id);
  if (!connection) {
    return;
  }
  statistics_.received_byte_count += message.size();
  const std::optional<FeedResponse> response = decode_message<FeedResponse>(message);
  if (!response && has_unknown_type<FeedResponse>(message)) {
    return;
  }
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
        selector_.handle_failure(now, connection_id, FeedChangeReason::malformed_update);
      }
    }
  } else if (const auto* update = std::get_if<FeedUpdate>(&*response)) {
    handle_update(now, connection_id, *update);
  } else if (const auto* reply = std::get_if<RecordReply>(&*response)) {
    record_fetcher_.handle_reply(now, connection_id, *connection, *reply);
  } else {
    handle_pong(now, connection_id, std::get<FeedPong>(*response));
  }
}

void FeedClient::handle_partial_message(TimePoint now, ConnectionId connection_id, double received_ratio) {
  if (std::optional<FeedConnection>& connection = connections_.at(connection_id)) {
    connection->handle_partial_message(now, received_ratio);
  }
}

void FeedClient::handle_pong(TimePoint now, ConnectionId connection_id, const FeedPong& pong) {
  cluster_choice_.follow_successor(pong.predecessor_id, pong.cluster_id);
  // The ping precedes the node's reading of its age, so a delayed pong cannot make its cluster look younger.
  const bool is_bootstrapped_since_last_tick =
      publish_time_ && pong.bootstrap_age && *pong.bootstrap_age >= Duration{} &&
      TimePoint(pong.ping_time) > *publish_time_ && TimePoint(pong.ping_time) - *publish_time_ > *pong.bootstrap_age;
  cluster_choice_.handle_ancestors(pong.cluster_id, pong.ancestor_ids, is_bootstrapped_since_last_tick);
  if (!cluster_choice_.handle_answer(now, connection_id, pong.cluster_id, pong.cluster_aliases)) {
    return;
  }
  if (connections_[connection_id]->handle_pong(now, pong)) {
    timing_.update_clock(now, connections_, published_tick_);
    if (!pong.members.empty() && pong.applied_tick >= published_tick_) {
      spare_nodes_.set_members(pong.members);
    }
  } else {
    ++statistics_.malformed_message_count;
  }
}

void FeedClient::handle_update(TimePoint now, ConnectionId connection_id, const FeedUpdate& update) {
  connections_[connection_id]->count_update();
  if (cluster_choice_.is_foreign(connection_id)) {
    // The subscription began before the edge followed a successor.
    return;
  }
  if (!connections_[connection_id]->handle_update(now, update, empty_world_, published_version_.get())) {
    ++statistics_.malformed_message_count;
    selector_.handle_failure(now, connection_id, FeedChangeReason::malformed_update);
    return;
  }
  if (update.history_id) {
    snapshot_cluster_ids_[connection_id] = update.history_id->cluster_id;
  }
  newest_update_ = std::max(newest_update_, {update.tick, update.position, snapshot_cluster_ids_[connection_id]});
  timing_.update_clock(now, connections_, published_tick_);
  if (update.is_snapshot) {
    ++statistics_.snapshot_count;
  } else if (selector_.get_active_id() == connection_id) {
    timing_.record_arrival(now, update.tick);
  }
  if (connections_[connection_id]->get_subscription_id() != 0) {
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
      const RegisterSiteCommand& owner = update.site_lease->owner;
      const auto request_tick = owner.boot_id == settings_.boot_id ? std::optional(owner.request_tick) : std::nullopt;
      router_.handle_lease(request_tick);
      renewals_.handle_lease(request_tick);
    }
  }
  output_.corrected_tick = std::max(output_.corrected_tick, update.corrected_tick);
  output_.rejections.insert(output_.rejections.end(), update.rejections.begin(), update.rejections.end());
  selector_.handle_update(now, connection_id);
  publish_states(now);
}

/// Both subscriptions build equal versions, so either may supply a tick. The candidate skips none while the active node
/// is on time.
void FeedClient::publish_states(TimePoint now) {
  for (const std::optional<ConnectionId>& id : selector_.get_subscribed_ids()) {
    if (!id) {
      continue;
    }
    const bool may_skip = id == selector_.get_active_id() || selector_.is_active_late(now);
    for (std::deque<FeedState>& states = connections_[*id]->get_pending_states();
         !states.empty() && (may_skip || states.front().version->get_previous_tick() <= published_tick_);
         states.pop_front()) {
      publish_state(now, std::move(states.front()));
    }
  }
}

void FeedClient::publish_state(TimePoint now, FeedState state) {
  if (state.version->get_tick() <= published_tick_) {
    return;
  }
  published_tick_ = state.version->get_tick();
  published_version_ = state.version;
  record_fetcher_.set_version(state.version);
  publish_time_ = now;
  output_.versions.push_back(std::move(state.version));
  if (state.sites != published_sites_ && (!published_sites_ || *state.sites != *published_sites_)) {
    output_.sites = state.sites;
  }
  published_sites_ = std::move(state.sites);
}

void FeedClient::submit_command(const Command& command) {
  const auto* registration = std::get_if<RegisterSiteCommand>(&command);
  if (registration != nullptr && registration->boot_id == settings_.boot_id) {
    registration_ = *registration;
  } else if (const auto* renewal = std::get_if<RenewCommand>(&command)) {
    renewals_.add_renewal(renewal->session_id);
  } else {
    add_to_batch(command);
  }
}

void FeedClient::add_to_batch(const Command& command) {
  statistics_.dropped_command_count += commands_.try_add_command(command) ? 0 : 1;
}

FeedStatistics FeedClient::get_statistics() const {
  FeedStatistics statistics = statistics_;
  statistics.failover_count = selector_.get_change_count();
  return statistics;
}

void FeedClient::poll(TimePoint now) {
  for (const ConnectionId id : spare_nodes_.update_targets(now, connections_, selector_.get_subscribed_ids(),
                                                           selector_.get_pending_subscription_id(now))) {
    handle_disconnect(now, id);
  }
  selector_.poll(now);
  publish_states(now);
  send_requests(now);
}

void FeedClient::send_requests(TimePoint now) {
  std::optional<ConnectionId> command_target_id;
  std::optional<ConnectionId> probe_target_id;
  Bytes probe;
  const std::optional<RegisterSiteCommand> registration = std::exchange(registration_, std::nullopt);
  if (const std::optional<ConnectionId> default_id = selector_.choose_command_target(now)) {
    command_target_id = router_.choose_target(now, *default_id);
    if (registration) {
      probe_target_id = router_.route_registration(now, *default_id, registration->request_tick);
      const auto add_command = [&](const Command& command) {
        if (probe_target_id == command_target_id) {
          add_to_batch(command);
        } else {
          WireWriter{probe}(command);
        }
      };
      std::ranges::for_each(renewals_.take_renewals(now, registration->request_tick), add_command);
      add_command(*registration);
    }
  }
  const Bytes batch = commands_.take_batch(now);
  const Duration ping_interval = selector_.get_ping_interval(now);
  for (ConnectionId id = 0; id < connections_.size(); ++id) {
    const ByteView probe_commands = probe_target_id == id ? ByteView(probe) : ByteView{};
    const ByteView commands = command_target_id == id ? ByteView(batch) : probe_commands;
    if (!connections_[id]) {
      continue;
    }
    std::vector<RecordRequest> record_requests = record_fetcher_.take_requests(now, id, *connections_[id]);
    if (auto request =
            connections_[id]->take_request(now, ping_interval, !commands.empty() || !record_requests.empty())) {
      request->can_fetch_records = true;
      request->record_requests = std::move(record_requests);
      request->view_range_cm = view_range_cm_;
      request->visible_entity_count_max = visible_entity_count_max_;
      if (request->subscription_id != 0 && connections_[id]->get_delivered_tick() == 0) {
        request->site_position = settings_.site_position;
      }
      request->boot_id = settings_.boot_id;
      request->commands = commands;
      request->cluster_id = cluster_choice_.get_cluster_id().value_or(0);
      request->seen_tick = published_tick_;
      std::tie(std::ignore, request->seen_position, request->seen_cluster_id) = newest_update_;
      request->seen_clock_epoch = get_clock().get_epoch();
      sender_.send_message(id, encode_message(*request));
    }
  }
}

}  // namespace twinrender
