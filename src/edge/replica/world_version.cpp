#include "edge/replica/world_version.h"

#include "protocol/prefetch.h"
#include "world/cell_edits.h"
#include "world/state_hash.h"
#include "world/view_hash.h"

namespace twinrender {
namespace {

/// A query reads at least about this many positions for each entity that it returns.
constexpr std::size_t preloaded_positions_per_entity = 4;

/// Without a record, it removes that of key.
void store_record(std::vector<SharedRecordPointer>& records, RecordKey key, SharedRecordPointer record) {
  auto position = std::ranges::lower_bound(records, key, {}, &SharedRecord::key);
  if (position != records.end() && (*position)->key == key) {
    position = records.erase(position);
  }
  if (record) {
    records.insert(position, std::move(record));
  }
}

/// Replaces each of records that lacks its data by the equal one of source, whose data is present or may be on its way.
/// Returns true if it has replaced any.
bool share_records(std::vector<SharedRecordPointer>& records, const RecordSet& source) {
  bool has_replaced = false;
  for (SharedRecordPointer& record : records) {
    SharedRecordPointer other = record->data ? nullptr : source.find_shared_record(record->key);
    if (other && other != record && other->digest == record->digest && other->size == record->size) {
      record = std::move(other);
      has_replaced = true;
    }
  }
  return has_replaced;
}

}  // namespace

WorldVersion::WorldVersion(const GameProfile& profile, bool should_corrupt_entities)
    : grid_(profile.view_range_cm),
      visible_entity_count_max_(profile.visible_entity_count_max),
      corruption_mask_(should_corrupt_entities ? 1 : 0),
      content_versions_{profile.content_version_min, profile.content_version_max} {}

WorldVersionPointer WorldVersion::apply_update(const FeedUpdate& update, const WorldVersion* other_version) const {
  if (update.tick <= update.previous_tick || (!update.is_snapshot && update.previous_tick != tick_)) {
    return nullptr;
  }
  const auto next = std::make_shared<WorldVersion>(*this);
  next->tick_ = update.tick;
  next->deferred_share_ = update.deferred_share;
  next->content_version_ = update.content_version != 0 ? update.content_version : content_versions_.max;
  next->previous_tick_ = update.previous_tick;
  next->history_id_ = update.history_id.value_or(history_id_);

  bool is_consistent = true;
  const bool are_cells_valid = visit_records<CellChange>(update.cell_changes, [&](const CellChange& change, ByteView) {
    is_consistent = is_consistent && next->apply_cell_change(change);
  });
  for (const CellKey key : update.dropped_cell_keys) {
    next->cells_.erase(key);
  }
  const bool are_inputs_valid =
      visit_records<FeedInput>(update.inputs, [&](const FeedInput& input, ByteView) { next->apply_input(input); });
  for (const SessionSnapshot& snapshot : update.sessions) {
    is_consistent = is_consistent && next->apply_session_snapshot(snapshot);
  }
  is_consistent = is_consistent && next->apply_record_changes(update.record_changes);
  for (const OmittedRecords& omitted : update.omitted_records) {
    is_consistent = is_consistent && next->apply_omitted_records(omitted);
  }
  next->complete_records(std::array{this, other_version});
  return is_consistent && are_cells_valid && are_inputs_valid ? next : nullptr;
}

bool WorldVersion::apply_cell_change(const CellChange& change) {
  CellSlot& slot = cells_[change.cell_key];
  static const Cell empty_cell;
  std::optional<Cell> cell = apply_cell_edits(
      grid_, change.cell_key, change.edits, slot.cell ? *slot.cell : empty_cell, [&](EditKind kind, Entity& entity) {
        entity.data.back() ^= kind == EditKind::insertion && (entity.id & game_entity_bit) != 0 ? corruption_mask_ : 0;
        if (const auto [index, is_found] = search_id(session_ids_, entity.id); is_found) {
          sessions_[index].avatar = entity;
        }
      });
  if (!cell || cell->get_entities().empty()) {
    cells_.erase(change.cell_key);
  } else {
    slot.cell = std::make_shared<Cell>(std::move(*cell));
    slot.source = NearestEntityQuery::make_source(*slot.cell, 0);
  }
  return cell.has_value();
}

void WorldVersion::apply_input(const FeedInput& input) {
  if (const auto [index, is_found] = search_id(session_ids_, input.session_id); is_found) {
    sessions_[index].append_input(tick_, std::min<std::size_t>(input.unconfirmed_count, pending_input_count_max),
                                  input.payload);
  }
}

bool WorldVersion::apply_session_snapshot(const SessionSnapshot& snapshot) {
  const auto [index, is_found] = search_id(session_ids_, snapshot.session_id);
  if (snapshot.epochs.empty()) {
    if (is_found) {
      session_ids_.erase(session_ids_.begin() + index);
      sessions_.erase(sessions_.begin() + index);
    }
    return true;
  }
  const auto slot = cells_.find(snapshot.avatar_cell_key);
  const Entity* avatar = slot == cells_.end() ? nullptr : slot->second.cell->find_entity(snapshot.session_id);
  if (avatar == nullptr || snapshot.inputs.unconfirmed_ticks.size() > snapshot.inputs.input_sequence) {
    return false;
  }
  SessionView session{snapshot.inputs,
                      snapshot.epochs,
                      *avatar,
                      snapshot.incarnation_id,
                      snapshot.incarnation_number,
                      snapshot.incarnation_start,
                      snapshot.account_id};
  if (is_found) {
    sessions_[index] = std::move(session);
  } else {
    session_ids_.insert(session_ids_.begin() + index, snapshot.session_id);
    sessions_.insert(sessions_.begin() + index, std::move(session));
  }
  return true;
}

bool WorldVersion::try_edit_records(SessionId session_id, const auto& try_edit) {
  const auto [index, is_found] = search_id(session_ids_, session_id);
  if (!is_found) {
    return false;
  }
  RecordSetPointer& record_set = sessions_[index].records;
  auto records = record_set ? record_set->get_shared_records() : std::vector<SharedRecordPointer>();
  if (!try_edit(records) || records.size() > account_record_count_max) {
    return false;
  }
  record_set = std::make_shared<RecordSet>(std::move(records));
  return true;
}

bool WorldVersion::apply_omitted_records(const OmittedRecords& omitted) {
  incomplete_session_ids_.push_back(omitted.session_id);
  return try_edit_records(omitted.session_id, [&](std::vector<SharedRecordPointer>& records) {
    for (const auto [key, digest, size] : omitted.records) {
      if (size > record_size_max) {
        return false;
      }
      store_record(records, key, std::make_shared<SharedRecord>(SharedRecord{key, digest, size}));
    }
    return true;
  });
}

bool WorldVersion::apply_record_changes(std::span<const RecordChange> changes) {
  for (auto change = changes.begin(); change != changes.end();) {
    const SessionId session_id = change->session_id;
    const auto try_apply_changes = [&](std::vector<SharedRecordPointer>& records) {
      for (; change != changes.end() && change->session_id == session_id; ++change) {
        if (change->data && change->data->size() > record_size_max) {
          return false;
        }
        store_record(records, change->key, change->data ? create_shared_record(change->key, *change->data) : nullptr);
      }
      return true;
    };
    if (!try_edit_records(session_id, try_apply_changes)) {
      return false;
    }
  }
  return true;
}

void WorldVersion::complete_records(std::span<const WorldVersion* const> sources) {
  std::vector<SessionId> session_ids = std::exchange(incomplete_session_ids_, {});
  std::ranges::sort(session_ids);
  session_ids.erase(std::unique(session_ids.begin(), session_ids.end()), session_ids.end());
  for (const SessionId session_id : session_ids) {
    const auto [index, is_found] = search_id(session_ids_, session_id);
    if (!is_found || sessions_[index].has_all_records()) {
      continue;
    }
    SessionView& session = sessions_[index];
    for (const WorldVersion* source : sources) {
      const SessionView* known = source != nullptr ? source->find_session(session_id) : nullptr;
      if (known == nullptr || known->account_id != session.account_id || !known->records ||
          known->records == session.records) {
        continue;
      }
      if (auto records = session.records->get_shared_records(); share_records(records, *known->records)) {
        session.records = std::make_shared<RecordSet>(std::move(records));
      }
    }
    if (!session.records->has_all_data()) {
      incomplete_session_ids_.push_back(session_id);
    } else if (!session.has_all_records()) {
      session.records = std::make_shared<RecordSet>(session.records->get_shared_records());
    }
  }
}

std::vector<std::pair<SessionId, StreamEpoch>> WorldVersion::list_instances() const {
  std::vector<std::pair<SessionId, StreamEpoch>> instances;
  for (const SessionView& session : sessions_) {
    for (const StreamEpoch epoch : session.epochs) {
      instances.emplace_back(session.avatar.id, epoch);
    }
  }
  return instances;
}

void WorldVersion::preload_state(std::size_t query_count) const {
  prefetch_span(std::span(session_ids_));
  std::size_t position_count = 0;
  for (const auto& [key, slot] : cells_) {
    position_count += slot.source.entity_count;
    if (position_count > query_count * visible_entity_count_max_ * preloaded_positions_per_entity) {
      return;
    }
    preload_span(std::span(slot.source.positions, slot.source.entity_count));
  }
}

void WorldVersion::prefetch_avatar(const SessionView& session, const VisibilityCache& cache) const {
  const auto entry = cells_.find(grid_.get_cell_key(session.avatar.position));
  if (entry != cells_.end() && cache.avatar_index < entry->second.source.entity_count) {
    __builtin_prefetch(&entry->second.source.entities[cache.avatar_index]);
  }
}

std::uint64_t WorldVersion::collect_visible_entities(const SessionView& session, VisibilityCache& cache,
                                                     std::vector<const Entity*>& entities) const {
  const Entity& avatar = session.avatar;
  NearestEntityQuery query(grid_, avatar.position, grid_.get_view_range_cm(), visible_entity_count_max_);
  grid_.visit_neighborhood(avatar.position, [&](CellKey key, SquaredDistance distance_min) {
    const auto entry = cells_.find(key);
    if (entry == cells_.end()) {
      return;
    }
    const CellSlot& slot = entry->second;
    query.add_source({slot.source.entities, slot.source.positions, slot.source.entity_count, distance_min});
    if (distance_min > 0) {
      return;
    }
    if (cache.avatar_index < slot.source.entity_count && slot.source.entities[cache.avatar_index].id == avatar.id) {
      query.exclude_entity(cache.avatar_index);
    } else if (const Entity* own_entity = slot.cell->find_entity(avatar.id)) {
      cache.avatar_index = static_cast<std::int32_t>(own_entity - slot.source.entities);
      query.exclude_entity(cache.avatar_index);
    }
  });
  cache.distance_hint = query.select(cache.distance_hint, entities);
  for (const Entity* entity : entities) {
    __builtin_prefetch(entity);
  }
  const std::uint64_t avatar_hash = hash_entity(avatar) + (session.records ? session.records->get_hash() : 0);
  return extend_hash(extend_hash(extend_hash(avatar_hash, hash_entities(entities)), session.input_sequence),
                     session.input_digest);
}

}  // namespace twinrender
