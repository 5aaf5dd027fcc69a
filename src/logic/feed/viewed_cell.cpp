#include "logic/feed/viewed_cell.h"

#include <utility>

#include "protocol/feed_messages.h"
#include "world/cell_edits.h"

namespace twinrender {

ViewedCell::ViewedCell(const EntityStore& entities, CellKey key) : entities_(entities), key_(key) {
  const std::span<const EntityId> ids = entities.get_cell_entity_ids(key);
  entities.prefetch_entities(ids);
  rows_.reserve(ids.size());
  for (const EntityId id : ids) {
    const TileMask tile = find_tile(entities.find_entity(id));
    rows_.push_back({id, tile, tile});
  }
}

CellView* ViewedCell::find_view(const Bytes& cell_changes) {
  auto* const view = std::ranges::find(views_, &cell_changes, &CellView::cell_changes);
  return view == views_.end() ? nullptr : view;
}

bool ViewedCell::acquire_view(Bytes& cell_changes) {
  CellView* view = find_view(cell_changes);
  return (view != nullptr ? *view : views_.emplace_back(CellView{&cell_changes})).reference_count++ == 0;
}

bool ViewedCell::release_view(const Bytes& cell_changes) {
  CellView* view = find_view(cell_changes);
  if (--view->reference_count > 0) {
    return false;
  }
  views_.erase(view);
  return true;
}

void ViewedCell::prefetch_rows() const {
  // The processor continues a longer run by itself.
  constexpr std::size_t row_count_max = 16;
  for (std::size_t index = 0; index < std::min(rows_.size(), row_count_max); index += 2) {
    __builtin_prefetch(&rows_[index]);
  }
}

TileMask ViewedCell::find_tile(const Entity* entity) const {
  if (entity == nullptr) {
    return 0;
  }
  const Grid& grid = entities_.get_grid();
  const auto [east, north] = grid.get_offset(key_, entity->position);
  if (std::min(east, north) < 0 || std::max(east, north) >= grid.get_cell_size()) {
    return 0;
  }
  const auto find_index = [&](std::uint32_t offset) {
    return offset * std::uint32_t{tiles_per_side} / grid.get_cell_size();
  };
  return TileMask{1} << (find_index(north) * tiles_per_side + find_index(east));
}

TileCounts ViewedCell::count_tile_entities() const {
  TileCounts counts{};
  for (const Row& row : rows_) {
    if (row.tile != 0) {
      ++counts[std::countr_zero(row.tile)];
    }
  }
  return counts;
}

void ViewedCell::add_changes(std::span<const EntityChange> changes, Bytes& patches) {
  has_changes_ = true;
  // New rows are appended, and merged at the end.
  const std::size_t old_row_count = rows_.size();
  std::size_t row_index = 0;
  for (auto change = changes.begin(); change != changes.end();) {
    const EntityId id = change->id;
    ByteMask changed_bytes = 0;
    for (; change != changes.end() && change->id == id; ++change) {
      changed_bytes |= change->changed_bytes;
    }
    while (row_index < old_row_count && rows_[row_index].id < id) {
      ++row_index;
    }
    const bool has_row = row_index < old_row_count && rows_[row_index].id == id;
    Row* row = has_row ? &rows_[row_index] : &rows_.emplace_back(Row{id});
    const Entity* entity = entities_.find_entity(id);
    row->tile = find_tile(entity);
    if (row->tile == 0) {
      ++departure_count_;
    } else if (row->previous_tile != 0 && changed_bytes != 0) {
      row->patch_offset = patches.size();
      append_patch(*entity, changed_bytes, patches);
      row->patch_size = patches.size() - row->patch_offset;
    }
  }
  std::ranges::inplace_merge(rows_, rows_.begin() + old_row_count, {}, &Row::id);
}

void ViewedCell::write_changes(ByteView patches) {
  // Consecutive views of the same tiles share one encoding, as all views of most cells do.
  thread_local Bytes record;
  std::pair<TileMask, TileMask> encoded_tiles;
  record.clear();
  for (CellView& view : views_) {
    const std::pair tiles(view.sent_tiles, view.marked_tiles | view.retained_tiles);
    if (!has_changes_ && tiles.first == tiles.second) {
      continue;
    }
    if (std::exchange(encoded_tiles, tiles) != tiles) {
      record.clear();
      encode_change(tiles.first, tiles.second, patches, record);
    }
    view.cell_changes->insert(view.cell_changes->end(), record.begin(), record.end());
    view.sent_tiles = tiles.second;
  }
  if (std::exchange(departure_count_, 0) > 0) {
    std::erase_if(rows_, [](const Row& row) { return row.tile == 0; });
  }
  if (std::exchange(has_changes_, false)) {
    for (Row& row : rows_) {
      row = {row.id, row.tile, row.tile};
    }
  }
}

/// Appends the CellChange, if any, for a view that held previous_tiles before the changes.
void ViewedCell::encode_change(TileMask previous_tiles, TileMask tiles, ByteView patches, Bytes& records) const {
  struct EditedRow {
    std::uint32_t row_index;
    std::uint32_t held_index;  ///< Among the entities that the view held.
  };
  thread_local std::vector<EditedRow> edited_row_storage;
  thread_local Bytes edit_storage;
  edited_row_storage.resize(std::max(edited_row_storage.size(), rows_.size()));
  const std::span edited_rows(edited_row_storage);
  // In a crowd this pass visits each entity once per view, so it has no unpredictable branch.
  std::size_t edit_count = 0;
  for (EditedRow position{}; const Row& row : rows_) {
    const unsigned was_held = (row.previous_tile & previous_tiles) != 0 ? 1 : 0;
    const unsigned is_held = (row.tile & tiles) != 0 ? 1 : 0;
    edited_rows[edit_count] = position;
    edit_count += (was_held ^ is_held) | (is_held & (row.patch_size != 0 ? 1U : 0U));
    position = {position.row_index + 1, position.held_index + was_held};
  }

  Bytes& edits = edit_storage;
  edits.clear();
  std::size_t next_index = 0;
  for (const auto [row_index, held_index] : edited_rows.first(edit_count)) {
    const Row& row = rows_[row_index];
    const std::size_t skip_count = held_index - std::exchange(next_index, held_index + 1);
    if ((row.previous_tile & previous_tiles) == 0) {
      append_insertion(skip_count, *entities_.find_entity(row.id), edits);
      next_index = held_index;
    } else if ((row.tile & tiles) == 0) {
      append_edit_header(skip_count, EditKind::removal, edits);
    } else {
      append_edit_header(skip_count, EditKind::update, edits);
      WireWriter{edits}.write_raw(&patches[row.patch_offset], row.patch_size);
    }
  }
  if (edit_count > 0) {
    WireWriter{records}(CellChange{key_, edits});
  }
}

}  // namespace twinrender
