#include "logic/state/occupancy_tree.h"

#include <queue>

namespace twinrender {
namespace {

constexpr unsigned level_bit_count = 3;
constexpr unsigned children_per_side = 1U << level_bit_count;
/// Its one block covers all 32 bits of a column or row.
constexpr unsigned root_level = 11;
constexpr std::uint32_t sign_bit = 1U << 31U;

/// A square of cells, which is one cell at level 0. Its column and row are unsigned, and keep the cells' order.
struct Block {
  unsigned level = 0;
  std::uint64_t column = 0;
  std::uint64_t row = 0;

  static Block from_cell(CellKey key) { return {0, key >> 32U ^ sign_bit, static_cast<std::uint32_t>(key) ^ sign_bit}; }
  [[nodiscard]] CellKey get_cell_key() const { return (column ^ sign_bit) << 32U | (row ^ sign_bit); }
  /// Requires a level above 0, at which column and row have at most 29 bits.
  [[nodiscard]] std::uint64_t get_node_id() const { return std::uint64_t{level} << 58U | column << 29U | row; }
  [[nodiscard]] Block get_parent() const { return {level + 1, column / children_per_side, row / children_per_side}; }
  [[nodiscard]] std::uint64_t get_child_bit() const {
    return std::uint64_t{1} << (column % children_per_side * children_per_side + row % children_per_side);
  }
  [[nodiscard]] Block get_child(unsigned bit_index) const {
    return {level - 1, column * children_per_side + bit_index / children_per_side,
            row * children_per_side + bit_index % children_per_side};
  }
};

/// Returns the number of cells from the column or row of center_index to the nearest one of a block's.
int count_gap_cells(std::uint64_t center_index, std::uint64_t block_index, unsigned level) {
  const std::uint64_t first_index = block_index << level * level_bit_count;
  const std::uint64_t last_index = ((block_index + 1) << level * level_bit_count) - 1;
  const std::uint64_t nearest_index = std::clamp(center_index, first_index, last_index);
  return static_cast<int>(std::min<std::uint64_t>(
      std::max(nearest_index, center_index) - std::min(nearest_index, center_index), std::numeric_limits<int>::max()));
}

struct Candidate {
  std::uint64_t distance = 0;
  std::int64_t east_gap_cm = 0;
  std::int64_t north_gap_cm = 0;
  Block block;

  bool operator>(const Candidate& other) const { return distance > other.distance; }
};

}  // namespace

void OccupancyTree::insert_cell(CellKey key) {
  for (Block block = Block::from_cell(key); block.level < root_level; block = block.get_parent()) {
    const std::uint64_t parent_id = block.get_parent().get_node_id();
    if (Node* parent = nodes_.find(parent_id)) {
      parent->child_mask |= block.get_child_bit();
      return;
    }
    nodes_.insert({parent_id, block.get_child_bit()});
  }
}

void OccupancyTree::erase_cell(CellKey key) {
  for (Block block = Block::from_cell(key); block.level < root_level; block = block.get_parent()) {
    const std::uint64_t parent_id = block.get_parent().get_node_id();
    Node& parent = *nodes_.find(parent_id);
    parent.child_mask &= ~block.get_child_bit();
    if (parent.child_mask != 0) {
      return;
    }
    nodes_.erase(parent_id);
  }
}

bool OccupancyTree::has_cell(CellKey key) const {
  const Block cell = Block::from_cell(key);
  const Node* parent = nodes_.find(cell.get_parent().get_node_id());
  return parent != nullptr && (parent->child_mask & cell.get_child_bit()) != 0;
}

void OccupancyTree::visit_distant_cells(const Grid& grid, WorldPosition center, std::uint64_t distance_max,
                                        std::span<const CellKey> added_keys, CellVisitor visit) const {
  const Block center_cell = Block::from_cell(grid.get_cell_key(center));
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  const auto add_candidate = [&](const Block& block) {
    const int column_count = count_gap_cells(center_cell.column, block.column, block.level);
    const int row_count = count_gap_cells(center_cell.row, block.row, block.level);
    // It exceeds every range, and the sum of two squares does not overflow.
    constexpr std::int64_t gap_max_cm = std::int64_t{1} << 31U;
    const std::uint64_t east_gap_cm = std::min(grid.get_ring_gap_cm(center, column_count), gap_max_cm);
    const std::uint64_t north_gap_cm = std::min(grid.get_ring_gap_cm(center, row_count), gap_max_cm);
    const std::uint64_t distance = east_gap_cm * east_gap_cm + north_gap_cm * north_gap_cm;
    if (distance <= distance_max &&
        (block.level > 0 || std::max(column_count, row_count) > Grid::neighborhood_radius)) {
      candidates.push(
          {distance, static_cast<std::int64_t>(east_gap_cm), static_cast<std::int64_t>(north_gap_cm), block});
    }
  };
  add_candidate({.level = root_level});
  for (const CellKey key : added_keys) {
    add_candidate(Block::from_cell(key));
  }
  while (!candidates.empty() && candidates.top().distance <= distance_max) {
    const Candidate nearest = candidates.top();
    candidates.pop();
    if (nearest.block.level == 0) {
      distance_max = visit(nearest.block.get_cell_key(), nearest.east_gap_cm, nearest.north_gap_cm);
    } else if (const Node* node = nodes_.find(nearest.block.get_node_id())) {
      for (std::uint64_t mask = node->child_mask; mask != 0; mask &= mask - 1) {
        add_candidate(nearest.block.get_child(std::countr_zero(mask)));
      }
    }
  }
}

}  // namespace twinrender
