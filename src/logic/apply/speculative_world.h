#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "logic/state/rules_world.h"

namespace twinrender {

/// The entities that the inputs so far have changed.
using WrittenIds = absl::flat_hash_set<EntityId>;

/// Runs transactions against stores that do not change meanwhile, and records their reads and writes. Each transaction
/// sees the stores and its own writes, which is a state that a serial order could produce.
///
/// A transaction is valid if it would read the same after its predecessors. Its writes are then those of a serial run.
class SpeculativeWorld final : public EffectWorld {
 public:
  /// Discards all transactions. The next ones run at tick.
  void reset(const EntityStore& entities, const BackendState& backend, Tick tick);
  /// Runs call, which calls the rules with this world, as the next transaction.
  void run_transaction(const auto& call) {
    try {
      call();
    } catch (...) {
      // Undoing a change reorders the store's records, so only a serial run gives the same snapshot.
      is_abandoned_ = true;
    }
    finish_transaction();
  }

  [[nodiscard]] std::size_t get_transaction_count() const { return transaction_ends_.size() - 1; }
  /// These two start loading what try_commit() will use. The second reads what the first loads.
  void prefetch_logs() const;
  void prefetch_written_records() const;
  /// Returns whether a transaction would read the same from world, in which written_ids have changed since it ran.
  [[nodiscard]] bool are_reads_current(std::size_t transaction_index, const RulesWorld& world,
                                       const WrittenIds& written_ids) const;
  /// Applies the writes of a transaction to world and adds them to written_ids, unless it is invalid.
  [[nodiscard]] bool try_commit(std::size_t transaction_index, RulesWorld& world, WrittenIds& written_ids) const;

  [[nodiscard]] api::Tick get_tick() const override { return tick_; }
  [[nodiscard]] const Entity* find_entity(EntityId id) const override;
  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const override;
  [[nodiscard]] std::vector<NearbyEntity> find_nearest_at_tick_start(WorldPosition center, std::int32_t range_cm,
                                                                     std::size_t count_max) const override;
  void put_entity(const Entity& entity) override;
  void remove_entity(EntityId id) override;
  void set_timer(EntityId id, api::Tick tick) override;

 private:
  enum class WriteKind : std::uint8_t { update_entity, create_entity, remove_entity, set_timer };

  struct Write {
    WriteKind kind{};
    std::uint32_t record_index = 0;  ///< A hint for update_entity.
    Tick timer_tick = 0;
    Entity entity;  ///< Only the id, unless the write creates or updates it.
    EntityUpdate update;
  };

  /// A query of the store, and its result there.
  struct Query {
    NearestQuery query;
    std::vector<NearbyEntity> result;
  };

  /// Where a transaction ends in each of the logs.
  struct TransactionEnd {
    std::size_t read_count = 0;
    std::size_t write_count = 0;
    std::size_t query_count = 0;
    std::size_t effect_count = 0;
    bool is_abandoned = false;
  };

  struct LocalEntity {
    std::optional<Entity> value;
    std::uint32_t record_index = 0;  ///< In the store, if it has the entity.
    bool is_written = false;
  };

  template <typename Value>
  [[nodiscard]] std::span<const Value> get_slice(const std::vector<Value>& log, std::size_t transaction_index,
                                                 std::size_t TransactionEnd::* count) const {
    return std::span(log)
        .first(transaction_ends_[transaction_index + 1].*count)
        .subspan(transaction_ends_[transaction_index].*count);
  }
  /// Returns the transaction's copy of an entity, and records the read at the first call.
  [[nodiscard]] LocalEntity& load_entity(EntityId id) const;
  void write_entity(EntityId id, const std::optional<Entity>& value);
  void finish_transaction();

  const EntityStore* store_ = nullptr;
  Tick tick_ = 0;
  mutable std::vector<EntityId> reads_;
  std::vector<Write> writes_;
  mutable std::vector<Query> queries_;
  std::vector<CallEffects> effects_;  ///< At most one per transaction.
  std::vector<TransactionEnd> transaction_ends_;

  // Of the current transaction.

  /// As in the store, a pointer to an entity shows a later put_entity(), although the rules must not rely on that.
  mutable absl::node_hash_map<EntityId, LocalEntity> local_entities_;
  std::vector<EntityId> written_ids_;
  bool is_abandoned_ = false;
};

}  // namespace twinrender
