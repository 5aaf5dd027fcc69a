#pragma once

#include <absl/container/inlined_vector.h>

#include "logic/feed/tile_selection.h"
#include "logic/state/entity_store.h"

namespace twinrender {

using TileCounts = std::array<std::uint32_t, tiles_per_side * tiles_per_side>;

struct CellViewer;
struct ViewerAvatar;

/// An edge's interest in a cell. The edge holds exactly the entities in sent_tiles.
struct CellView {
  CellViewer* viewer = nullptr;
  /// The number of cells with an avatar of the edge whose neighborhood contains the cell.
  std::uint32_t reference_count = 0;
  TileMask sent_tiles = 0;
  /// The tiles that the edge's sessions have needed in the current retention period, and in the one before.
  TileMask marked_tiles = 0;
  TileMask retained_tiles = 0;
  /// The edge's avatars whose enclosed tiles include some of the cell.
  absl::InlinedVector<ViewerAvatar*, 2> watchers;
};

/// One tick's changes of all viewed cells.
struct RowChanges {
  struct Change {
    EntityId id = 0;
    std::uint32_t row_index = 0;
    /// The range of patches that updates the entity. It is empty if the entity has entered or left the cell.
    std::uint32_t patch_offset = 0;
    std::uint8_t patch_size = 0;
    TileIndex previous_tile = no_tile;
    TileIndex tile = no_tile;
  };

  std::vector<Change> changes;
  Bytes patches;
};

/// A cell that at least one edge can see. It encodes the cell's changes for each of its views. An entity that has not
/// changed costs a view one byte of a vector instruction.
class ViewedCell {
 public:
  ViewedCell(const EntityStore& entities, CellKey key) : entities_(entities), key_(key) {}

  /// Reads the cell's current entities. Until then it takes no changes, and its views have no tiles.
  void load_rows();
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  /// An edge gets only some tiles of a crowded cell.
  void set_crowded(bool is_crowded);
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }

  /// A pointer is valid until the next acquisition or release.
  [[nodiscard]] CellView* find_view(const CellViewer& viewer);
  /// Both count references. They return the view if it is new, and true if it has been removed.
  CellView* acquire_view(CellViewer& viewer);
  bool release_view(const CellViewer& viewer);
  void prefetch_rows() const;
  /// Records one tick's changes of this cell, which are in ascending id order and may repeat an id. It appends
  /// to row_changes, which write_changes() reads.
  void add_changes(std::span<const EntityChange> changes, RowChanges& row_changes);
  /// Returns true at the first call since write_changes().
  [[nodiscard]] bool try_queue_write() { return !std::exchange(is_write_queued_, true); }
  /// Appends to each view what it lacks of its marked and retained tiles. Call it after each add_changes().
  void write_changes(const RowChanges& row_changes);

  [[nodiscard]] CellKey get_key() const { return key_; }
  [[nodiscard]] std::span<CellView> get_views() { return views_; }
  [[nodiscard]] std::size_t get_entity_count() const { return ids_.size() - departure_count_; }
  /// Requires that the cell has been loaded and crowded.
  [[nodiscard]] const TileCounts& get_tile_counts() const { return *tile_counts_; }
  /// Returns the tiles that an entity has left since the last call, once the cell has tile counts.
  [[nodiscard]] TileMask take_drained_tiles() { return std::exchange(drained_tiles_, 0); }

 private:
  using Changes = std::span<const RowChanges::Change>;

  [[nodiscard]] TileIndex find_tile(const Entity* entity) const;
  void count_tiles();
  void resize_rows(std::size_t row_count);
  /// Moves the rows from begin_index to end_index, so that they start at target_index.
  void move_rows(std::size_t begin_index, std::size_t end_index, std::size_t target_index);
  void insert_rows(Changes changes, std::size_t arrival_count);
  void remove_departed_rows(Changes changes);
  /// The result is valid until the next call on this thread.
  [[nodiscard]] CellRows prepare_rows(Changes changes) const;
  /// Prefetches the entities that the first of edited_rows insert, and returns the number of rows that it has covered.
  [[nodiscard]] std::size_t prefetch_insertions(std::span<const EditedRow> edited_rows) const;
  void encode_change(std::span<const EditedRow> edited_rows, Changes changes, ByteView patches, Bytes& records) const;

  const EntityStore& entities_;
  CellKey key_;
  /// One row for each entity that is in the cell or has just left it, in ascending id order.
  std::vector<EntityId> ids_;
  std::vector<TileIndex> tiles_;  ///< See CellRows.
  /// The range of RowChanges::changes that the views have not got yet.
  std::uint32_t first_change_index_ = 0;
  std::uint32_t change_count_ = 0;
  std::uint32_t departure_count_ = 0;
  bool is_loaded_ = false;
  bool is_crowded_ = false;
  bool is_write_queued_ = false;
  TileMask drained_tiles_ = 0;
  std::unique_ptr<TileCounts> tile_counts_;
  absl::InlinedVector<CellView, 1> views_;
};

}  // namespace twinrender
