#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "logic/feed/interest_map.h"
#include "logic/feed/record_change_rate.h"
#include "logic/feed/site_neighborhood.h"
#include "logic/state/logic_state.h"

namespace twinrender {

/// Collects each subscribed edge's share of a tick's changes. It only reads the state.
class UpdateBuilder {
 public:
  explicit UpdateBuilder(const LogicState& state);

  /// Starts the edge's interest, and makes its next update a snapshot. Requires that it is not subscribed.
  /// The other parameters are those of FeedRequest. seen_tick is absent unless can_fetch_records.
  /// Returns the number of entities that it has loaded or encoded, to which its time is proportional.
  std::size_t add_edge(BootId boot_id, std::uint32_t visible_entity_count_max,
                       std::optional<GeoPosition> site_position = {}, std::optional<Tick> seen_tick = {});
  void remove_edge(BootId boot_id);
  /// Adds members to the next update of every subscribed edge, and to every later snapshot.
  void set_members(std::vector<FeedNode> members);
  /// See RecordChangeRate. Requires that the edge is subscribed.
  void set_refill_size(BootId boot_id, std::size_t size) { edges_.at(boot_id).refill_size = size; }
  void set_corrected_tick(Tick tick) { corrected_tick_ = tick; }
  void set_position(TaggedPosition position) { position_ = position; }
  /// These two add the last entry's changes to the next update of every subscribed edge. The first completes the
  /// updates of the edges that see no crowd. Edges may be removed in between.
  void start_tick(const TickEvents& events);
  void finish_tick();
  void add_tick(const TickEvents& events) {
    start_tick(events);
    finish_tick();
  }
  /// It is true from start_tick() or finish_tick() until take_update().
  [[nodiscard]] bool has_complete_update(BootId boot_id) const { return edges_.at(boot_id).has_complete_update; }
  /// Returns the edge's encoded FeedResponse. Call it once after add_edge() and once for each tick.
  [[nodiscard]] Bytes take_update(BootId boot_id, SubscriptionId subscription_id, const TickClockReading& clock);

  [[nodiscard]] std::size_t get_edge_count() const { return edges_.size(); }

 private:
  struct Edge : CellViewer {
    SiteNeighborhood sites;
    Bytes inputs;
    bool can_fetch_records = false;
    std::size_t change_allowance = 0;  ///< The bytes of changed records that the next update may hold.
    std::size_t refill_size = changed_record_refill_size_min;
    /// The sessions whose accounts the next update restates, each with the tick as of which the edge probably has it.
    std::map<SessionId, Tick> restated_accounts;
    std::vector<std::pair<SessionId, RecordKey>> changed_records;
    FeedUpdate update;
    bool has_complete_update = false;
  };

  [[nodiscard]] Edge* find_edge(BootId boot_id);
  void add_session_snapshot(BootId boot_id, Edge& edge, SessionId session_id, Tick known_tick);
  void add_record_changes();
  void write_changed_records(Edge& edge, FeedUpdate& update) const;
  void write_restated_accounts(Edge& edge, FeedUpdate& update) const;

  const LogicState& state_;
  std::vector<FeedNode> members_;
  SiteList advertised_sites_;  ///< Valid unless edges_ is empty.
  Tick corrected_tick_ = 0;
  TaggedPosition position_;
  absl::node_hash_map<BootId, Edge> edges_;
  InterestMap interest_;
};

}  // namespace twinrender
