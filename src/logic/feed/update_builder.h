#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "logic/feed/crowd_interest.h"
#include "logic/feed/site_neighborhood.h"
#include "logic/state/logic_state.h"

namespace twinrender {

/// Tracks which cells and tiles each subscribed edge can see, and collects each edge's share of a tick's changes.
class UpdateBuilder {
 public:
  explicit UpdateBuilder(const LogicState& state) : state_(state) {}

  /// Starts the edge's interest, and makes its next update a snapshot. Requires that it is not subscribed.
  /// The other parameters are those of FeedRequest.
  /// Returns the number of entities that it has loaded or encoded, to which its time is proportional.
  std::size_t add_edge(BootId boot_id, std::uint32_t visible_entity_count_max,
                       std::optional<GeoPosition> site_position = {});
  void remove_edge(BootId boot_id);
  /// Adds members to the next update of every subscribed edge, and to every later snapshot.
  void set_members(std::vector<FeedNode> members);
  void set_corrected_tick(Tick tick) { corrected_tick_ = tick; }
  void set_position(TaggedPosition position) { position_ = position; }
  /// Adds the last entry's changes to the next update of every subscribed edge. It calls take_early_updates when
  /// the updates of the edges that see no crowd are complete. That function may remove edges.
  void add_tick(const TickEvents& events, absl::FunctionRef<void()> take_early_updates = [] {});
  /// It is true from add_tick() until take_update().
  [[nodiscard]] bool has_complete_update(BootId boot_id) const { return edges_.at(boot_id).has_complete_update; }
  /// Returns the edge's encoded FeedResponse. Call it once after add_edge() and after each add_tick().
  [[nodiscard]] Bytes take_update(BootId boot_id, SubscriptionId subscription_id, const TickClockReading& clock);

  [[nodiscard]] std::size_t get_edge_count() const { return edges_.size(); }

 private:
  struct Avatar {
    CellKey cell_key = 0;
    /// The disc whose tiles were last marked.
    WorldPosition marked_position;
    SquaredDistance marked_distance = 0;
    /// They are in the neighborhood of cell_key, so their cells exist.
    EnclosedTiles enclosed_tiles;
  };

  struct Edge : CellViewer {
    std::uint32_t visible_entity_count_max = 0;
    absl::flat_hash_map<SessionId, Avatar> avatars;
    absl::flat_hash_map<CellKey, std::uint32_t> avatar_counts;
    /// The neighborhoods that avatars have left in this tick. They are released last, so that a cell that stays
    /// visible is not dropped and sent again.
    std::vector<CellKey> vacated_cells;
    SiteNeighborhood sites;
    Bytes inputs;
    /// The records that the next update restates. A session without a key gets all of its account's.
    std::vector<std::pair<SessionId, std::optional<RecordKey>>> changed_records;
    FeedUpdate update;
    std::uint64_t update_count = 0;
  };

  [[nodiscard]] Edge* find_edge(BootId boot_id);
  void add_entity_changes(const EntityStore& entities);
  void prefetch_changes(std::span<const EntityChange> changes) const;
  void add_session_snapshot(BootId boot_id, Edge& edge, SessionId session_id);
  void add_record_changes();
  [[nodiscard]] std::vector<RecordChange> take_record_changes(Edge& edge) const;
  void move_avatar(Edge& edge, SessionId session_id, std::optional<CellKey> cell_key);
  void acquire_neighborhood(Edge& edge, CellKey center);
  void release_neighborhood(Edge& edge, CellKey center);
  void write_whole_cells();
  /// Fills the crowded_views of only_viewer, or of all edges if it is null.
  void collect_crowded_views(const CellViewer* only_viewer);
  void mark_visible_tiles(Edge& edge);
  void write_crowded_cells();

  const LogicState& state_;
  std::vector<FeedNode> members_;
  SiteList advertised_sites_;  ///< Valid unless edges_ is empty.
  Tick corrected_tick_ = 0;
  TaggedPosition position_;
  absl::node_hash_map<BootId, Edge> edges_;
  absl::flat_hash_map<CellKey, ViewedCell> cells_;
  /// The cells whose entities or views have changed since write_whole_cells(), with repeats.
  std::vector<CellKey> changed_cells_;
  absl::btree_set<CellKey> crowded_cells_;
  std::vector<EntityChange> visible_changes_;
  RowChanges row_changes_;
  std::size_t loaded_entity_count_ = 0;  ///< Of all cells that have become viewed.
};

}  // namespace twinrender
