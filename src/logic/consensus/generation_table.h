#pragma once

#include <algorithm>

#include "logic/consensus/membership.h"

namespace twinrender {

/// Returns the generation of node_id, or one with number 0.
[[nodiscard]] inline RecordGeneration find_generation(const GenerationTable& table, NodeId node_id) {
  const auto row = std::ranges::find(table, node_id, &NodeGeneration::node_id);
  return row == table.end() ? RecordGeneration{} : row->generation;
}

/// Keeps the later generation of each node. Beyond member_count_max rows, it drops the earliest of the nodes
/// with the lowest get_priority(node_id).
void merge_generations(GenerationTable& table, const GenerationTable& other, const auto& get_priority) {
  for (const NodeGeneration& other_row : other) {
    const auto row = std::ranges::find(table, other_row.node_id, &NodeGeneration::node_id);
    if (row == table.end()) {
      table.push_back(other_row);
    } else {
      row->generation = std::max(row->generation, other_row.generation);
    }
    if (table.size() > member_count_max) {
      table.erase(std::ranges::min_element(table, {}, [&](const NodeGeneration& candidate) {
        return std::pair(get_priority(candidate.node_id), candidate.generation);
      }));
    }
  }
}

}  // namespace twinrender
