// The vectorized loop of ViewedCell. It selects the instruction set at run time.
#pragma once

#include <cstdint>
#include <span>

#include "world/cell_edits.h"

namespace twinrender {

inline constexpr std::size_t tiles_per_side = 8;
/// One of a cell's tiles: tiles_per_side times its row, plus its column.
using TileIndex = std::uint8_t;
/// That of an entity that is not in the cell.
inline constexpr TileIndex no_tile = tiles_per_side * tiles_per_side;
/// One bit for each TileIndex.
using TileMask = std::uint64_t;
inline constexpr TileMask all_tiles = ~TileMask{0};

inline constexpr std::size_t rows_per_block = 64;

/// A cell's entities before and after a tick, in ascending id order. The tiles are padded with no_tile to whole blocks.
struct CellRows {
  std::span<const TileIndex> previous_tiles;
  std::span<const TileIndex> tiles;
  /// For each block, one bit for each row whose entity has changed.
  std::span<const std::uint64_t> changed_rows;
};

struct EditedRow {
  std::uint32_t row_index = 0;
  std::uint32_t held_index = 0;    ///< Among the entities that the view held.
  std::uint32_t change_index = 0;  ///< Among the changed rows.
  EditKind kind{};
};

/// Finds the edits of a view that held previous_mask and now holds mask, and returns their number. edits needs room for
/// all rows.
std::size_t find_edited_rows(const CellRows& rows, TileMask previous_mask, TileMask mask, EditedRow* edits);

}  // namespace twinrender
