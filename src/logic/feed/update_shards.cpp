#include "logic/feed/update_shards.h"

#include "logic/apply/task_pool.h"

namespace twinrender {
namespace {

/// Each shard reads all of a tick's changes, and holds its own copy of a cell's rows.
constexpr std::size_t edges_per_shard_min = 8;
/// Up to this many edges of one site share a shard. More are spread, since the sites of a crowd cost the most.
constexpr std::size_t site_edges_per_shard = 4;
/// Their updates take about 200 us.
constexpr std::size_t changes_per_thread_min = 500;
/// A session that arrives on an edge costs as much as this many changes, since the edge needs its surroundings.
constexpr std::size_t changes_per_arrival = 25;

}  // namespace

UpdateShards::UpdateShards(const LogicState& state, TaskPool* pool) : state_(state), pool_(pool) {
  while (shards_.size() < (pool != nullptr ? pool->get_thread_count() : 1)) {
    shards_.emplace_back(state);
  }
}

std::size_t UpdateShards::choose_shard(const Subscription& subscription) const {
  const auto get_rank = [&](std::size_t index) {
    const std::vector<Subscription>& others = shards_[index].subscriptions;
    const auto site_edge_count =
        static_cast<std::size_t>(subscription.site_position ? std::ranges::count(others, subscription.site_position,
                                                                                 &Subscription::site_position)
                                                            : 0);
    return std::tuple(site_edge_count % site_edges_per_shard == 0, site_edge_count, others.size());
  };
  const std::size_t shard_count = std::min(get_edge_count() / edges_per_shard_min + 1, shards_.size());
  return std::ranges::min(std::views::iota(std::size_t{0}, shard_count), {}, get_rank);
}

std::pair<Bytes, std::size_t> UpdateShards::add_edge(const Subscription& subscription, const TickClockReading& clock) {
  const std::size_t index = choose_shard(subscription);
  shard_indexes_[subscription.boot_id] = index;
  Shard& shard = shards_[index];
  shard.subscriptions.push_back(subscription);
  const std::size_t entity_count =
      shard.builder.add_edge(subscription.boot_id, subscription.visible_entity_count_max, subscription.site_position);
  return {shard.builder.take_update(subscription.boot_id, subscription.subscription_id, clock), entity_count};
}

void UpdateShards::remove_edge(BootId boot_id) {
  Shard& shard = shards_[shard_indexes_.extract(boot_id).mapped()];
  shard.builder.remove_edge(boot_id);
  shard.subscriptions.erase(std::ranges::find(shard.subscriptions, boot_id, &Subscription::boot_id));
}

void UpdateShards::set_members(const std::vector<FeedNode>& members) {
  for (Shard& shard : shards_) {
    shard.builder.set_members(members);
  }
}

void UpdateShards::set_corrected_tick(Tick tick) {
  for (Shard& shard : shards_) {
    shard.builder.set_corrected_tick(tick);
  }
}

void UpdateShards::set_position(TaggedPosition position) {
  for (Shard& shard : shards_) {
    shard.builder.set_position(position);
  }
}

std::size_t UpdateShards::choose_thread_count(const TickEvents& events) const {
  const std::size_t change_count = state_.get_entities().get_changes().size() +
                                   changes_per_arrival * (events.changed_sessions.size() + events.site_changes.size());
  return std::clamp<std::size_t>(change_count / changes_per_thread_min, 1, shards_.size());
}

void UpdateShards::build_updates(const TickEvents& events, const TickClockReading& clock,
                                 absl::FunctionRef<void(std::vector<Update>)> send_updates) {
  const std::size_t thread_count = choose_thread_count(events);
  send_updates(run_shards(thread_count, clock, [&](UpdateBuilder& builder) { builder.start_tick(events); }));
  send_updates(run_shards(thread_count, clock, [](UpdateBuilder& builder) { builder.finish_tick(); }));
}

std::vector<UpdateShards::Update> UpdateShards::run_shards(std::size_t thread_count, const TickClockReading& clock,
                                                           absl::FunctionRef<void(UpdateBuilder&)> advance) {
  std::vector<Shard*> active_shards;
  for (Shard& shard : shards_) {
    if (!shard.subscriptions.empty()) {
      active_shards.push_back(&shard);
    }
  }
  const auto run_shard = [&](std::size_t index) {
    auto& [builder, subscriptions, updates] = *active_shards[index];
    advance(builder);
    for (const Subscription& subscription : subscriptions) {
      if (builder.has_complete_update(subscription.boot_id)) {
        updates.push_back({subscription.connection_id,
                           builder.take_update(subscription.boot_id, subscription.subscription_id, clock)});
      }
    }
  };
  run_tasks(pool_, active_shards.size(), thread_count, run_shard);
  std::vector<Update> updates;
  for (Shard* shard : active_shards) {
    std::ranges::move(shard->updates, std::back_inserter(updates));
    shard->updates.clear();
  }
  return updates;
}

}  // namespace twinrender
