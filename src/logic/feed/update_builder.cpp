#include "logic/feed/update_builder.h"

#include "world/entity_records.h"

namespace twinrender {
namespace {

/// Covers the fields of an ordinary update other than its cell changes and inputs.
constexpr std::size_t update_overhead_size = 512;

/// Decrements the count of key, which must be present. Returns true, and erases it, if it reaches 0.
bool release_reference(absl::flat_hash_map<CellKey, std::uint32_t>& counts, CellKey key) {
  const auto entry = counts.find(key);
  if (--entry->second > 0) {
    return false;
  }
  counts.erase(entry);
  return true;
}

std::span<const Instance> get_instances(const Session* session) {
  return session != nullptr ? std::span(session->instances) : std::span<const Instance>{};
}

}  // namespace

UpdateBuilder::Edge* UpdateBuilder::find_edge(BootId boot_id) {
  const auto entry = edges_.find(boot_id);
  return entry == edges_.end() ? nullptr : &entry->second;
}

void UpdateBuilder::add_edge(BootId boot_id) {
  Edge& edge = edges_[boot_id];
  edge.update.is_snapshot = true;
  edge.update.members = members_;
  for (const SessionId session_id : state_.get_sessions().list_sessions(boot_id)) {
    add_session_snapshot(boot_id, edge, session_id);
  }
  for (const SiteDescriptor& site : state_.get_sites()) {
    edge.update.site_changes.emplace_back(RegisterSiteCommand{site});
  }
}

void UpdateBuilder::remove_edge(BootId boot_id) {
  const Edge& edge = edges_.at(boot_id);
  for (const auto& [key, count] : edge.viewer_counts) {
    remove_viewer(key, edge);
  }
  edges_.erase(boot_id);
}

void UpdateBuilder::set_members(std::vector<FeedNode> members) {
  members_ = std::move(members);
  for (auto& [boot_id, edge] : edges_) {
    edge.update.members = members_;
  }
}

void UpdateBuilder::add_tick(const TickEvents& events) {
  if (edges_.empty()) {
    return;
  }
  // Changes go to the viewers of the previous tick. A cell that becomes visible below is sent whole.
  const EntityStore& entities = state_.get_entities();
  add_entity_changes(entities);
  for (const auto& [boot_id, input] : events.inputs) {
    if (Edge* edge = find_edge(boot_id)) {
      WireWriter{edge->inputs}(input);
    }
  }
  for (const auto& [boot_id, session_id] : events.changed_sessions) {
    if (Edge* edge = find_edge(boot_id)) {
      add_session_snapshot(boot_id, *edge, session_id);
    }
  }
  for (const SessionId session_id : entities.get_relocated_avatars()) {
    for (const Instance& instance : get_instances(state_.get_sessions().find(session_id))) {
      if (Edge* edge = find_edge(instance.boot_id)) {
        move_avatar(*edge, session_id, entities.get_cell_key(session_id));
      }
    }
  }
  for (const auto& [boot_id, rejection] : events.rejections) {
    if (Edge* edge = find_edge(boot_id)) {
      edge->update.rejections.push_back(rejection);
    }
  }
  for (const auto& [boot_id, lease] : events.site_leases) {
    if (Edge* edge = find_edge(boot_id)) {
      edge->update.site_lease = lease;
    }
  }
  for (const BootId boot_id : events.stall_reporters) {
    if (Edge* edge = find_edge(boot_id)) {
      edge->update.stall_digest = state_.get_stalls().get_digest();
    }
  }
  for (auto& [boot_id, edge] : edges_) {
    edge.update.site_changes = events.site_changes;
    edge.update.deferred_share = events.deferred_share;
  }
}

void UpdateBuilder::add_entity_changes(const EntityStore& entities) {
  visible_changes_.clear();
  std::ranges::copy_if(entities.get_changes(), std::back_inserter(visible_changes_),
                       [&](const EntityChange& change) { return viewers_.contains(change.cell_key); });
  std::ranges::sort(visible_changes_);
  visible_changes_.erase(std::unique(visible_changes_.begin(), visible_changes_.end()), visible_changes_.end());
  std::vector<EntityId> changed_ids(visible_changes_.size());
  std::ranges::transform(visible_changes_, changed_ids.begin(), &EntityChange::id);
  entities.prefetch_entities(changed_ids);
  for (auto begin = visible_changes_.begin(); begin != visible_changes_.end();) {
    const auto end = std::find_if(begin, visible_changes_.end(),
                                  [&](const EntityChange& change) { return change.cell_key != begin->cell_key; });
    add_cell_changes({std::exchange(begin, end), end});
  }
}

/// changes are those of one cell that has viewers, in ascending id order.
void UpdateBuilder::add_cell_changes(std::span<const EntityChange> changes) {
  const EntityStore& entities = state_.get_entities();
  CellChange change{.cell_key = changes.front().cell_key};
  changed_entities_.clear();
  for (const auto& [cell_key, id] : changes) {
    const Entity* entity = entities.find_entity(id);
    if (entity != nullptr && entities.get_grid().get_cell_key(entity->position) == cell_key) {
      changed_entities_.push_back(*entity);
    } else {
      change.removed_ids.push_back(id);
    }
  }
  change.entities = view_entity_records(changed_entities_);
  encoded_change_.clear();
  WireWriter{encoded_change_}(change);
  for (Edge* edge : viewers_.at(change.cell_key)) {
    edge->cell_changes.insert(edge->cell_changes.end(), encoded_change_.begin(), encoded_change_.end());
  }
}

void UpdateBuilder::add_session_snapshot(BootId boot_id, Edge& edge, SessionId session_id) {
  SessionSnapshot& snapshot = edge.update.sessions.emplace_back();
  snapshot.session_id = session_id;
  const Session* session = state_.get_sessions().find(session_id);
  for (const Instance& instance : get_instances(session)) {
    if (instance.boot_id == boot_id) {
      snapshot.epochs.push_back(instance.epoch);
    }
  }
  if (session == nullptr || snapshot.epochs.empty()) {
    move_avatar(edge, session_id, std::nullopt);
    return;
  }
  snapshot.inputs = session->inputs;
  snapshot.incarnation_id = session->incarnation_id;
  snapshot.incarnation_number = session->incarnation_number;
  snapshot.incarnation_start = session->incarnation_start;
  snapshot.avatar_cell_key = state_.get_entities().get_cell_key(session_id);
  move_avatar(edge, session_id, snapshot.avatar_cell_key);
}

/// Without cell_key, the session leaves the edge.
void UpdateBuilder::move_avatar(Edge& edge, SessionId session_id, std::optional<CellKey> cell_key) {
  if (const auto previous = edge.avatar_cells.extract(session_id)) {
    edge.vacated_cells.push_back(previous.mapped());
  }
  if (cell_key) {
    edge.avatar_cells.emplace(session_id, *cell_key);
    acquire_neighborhood(edge, *cell_key);
  }
}

void UpdateBuilder::acquire_neighborhood(Edge& edge, CellKey center) {
  if (edge.avatar_counts[center]++ > 0) {
    return;
  }
  Grid::visit_neighborhood(center, [&](CellKey key) {
    if (edge.viewer_counts[key]++ > 0) {
      return;
    }
    viewers_[key].push_back(&edge);
    state_.get_entities().copy_cell_entities(key, changed_entities_);
    if (!changed_entities_.empty()) {
      WireWriter{edge.cell_changes}(CellChange{.cell_key = key, .entities = view_entity_records(changed_entities_)});
    }
  });
}

void UpdateBuilder::release_neighborhood(Edge& edge, CellKey center) {
  if (!release_reference(edge.avatar_counts, center)) {
    return;
  }
  Grid::visit_neighborhood(center, [&](CellKey key) {
    if (release_reference(edge.viewer_counts, key)) {
      remove_viewer(key, edge);
      edge.update.dropped_cell_keys.push_back(key);
    }
  });
}

void UpdateBuilder::remove_viewer(CellKey key, const Edge& edge) {
  const auto viewers = viewers_.find(key);
  viewers->second.erase(std::ranges::find(viewers->second, &edge));
  if (viewers->second.empty()) {
    viewers_.erase(viewers);
  }
}

Bytes UpdateBuilder::take_update(BootId boot_id, SubscriptionId subscription_id, const TickClockReading& clock) {
  Edge& edge = edges_.at(boot_id);
  for (const CellKey center : edge.vacated_cells) {
    release_neighborhood(edge, center);
  }
  edge.vacated_cells.clear();
  FeedUpdate update = std::exchange(edge.update, {});
  update.subscription_id = subscription_id;
  update.clock = clock;
  update.tick = state_.get_tick();
  update.previous_tick = state_.get_previous_tick();
  update.cell_changes = edge.cell_changes;
  update.inputs = edge.inputs;
  update.corrected_tick = corrected_tick_;

  Bytes message;
  message.reserve(edge.cell_changes.size() + edge.inputs.size() + update_overhead_size);
  WireWriter{message}(FeedResponse(std::move(update)));
  edge.cell_changes.clear();
  edge.inputs.clear();
  return message;
}

}  // namespace twinrender
