#pragma once

#include <algorithm>

#include "logic/consensus/membership.h"

namespace twinrender {

/// Identifies one passage of a node through the rejoin gate. The node tells it to the voters before it makes a promise.
/// They then ignore its earlier processes, which may still run on another machine.
struct Generation {
  std::uint64_t number = 0;  ///< 0 before the node has passed the gate as a voter.
  std::uint64_t random_bits = 0;

  auto operator<=>(const Generation&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.number, self.random_bits); }
};

struct NodeGeneration {
  NodeId node_id = 0;
  Generation generation;

  static void visit_fields(auto& self, auto& visit) { visit(self.node_id, self.generation); }
};

/// The latest known generation of each node.
using GenerationTable = std::vector<NodeGeneration>;

/// Returns the generation of node_id, or one with number 0.
[[nodiscard]] inline Generation find_generation(const GenerationTable& table, NodeId node_id) {
  const auto row = std::ranges::find(table, node_id, &NodeGeneration::node_id);
  return row == table.end() ? Generation{} : row->generation;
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
