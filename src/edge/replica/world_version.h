#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "protocol/feed_messages.h"
#include "world/nearest_entities.h"
#include "world/record_set.h"

namespace twinrender {

/// A session with at least one instance on this edge, as of one tick. The edge computes its InputProgress from the
/// inputs in the feed, starting from the session's snapshot.
struct SessionView : InputProgress {
  /// The live instances on this edge.
  absl::InlinedVector<StreamEpoch, 2> epochs;
  Entity avatar;
  IncarnationId incarnation_id = 0;
  IncarnationNumber incarnation_number = 0;
  IncarnationStart incarnation_start;
  AccountId account_id = 0;
  std::shared_ptr<const RecordSet> records;  ///< Of the account. It may be null without any.

  [[nodiscard]] bool has_instance(IncarnationId incarnation, StreamEpoch epoch) const {
    return incarnation == incarnation_id && std::ranges::count(epochs, epoch) > 0;
  }
  /// Returns false while the edge is fetching records, without which the session has no scene.
  [[nodiscard]] bool has_all_records() const { return !records || records->is_complete(); }
  /// Sets the fields of scene that belong to the account. Requires has_all_records().
  void add_account(Scene& scene) const {
    scene.account_id = account_id;
    scene.records = records ? records->get_records() : std::span<const SceneRecord>();
    scene.records_hash = records ? records->get_digest() : 0;
  }
};

/// An instance's scratch state for visibility queries. It affects their speed, never their result.
struct VisibilityCache {
  SquaredDistance distance_hint = 0;
  std::int32_t avatar_index = 0;  ///< In its cell.
};

class WorldVersion;
using WorldVersionPointer = std::shared_ptr<const WorldVersion>;

/// The part of the committed world that this edge's sessions can see, at one tick. It is immutable, so worker threads
/// share it without locks. Consecutive versions share the cells that did not change.
class WorldVersion {
 public:
  /// Creates the empty world, to which a snapshot applies. should_corrupt_entities flips a bit in the last data byte of
  /// every entity, other than an avatar, that this version and its successors receive.
  explicit WorldVersion(const GameProfile& profile, bool should_corrupt_entities = false);

  /// Returns the next version, or null if update is malformed or inconsistent with this one. The omitted records come
  /// from this version or from other_version, such as another subscription's, if either has them.
  [[nodiscard]] WorldVersionPointer apply_update(const FeedUpdate& update,
                                                 const WorldVersion* other_version = nullptr) const;

  [[nodiscard]] Tick get_tick() const { return tick_; }
  /// Returns the tick of the preceding log entry. The ticks between the two are committed and empty.
  [[nodiscard]] Tick get_previous_tick() const { return previous_tick_; }
  [[nodiscard]] const HistoryId& get_history_id() const { return history_id_; }
  /// Returns this build's newest until the log has one.
  [[nodiscard]] ContentVersion get_content_version() const { return content_version_; }
  [[nodiscard]] bool is_content_available() const { return content_versions_.contains(content_version_); }
  /// Returns whether the logic tier is overloaded and asks for no inputs of the session until a later version.
  [[nodiscard]] bool should_defer_inputs(SessionId session_id) const {
    return is_session_deferred(session_id, tick_, deferred_share_);
  }
  [[nodiscard]] const SessionView* find_session(SessionId session_id) const {
    const auto [index, is_found] = search_id(session_ids_, session_id);
    return is_found ? &sessions_[index] : nullptr;
  }
  /// Returns the sessions without SessionView::has_all_records(), in ascending order.
  [[nodiscard]] std::span<const SessionId> get_incomplete_session_ids() const { return incomplete_session_ids_; }
  /// Returns every live instance on this edge, in ascending order.
  [[nodiscard]] std::vector<std::pair<SessionId, StreamEpoch>> list_instances() const;
  [[nodiscard]] std::size_t get_cell_count() const { return cells_.size(); }

  /// Loads the session ids and the positions into the cache, as far as query_count queries are likely to read them.
  void preload_state(std::size_t query_count) const;
  /// Prefetches the entity that collect_visible_entities() waits for first.
  void prefetch_avatar(const SessionView& session, const VisibilityCache& cache) const;

  /// Replaces entities with the nearest ones in view range, by stored position with ties broken by id, in unspecified
  /// order and without the avatar. Returns the state hash, which covers the session's inputs, its avatar, its records
  /// and those entities, and not the tick. Both depend only on logical state.
  std::uint64_t collect_visible_entities(const SessionView& session, VisibilityCache& cache,
                                         std::vector<const Entity*>& entities) const;

 private:
  /// A cell that is not empty. source repeats its array addresses, which saves a query one cache miss per cell.
  struct CellSlot {
    NearestEntityQuery::Source source{};
    std::shared_ptr<const Cell> cell;
  };

  [[nodiscard]] bool apply_cell_change(const CellChange& change);
  void apply_input(const FeedInput& input);
  [[nodiscard]] bool apply_session_snapshot(const SessionSnapshot& snapshot);
  /// Passes try_edit a copy of the session's shared records. Returns false if it does, or if the result is invalid.
  [[nodiscard]] bool try_edit_records(SessionId session_id, const auto& try_edit);
  [[nodiscard]] bool apply_omitted_records(const OmittedRecords& omitted);
  [[nodiscard]] bool apply_record_changes(std::span<const RecordChange> changes);
  /// Adds the records that have been fetched, or that sources have, to the incomplete sessions. A source may be null.
  void complete_records(std::span<const WorldVersion* const> sources);

  Grid grid_;
  std::uint32_t visible_entity_count_max_;
  std::uint8_t corruption_mask_;
  DeferredShare deferred_share_ = 0;
  ContentVersions content_versions_;
  ContentVersion content_version_ = content_versions_.max;
  Tick tick_ = 0;
  Tick previous_tick_ = 0;
  HistoryId history_id_;
  absl::flat_hash_map<CellKey, CellSlot> cells_;
  /// Ascending, and parallel to sessions_.
  std::vector<EntityId> session_ids_;
  std::vector<SessionView> sessions_;
  std::vector<SessionId> incomplete_session_ids_;
};

}  // namespace twinrender
