#pragma once

#include <absl/container/node_hash_map.h>

#include "logic/feed/crowd_interest.h"

namespace twinrender {

/// A tile stays for one to two times this many entries after its last use, so that noisy positions do not resend it.
inline constexpr std::size_t tile_retention_entry_count = 64;

/// A session on one edge.
struct ViewerAvatar {
  CellViewer* viewer = nullptr;
  SessionId session_id = 0;
  CellKey cell_key = 0;
  std::uint8_t disc_index = 0;    ///< See CrowdInterest::find_disc().
  bool has_marked_tiles = false;  ///< In the viewer's current retention period.
  /// Its marks suffice until it moves or these tiles lose entities. They are in the neighborhood of cell_key.
  TileSet enclosed_tiles;
};

/// An edge, as its cells see it. Its address must not change while it is in an InterestMap.
struct CellViewer {
  std::uint32_t visible_entity_count_max = 0;
  /// The CellChange records and the dropped cells of its next update.
  Bytes cell_changes;
  std::vector<CellKey> dropped_cell_keys;
  std::size_t crowded_view_count = 0;
  absl::node_hash_map<SessionId, ViewerAvatar> avatars;
  absl::flat_hash_map<CellKey, std::uint32_t> avatar_counts;
  /// Includes the crowded cells of which it has marked or retained tiles.
  absl::flat_hash_set<CellKey> marked_cell_keys;
};

/// Tracks the cells and tiles that each viewer needs, and writes their changes to it. A tick's work follows its
/// changes: nothing visits all avatars or cells, and a crowded cell is read only once a viewer needs one of its tiles.
///
/// A tick calls add_changes(), then move_avatar() for each session that has changed its cell or edge,
/// write_whole_cells() and write_crowded_cells().
class InterestMap {
 public:
  /// A cell with more than crowded_entity_count entities is crowded.
  InterestMap(const EntityStore& entities, std::size_t crowded_entity_count);

  void add_viewer(CellViewer& viewer);
  void remove_viewer(CellViewer& viewer);
  /// Takes the changes of the store's current tick.
  void add_changes();
  /// Without cell_key, the session leaves the viewer.
  void move_avatar(CellViewer& viewer, SessionId session_id, std::optional<CellKey> cell_key);
  /// Completes the changes of the viewers whose crowded_view_count is 0.
  void write_whole_cells();
  /// Completes the changes of all viewers.
  void write_crowded_cells();
  /// Completes the changes of a viewer that has just got its avatars, between ticks.
  void write_snapshot(CellViewer& viewer);

  /// Returns the number of entities in all cells that it has read so far.
  [[nodiscard]] std::size_t get_loaded_entity_count() const { return loaded_entity_count_; }

 private:
  [[nodiscard]] ViewedCell* find_cell(CellKey key) const;
  void load_cell(ViewedCell& cell);
  void add_cell_changes(ViewedCell& cell, std::span<const EntityChange> changes);
  void prefetch_changes(std::span<const EntityChange> changes) const;
  void queue_write(ViewedCell& cell);
  void write_cells(std::vector<CellKey>& keys);
  void remove_avatar(ViewerAvatar& avatar);
  void acquire_neighborhood(CellViewer& viewer, CellKey center);
  void release_neighborhood(CellViewer& viewer, CellKey center);
  void mark_moved_avatars();
  void mark_avatars_with_losses();
  void mark_tiles(ViewerAvatar& avatar);
  void start_retention_period(CellViewer& viewer);

  const EntityStore& entities_;
  std::size_t crowded_entity_count_;
  std::vector<SquaredDistance> disc_sizes_;
  absl::flat_hash_map<CellKey, std::unique_ptr<ViewedCell>> cells_;
  /// Each session's avatars on all viewers.
  absl::flat_hash_map<SessionId, absl::InlinedVector<ViewerAvatar*, 1>> avatars_;
  /// The viewers start their retention periods at different ticks.
  std::array<std::vector<CellViewer*>, tile_retention_entry_count> viewers_by_phase_;
  std::size_t added_viewer_count_ = 0;
  std::size_t tick_count_ = 0;
  std::size_t loaded_entity_count_ = 0;

  // What the current tick or snapshot has yet to handle. The cells and sessions may be gone by then.

  /// The neighborhoods that avatars have left. They are released last, so that a cell that stays visible is not dropped
  /// and sent again.
  std::vector<std::pair<CellViewer*, CellKey>> vacated_neighborhoods_;
  std::vector<SessionId> moved_session_ids_;
  std::vector<std::pair<CellKey, TileMask>> drained_cells_;
  std::vector<CellKey> whole_cell_keys_;
  std::vector<CellKey> crowded_cell_keys_;
  std::vector<EntityChange> visible_changes_;
  RowChanges row_changes_;
};

}  // namespace twinrender
