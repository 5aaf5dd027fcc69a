#pragma once

#include <deque>
#include <mutex>

#include "logic/feed/update_builder.h"
#include "protocol/environment.h"

namespace twinrender {

class TaskLoop;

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
    std::optional<Tick> seen_tick;
  };

  struct Update {
    ConnectionId connection_id = 0;
    Bytes message;
    BootId boot_id = 0;
  };

  using UpdateSink = absl::FunctionRef<void(std::vector<Update>)>;

  /// pool may be null. Its threads call report_progress when take_updates() has work. If that is empty, no build
  /// outlasts build_updates().
  UpdateShards(const LogicState& state, TaskPool* pool, std::function<void()> report_progress = {});
  UpdateShards(const UpdateShards&) = delete;
  UpdateShards& operator=(const UpdateShards&) = delete;
  ~UpdateShards();

  /// Returns the edge's snapshot, and the result of UpdateBuilder::add_edge(). Requires !is_building().
  [[nodiscard]] std::pair<Bytes, std::size_t> add_edge(const Subscription& subscription, const TickClockReading& clock);
  /// The edge gets no further update, not even from a running build.
  void remove_edge(BootId boot_id);
  /// These four take effect with the next snapshot or build.
  void set_refill_size(BootId boot_id, std::size_t size) { changed_refill_sizes_[boot_id] = size; }
  void set_members(const std::vector<FeedNode>& members) { changed_members_ = members; }
  void set_corrected_tick(Tick tick) { corrected_tick_ = tick; }
  void set_position(TaggedPosition position) { position_ = position; }
  /// Builds the updates of the entry that the state has just applied, first those of the edges that see no crowd.
  /// send_updates may remove edges. The build may continue on the pool's threads. Until it has ended, events and its
  /// payloads must stay valid, and the state must take no entry. Requires !is_building().
  void build_updates(const TickEvents& events, const TickClockReading& clock, UpdateSink send_updates);
  [[nodiscard]] bool is_building() const { return loop_ != nullptr; }
  /// Returns the updates that the threads have completed since the last call. The build ends with the last of them.
  [[nodiscard]] std::vector<Update> take_updates();
  /// Takes part in the build, if there is one, until take_updates() returns all that remain.
  void wait_for_updates();

  [[nodiscard]] std::size_t get_edge_count() const { return shard_indexes_.size(); }

 private:
  struct Shard {
    explicit Shard(const LogicState& state) : builder(state) {}

    UpdateBuilder builder;
    std::vector<Subscription> subscriptions;
  };

  enum class Phase : std::uint8_t { whole_cells, crowded_cells };

  [[nodiscard]] std::size_t choose_shard(const Subscription& subscription) const;
  [[nodiscard]] std::size_t choose_thread_count(const TickEvents& events) const;
  /// Passes the builders the changes that may have arrived while they were running.
  void update_builders();
  /// Adds the updates that are then complete to completed_updates_. Returns true if that was empty and no longer is.
  bool run_phase(Shard& shard, Phase phase, const TickEvents& events, const TickClockReading& clock);

  const LogicState& state_;
  TaskPool* pool_;
  std::function<void()> report_progress_;
  /// During a build, only its tasks use them.
  std::deque<Shard> shards_;
  absl::flat_hash_map<BootId, std::size_t> shard_indexes_;
  /// The edges that are still in their shard although they have been removed, with its index.
  std::vector<std::pair<BootId, std::size_t>> removed_edges_;
  std::optional<std::vector<FeedNode>> changed_members_;
  absl::flat_hash_map<BootId, std::size_t> changed_refill_sizes_;
  Tick corrected_tick_ = 0;
  TaggedPosition position_;
  std::shared_ptr<TaskLoop> loop_;
  std::mutex mutex_;  ///< Guards completed_updates_.
  std::vector<Update> completed_updates_;
};

}  // namespace twinrender
