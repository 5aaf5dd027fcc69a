#include "logic/feed/viewed_cell.h"

#include <utility>

#include "logic/feed/interest_map.h"
#include "protocol/feed_messages.h"
#include "world/sorted_ids.h"

namespace twinrender {
namespace {

/// The cache misses of this many entities overlap.
constexpr std::size_t batch_size = 32;

/// Copies the first size bytes of patches. output has room for patch_size_max bytes.
std::uint8_t* copy_patch(ByteView patches, std::size_t size, std::uint8_t* output) {
  // A constant size needs no call, and suffices for most patches.
  constexpr std::size_t short_size = 32;
  if (size <= short_size && patches.size() >= short_size) {
    std::memcpy(output, patches.data(), short_size);
  } else {
    std::memcpy(output, patches.data(), size);
  }
  return output + size;
}

}  // namespace

void ViewedCell::load_rows() {
  is_loaded_ = true;
  ids_ = entities_.list_cell_entity_ids(key_);
  resize_rows(ids_.size());
  const std::span<const EntityId> ids = ids_;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (index % batch_size == 0) {
      entities_.prefetch_entities(ids.subspan(index, std::min(batch_size, ids.size() - index)));
    }
    tiles_[index] = find_tile(entities_.find_entity(ids[index]));
  }
  count_tiles();
}

void ViewedCell::set_crowded(bool is_crowded) {
  is_crowded_ = is_crowded;
  count_tiles();
}

CellView* ViewedCell::find_view(const CellViewer& viewer) {
  auto* const view = std::ranges::find(views_, &viewer, &CellView::viewer);
  return view == views_.end() ? nullptr : view;
}

CellView* ViewedCell::acquire_view(CellViewer& viewer) {
  if (CellView* view = find_view(viewer)) {
    ++view->reference_count;
    return nullptr;
  }
  CellView& view = views_.emplace_back();
  view.viewer = &viewer;
  view.reference_count = 1;
  return &view;
}

bool ViewedCell::release_view(const CellViewer& viewer) {
  CellView* view = find_view(viewer);
  if (--view->reference_count > 0) {
    return false;
  }
  views_.erase(view);
  return true;
}

void ViewedCell::prefetch_rows() const {
  // The first steps of a binary search, which are all lines of a small cell.
  constexpr std::size_t line_count = 4;
  for (std::size_t index = 0; index < line_count; ++index) {
    __builtin_prefetch(ids_.data() + ids_.size() * index / line_count);
  }
  __builtin_prefetch(tiles_.data());
}

TileIndex ViewedCell::find_tile(const Entity* entity) const {
  if (entity == nullptr) {
    return no_tile;
  }
  const Grid& grid = entities_.get_grid();
  const auto [east, north] = grid.get_offset(key_, entity->position);
  if (std::min(east, north) < 0 || std::max(east, north) >= grid.get_cell_size()) {
    return no_tile;
  }
  const auto find_index = [&](std::uint32_t offset) {
    return offset * std::uint32_t{tiles_per_side} / grid.get_cell_size();
  };
  return find_index(north) * tiles_per_side + find_index(east);
}

/// Once the counts exist, add_changes() keeps them current.
void ViewedCell::count_tiles() {
  if (is_loaded_ && is_crowded_ && tile_counts_ == nullptr) {
    tile_counts_ = std::make_unique<TileCounts>();
    for (const TileIndex tile : tiles_) {
      if (tile != no_tile) {
        ++(*tile_counts_)[tile];
      }
    }
  }
}

void ViewedCell::resize_rows(std::size_t row_count) {
  ids_.resize(row_count);
  tiles_.resize(std::min(tiles_.size(), row_count));
  tiles_.resize((row_count + rows_per_block - 1) / rows_per_block * rows_per_block, no_tile);
}

void ViewedCell::move_rows(std::size_t begin_index, std::size_t end_index, std::size_t target_index) {
  if (begin_index < end_index) {
    std::memmove(&ids_[target_index], &ids_[begin_index], (end_index - begin_index) * sizeof(EntityId));
    std::memmove(&tiles_[target_index], &tiles_[begin_index], (end_index - begin_index) * sizeof(TileIndex));
  }
}

void ViewedCell::add_changes(std::span<const EntityChange> changes, RowChanges& row_changes) {
  first_change_index_ = row_changes.changes.size();
  std::size_t arrival_count = 0;
  for (auto change = changes.begin(); change != changes.end();) {
    const EntityId id = change->id;
    ByteMask changed_bytes = 0;
    for (; change != changes.end() && change->id == id; ++change) {
      changed_bytes |= change->changed_bytes;
    }
    const auto [index, has_row] = search_id(ids_, id);
    const Entity* entity = entities_.find_entity(id);
    const TileIndex tile = find_tile(entity);
    if (has_row ? changed_bytes == 0 && tile != no_tile : tile == no_tile) {
      continue;
    }
    RowChanges::Change& row = row_changes.changes.emplace_back(
        RowChanges::Change{.id = id,
                           .row_index = static_cast<std::uint32_t>(index + arrival_count),
                           .previous_tile = has_row ? std::exchange(tiles_[index], tile) : no_tile,
                           .tile = tile});
    if (!has_row) {
      ++arrival_count;
    } else if (tile == no_tile) {
      ++departure_count_;
    } else {
      row.patch_offset = row_changes.patches.size();
      append_patch(*entity, changed_bytes, row_changes.patches);
      row.patch_size = row_changes.patches.size() - row.patch_offset;
    }
    if (tile_counts_ != nullptr && has_row) {
      --(*tile_counts_)[row.previous_tile];
      drained_tiles_ |= TileMask{row.previous_tile != tile ? 1U : 0U} << row.previous_tile;
    }
    if (tile_counts_ != nullptr && tile != no_tile) {
      ++(*tile_counts_)[tile];
    }
  }
  change_count_ = row_changes.changes.size() - first_change_index_;
  if (arrival_count > 0) {
    insert_rows(std::span(row_changes.changes).last(change_count_), arrival_count);
  }
}

void ViewedCell::insert_rows(Changes changes, std::size_t arrival_count) {
  std::size_t end_index = ids_.size();
  resize_rows(end_index + arrival_count);
  for (const RowChanges::Change& change : std::views::reverse(changes)) {
    if (change.previous_tile == no_tile) {
      const std::size_t begin_index = change.row_index - --arrival_count;
      move_rows(begin_index, std::exchange(end_index, begin_index), change.row_index + 1);
      ids_[change.row_index] = change.id;
      tiles_[change.row_index] = change.tile;
    }
  }
}

void ViewedCell::remove_departed_rows(Changes changes) {
  std::size_t removed_count = 0;
  std::size_t begin_index = 0;
  const auto close_gap = [&](std::size_t end_index) {
    if (removed_count > 0) {
      move_rows(begin_index, end_index, begin_index - removed_count);
    }
    begin_index = end_index + 1;
  };
  for (const RowChanges::Change& change : changes) {
    if (change.tile == no_tile) {
      close_gap(change.row_index);
      ++removed_count;
    }
  }
  close_gap(ids_.size());
  resize_rows(ids_.size() - removed_count);
}

CellRows ViewedCell::prepare_rows(Changes changes) const {
  thread_local std::vector<TileIndex> previous_tile_storage;
  thread_local std::vector<std::uint64_t> changed_row_storage;
  previous_tile_storage = tiles_;
  changed_row_storage.assign(tiles_.size() / rows_per_block, 0);
  const std::span previous_tiles(previous_tile_storage);
  const std::span changed_rows(changed_row_storage);
  for (const RowChanges::Change& change : changes) {
    previous_tiles[change.row_index] = change.previous_tile;
    changed_rows[change.row_index / rows_per_block] |= std::uint64_t{1} << change.row_index % rows_per_block;
  }
  return {previous_tiles, tiles_, changed_rows};
}

void ViewedCell::write_changes(const RowChanges& row_changes) {
  thread_local std::vector<EditedRow> edited_rows;
  thread_local Bytes record;
  const Changes changes =
      change_count_ == 0 ? Changes{} : Changes(row_changes.changes).subspan(first_change_index_, change_count_);
  TileMask changed_tiles = 0;
  for (const RowChanges::Change& change : changes) {
    for (const TileIndex tile : {change.previous_tile, change.tile}) {
      changed_tiles |= tile != no_tile ? TileMask{1} << tile : 0;
    }
  }
  std::optional<CellRows> rows;
  // Consecutive views of the same tiles share one encoding, as all views of a cell that is not crowded do.
  std::pair<TileMask, TileMask> encoded_tiles;
  for (CellView& view : views_) {
    const std::pair tiles(view.sent_tiles, view.marked_tiles | view.retained_tiles);
    if (tiles.first == tiles.second && (tiles.first & changed_tiles) == 0) {
      continue;
    }
    if (!rows) {
      rows = prepare_rows(changes);
      edited_rows.resize(std::max(edited_rows.size(), ids_.size()));
    }
    if (std::exchange(encoded_tiles, tiles) != tiles) {
      record.clear();
      const std::size_t edit_count = find_edited_rows(*rows, tiles.first, tiles.second, edited_rows.data());
      encode_change(std::span(edited_rows).first(edit_count), changes, row_changes.patches, record);
    }
    Bytes& output = view.viewer->cell_changes;
    output.insert(output.end(), record.begin(), record.end());
    view.sent_tiles = tiles.second;
  }
  if (std::exchange(departure_count_, 0) > 0) {
    remove_departed_rows(changes);
  }
  change_count_ = 0;
  is_write_queued_ = false;
}

std::size_t ViewedCell::prefetch_insertions(std::span<const EditedRow> edited_rows) const {
  absl::InlinedVector<EntityId, batch_size> ids;
  std::size_t row_count = 0;
  for (; row_count < edited_rows.size() && ids.size() < batch_size; ++row_count) {
    if (edited_rows[row_count].kind == EditKind::insertion) {
      ids.push_back(ids_[edited_rows[row_count].row_index]);
    }
  }
  entities_.prefetch_entities(ids);
  return row_count;
}

/// Appends the CellChange, unless edited_rows is empty.
void ViewedCell::encode_change(std::span<const EditedRow> edited_rows, Changes changes, ByteView patches,
                               Bytes& records) const {
  if (edited_rows.empty()) {
    return;
  }
  thread_local Bytes edits;
  edits.resize(std::max(edits.size(), edited_rows.size() * edit_size_max));
  std::uint8_t* output = edits.data();
  std::size_t next_index = 0;
  std::size_t prefetched_count = 0;
  for (std::size_t index = 0; index < edited_rows.size(); ++index) {
    const auto [row_index, held_index, change_index, kind] = edited_rows[index];
    output = write_edit_header(held_index - next_index, kind, output);
    next_index = held_index + (kind == EditKind::insertion ? 0 : 1);
    if (kind == EditKind::update) {
      output =
          copy_patch(patches.subspan(changes[change_index].patch_offset), changes[change_index].patch_size, output);
    } else if (kind == EditKind::insertion) {
      if (index >= prefetched_count) {
        prefetched_count = index + prefetch_insertions(edited_rows.subspan(index));
      }
      const Entity& entity = *entities_.find_entity(ids_[row_index]);
      output = write_patch(entity, find_changed_bytes({}, entity), output);
    }
  }
  WireWriter{records}(CellChange{key_, ByteView(edits.data(), output)});
}

}  // namespace twinrender
