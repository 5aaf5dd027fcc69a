#include "logic/feed/interest_map.h"

#include <absl/numeric/int128.h>

namespace twinrender {
namespace {

constexpr std::ptrdiff_t prefetched_change_count = 16;
constexpr std::size_t prefetched_avatar_count = 16;
constexpr ByteMask position_bytes = ((ByteMask{1} << sizeof(WorldPosition)) - 1) << offsetof(Entity, position);

bool has_same_cells(const TileSet& first, const TileSet& second) {
  return std::ranges::equal(first, second, {}, &CellTiles::cell, &CellTiles::cell);
}

void set_enclosed_tiles(ViewerAvatar& avatar, const TileSet& tile_set) {
  if (!has_same_cells(avatar.enclosed_tiles, tile_set)) {
    for (const CellTiles& enclosed : avatar.enclosed_tiles) {
      auto& watchers = enclosed.cell->find_view(*avatar.viewer)->watchers;
      *std::ranges::find(watchers, &avatar) = watchers.back();
      watchers.pop_back();
    }
    for (const CellTiles& enclosed : tile_set) {
      enclosed.cell->find_view(*avatar.viewer)->watchers.push_back(&avatar);
    }
  }
  avatar.enclosed_tiles.assign(tile_set.begin(), tile_set.end());
}

/// It includes the avatar.
std::size_t get_needed_entity_count(const ViewerAvatar& avatar) {
  return std::size_t{avatar.viewer->visible_entity_count_max} + 1;
}

}  // namespace

InterestMap::InterestMap(const EntityStore& entities, std::size_t crowded_entity_count)
    : entities_(entities),
      crowded_entity_count_(crowded_entity_count),
      disc_sizes_(list_disc_sizes(entities.get_grid())) {}

ViewedCell* InterestMap::find_cell(CellKey key) const {
  const auto entry = cells_.find(key);
  return entry == cells_.end() ? nullptr : entry->second.get();
}

void InterestMap::load_cell(ViewedCell& cell) {
  if (!cell.is_loaded()) {
    cell.load_rows();
    loaded_entity_count_ += cell.get_entity_count();
  }
}

void InterestMap::add_viewer(CellViewer& viewer) {
  viewers_by_phase_[added_viewer_count_++ % tile_retention_entry_count].push_back(&viewer);
}

void InterestMap::remove_viewer(CellViewer& viewer) {
  for (auto& [session_id, avatar] : viewer.avatars) {
    remove_avatar(avatar);
  }
  for (const auto& [session_id, avatar] : viewer.avatars) {
    release_neighborhood(viewer, avatar.cell_key);
  }
  for (std::vector<CellViewer*>& viewers : viewers_by_phase_) {
    std::erase(viewers, &viewer);
  }
}

void InterestMap::add_changes() {
  ++tick_count_;
  visible_changes_.clear();
  for (const EntityChange& change : entities_.get_changes()) {
    if (cells_.contains(change.cell_key)) {
      visible_changes_.push_back(change);
      if (is_avatar(change.id) && (change.changed_bytes & position_bytes) != 0) {
        moved_session_ids_.emplace_back(change.id);
      }
    }
  }
  std::ranges::sort(visible_changes_, {},
                    [](const EntityChange& change) { return absl::MakeUint128(change.cell_key, change.id); });
  row_changes_.changes.clear();
  row_changes_.patches.clear();
  auto prefetched_end = visible_changes_.begin();
  for (auto begin = visible_changes_.begin(); begin != visible_changes_.end();) {
    const auto end = std::find_if(begin, visible_changes_.end(),
                                  [&](const EntityChange& change) { return change.cell_key != begin->cell_key; });
    if (end > prefetched_end) {
      const std::span batch(prefetched_end, end + std::min(prefetched_change_count, visible_changes_.end() - end));
      prefetch_changes(batch);
      prefetched_end += std::ssize(batch);
    }
    if (ViewedCell& cell = *find_cell(begin->cell_key); cell.is_loaded()) {
      add_cell_changes(cell, {begin, end});
    }
    begin = end;
  }
}

void InterestMap::prefetch_changes(std::span<const EntityChange> changes) const {
  for (const EntityChange& change : changes) {
    prefetch_object(*find_cell(change.cell_key));
  }
  entities_.prefetch_entities(std::views::transform(changes, &EntityChange::id));
  for (const EntityChange& change : changes) {
    find_cell(change.cell_key)->prefetch_rows();
  }
}

void InterestMap::add_cell_changes(ViewedCell& cell, std::span<const EntityChange> changes) {
  cell.add_changes(changes, row_changes_);
  if (const bool is_crowded = cell.get_entity_count() > crowded_entity_count_; is_crowded != cell.is_crowded()) {
    cell.set_crowded(is_crowded);
    // A cell that becomes crowded stays whole until every avatar has marked its tiles, which takes a retention period.
    for (CellView& view : cell.get_views()) {
      view.marked_tiles = all_tiles;
      view.viewer->crowded_view_count += is_crowded ? 1 : -1;
      view.viewer->marked_cell_keys.insert(cell.get_key());
    }
  }
  if (const TileMask drained_tiles = cell.take_drained_tiles(); drained_tiles != 0) {
    drained_cells_.emplace_back(cell.get_key(), drained_tiles);
  }
  queue_write(cell);
}

void InterestMap::queue_write(ViewedCell& cell) {
  if (cell.try_queue_write()) {
    (cell.is_crowded() ? crowded_cell_keys_ : whole_cell_keys_).push_back(cell.get_key());
  }
}

void InterestMap::move_avatar(CellViewer& viewer, SessionId session_id, std::optional<CellKey> cell_key) {
  if (const auto entry = viewer.avatars.find(session_id); entry != viewer.avatars.end()) {
    vacated_neighborhoods_.emplace_back(&viewer, entry->second.cell_key);
    if (cell_key) {
      set_enclosed_tiles(entry->second, {});
      entry->second.cell_key = *cell_key;
    } else {
      remove_avatar(entry->second);
      viewer.avatars.erase(entry);
    }
  } else if (cell_key) {
    ViewerAvatar& avatar = viewer.avatars[session_id];
    avatar.viewer = &viewer;
    avatar.session_id = session_id;
    avatar.cell_key = *cell_key;
    avatars_[session_id].push_back(&avatar);
  }
  if (cell_key) {
    acquire_neighborhood(viewer, *cell_key);
    moved_session_ids_.push_back(session_id);
  }
}

void InterestMap::remove_avatar(ViewerAvatar& avatar) {
  set_enclosed_tiles(avatar, {});
  const auto entry = avatars_.find(avatar.session_id);
  entry->second.erase(std::ranges::find(entry->second, &avatar));
  if (entry->second.empty()) {
    avatars_.erase(entry);
  }
}

void InterestMap::acquire_neighborhood(CellViewer& viewer, CellKey center) {
  if (viewer.avatar_counts[center]++ > 0) {
    return;
  }
  Grid::visit_neighborhood(center, [&](CellKey key) { cells_.prefetch(key); });
  Grid::visit_neighborhood(center, [&](CellKey key) {
    std::unique_ptr<ViewedCell>& cell = cells_[key];
    if (cell == nullptr) {
      cell = std::make_unique<ViewedCell>(entities_, key);
      cell->set_crowded(entities_.get_cell_index().count_entities(key) > crowded_entity_count_);
    }
    CellView* new_view = cell->acquire_view(viewer);
    if (new_view != nullptr && cell->is_crowded()) {
      ++viewer.crowded_view_count;
    } else if (new_view != nullptr) {
      load_cell(*cell);
      new_view->marked_tiles = all_tiles;
      queue_write(*cell);
    }
  });
}

void InterestMap::release_neighborhood(CellViewer& viewer, CellKey center) {
  if (--viewer.avatar_counts.at(center) > 0) {
    return;
  }
  viewer.avatar_counts.erase(center);
  Grid::visit_neighborhood(center, [&](CellKey key) {
    ViewedCell& cell = *find_cell(key);
    if (cell.release_view(viewer)) {
      viewer.dropped_cell_keys.push_back(key);
      viewer.crowded_view_count -= cell.is_crowded() ? 1 : 0;
      viewer.marked_cell_keys.erase(key);
    }
    if (cell.get_views().empty()) {
      cells_.erase(key);
    }
  });
}

void InterestMap::write_whole_cells() {
  for (const auto& [viewer, center] : vacated_neighborhoods_) {
    release_neighborhood(*viewer, center);
  }
  vacated_neighborhoods_.clear();
  write_cells(whole_cell_keys_);
}

void InterestMap::write_crowded_cells() {
  mark_moved_avatars();
  mark_avatars_with_losses();
  for (CellViewer* viewer : viewers_by_phase_[tick_count_ % tile_retention_entry_count]) {
    start_retention_period(*viewer);
  }
  write_cells(crowded_cell_keys_);
}

void InterestMap::write_snapshot(CellViewer& viewer) {
  moved_session_ids_.clear();
  for (auto& [session_id, avatar] : viewer.avatars) {
    mark_tiles(avatar);
  }
  write_cells(whole_cell_keys_);
  write_cells(crowded_cell_keys_);
}

void InterestMap::write_cells(std::vector<CellKey>& keys) {
  for (const CellKey key : keys) {
    if (ViewedCell* cell = find_cell(key)) {
      cell->write_changes(row_changes_);
    }
  }
  keys.clear();
}

void InterestMap::mark_moved_avatars() {
  std::ranges::sort(moved_session_ids_);
  moved_session_ids_.erase(std::unique(moved_session_ids_.begin(), moved_session_ids_.end()), moved_session_ids_.end());
  std::erase_if(moved_session_ids_, [this](SessionId session_id) { return !avatars_.contains(session_id); });
  for (std::span<const SessionId> ids = moved_session_ids_; !ids.empty();) {
    const std::span batch = ids.first(std::min(ids.size(), prefetched_avatar_count));
    ids = ids.subspan(batch.size());
    for (const SessionId session_id : batch) {
      prefetch_object(*avatars_.at(session_id).front());
    }
    entities_.prefetch_entities(batch);
    for (const SessionId session_id : batch) {
      for (ViewerAvatar* avatar : avatars_.at(session_id)) {
        mark_tiles(*avatar);
      }
    }
  }
  moved_session_ids_.clear();
}

void InterestMap::mark_avatars_with_losses() {
  std::vector<ViewerAvatar*> avatars;
  for (const auto& [key, drained_tiles] : drained_cells_) {
    ViewedCell* cell = find_cell(key);
    for (const CellView& view : cell != nullptr ? cell->get_views() : std::span<CellView>{}) {
      if (((view.marked_tiles | view.retained_tiles) & drained_tiles) != 0) {
        std::ranges::copy_if(view.watchers, std::back_inserter(avatars), [](const ViewerAvatar* avatar) {
          return !has_entities(avatar->enclosed_tiles, get_needed_entity_count(*avatar));
        });
      }
    }
  }
  drained_cells_.clear();
  for (ViewerAvatar* avatar : avatars) {
    mark_tiles(*avatar);
  }
}

/// Marks the tiles of crowded cells in which the avatar can see an entity.
void InterestMap::mark_tiles(ViewerAvatar& avatar) {
  CellViewer& viewer = *avatar.viewer;
  if (viewer.crowded_view_count == 0) {
    return;
  }
  const auto load_crowded_cell = [this](CellKey key) -> ViewedCell* {
    ViewedCell& cell = *find_cell(key);
    load_cell(cell);
    return cell.is_crowded() ? &cell : nullptr;
  };
  CrowdInterest interest(entities_.get_grid(), entities_.find_entity(avatar.session_id)->position, load_crowded_cell);
  TileSet enclosed_tiles;
  avatar.disc_index =
      interest.find_disc(disc_sizes_, avatar.disc_index, get_needed_entity_count(avatar), enclosed_tiles);
  avatar.has_marked_tiles = true;
  set_enclosed_tiles(avatar, enclosed_tiles);
  for (const auto& [cell, tiles] : interest.list_reached_tiles(disc_sizes_[avatar.disc_index])) {
    CellView& view = *cell->find_view(viewer);
    if ((view.marked_tiles | view.retained_tiles) == 0) {
      viewer.marked_cell_keys.insert(cell->get_key());
    }
    view.marked_tiles |= tiles;
    if ((tiles & ~view.sent_tiles) != 0) {
      queue_write(*cell);
    }
  }
}

void InterestMap::start_retention_period(CellViewer& viewer) {
  for (auto& [session_id, avatar] : viewer.avatars) {
    if (!avatar.has_marked_tiles) {
      mark_tiles(avatar);
    }
    avatar.has_marked_tiles = false;
  }
  absl::erase_if(viewer.marked_cell_keys, [&](CellKey key) {
    ViewedCell& cell = *find_cell(key);
    if (!cell.is_crowded()) {
      return true;
    }
    CellView& view = *cell.find_view(viewer);
    view.retained_tiles = std::exchange(view.marked_tiles, 0);
    if (view.retained_tiles != view.sent_tiles) {
      queue_write(cell);
    }
    return view.retained_tiles == 0;
  });
}

}  // namespace twinrender
