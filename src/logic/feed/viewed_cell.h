#pragma once

#include <absl/container/inlined_vector.h>

#include "logic/state/entity_store.h"

namespace twinrender {

/// One bit for each of a cell's tiles: tiles_per_side times its row, plus its column.
using TileMask = std::uint64_t;
inline constexpr TileMask all_tiles = ~TileMask{0};
inline constexpr std::size_t tiles_per_side = 8;
using TileCounts = std::array<std::uint32_t, tiles_per_side * tiles_per_side>;

/// An edge's interest in a cell. The edge holds exactly the entities in sent_tiles.
struct CellView {
  /// The CellChange records of the edge's next update.
  Bytes* cell_changes = nullptr;
  /// The number of cells with an avatar of the edge whose neighborhood contains the cell.
  std::uint32_t reference_count = 0;
  TileMask sent_tiles = 0;
  /// The tiles that the edge's sessions have needed in the current retention period, and in the one before.
  TileMask marked_tiles = 0;
  TileMask retained_tiles = 0;
};

/// A cell that at least one edge can see. It encodes the cell's changes for each of its views.
class ViewedCell {
 public:
  ViewedCell(const EntityStore& entities, CellKey key);

  /// An edge's cell_changes identify its view. A pointer is valid until the next acquisition or release.
  [[nodiscard]] CellView* find_view(const Bytes& cell_changes);
  /// Both count references, and return true if they create or remove the view.
  bool acquire_view(Bytes& cell_changes);
  bool release_view(const Bytes& cell_changes);
  void prefetch_rows() const;
  /// Records one tick's changes of this cell, which are in ascending id order and may repeat an id. It appends
  /// to patches, which write_changes() reads.
  void add_changes(std::span<const EntityChange> changes, Bytes& patches);
  /// Appends to each view what it lacks of its marked and retained tiles. Call it after each add_changes().
  void write_changes(ByteView patches);

  [[nodiscard]] std::span<CellView> get_views() { return views_; }
  [[nodiscard]] std::size_t get_entity_count() const { return rows_.size() - departure_count_; }
  [[nodiscard]] TileCounts count_tile_entities() const;

 private:
  /// An entity that is in the cell or has just left it. A tile is 0 while the entity is not in the cell.
  struct Row {
    EntityId id = 0;
    TileMask previous_tile = 0;
    TileMask tile = 0;
    /// The range of the patches with the entity's change. It is empty if there is none.
    std::uint32_t patch_offset = 0;
    std::uint32_t patch_size = 0;
  };

  [[nodiscard]] TileMask find_tile(const Entity* entity) const;
  void encode_change(TileMask previous_tiles, TileMask tiles, ByteView patches, Bytes& records) const;

  const EntityStore& entities_;
  CellKey key_;
  /// In ascending id order.
  std::vector<Row> rows_;
  bool has_changes_ = false;
  std::uint32_t departure_count_ = 0;
  absl::InlinedVector<CellView, 1> views_;
};

}  // namespace twinrender
