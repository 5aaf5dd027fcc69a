#pragma once

#include "logic/state/logic_state.h"

namespace twinrender {

/// Tracks which cells each subscribed edge can see, and collects each edge's share of a tick's changes.
class UpdateBuilder {
 public:
  explicit UpdateBuilder(const LogicState& state) : state_(state) {}

  /// Starts the edge's interest, and makes its next update a snapshot. Requires that it is not subscribed.
  void add_edge(BootId boot_id);
  void remove_edge(BootId boot_id);
  /// Adds members to the next update of every subscribed edge, and to every later snapshot.
  void set_members(std::vector<FeedNode> members);
  void set_corrected_tick(Tick tick) { corrected_tick_ = tick; }
  /// Adds the last entry's changes to the next update of every subscribed edge.
  void add_tick(const TickEvents& events);
  /// Returns the edge's encoded FeedResponse. Call it once after add_edge() and after each add_tick().
  [[nodiscard]] Bytes take_update(BootId boot_id, SubscriptionId subscription_id, const TickClockReading& clock);

  [[nodiscard]] std::size_t get_edge_count() const { return edges_.size(); }

 private:
  struct Edge {
    /// The cell of each session's avatar, as the edge knows it.
    absl::flat_hash_map<SessionId, CellKey> avatar_cells;
    absl::flat_hash_map<CellKey, std::uint32_t> avatar_counts;
    /// For each visible cell, the number of cells of avatar_counts whose neighborhood contains it.
    absl::flat_hash_map<CellKey, std::uint32_t> viewer_counts;
    /// The neighborhoods that avatars have left in this tick. They are released last, so that a cell that stays
    /// visible is not dropped and sent again.
    std::vector<CellKey> vacated_cells;
    Bytes cell_changes;
    Bytes inputs;
    FeedUpdate update;
  };

  [[nodiscard]] Edge* find_edge(BootId boot_id);
  void add_entity_changes(const EntityStore& entities);
  void add_cell_changes(std::span<const EntityChange> changes);
  void add_session_snapshot(BootId boot_id, Edge& edge, SessionId session_id);
  void move_avatar(Edge& edge, SessionId session_id, std::optional<CellKey> cell_key);
  void acquire_neighborhood(Edge& edge, CellKey center);
  void release_neighborhood(Edge& edge, CellKey center);
  void remove_viewer(CellKey key, const Edge& edge);

  const LogicState& state_;
  std::vector<FeedNode> members_;
  Tick corrected_tick_ = 0;
  absl::node_hash_map<BootId, Edge> edges_;
  absl::flat_hash_map<CellKey, absl::InlinedVector<Edge*, 6>> viewers_;
  std::vector<EntityChange> visible_changes_;
  std::vector<Entity> changed_entities_;
  Bytes encoded_change_;
};

}  // namespace twinrender
