#pragma once

#include <deque>

#include "logic/feed/update_builder.h"
#include "protocol/environment.h"

namespace twinrender {

/// Divides the subscribed edges among UpdateBuilders that run concurrently, one per thread of a pool. An edge's updates
/// describe the same views whichever builder it has.
class UpdateShards {
 public:
  struct Subscription {
    ConnectionId connection_id = 0;
    SubscriptionId subscription_id = 0;
    BootId boot_id = 0;
    std::uint32_t visible_entity_count_max = 0;
    std::optional<GeoPosition> site_position;
  };

  struct Update {
    ConnectionId connection_id = 0;
    Bytes message;
  };

  /// pool may be null.
  UpdateShards(const LogicState& state, TaskPool* pool);

  /// Returns the edge's snapshot, and the result of UpdateBuilder::add_edge().
  [[nodiscard]] std::pair<Bytes, std::size_t> add_edge(const Subscription& subscription, const TickClockReading& clock);
  void remove_edge(BootId boot_id);
  void set_members(const std::vector<FeedNode>& members);
  void set_corrected_tick(Tick tick);
  void set_position(TaggedPosition position);
  /// Builds the updates of the entry that the state has just applied. It calls send_updates first for the edges that
  /// see no crowd, and then for the others. That function may remove edges.
  void build_updates(const TickEvents& events, const TickClockReading& clock,
                     absl::FunctionRef<void(std::vector<Update>)> send_updates);

  [[nodiscard]] std::size_t get_edge_count() const { return shard_indexes_.size(); }

 private:
  struct Shard {
    explicit Shard(const LogicState& state) : builder(state) {}

    UpdateBuilder builder;
    std::vector<Subscription> subscriptions;
    std::vector<Update> updates;
  };

  [[nodiscard]] std::size_t choose_shard(const Subscription& subscription) const;
  [[nodiscard]] std::size_t choose_thread_count(const TickEvents& events) const;
  /// Calls advance for the builder of each shard with an edge, and returns the updates that are then complete.
  [[nodiscard]] std::vector<Update> run_shards(std::size_t thread_count, const TickClockReading& clock,
                                               absl::FunctionRef<void(UpdateBuilder&)> advance);

  const LogicState& state_;
  TaskPool* pool_;
  std::deque<Shard> shards_;
  absl::flat_hash_map<BootId, std::size_t> shard_indexes_;
};

}  // namespace twinrender
